"""The versions of its scorer that a node can serve. A hub names one by its fingerprint.

A version is the scorer's settings on one snapshot. Calibration takes the newest, while the active
epoch goes on using the one that it was calibrated with. One loop opens the snapshots that
node/wanted.py names, tries again after each failure, and deletes the others. A version whose
snapshot the operator has deleted is dropped at once, even if it is in use.
"""

import asyncio
import gc
import logging
import math
import time
from collections.abc import Callable
from concurrent.futures import FIRST_COMPLETED, Future, wait
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple

from concordance.errors import ConcordanceError
from concordance.node import in_use, running, snapshots
from concordance.node.barring import Bars, Snapshot
from concordance.node.config import BUILT_IN_SCORER, NodeConfig
from concordance.node.exclusions_file import ExclusionsFile
from concordance.node.looking import until_next_look_s
from concordance.node.patience import patiently
from concordance.node.scorer import OpenScorer, open_configured
from concordance.node.search.manifest import notes_until_s
from concordance.node.search.migration import is_outdated
from concordance.node.threads import in_thread, started
from concordance.node.wanted import Use
from concordance.wire.messages import MAX_FINGERPRINTS, SnapshotFacts

log = logging.getLogger(__name__)

_LOOK_AT_DISK_S = 0.5
_AWAIT_ALL_S = 3.0  # so that a calibration straight after a restart takes the newest version
_TRIES_FOR_INDEX = 5  # to open a snapshot, before `node index` hears of the failure
_COLLECT_AFTER_S = 1.0, 65.0  # when the usual and the longest deadlines have passed
_FIRST_RETRY_S, _LONGEST_RETRY_S = 0.25, 60.0


class _Version(NamedTuple):
    scorer: OpenScorer
    config: NodeConfig
    snapshot: Snapshot | None
    notes_until_s: int

    @property
    def named(self) -> in_use.Named:
        return in_use.Named(self.config, self.scorer.snapshot, self.scorer.fingerprint)


class _Key(NamedTuple):
    is_current: bool  # or else it has settings from before the last restart
    snapshot: Snapshot | None  # a plug-in may have none
    former: int = 0  # which of those

    @property
    def name(self) -> str:
        return self.snapshot.path.name if self.snapshot else ""


class _Failure(NamedTuple):
    cause: str = ""
    tries: int = 0
    retry_s: float = 0.0

    def followed_by(self, error: Exception) -> "_Failure":
        wait_s = min(_FIRST_RETRY_S * 2 ** min(self.tries, 16), _LONGEST_RETRY_S)
        return _Failure(str(error), self.tries + 1, time.monotonic() + wait_s)


class ScorerVersions:
    """The open scorers. `run` keeps them in step with the disk and with the pinned epoch."""

    def __init__(self, config: NodeConfig) -> None:
        self._config, excluded = config, ExclusionsFile.of(config)
        if config.corpus is not None:
            snapshots.ensure(config.data_dir, config.corpus, config.reading, excluded)
        self._keys = _on_disk(config.data_dir) or [_Key(True, None)]  # all that could be opened
        former, name = in_use.recorded(config)
        self._use = Use(name, unsure={each.name for each in self._keys})
        self._formers: list[NodeConfig] = []
        for each in [(former, name or "")] * (former is not config) + in_use.kept(config):
            self._add_former(*each)
        self._versions: dict[_Key, _Version] = {}  # oldest first
        self._opening: dict[_Key, Future[_Version]] = {}
        self._failures: dict[_Key, _Failure] = {}
        self._doomed: set[_Key] = set()
        self._deleting = _Failure()
        self._recorded: list[_Key] = []
        self._news = asyncio.Event()
        self._bars = Bars(excluded)
        self.hear_marks = self._bars.hear_marks
        self._start()

    @property
    def exclusions_mark(self) -> int:
        """The newest, for the hubs to keep."""
        return self._bars.mark

    @property
    def fingerprints(self) -> tuple[str, ...]:
        """Oldest first. Past the limit, the oldest stay, with the newest and the one in use."""
        newest_first = (each.scorer.fingerprint for each in reversed(self._versions.values()))
        every = list(dict.fromkeys(newest_first))[::-1]
        kept = sorted(every, key=lambda each: each not in (self._use.fingerprint, every[-1]))
        return tuple(each for each in every if each in kept[:MAX_FINGERPRINTS])

    @property
    def snapshots(self) -> tuple[SnapshotFacts, ...]:
        """For each of `fingerprints` that has a snapshot."""
        return tuple(
            SnapshotFacts(
                fingerprint,
                max(version.snapshot.written_ns // 10**9, 0),
                is_outdated(version.snapshot.path),
                self._bars.is_barred(version.snapshot),
                version.notes_until_s,
                self.exclusions_mark,
                version.scorer.has_only_snapshot,
            )
            for fingerprint in self.fingerprints
            if (version := self._find(fingerprint)) and version.snapshot
        )

    def find(self, fingerprint: str, *, to_calibrate: bool = False) -> OpenScorer | None:
        """The scorer with this fingerprint. An empty one means that for the next calibration."""
        version = self._find(fingerprint)
        if version and (to_calibrate or not fingerprint) and self._bars.is_barred(version.snapshot):
            return None
        if version and version.snapshot and to_calibrate:
            self._use.scored.add(version.snapshot.path.name)
        return version.scorer if version else None

    def mark_in_use(
        self, fingerprint: str, fallback: str = "", epoch: int = 0, is_confirmed: bool = True
    ) -> None:
        """The pinned epoch names this version, if any. The hubs may go back to the `fallback`."""
        if fingerprint and (fingerprint, fallback) != (self._use.fingerprint, self._use.fallback):
            self._news.set()
        self._use.hear(fingerprint, fallback, epoch, is_confirmed)

    async def run(self, changed: Callable[[], None]) -> None:
        """Calls `changed` after each change to the versions, until it is cancelled."""
        loop = asyncio.get_running_loop()

        def wake(_: object) -> None:
            with suppress(RuntimeError):  # the loop has closed
                loop.call_soon_threadsafe(self._news.set)

        async with asyncio.TaskGroup() as group:
            group.create_task(self._follow_exclusions(changed))
            while True:
                self._news.clear()
                before = set(self._versions)
                self._look_at_disk()
                outcomes = self._take_opened()
                for opening in self._pursue(wanted := self._wanted()):
                    opening.add_done_callback(wake)
                if before != self._versions.keys():
                    changed()
                if any(map(self._is_plug_in, before - self._versions.keys())):
                    for wait_s in _COLLECT_AFTER_S:  # its cycles would keep deleted files open
                        loop.call_later(wait_s, gc.collect)
                await self._retire([each for each in self._keys if each not in wanted])
                for outcome in outcomes:
                    await asyncio.to_thread(running.tell_opened, *outcome)
                with suppress(TimeoutError):
                    async with asyncio.timeout(until_next_look_s(_LOOK_AT_DISK_S)):
                        await self._news.wait()

    def _add_former(self, settings: NodeConfig, name: str) -> None:
        if same := [each for each in (*self._keys, _Key(True, None)) if each.name == name]:
            self._keys.insert(0, _Key(False, same[0].snapshot, len(self._formers)))
            self._formers.append(settings)
        else:
            log.warning("the old settings can't serve after all: snapshot %s is gone", name)

    def _start(self) -> None:
        """Waits for one version, and briefly for the rest. Raises if the settings open nothing."""
        self._bars.check([])
        wanted, until_s = self._wanted(), math.inf
        if all(each.is_current for each in wanted):  # a plug-in may need the main thread
            first = self._opening[wanted[0]] = Future()
            try:
                first.set_result(self._open(wanted[0]))
            except (ConcordanceError, OSError) as error:
                first.set_exception(error)
        while True:
            for outcome in self._take_opened():
                running.tell_opened(*outcome)
            if all(each in self._failures for each in wanted if each.is_current):
                raise ConcordanceError(self._failures[self._keys[-1]].cause)
            self._pursue([each for each in wanted if each not in self._failures])
            if self._versions:
                until_s = min(until_s, time.monotonic() + _AWAIT_ALL_S)
            if not self._opening or (left_s := until_s - time.monotonic()) <= 0:
                return
            wait(self._opening.values(), min(left_s, _LONGEST_RETRY_S), FIRST_COMPLETED)

    def _look_at_disk(self) -> None:
        found = _on_disk(self._config.data_dir)
        there = {None, *(each.snapshot for each in found)}
        for key in [each for each in self._keys if each.snapshot not in there]:
            self._keys.remove(key)
            self._failures.pop(key, None)
            self._use.scored.discard(key.name)
            self._use.calibrated.discard(key.name)
            if self._versions.pop(key, None):
                log.info("snapshot %s is deleted, and no longer serves", key.name)
        self._keys += [each for each in found if each not in self._keys]

    def _wanted(self) -> list[_Key]:
        """The most urgent first."""
        keys = [each for each in self._keys if each not in self._doomed]
        use, known = self._use, {each.name: set[str]() for each in keys}
        for key, version in self._versions.items():
            known[key.name].add(version.scorer.fingerprint)
        with_excluded = {e.name for e in keys if e.snapshot in self._bars.with_excluded}
        if twins := self._keys_of(use.fingerprint):
            use.settle([each.name for each in twins], with_excluded)
        if any(each.is_current for each in twins):
            kept = self._keys_of(use.fallback) + self._awaited()
            keys = [each for each in keys if each.is_current or each in kept]
        return [e for name in use.wanted(known, with_excluded) for e in keys if e.name == name]

    def _awaited(self) -> list[_Key]:
        """Earlier settings that have yet to open, and so may be the fallback's."""
        if not self._use.fallback or self._keys_of(self._use.fallback):
            return []
        return [each for each in self._keys if not each.is_current and each not in self._versions]

    def _keys_of(self, fingerprint: str) -> list[_Key]:
        return [key for key, e in self._versions.items() if e.scorer.fingerprint == fingerprint]

    def _pursue(self, wanted: list[_Key]) -> list[Future[_Version]]:
        """Drops the others, and begins to open these. All but the used and newest take turns."""
        self._versions = {key: each for key, each in self._versions.items() if key in wanted}
        begun = []
        for key in wanted:
            is_due = self._failures.get(key, _Failure()).retry_s <= time.monotonic()
            has_turn = not self._opening or key.name == self._use.name or key == self._keys[-1]
            if is_due and has_turn and key not in self._versions and key not in self._opening:
                self._opening[key] = started(partial(self._open, key))
                begun.append(self._opening[key])
        return begun

    def _settings(self, key: _Key) -> NodeConfig:
        return self._config if key.is_current else self._formers[key.former]

    def _is_plug_in(self, key: _Key) -> bool:
        return self._settings(key).scorer.factory != BUILT_IN_SCORER

    def _open(self, key: _Key) -> _Version:
        """A plug-in may take long over this, and a server that is cold is waited for."""
        config, path = self._settings(key), key.snapshot.path if key.snapshot else None
        scorer = patiently(
            partial(open_configured, config, path),
            lambda: math.inf if key in self._keys and (path is None or path.exists()) else 0,
            logged_as="opening the scorer",
        )
        if key.name != self._use.name or key in self._keys[-1:]:  # or answers would wait for it
            self._bars.check([key.snapshot])
        return _Version(scorer, config, key.snapshot, notes_until_s(path) if path else 0)

    def _take_opened(self) -> list[tuple[Path, str]]:
        """Returns what `node index` should hear: snapshots, each with any cause of failure."""
        outcomes = []
        for key in [key for key, each in self._opening.items() if each.done()]:
            opening, failure = self._opening.pop(key), self._failures.pop(key, _Failure())
            if key not in self._keys:
                continue
            what = f"snapshot {key.name}" if key.snapshot else "the scorer"
            try:
                versions, failure = {**self._versions, key: opening.result()}, _Failure()
            except (ConcordanceError, OSError) as error:
                what += "" if key.is_current else ", with the old settings,"
                log.error("%s does not open: %s", what, error)
                failure = self._failures[key] = failure.followed_by(error)
            else:
                order = sorted(versions, key=lambda each: (each.is_current, each.name))
                self._versions = {each: versions[each] for each in order}
                if key == self._keys[-1] and key.name != self._use.name:
                    log.info("%s will serve from the next calibration", what)
            if key.is_current and key.snapshot and failure.tries in (0, _TRIES_FOR_INDEX):
                outcomes.append((key.snapshot.path, failure.cause))
        return outcomes

    async def _retire(self, unwanted: list[_Key]) -> None:
        """Records the versions in use, and then deletes what is not wanted, or was half deleted."""
        used = [key for key in self._keys_of(self._use.fingerprint) if key.name == self._use.name]
        keys = used[-1:] + self._keys_of(self._use.fallback)[-1:]
        # The file that an earlier run wrote may be all that has the fallback's settings.
        is_early = self._awaited() and in_use.fingerprint(self._config) == self._use.fingerprint
        if used and keys != self._recorded and not is_early:
            self._recorded, (first, *others) = keys, (self._versions[key].named for key in keys)
            try:
                await asyncio.to_thread(in_use.record, first, others)
            except OSError as error:
                log.warning("a change of settings will leave this node missing: %s", error)
        self._keys = [e for e in self._keys if e not in unwanted or (e.is_current and e.snapshot)]
        has_more, self._doomed = not self._doomed.issuperset(unwanted), set(unwanted)
        doomed = [each.snapshot for each in unwanted if each.is_current and each.snapshot]
        if has_more or self._deleting.retry_s <= time.monotonic():
            try:
                await asyncio.to_thread(_delete, self._config.data_dir, doomed)
                self._deleting = _Failure(retry_s=math.inf)
            except OSError as error:
                log.warning("%s", error)
                self._deleting = self._deleting.followed_by(error)

    def _find(self, fingerprint: str) -> _Version | None:
        for each in reversed(self._versions.values()):
            if each.scorer.fingerprint == fingerprint or not fingerprint:
                return each
        return None

    async def _follow_exclusions(self, changed: Callable[[], None]) -> None:
        checked = None
        while True:
            tried = [e for e in self._keys if e in self._versions or e in self._failures]
            if checked != (state := (self._bars.state(), tried)):
                await in_thread(partial(self._bars.check, [e.snapshot for e in reversed(tried)]))
                changed()
                checked = state
            await asyncio.sleep(until_next_look_s(_LOOK_AT_DISK_S))


def _on_disk(data_dir: Path) -> list[_Key]:
    return [_Key(True, Snapshot.at(path)) for path in snapshots.listed(data_dir)]


def _delete(data_dir: Path, doomed: list[Snapshot]) -> None:
    """One that can't be deleted does not spare the others."""
    same = [each.path for each in doomed if each == Snapshot.at(each.path)]
    failures = []
    for path in (*snapshots.half_deleted(data_dir), *same):
        try:
            snapshots.retire(path)
            log.info("snapshot %s is deleted, and no longer serves", path.name[-6:])
        except OSError as error:
            failures.append(str(error))
    if failures:
        raise OSError("; ".join(failures))
