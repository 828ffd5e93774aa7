"""Makes an epoch ready to answer, and is the hub's only cache of cutoff tables.

The hub's own slow work on a calibration is done in one child process, one piece at a time. The
tables of the epochs in use are also kept on disk.

The next epoch's table waits for nothing. If that child is at other work, it gets one of its own.
Readers' work never uses either: it has a third, of lower priority, which ends with each piece.

A *trial* builds the table of a muting that may not be worth saving. It gives way to a calibration
or a new epoch, at once, since either would outdate it.
"""

import asyncio
import hashlib
import logging
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import aclosing, contextmanager
from pickle import PickleBuffer

from concordance.epoch.record import Calibration, EpochRecord
from concordance.epoch.rule import EpochRule
from concordance.hub import disk
from concordance.hub.consensus.archive import Epoch, stored_form
from concordance.hub.epochs.building import Builder, Built, Result, key_of
from concordance.hub.epochs.prepared import PreparedEpoch
from concordance.hub.epochs.table_files import TableFiles
from concordance.hub.nodes.catches import caught_in
from concordance.hub.nodes.drift import DriftCheck
from concordance.hub.waiting import Changes
from concordance.hub.worker import Worker

log = logging.getLogger(__name__)

_DISK_CHECK_S = 10.0  # for room that has run short or come back
_READERS_NICENESS = 10


class _Spare:
    """A child that lasts for one piece of work."""

    def __init__(self, worker: Worker) -> None:
        self._worker, self._working = worker, asyncio.Lock()

    async def ask(
        self, calibration: Calibration, method: Callable[..., Result], *arguments: object
    ) -> Result:
        """Calls a method of the calibration's `Builder`."""
        async with self._working, aclosing(self._worker):
            await self._worker.hold(Builder, PickleBuffer(await stored_form(calibration)))
            return await self._worker.ask(method, *arguments)


class Tables:
    """Builds one table at a time. Each stays while an epoch uses it, and so does the last built."""

    def __init__(self, drift: DriftCheck, files: TableFiles) -> None:
        self.drift = drift
        self._files = files
        self._in_use: dict[str, Built] = {}
        self._last: dict[str, Built] = {}  # a draft's, which its epoch will soon want
        self._ahead: dict[object, dict[str, Built]] = {}  # by whoever expects to propose them
        self._recalled: dict[str, Built] = {}  # those of the last epoch that a reader wanted
        self._changes = Changes()
        self._worker = Worker()
        self._working = asyncio.Lock()
        self._building = ""  # the key, if that is the work
        self._urgent, self._for_readers = _Spare(Worker()), _Spare(Worker(_READERS_NICENESS))
        self._claims, self._may_read_files = 0, False
        self._trials: dict[asyncio.Task[EpochRule], str] = {}  # with their keys
        self._held: bytes | None = None  # the digest of the calibration that the child holds
        self.build_s = 0.0  # how long the last build took
        self.problem: str | None = None  # why the last epoch could not be prepared

    async def run(self) -> None:
        """Keeps the disk in step with the tables in use, until cancelled. Then ends the child."""
        async with aclosing(self._worker):
            problem = None
            while True:
                await self._changes.until(lambda: self._in_use and not self._may_read_files)
                problem = await self._keep_files(problem)

    @contextmanager
    def sparing_files(self) -> Iterator[None]:
        """While epochs are prepared. A file that is not in use may be the next to be read."""
        self._may_read_files = True
        try:
            yield
        finally:
            self._may_read_files = False
            self._changes.notify()

    async def prepare(
        self, record: EpochRecord, calibration: Calibration, *bridged: Epoch
    ) -> PreparedEpoch:
        """Builds the rule, and meanwhile checks that the nodes still score as calibrated."""
        # Nodes are checked before the switch, so that none is missing because of it.
        try:
            with self.claimed(sparing=key_of(record)):
                built, is_new = await asyncio.gather(
                    self._built_now(record, calibration), self.drift.include(record, calibration)
                )
                self._in_use[key_of(record)] = built
                for each in bridged:  # as a rule, they are in use already
                    self._in_use[key_of(each.record)] = await self._built_now(*each)
                earlier = [PreparedEpoch(*each, await self.rule(*each)) for each in bridged]
        except Exception as error:
            self.problem = f"cannot prepare epoch {record.number}: {error!r}"
            raise
        self.problem = None
        self._changes.notify()
        epoch = PreparedEpoch(
            record, calibration, built.rule, built.familiar, built.numbering, earlier
        )
        if is_new and not epoch.panel.dispensable:
            await self.drift.wait_for_all(record)
        return epoch

    def caught_in(self, epoch: Epoch) -> set[str]:
        """The members, linked or not, that any hub has found to have changed since this epoch."""
        return caught_in(self.drift.caught, *epoch)

    def keep_only(self, records: Iterable[EpochRecord], *bridged: Epoch) -> None:
        """Drops any other epoch's table, and checks nodes only against the `records`."""
        records = list(records)
        self.drift.keep_only(records)
        records += [each.record for each in bridged]
        for key in self._in_use.keys() - set(map(key_of, records)):
            del self._in_use[key]
        self._changes.notify()

    async def rule(self, record: EpochRecord, calibration: Calibration) -> EpochRule:
        """The rule of any epoch or draft, from memory, from the disk, or newly built."""
        return (await self._built(record, calibration)).rule

    async def recall(self, epoch: Epoch, *bridged: Epoch) -> PreparedEpoch:
        """Any epoch, to compute its answers again. Its tables stay until others are wanted."""
        keys, prepared = [key_of(each.record) for each in (epoch, *bridged)], []
        for key, each in zip(keys, (epoch, *bridged), strict=True):
            if not (built := self._at_hand(key)):
                self._recalled = {e: self._recalled[e] for e in self._recalled.keys() & keys}
                built = self._recalled[key] = await self._made(*each, self._for_readers)
            prepared.append((*each, built.rule))
        return PreparedEpoch(*prepared[0], earlier=[PreparedEpoch(*e) for e in prepared[1:]])

    async def trial(self, draft: EpochRecord, calibration: Calibration) -> EpochRule | None:
        """The draft's rule, or None if the child is `claimed` before that is built."""
        if self._claims:
            return None
        task = asyncio.create_task(self.rule(draft, calibration))
        self._trials[task] = key_of(draft)
        try:
            await asyncio.wait([task])
        finally:
            task.cancel()
            del self._trials[task]
        return None if task.cancelled() else task.result()

    async def build_ahead(self, owner: object, drafts: Iterable[Epoch]) -> None:
        """As trials, but they stay until `forget_ahead`, or until the owner wants others."""
        wanted = {key_of(each.record): each for each in drafts}
        held = self._ahead.get(owner, {})
        held = self._ahead[owner] = {key: held[key] for key in wanted.keys() & held.keys()}
        for key, draft in wanted.items():
            if key not in held and await self.trial(*draft) and (built := self._at_hand(key)):
                held[key] = built

    def forget_ahead(self, owner: object) -> None:
        """Drops what was built ahead for it, unless an epoch uses that."""
        self._ahead.pop(owner, None)

    def _at_hand(self, key: str) -> Built | None:
        stores = self._in_use, self._last, self._recalled, *self._ahead.values()
        return next((each[key] for each in stores if key in each), None)

    @contextmanager
    def claimed(self, sparing: str = "") -> Iterator[None]:
        """Lets no trial begin, and ends any but that of one key. The child dies with it."""
        for task, key in self._trials.items():
            if key != sparing:
                task.cancel()
        self._claims += 1
        try:
            yield
        finally:
            self._claims -= 1

    async def digest(self, calibration: Calibration) -> bytes:
        """What a record names a new calibration by. The child then holds it."""
        async with self._working:
            return await self._hold(calibration, None)

    async def compute(self, function: Callable[..., Result], *arguments: object) -> Result:
        """Does a calibration's step in the child, with arguments that are quick to pickle."""
        with self.claimed():
            async with self._working:
                return await self._worker.run(function, *arguments)

    async def study(
        self,
        function: Callable[..., Result],
        record: EpochRecord,
        calibration: Calibration,
        *rest: object,
    ) -> Result:
        """Calls a function of an epoch or draft in the child, which keeps the calibration."""
        async with self._working:
            await self._hold(calibration, record.calibration_digest)
            return await self._worker.ask(Builder.apply, function, record, *rest)

    async def study_for_a_reader(
        self, function: Callable[..., Result], record: EpochRecord, calibration: Calibration
    ) -> Result:
        """As `study`, but it holds up no epoch."""
        return await self._for_readers.ask(calibration, Builder.apply, function, record)

    async def _built_now(self, record: EpochRecord, calibration: Calibration) -> Built:
        key = key_of(record)
        if self._working.locked() and key != self._building and not self._at_hand(key):
            return await self._made(record, calibration, self._urgent)
        return await self._built(record, calibration)

    async def _built(self, record: EpochRecord, calibration: Calibration) -> Built:
        key = key_of(record)
        if built := self._at_hand(key):
            return built
        async with self._working:
            if built := self._at_hand(key):
                return built
            self._last, self._building = {}, key
            try:
                built = await self._made(record, calibration)
            finally:
                self._building = ""
            self._last = {key: built}
            return built

    async def _made(
        self, record: EpochRecord, calibration: Calibration, spare: _Spare | None = None
    ) -> Built:
        started_s = time.monotonic()
        if built := await asyncio.to_thread(self._files.read, key_of(record)):
            log.info("read a cutoff table in %.1f s", time.monotonic() - started_s)
            return built
        if spare:
            built = await spare.ask(calibration, Builder.build, record)
        else:
            await self._hold(calibration, record.calibration_digest)
            built = await self._worker.ask(Builder.build, record)
            self.build_s = time.monotonic() - started_s
        log.info("built a cutoff table in %.1f s", time.monotonic() - started_s)
        return built

    async def _hold(self, calibration: Calibration, digest: bytes | None) -> bytes:
        if digest is None or digest != self._held or not self._worker.is_holding:
            self._held, stored = None, await stored_form(calibration)
            if digest is None:
                digest = (await asyncio.to_thread(hashlib.sha256, stored)).digest()
            await self._worker.hold(Builder, PickleBuffer(stored))
            self._held = digest
        return digest

    async def _keep_files(self, last_problem: str | None) -> str | None:
        """One round, and the wait for the next. Returns why the tables aren't on disk, if so."""
        keys, problem = set(self._in_use), None
        try:
            steps = self._files.keeping_only({e.key: e for e in self._in_use.values()})
            while await disk.write(lambda: next(steps, False)):
                pass
        except OSError as error:
            if (problem := error.strerror) != last_problem:
                log.warning("keeping no table on disk, so a restart will be slower: %s", problem)
        await self._changes.until(lambda: self._in_use.keys() != keys, _DISK_CHECK_S)
        return problem
