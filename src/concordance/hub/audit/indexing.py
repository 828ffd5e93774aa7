"""Moves summaries from the journal into blocks, after their answers have left.

Blocks go to the store, from which exchange.py copies them to every replica. Once they are safe, and
entries.py has the replies, the journal's files are deleted. A start packs whatever only the
journal holds.
"""

import asyncio
import logging
from contextlib import suppress
from copy import copy
from itertools import groupby
from operator import itemgetter

from concordance.epoch.store import DiskError
from concordance.hub import disk
from concordance.hub.audit.blocks import Packer, StoredSummary
from concordance.hub.audit.copies import Batch, Copies
from concordance.hub.audit.draws import Draws
from concordance.hub.audit.entries import Entries
from concordance.hub.audit.exchange import SummaryExchange
from concordance.hub.audit.frames import Pending
from concordance.hub.audit.journal import MAX_WAITING, Journal
from concordance.hub.audit.journal_file import blocks_from, journal_files
from concordance.hub.audit.store import Counts, SummaryStore
from concordance.hub.waiting import to_next_tick_s
from concordance.wire.api import LAST_MS
from concordance.wire.messages import AuditBlock

log = logging.getLogger(__name__)

_TICK_S = 0.1
_MAX_UNSAVED_BLOCKS = 2_000  # a few minutes' worth, on a busy hub
_JOURNAL_FILE_S = 30.0
_SETTLE_S = 1.0  # for other hubs to index or copy what a file holds, before it is deleted
_MOST_TICKS, _BUSY_IN_A_TICK = 5, 5  # of _TICK_S between blocks, and the summaries in each
_FEW_SUMMARIES = 64  # which take less time to pack than to hand to a thread


class Indexer:
    """Packs this hub's batches, and the orphans among other hubs' copies."""

    def __init__(
        self,
        store: SummaryStore,
        exchange: SummaryExchange,
        journal: Journal,
        entries: Entries,
        copies: Copies,
        draws: Draws,
    ) -> None:
        self.error: DiskError | None = None
        self._store, self._exchange, self._journal, self._copies = store, exchange, journal, copies
        # The journal's files from earlier runs, each with why it could not be read.
        self._unread = dict.fromkeys(journal_files(store.path.parent), "")
        self._entries, self._draws = entries, draws
        self._packer = Packer()
        self._new: list[Batch] = []
        self._orphans: list[Pending] = []
        self._unpacked = 0  # summaries in the batches
        self._packed = 0  # the number of the last batch
        self._indexed = 0
        self._awaited: tuple[int, Counts] = 0, {}  # a later number, and where its blocks end
        self._saved: dict[int, int] = {}  # the counts that this run's own blocks have reached
        self._offered = asyncio.Event()
        self._packing, self._saving = asyncio.Lock(), asyncio.Lock()

    @property
    def unreadable(self) -> str | None:
        """Why a file of the journal could not be read."""
        return next(filter(None, self._unread.values()), None)

    @property
    def is_full(self) -> bool:
        """Whether memory holds as many summaries as it may."""
        return self._unpacked + len(self._orphans) >= MAX_WAITING

    def add(self, batch: Batch) -> None:
        """Queues a batch for the next block."""
        self._new.append(batch)
        self._unpacked += len(batch.pending)

    async def adopt(self, batch: Batch) -> None:
        """Like `add`, for summaries that the store may have already. It waits for their blocks."""
        self._orphans += batch.pending
        self._new.append(Batch(batch.number))
        async with self._packing:
            await self._pack()

    def indexed(self) -> int:
        """The number of the last batch up to which two stores have them all."""
        number, counts = self._awaited
        if self._exchange.are_on_two(counts):
            self._indexed, self._awaited = number, (self._packed, dict(self._exchange.own))
        return self._indexed

    def unindexed(self) -> list[Pending]:
        """Other hubs' summaries that this one has, though the store may not."""
        return self._copies.held() + self._orphans

    async def pack_before(self, until_ms: int) -> bool:
        """Lets the store find this hub's summaries from before then. False if that can't be."""

        def has_some() -> bool:
            return any(each.time_ms < until_ms for batch in self._new for _, each in batch.pending)

        async with self._packing:  # searches that wait here share a block
            return not has_some() or await self._pack()

    async def run(self) -> None:
        """Packs and saves what waits, and retries after a failure, until cancelled."""
        async with self._packing:  # so that no search comes before it
            await self._save()  # which opens the file, or reports that it can't
            await self._recover()
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._exchange.run(lambda: asyncio.shield(self.pack_before(LAST_MS))))
            tasks.create_task(self._keep_packing())
            tasks.create_task(self._keep_saving())
            while True:
                await asyncio.shield(self.shorten_journal())
                with suppress(TimeoutError):
                    async with asyncio.timeout(_JOURNAL_FILE_S):
                        await self._journal.has_ended_a_file.wait()
                await self._recover()

    async def shorten_journal(self) -> None:
        """Saves what waits, and deletes the journal's files if all that they hold is then safe."""
        ended = await self._journal.end_files()
        taken, are_kept = await asyncio.gather(self._entries.take_from(ended), self._keep_all())
        if are_kept:
            await self._journal.delete(taken)

    async def _keep_all(self) -> bool:
        """Whether every summary and draw so far is now safe without the journal."""
        exchange = self._exchange
        await self._copies.release(_SETTLE_S)
        async with self._packing:
            is_packed = await self._pack()
        counts = dict(exchange.own)
        await self._save()
        if not (is_packed and await self._draws.reach_disk()):
            return False
        counts = {volume: n for volume, n in counts.items() if n > self._saved.get(volume, 0)}
        return await exchange.changes.until(lambda: exchange.are_kept(counts), _SETTLE_S)

    async def _keep_packing(self) -> None:
        async def pack() -> None:
            async with self._packing:
                await self._pack()

        ticks = 0
        while True:
            await asyncio.sleep(to_next_tick_s(_TICK_S))
            self._orphans += self._copies.orphans()
            ticks = ticks + 1 if self._may_gather(ticks + 1) else 0
            if not ticks and (self._new or self._orphans):
                await asyncio.shield(pack())

    def _may_gather(self, ticks: int) -> bool:
        """A block costs every replica a transaction, so a busy hub makes fewer and larger ones."""
        return (
            not self._orphans and ticks < _MOST_TICKS and self._unpacked >= _BUSY_IN_A_TICK * ticks
        )

    async def _keep_saving(self) -> None:
        while True:
            await (asyncio.sleep(_TICK_S) if self.error else self._offered.wait())
            self._offered.clear()
            await asyncio.shield(self._save())

    async def _recover(self) -> None:
        drawn: list[StoredSummary] = []

        def lacking(summaries: list[StoredSummary]) -> list[StoredSummary]:
            drawn.extend(each for each in summaries if each.draw)
            return self._lacking(summaries)

        for path in list(self._unread):
            blocks = blocks_from(path, lacking, self._exchange.retention.today())
            try:
                self._offer(await asyncio.to_thread(tuple, blocks))
            except OSError as error:
                self._unread[path] = f"cannot read {path}: {error.strerror or error}"
            else:
                del self._unread[path]
                self._draws.take_from(drawn)
                self._journal.adopt(path)

    def _lacking(self, summaries: list[StoredSummary]) -> list[StoredSummary]:
        """All of them if the store is out of order. A search lists each answer once."""
        with suppress(DiskError):
            if self._store.on_disk:
                return self._store.lacking(summaries)
        return summaries

    async def _pack(self) -> bool:
        """Packs what waits, unless too many blocks do, and says whether it did."""
        store = self._store
        self._orphans += self._copies.orphans()
        if len(store.unsaved) >= _MAX_UNSAVED_BLOCKS:
            if not self._exchange.are_copied({b.volume: b.number + 1 for b in store.unsaved}):
                return False
            store.unsaved, self._packer = (), Packer()  # they are copied back later
        self._packer.leave(store.broken)  # since blocks beyond a gap are copied only in segments
        # Nothing is taken until it is packed, so that a search or a stop meanwhile finds it.
        batches, orphans, packer = self._new[:], self._orphans[:], copy(self._packer)
        day, own = (
            self._exchange.retention.today(),
            [each for batch in batches for each in batch.pending],
        )
        if (
            orphans
            or len(own) > _FEW_SUMMARIES
            or not all(packer.continues(day, c) for c, _ in own)
        ):
            blocks = await asyncio.to_thread(self._blocks_of, packer, day, own, orphans)
        else:
            blocks = self._blocks_of(packer, day, own, [])
        del self._new[: len(batches)], self._orphans[: len(orphans)]
        self._packer, self._unpacked = packer, self._unpacked - len(own)
        self._packed = batches[-1].number if batches else self._packed
        self._offer(blocks)
        return True

    def _blocks_of(
        self, packer: Packer, day: int, own: list[Pending], orphans: list[Pending]
    ) -> tuple[AuditBlock, ...]:
        lacking = self._lacking([each for _, each in orphans]) if orphans else []
        catalogues = {each.answer_id: catalogue for catalogue, each in orphans}
        pending = [(catalogues[each.answer_id], each) for each in lacking] + own
        return tuple(
            block
            for catalogue, same in groupby(sorted(pending, key=itemgetter(0)), itemgetter(0))
            for block in packer.pack(day, catalogue, map(itemgetter(1), same))
        )

    def _offer(self, blocks: tuple[AuditBlock, ...]) -> None:
        if blocks:
            self._exchange.offer(blocks)
            self._offered.set()

    async def _save(self) -> None:
        store = self._store
        async with self._saving:
            try:
                after_gaps = True  # which are segments that have been moved away
                await disk.write(store.add, blocks := store.unsaved, after_gaps)
            except DiskError as error:
                if not self.error:
                    log.error("%s", error)
                self.error = error
            else:
                saved, self.error = set(blocks), None
                self._saved |= {block.volume: block.number + 1 for block in blocks}
                store.unsaved = tuple(block for block in store.unsaved if block not in saved)
                self._exchange.changes.notify()
