"""A cluster wired for faults. It injects and mends them, and writes each into the history."""

import shutil
import time
from collections import defaultdict
from collections.abc import Collection, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from itertools import product
from pathlib import Path
from typing import Self

from concordance.client.errors import Refusal, Unreachable
from concordance.lab.chaos.clocks import Clocks
from concordance.lab.chaos.cutting_off import silence
from concordance.lab.chaos.history import (
    PLAIN,
    Calibrated,
    Calm,
    Cut,
    Fault,
    History,
    Injection,
    Script,
)
from concordance.lab.chaos.network import Network
from concordance.lab.chaos.scripts import ScriptFile
from concordance.lab.chaos.sightings import client_of
from concordance.lab.cluster.cluster import Cluster
from concordance.lab.cluster.layout import Recipe
from concordance.node.memory import PIN_FILE
from concordance.wire.api import CalibrationRequest
from concordance.wire.catalogue import Catalogue

RECOVERY_LIMIT_S = 60.0
_SIGNAL_LAG_S = 0.1  # a process stops a moment after the signal is sent
_POLL_S = 0.1


def one_way(senders: Collection[str], receivers: Collection[str]) -> tuple[Cut, ...]:
    """The cuts that stop each sender from reaching each receiver."""
    return tuple(cut for cut in product(senders, receivers) if cut[0] != cut[1])


def two_way(side: Collection[str], other: Collection[str]) -> tuple[Cut, ...]:
    """The cuts that part the two sides in both directions."""
    return one_way(side, other) + one_way(other, side)


class Rig:
    """Writes the cluster's files, and starts only relays. It stops everything on leaving."""

    def __init__(self, directory: Path, recipe: Recipe) -> None:
        with ExitStack() as stack:
            self.cluster = cluster = Cluster.create(directory, recipe)
            self._clocks = Clocks(cluster)
            self._network = Network(cluster, stack)
            stack.enter_context(cluster)
            self._stack = stack.pop_all()
        self.history = History(
            hubs=cluster.hubs, answering=cluster.answering, bridge_s=recipe.bridge_s
        )

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self._stack.close()

    def enlist(self, names: Sequence[str], lie: str, catalogue: Catalogue | None = None) -> None:
        """These nodes lie from now on, after any restart too, in epochs with this catalogue."""
        self.history.lies |= dict.fromkeys(names, lie)
        self.cluster.record_for(lie, [catalogue])
        self.cluster.restart(*names, lie=lie, wait=False)
        self.cluster.wait_ready(*names)

    def calibrate(
        self, hub: str, request: CalibrationRequest, service: str | None = None
    ) -> Calibrated:
        """Calibrates through one hub, and records the outcome. A refusal is not raised."""
        started_s = time.monotonic()
        try:
            with client_of(self.cluster, hub) as client:
                report = client.calibrate(request, service=service)
            result = Calibrated(hub, started_s, time.monotonic(), report.outcome, report.epoch)
        except (Refusal, Unreachable) as failure:
            result = Calibrated(hub, started_s, time.monotonic(), failure.code, None, str(failure))
        result.service = service
        self.history.calibrations.append(result)
        return result

    def copy_disks(self, *names: str) -> None:
        """Keep each disk as it is now, for a later rollback."""
        for name in names:
            shutil.rmtree(self._copy_of(name), ignore_errors=True)
            self.cluster.pause(name)
            try:
                time.sleep(_SIGNAL_LAG_S)
                shutil.copytree(self.cluster.processes[name].data_dir, self._copy_of(name))
            finally:
                self.cluster.resume(name)

    def script(self, name: str, script: Script) -> None:
        """Only a node that runs `scripted_node.py` follows it."""
        ScriptFile(self.cluster.directory, name).write(script)

    def inject(self, fault: Fault) -> Injection:
        """Starts a fault and records it. It lasts until the result is passed to `mend`."""
        started_s = time.monotonic()
        match fault.kind:
            case "pause":
                self.cluster.pause(*fault.names)
            case "partition" | "one-way":
                self._network.cut(fault.cuts)
            case "clock":
                for name in fault.names:
                    self._clocks.shift(name, fault.shift_s)
            case "fail":
                self._fail(fault.count)
            case "kill" | "wipe" | "rollback":
                self.cluster.kill(*fault.names)
                for name in fault.names if fault.loses_pin else ():
                    (self.cluster.processes[name].data_dir / PIN_FILE).unlink(missing_ok=True)
                if fault.kind != "kill":
                    self._lose_disks(fault.names, restore=fault.kind == "rollback")
        injection = Injection(fault, started_s, time.monotonic() + _SIGNAL_LAG_S)
        self.history.injections.append(injection)
        return injection

    def mend(self, injection: Injection, recovery_s: float | None = None) -> None:
        """Undo the fault, without waiting for anything to recover. A lost disk stays lost.

        The checker allows for it until the next `settle`, or else for `recovery_s` more.
        """
        fault, injection.mended_s = injection.fault, time.monotonic()
        match fault.kind:
            case "pause":
                self.cluster.resume(*fault.names)
            case "partition" | "one-way":
                self._network.heal(fault.cuts)
            case "clock":
                for name in fault.names:
                    self._clocks.shift(name, 0)
            case "fail":
                self._fail(0)
            case "kill" | "wipe" | "rollback":
                self._start(fault.names)
        if recovery_s is not None:
            injection.ended_s = time.monotonic() + recovery_s

    @contextmanager
    def during(self, fault: Fault) -> Iterator[None]:
        """Keeps the fault in place for the block. It is not mended if the block raises."""
        injection = self.inject(fault)
        time.sleep(_SIGNAL_LAG_S)
        yield
        self.mend(injection)

    def settle(self, excused: Collection[str] = ()) -> Calm:
        """Wait, with every fault mended and plain callers running, until service is whole again.

        Every replica must vote. Every hub must answer, in one epoch, and count each honest node
        but the `excused`.
        """
        started_s, first_call = time.monotonic(), len(self.history.calls)
        while (obstacle := next(self._obstacles(first_call, started_s, excused), None)) and (
            time.monotonic() < started_s + RECOVERY_LIMIT_S
        ):
            time.sleep(_POLL_S)
        calm = Calm(started_s, time.monotonic(), obstacle)
        self.history.calms.append(calm)
        if not obstacle:
            for injection in self.history.injections:
                injection.ended_s = injection.ended_s or calm.ended_s
        return calm

    def _obstacles(
        self, first_call: int, since_s: float, excused: Collection[str]
    ) -> Iterator[str]:
        for name, process in self.cluster.processes.items():
            if not process.running:
                yield f"{name} has stopped by itself (see {process.log})"
        epochs = set()
        for hub in self.cluster.hubs:
            try:
                status = self.cluster.status(hub)
            except OSError as error:
                yield f"{hub} gives no status: {error}"
                continue
            epochs.add(status.epoch and status.epoch.number)
            if not (status.voting or status.answering_only):
                yield f"{hub} does not vote"
            for node in status.nodes:
                if node.name not in {*self.history.lies, *excused} and node.missing:
                    yield f"{hub} has {node.name} missing: {node.missing}"
        if len(epochs) > 1:
            yield "the hubs serve different epochs"
        # A call is stamped a moment before it is listed, and the checker goes by the stamp.
        recent = [call for call in self.history.calls[first_call:] if call.sent_s >= since_s]
        answering = {call.hub for call in recent if call.answer and call.caller == PLAIN}
        yield from (f"{hub} answers nothing" for hub in self.cluster.hubs if hub not in answering)

    def _fail(self, count: int) -> None:
        pairs = zip(self.history.questions, self.history.evidence, strict=True)
        failing = {asked.question: evidence.best_informed[:count] for asked, evidence in pairs}
        silence(self.cluster, set(self.cluster.nodes) - self.history.lies.keys(), failing, "fail")

    def _copy_of(self, name: str) -> Path:
        return self.cluster.directory / "copies" / name

    def _lose_disks(self, names: Sequence[str], restore: bool) -> None:
        for name in names:
            data_dir = self.cluster.processes[name].data_dir
            if data_dir.exists():
                shutil.rmtree(data_dir)
            if restore:
                shutil.copytree(self._copy_of(name), data_dir)

    def _start(self, names: Sequence[str]) -> None:
        by_lie = defaultdict(list)
        for name in names:
            by_lie[self.history.lies.get(name)].append(name)
        for lie, same in by_lie.items():
            self.cluster.restart(*same, lie=lie, wait=False)
