"""The parts of a hub of which each service has its own."""

import asyncio
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass

from concordance.hub.answering.list_lengths import ListLengths
from concordance.hub.answering.live_watch import LiveWatch
from concordance.hub.answering.readiness import Readiness
from concordance.hub.calibration.calibrator import Calibrator
from concordance.hub.calibration.promoting import Promoter
from concordance.hub.consensus.archive import WholeEpoch
from concordance.hub.epochs.late_requests import refuse_if_calibrated_since
from concordance.hub.epochs.lifecycle import Epochs, ProposalOutcome, no_such_service
from concordance.hub.epochs.prepared import PreparedEpoch
from concordance.hub.epochs.service_epochs import ServiceEpochs
from concordance.hub.faults import keep_going
from concordance.hub.muting.driver import Muting
from concordance.hub.nodes.outcome import Asked, Outcome
from concordance.hub.refusal import HubRefusal
from concordance.wire.api import DEFAULT_SERVICE, UNCHANGED


@dataclass(frozen=True)
class Service:
    """One service's parts."""

    epochs: ServiceEpochs
    calibrator: Calibrator
    promoter: Promoter
    muting: Muting
    readiness: Readiness
    live_watch: LiveWatch
    list_lengths: ListLengths

    async def run(self) -> None:
        """Its duties, until cancelled."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(keep_going("reviewing live traffic", self.muting.run))
            tasks.create_task(keep_going("checking readiness", self.readiness.run))
            tasks.create_task(keep_going("proving on confirmed cases", self.promoter.run))


class Services:
    """Makes a service's parts when they are first wanted, and runs those of the active epoch's."""

    def __init__(
        self, epochs: Epochs, make: Callable[[ServiceEpochs, Mapping[str, Calibrator]], Service]
    ) -> None:
        self._epochs, self._make = epochs, make
        self._made: dict[str, Service] = {}
        self.calibrators = _Calibrators(self, self._made)

    def __getitem__(self, name: str) -> Service:
        """They are kept for good, so only the epoch or an admin may choose the name."""
        if name not in self._made:
            self._made[name] = self._make(ServiceEpochs(self._epochs, name), self.calibrators)
        return self._made[name]

    @property
    def names(self) -> list[str]:
        """Those of the active epoch, or before that the default one."""
        return list(self._epochs.served) or [DEFAULT_SERVICE]

    def observe(self, epoch: PreparedEpoch, asked: Asked, served: Outcome) -> None:
        """Tells a service of a question that it has answered."""
        service = self[epoch.record.service]
        service.list_lengths.observe(epoch, asked, served)
        service.muting.observe(epoch, asked, served)

    async def run(self) -> None:
        """Until cancelled."""
        running: dict[str, asyncio.Task[None]] = {}
        async with asyncio.TaskGroup() as tasks:
            while True:
                for name in sorted(running.keys() - set(self.names)):
                    (ended := running.pop(name)).cancel()
                    await asyncio.wait([ended])
                for name in self.names:
                    if name not in running:
                        running[name] = tasks.create_task(self[name].run())
                await self._epochs.changes.until(lambda: running.keys() != set(self.names))

    async def remove(self, name: str, seen: int | None) -> ProposalOutcome:
        """In a new epoch. It refuses to undo a calibration that came after the epoch `seen`."""
        is_written = asyncio.Event()

        async def change(newest: WholeEpoch | None) -> WholeEpoch:
            if newest and name not in newest and is_written.is_set():
                return newest  # another hub has built on it
            if newest is None or name not in newest:
                raise no_such_service(name, newest or ())
            if len(newest) == 1:
                raise HubRefusal(
                    "conflict", f"{name} is the only service, so it stays; {UNCHANGED}"
                )
            await refuse_if_calibrated_since(self[name].epochs, known, newest[name].record)
            return WholeEpoch(each for other, each in newest.items() if other != name)

        self._epochs.require_majority()
        first = await self._epochs.newest()
        known = first.record.number if first else 0
        known = known if seen is None else min(seen, known)
        return next(iter((await self._epochs.propose_all(change, is_written.set)).values()))


class _Calibrators(Mapping[str, Calibrator]):
    """It lists those that are made, and makes any other that is asked for."""

    def __init__(self, services: Services, made: Mapping[str, Service]) -> None:
        self._services, self._made = services, made

    def __getitem__(self, name: str) -> Calibrator:
        return self._services[name].calibrator

    def __iter__(self) -> Iterator[str]:
        return iter(self._made)

    def __len__(self) -> int:
        return len(self._made)
