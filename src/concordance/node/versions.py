"""The versions of its scorer that a node can serve. A hub names one by its fingerprint.

A version is the scorer's settings on one snapshot. Calibration takes the newest, while the active
epoch goes on using the one that it was calibrated with. Once an epoch names a version, those before
it are dropped and their snapshots deleted. A version whose snapshot the operator has deleted is
dropped at once, even if it is in use.

A snapshot that holds excluded notes may hold the calibration's own cases. It serves the active
epoch to the end, but takes no part in a calibration.
"""

import asyncio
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
from concordance.node.config import NodeConfig
from concordance.node.exclusions_file import ExclusionsFile
from concordance.node.looking import until_next_look_s
from concordance.node.patience import patiently
from concordance.node.scorer import OpenScorer, open_configured
from concordance.node.search.manifest import FILE_NAME, notes_until_s
from concordance.node.search.migration import is_outdated
from concordance.node.threads import in_thread, started
from concordance.wire.frames import Violation
from concordance.wire.messages import MAX_FINGERPRINTS, SnapshotFacts

log = logging.getLogger(__name__)

_LOOK_AT_DISK_S = 0.5
_AWAIT_BOTH_S = 3.0  # so that a calibration straight after a restart takes the new settings
_FIRST_RETRY_S, _LONGEST_RETRY_S = 0.25, 60.0


class _Snapshot(NamedTuple):
    """A deleted snapshot's name can be given out again, so its manifest's file tells them apart."""

    path: Path
    inode: int
    written_ns: int


class _Version(NamedTuple):
    scorer: OpenScorer
    config: NodeConfig
    snapshot: _Snapshot | None
    notes_until_s: int


class ScorerVersions:
    """The open scorers. `run` keeps them in step with the disk and with the pinned epoch."""

    def __init__(self, config: NodeConfig) -> None:
        self._config, self._excluded = config, ExclusionsFile.of(config)
        if config.corpus is not None:
            snapshots.ensure(config.data_dir, config.corpus, config.reading, self._excluded)
        self._seen = _on_disk(config.data_dir)
        self._versions: list[_Version] = []  # oldest first
        self._late: list[Future[list[_Version]]] = []  # still opening when the node starts
        self._in_use = ""  # the fingerprint that the pinned epoch names, once a hub has said
        self._fallback = ""  # the one that the hubs may go back to
        self._recorded = ""
        self._news = asyncio.Event()
        self._barred: set[_Snapshot | None] = set()  # from calibrations
        self.exclusions_mark = 0  # the newest, for the hubs to keep
        self._heard: set[int] = set()  # the marks that hubs have shown
        self._news_of_loss = self._losses_checked = 0
        self._open_at_start()
        self._check_exclusions(self._versions[-1:])

    @property
    def fingerprints(self) -> tuple[str, ...]:
        """Oldest first. Past the limit, the oldest stay, since one of them is in use."""
        every = [each.scorer.fingerprint for each in self._versions]
        return (*every[:-1][: MAX_FINGERPRINTS - 1], *every[-1:])

    @property
    def snapshots(self) -> tuple[SnapshotFacts, ...]:
        """For each of `fingerprints` that has a snapshot."""
        return tuple(
            SnapshotFacts(
                fingerprint,
                max(version.snapshot.written_ns // 10**9, 0),
                is_outdated(version.snapshot.path),
                self._is_barred(version),
                version.notes_until_s,
                self.exclusions_mark,
            )
            for fingerprint in self.fingerprints
            if (version := self._find(fingerprint)) and version.snapshot
        )

    def find(self, fingerprint: str, *, to_calibrate: bool = False) -> OpenScorer | None:
        """The scorer with this fingerprint. An empty one means that for the next calibration."""
        version = self._find(fingerprint)
        if version and self._is_barred(version) and (to_calibrate or not fingerprint):
            return None
        return version.scorer if version else None

    def hear_marks(self, marks: tuple[int, ...]) -> None:
        """If the exclusions lack one, no calibration is scored from this moment."""
        if self._heard.issuperset(marks):
            return
        try:
            self._news_of_loss += not self._excluded.hear(marks)
        except OSError as error:
            raise Violation(f"knows of exclusions that this node has lost ({error})") from error
        self._heard.update(marks)

    def mark_in_use(self, fingerprint: str, fallback: str = "") -> None:
        """The pinned epoch names this version, so the older ones can go, but for the `fallback`."""
        if (fingerprint, fallback) != (self._in_use, self._fallback):
            self._in_use, self._fallback = fingerprint, fallback
            self._news.set()

    async def run(self, changed: Callable[[], None]) -> None:
        """Calls `changed` after each change to the versions, until it is cancelled."""
        async with asyncio.TaskGroup() as opening:
            opening.create_task(self._follow_exclusions(changed))
            while self._late:
                opening.create_task(self._add_late(self._late.pop(), changed))
            while True:
                with suppress(TimeoutError):
                    async with asyncio.timeout(until_next_look_s(_LOOK_AT_DISK_S)):
                        await self._news.wait()
                self._news.clear()
                before, self._seen = self._seen, _on_disk(self._config.data_dir)
                for snapshot in sorted(set(self._seen) - set(before)):
                    opening.create_task(self._open(snapshot, changed))
                for snapshot in set(before) - set(self._seen):
                    log.info("snapshot %s is deleted, and no longer serves", snapshot.path.name)
                used = self._find(self._in_use) if self._in_use else None
                kept = [each for each in self._versions if self._is_kept(each, used)]
                if len(kept) < len(self._versions):
                    self._versions = kept
                    changed()
                if used in kept and used is not None:
                    await self._settle_on(used)

    def _find(self, fingerprint: str) -> _Version | None:
        for each in reversed(self._versions):
            if each.scorer.fingerprint == fingerprint or not fingerprint:
                return each
        return None

    def _is_barred(self, version: _Version) -> bool:
        return version.snapshot in self._barred or self._losses_checked < self._news_of_loss

    async def _follow_exclusions(self, changed: Callable[[], None]) -> None:
        checked = None
        while True:
            versions, losses = self._versions.copy(), self._news_of_loss
            files = [_identity(path) for path in self._excluded.files]
            if checked != (state := (files, losses, [each.snapshot for each in versions])):
                before = self.snapshots
                await in_thread(partial(self._check_exclusions, versions))
                self._losses_checked = losses
                if self.snapshots != before:
                    changed()
                checked = state
            await asyncio.sleep(until_next_look_s(_LOOK_AT_DISK_S))

    def _check_exclusions(self, versions: list[_Version]) -> None:
        """A snapshot that can't be shown to keep them is barred too. This may read every note."""
        with suppress(ConcordanceError, OSError):
            self._excluded.hear({self.exclusions_mark, *self._heard})  # if restored while it runs
            self.exclusions_mark = self._excluded.newest_mark()
        for snapshot in filter(None, (each.snapshot for each in reversed(versions))):
            try:
                snapshots.check_exclusions(snapshot.path, self._excluded.read())
            except (ConcordanceError, OSError) as error:
                if snapshot not in self._barred:
                    log.warning(
                        "snapshot %s takes no part in calibrations, which need a newer one from "
                        "`node index`: %s",
                        snapshot.path.name,
                        error,
                    )
                self._barred.add(snapshot)
            else:
                self._barred.discard(snapshot)

    def _is_kept(self, version: _Version, used: _Version | None) -> bool:
        if not self._exists(version):
            return False
        if used is None or version is used or not self._exists(used):
            return True
        if self._fallback and version is self._find(self._fallback):
            return True
        return version.config is self._config and _name(version) >= _name(used)

    def _exists(self, version: _Version) -> bool:
        return version.snapshot is None or version.snapshot in self._seen

    def _open_at_start(self) -> None:
        """After a change of settings, neither the old nor the new keep the others waiting long."""
        current = partial(_open_all, self._config, self._seen)
        if (former := _former(self._config, self._seen)) is None:
            self._versions = current()
            return
        both = [started(partial(self._open_former, *former)), started(current)]
        wait(both, return_when=FIRST_COMPLETED)
        self._late += wait(both, _AWAIT_BOTH_S).not_done
        self._versions = [each for one in both if one not in self._late for each in one.result()]

    def _open_former(self, config: NodeConfig, snapshot: _Snapshot | None) -> list[_Version]:
        """They have opened before, so it tries until an epoch has taken other settings."""
        wait_s = _FIRST_RETRY_S
        while not self._recorded and (snapshot is None or snapshot in self._seen):
            try:
                return [_open(config, snapshot, lambda: not self._recorded)]
            except (ConcordanceError, OSError) as error:
                log.warning("the old settings can't serve for now: %s", error)
            time.sleep(wait_s)
            wait_s = min(2 * wait_s, _LONGEST_RETRY_S)
        return []

    async def _add_late(self, late: Future[list[_Version]], changed: Callable[[], None]) -> None:
        try:
            opened = await asyncio.wrap_future(late)
        except (ConcordanceError, OSError) as error:
            log.error("the new settings can't serve; mend them and restart: %s", error)
            return
        await in_thread(partial(self._check_exclusions, opened))
        self._add(opened)
        changed()

    def _add(self, opened: list[_Version]) -> None:
        self._versions += filter(self._exists, opened)
        self._versions.sort(key=lambda each: (each.config is self._config, _name(each)))

    async def _open(self, snapshot: _Snapshot, changed: Callable[[], None]) -> None:
        """A plug-in may take long over this, for example to embed the documents."""
        try:
            version = await in_thread(lambda: _open(self._config, snapshot))
        except (ConcordanceError, OSError) as error:
            log.error("snapshot %s does not open: %s", snapshot.path.name, error)
            await asyncio.to_thread(running.tell_opened, snapshot.path, str(error))
            return
        if self._exists(version):
            self._add([version])
            log.info("snapshot %s will serve from the next calibration", snapshot.path.name)
            changed()
            await asyncio.to_thread(running.tell_opened, snapshot.path)

    async def _settle_on(self, used: _Version) -> None:
        """Record its settings, and delete the snapshots before its own."""
        fallback = self._find(self._fallback) if self._fallback else None
        spared = fallback.snapshot if fallback else None
        if self._recorded == (identity := f"{used.scorer.fingerprint} {used.snapshot} {spared}"):
            return
        self._recorded = identity
        older = [e.path for e in self._seen if e.path.name < _name(used) and e != spared]
        try:
            await asyncio.to_thread(in_use.record, used.config, used.scorer.snapshot)
        except OSError as error:
            log.warning("a change of settings will leave this node missing: %s", error)
        for path in older:
            try:
                await asyncio.to_thread(snapshots.retire, path)
            except OSError as error:
                log.warning("snapshot %s could not be deleted: %s", path.name, error)


def _on_disk(data_dir: Path) -> list[_Snapshot]:
    return [_Snapshot(path, *_identity(path / FILE_NAME)) for path in snapshots.listed(data_dir)]


def _identity(path: Path) -> tuple[int, int]:
    try:
        status = path.stat()
    except OSError:
        return 0, 0  # reading it will say what is wrong
    return status.st_ino, status.st_mtime_ns


def _name(version: _Version) -> str:
    return version.snapshot.path.name if version.snapshot else ""


def _open(
    config: NodeConfig, snapshot: _Snapshot | None, is_wanted: Callable[[], bool] = lambda: True
) -> _Version:
    """It waits for a scorer whose server is cold, for as long as the snapshot is there."""
    path = snapshot.path if snapshot else None
    scorer = patiently(
        partial(open_configured, config, path),
        lambda: math.inf if is_wanted() and (path is None or path.exists()) else 0,
        logged_as="opening the scorer",
    )
    return _Version(scorer, config, snapshot, notes_until_s(snapshot.path) if snapshot else 0)


def _open_all(config: NodeConfig, found: list[_Snapshot]) -> list[_Version]:
    """Raises unless at least one opens."""
    versions = []
    for snapshot in found:
        try:
            versions.append(_open(config, snapshot))
            running.tell_opened(snapshot.path)
        except (ConcordanceError, OSError) as error:
            running.tell_opened(snapshot.path, str(error))
            if snapshot is found[-1] and not versions:
                raise
            log.error("snapshot %s does not open: %s", snapshot.path.name, error)
    return versions or [_open(config, None)]


def _former(
    config: NodeConfig, found: list[_Snapshot]
) -> tuple[NodeConfig, _Snapshot | None] | None:
    if (former := in_use.former_settings(config)) is None:
        return None
    former_config, name = former
    snapshot = next((each for each in found if each.path.name == name), None)
    if name and snapshot is None:
        log.warning("the old settings can't serve after all: snapshot %s is gone", name)
        return None
    return former_config, snapshot
