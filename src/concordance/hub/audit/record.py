"""The audit record, which has two parts and never holds a question's text.

An answer's *summary* says who asked, when, and which conditions came back. Every replica keeps it
for a number of days. Its *entry* adds the nodes' replies, from which the set can be computed again.
That is far larger, so it stays on this hub, and ages out by size.

A summary takes two paths at once. It is synced to the journal, which is quick. And it is packed
into the next block, which goes to the store and to the other replicas, neither waiting for the
other. Its answer leaves once any of those disks has it. If none has it in time, the answer is
refused, and so is every question until one does. A start packs whatever only the journal holds.

The answer also waits for another replica's disk, so that the loss of this one costs nothing. But a
lone hub must go on answering. So once a copy is late, no answer waits until that copy is made.
"""

import asyncio
import hmac
import logging
from collections.abc import Sequence
from contextlib import suppress
from copy import copy
from dataclasses import dataclass
from functools import partial
from itertools import groupby
from operator import itemgetter
from pathlib import Path
from typing import NamedTuple

from concordance.epoch.store import DiskError
from concordance.hub.audit.blocks import Packer, StoredSummary, summary_of
from concordance.hub.audit.entries import FLUSH_S, MAX_WAITING, Entries
from concordance.hub.audit.exchange import SummaryExchange
from concordance.hub.audit.journal import Journal
from concordance.hub.audit.journal_file import Pending, blocks_from, journal_files
from concordance.hub.audit.store import Counts, SummaryStore
from concordance.hub.config import AuditConfig
from concordance.hub.consensus.peers import Peers
from concordance.hub.refusal import HubRefusal
from concordance.wire.api import UNCHANGED, AuditEntry, AuditPage, AuditSummary
from concordance.wire.catalogue import Catalogue
from concordance.wire.messages import AuditBlock

log = logging.getLogger(__name__)

_MAX_UNSAVED_BLOCKS = 2_000  # a few minutes' worth, on a busy hub
_COPY_AT_STOP_S = 1.0
_JOURNAL_FILE_S = 30.0
# An answer waits 2 s for a disk, in steps, so that a pause of the hub is not taken for the disk's.
_WAIT_STEPS, _WAIT_STEP_S = 20, 0.1
_COPY_S = 0.25  # an answer's wait for another replica, once some disk has its summary
_COPY_TO_CONFIRM_S = 3.0  # another hub's summary may take a second to be passed on
_GATHER_S = 0.02  # so that overlapping answers share a block, which takes less room
_FEW_SUMMARIES = 16  # which take less time to pack than to hand to a thread
_FEW_UNSAVED_BLOCKS = 100  # with more, the store is failing, and small blocks would fill memory


@dataclass
class _Lot:
    """The summaries that are packed together."""

    counts: Counts | None = None  # where their blocks end, once they are packed


class _Paths(NamedTuple):
    """How far a summary has come."""

    synced: asyncio.Future[bool]
    lot: _Lot


class Audit:
    """Takes each answer's record to this hub's disk, and its summary to the other replicas."""

    def __init__(self, config: AuditConfig, secret: bytes, data_dir: Path, peers: Peers) -> None:
        """`data_dir` holds the epochs, for which the record leaves room."""
        self.entries = Entries(config, data_dir)
        self.summaries = SummaryStore(config.folder, data_dir)
        self.exchange = SummaryExchange(self.summaries, peers, config.keep_days)
        self._journal = Journal(config.folder, data_dir, lambda: self.exchange.today)
        # The journal's files from earlier runs, each with why it could not be read.
        self._unread = dict.fromkeys(journal_files(config.folder), "")
        self._key = hmac.digest(secret, b"audit", "sha256")
        self._peers = peers
        self._packer = Packer()
        self._new: list[Pending] = []
        self._lot = _Lot()
        self._newest: _Paths | None = None
        self._overdue: _Paths | None = None  # of the last answer that was refused
        self._uncopied: _Lot | None = None  # of the last answer that left without its copy
        self._answers_waiting = 0
        self._added, self._packed = asyncio.Event(), asyncio.Event()
        self._packing, self._saving = asyncio.Lock(), asyncio.Lock()
        self._error: DiskError | None = None

    @property
    def lag(self) -> str | None:
        """Why this hub may lack summaries, in plain words."""
        return next(filter(None, self._unread.values()), None) or self.exchange.lag

    @property
    def alert(self) -> str | None:
        """Why the record is behind, for as long as it is."""
        refusing = self._is_blocked() and "questions are refused, since no disk takes their record"
        own = self._error, self._journal.problem, self.entries.problem
        problems = refusing, *own, self.lag, self.exchange.problem
        return "; ".join(dict.fromkeys(map(str, filter(None, problems)))) or None

    def hash_question(self, question: str) -> str:
        """A keyed hash, which lets the holder of the secret recognise a question."""
        return hmac.digest(self._key, question.encode(), "sha256").hex()

    def check(self) -> None:
        """Raises `not_saved` while an answer could not be put on record."""
        if self._is_blocked():
            raise _unrecordable()

    def add(
        self, entry: AuditEntry, not_excluded: Sequence[int], catalogue: Catalogue | None
    ) -> None:
        """Queues an answer's record without waiting."""
        self.entries.add(entry)
        self._new.append(pending := (catalogue, summary_of(entry, not_excluded)))
        self._newest = _Paths(self._journal.add(pending), self._lot)
        self._added.set()

    async def written(self) -> None:
        """Call straight after `add`. Returns once the answer may leave, or raises `not_saved`."""
        paths = self._newest
        assert paths is not None
        self._answers_waiting += 1
        try:
            await self._first_disk(paths)
            if not await self.exchange.changes.until(
                lambda: self._is_copied(paths.lot) or not self._expects_copies(), _COPY_S
            ):
                self._uncopied = paths.lot
        finally:
            self._answers_waiting -= 1

    async def copied(self, summary: AuditSummary) -> None:
        """Returns once another replica has this summary too, or raises `not_saved`."""
        if self._peers.keeping_audit.isdisjoint(self._peers.names):
            return
        try:
            counts = await asyncio.to_thread(self.summaries.counts_to, summary)
        except DiskError as error:
            raise HubRefusal("internal_error", str(error)) from error
        is_copied = partial(self.exchange.are_copied, counts)
        if not await self.exchange.changes.until(is_copied, _COPY_TO_CONFIRM_S):
            detail = f"no other replica has copied the answer's record yet; {UNCHANGED}"
            raise HubRefusal("not_saved", detail, retry_after_s=1)

    async def _first_disk(self, paths: _Paths) -> None:
        changes = self.exchange.changes
        await asyncio.wait([paths.synced], timeout=_WAIT_STEP_S)
        if self._is_safe(paths):
            return
        paths.synced.add_done_callback(lambda _: changes.notify())
        for _ in range(_WAIT_STEPS - 1):
            if await changes.until(partial(self._is_safe, paths), _WAIT_STEP_S):
                return
        if not self._is_blocked():
            log.error("refusing questions, since no disk takes their record")
        self._overdue = paths
        raise _unrecordable()

    async def search(self, since_ms: int, until_ms: int, caller: str | None = None) -> AuditPage:
        """The first summaries in that time, of any hub's answers."""
        await asyncio.shield(self._pack_new(until_ms))
        if any(since_ms <= each.time_ms < until_ms for _, each in self._too_many()):
            raise HubRefusal("internal_error", f"some summaries wait for the disk: {self.alert}")
        try:
            return await asyncio.to_thread(self.summaries.search, since_ms, until_ms, caller)
        except DiskError as error:
            raise HubRefusal("internal_error", str(error)) from error

    async def run(self) -> None:
        """Writes and copies what waits, and retries after a failure, until cancelled."""
        async with self._packing:  # so that no search comes before it
            await self._save()  # which opens the file, or reports that it can't
            await self._recover()
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.entries.run())
            tasks.create_task(self.exchange.run())
            tasks.create_task(self._keep_packing())
            tasks.create_task(self._keep_saving())
            while True:
                await asyncio.shield(self._shorten_journal())
                await asyncio.sleep(_JOURNAL_FILE_S)
                await self._recover()

    async def close(self) -> None:
        """Call once no more answers are given, while the links to the replicas are still up."""
        await self._shorten_journal()
        exchange, counts = self.exchange, self.summaries.counts
        await exchange.changes.until(
            lambda: not self._peers.linked() or exchange.are_copied(counts), _COPY_AT_STOP_S
        )
        await self.entries.flush(stopping=True)
        self.summaries.close()

    def _is_blocked(self) -> bool:
        is_overdue = self._overdue is not None and not self._is_safe(self._overdue)
        return is_overdue or len(self._new) >= MAX_WAITING

    def _is_safe(self, paths: _Paths) -> bool:
        if paths.synced.done() and paths.synced.result():
            return True
        return paths.lot.counts is not None and self._are_stored(paths.lot.counts)

    def _is_copied(self, lot: _Lot) -> bool:
        return lot.counts is not None and self.exchange.are_copied(lot.counts)

    def _expects_copies(self) -> bool:
        if self._uncopied is not None and self._is_copied(self._uncopied):
            self._uncopied = None
        return self._uncopied is None and self.exchange.has_copier

    def _are_stored(self, counts: Counts) -> bool:
        """Whether each of this hub's blocks, up to these, is in its store or in another's."""
        unsaved = {b.volume for b in self.summaries.unsaved if b.number < counts.get(b.volume, 0)}
        return self.exchange.are_copied({volume: counts[volume] for volume in unsaved})

    def _too_many(self) -> list[Pending]:
        """The summaries that can't be packed until some blocks are saved."""
        return self._new if len(self.summaries.unsaved) >= _MAX_UNSAVED_BLOCKS else []

    async def _keep_packing(self) -> None:
        while True:
            if not self._new:
                self._added.clear()
                await self._added.wait()
            await asyncio.sleep(self._gathering_s())
            await asyncio.shield(self._pack_new())

    def _gathering_s(self) -> float:
        """How long the next block waits for more summaries."""
        is_awaited = self._answers_waiting and self._expects_copies()
        if not is_awaited or len(self.summaries.unsaved) >= _FEW_UNSAVED_BLOCKS:
            return FLUSH_S
        return _GATHER_S if self._answers_waiting > 1 else 0

    async def _keep_saving(self) -> None:
        while True:
            await (asyncio.sleep(FLUSH_S) if self._error else self._packed.wait())
            self._packed.clear()
            await asyncio.shield(self._save())

    async def _recover(self) -> None:
        for path in list(self._unread):
            blocks = blocks_from(path, self._lacking, self.exchange.today)
            try:
                self._offer(await asyncio.to_thread(tuple, blocks))
            except OSError as error:
                self._unread[path] = f"cannot read {path}: {error.strerror or error}"
            else:
                del self._unread[path]
                self._journal.adopt(path)

    def _lacking(self, summaries: list[StoredSummary]) -> list[StoredSummary]:
        """All of them if the store is out of order. A search lists each answer once."""
        with suppress(DiskError):
            if self.summaries.on_disk:
                return self.summaries.lacking(summaries)
        return summaries

    async def _shorten_journal(self) -> None:
        """Saves what waits, and deletes the journal's files if all that they hold is then safe."""
        ended = self._journal.end_files()
        is_packed = await self._pack_new()
        are_stored = partial(self._are_stored, self.summaries.counts)
        await self._save()
        if is_packed and await self.exchange.changes.until(are_stored, _COPY_AT_STOP_S):
            await self._journal.delete(ended)

    async def _pack_new(self, until_ms: int | None = None) -> bool:
        """Packs the new summaries, unless too many blocks wait, and says whether it did.

        With `until_ms`, it does so only if one is from before then, so that searches share a block.
        """
        store = self.summaries
        async with self._packing:
            if until_ms is not None and all(each.time_ms >= until_ms for _, each in self._new):
                return False
            if self._too_many():
                if not self._are_stored(store.counts):
                    return False
                store.unsaved, self._packer = (), Packer()  # they are copied back later
            if new := self._new[:]:
                # Nothing is taken until it is packed, so that after a crash `close` finds it.
                lot, self._lot, packer = self._lot, _Lot(), copy(self._packer)
                day = self.exchange.today
                if len(new) <= _FEW_SUMMARIES and all(packer.continues(day, c) for c, _ in new):
                    blocks = _pack(packer, day, new)
                else:
                    blocks = await asyncio.to_thread(_pack, packer, day, new)
                self._new, self._packer = self._new[len(new) :], packer
                lot.counts = {block.volume: block.number + 1 for block in blocks}
                self._offer(blocks)
            return True

    def _offer(self, blocks: tuple[AuditBlock, ...]) -> None:
        self.exchange.offer(blocks)
        self._packed.set()

    async def _save(self) -> None:
        store = self.summaries
        async with self._saving:
            try:
                await asyncio.to_thread(store.add, blocks := store.unsaved)
            except DiskError as error:
                if not self._error:
                    log.error("%s", error)
                self._error = error
            else:
                saved, self._error = set(blocks), None
                store.unsaved = tuple(block for block in store.unsaved if block not in saved)
                self.exchange.changes.notify()


def _pack(packer: Packer, day: int, new: list[Pending]) -> tuple[AuditBlock, ...]:
    return tuple(
        block
        for catalogue, same in groupby(new, itemgetter(0))
        for block in packer.pack(day, catalogue, map(itemgetter(1), same))
    )


def _unrecordable() -> HubRefusal:
    detail = f"this hub cannot put an answer on record, so it gives none; {UNCHANGED}"
    return HubRefusal("not_saved", detail, retry_after_s=1)
