"""The audit record, which has two parts and never holds a question's text.

An answer's *summary* says who asked, when, and which conditions came back. Every replica keeps it
for a number of days. Its *entry* adds the nodes' replies, from which the set can be computed again.
That is far larger, so it stays on this hub, and ages out by size.

Both parts wait in memory and are written with the next block. An answer waits only for its summary
to reach the journal, from which the next start takes whatever a kill kept out of the store.
While the disk takes nothing, answers go on and both parts wait, up to a limit. Every summary that
is lost, past that limit or at a stop, is counted in the log.
"""

import asyncio
import hmac
import logging
from collections.abc import Sequence
from contextlib import suppress
from functools import partial
from itertools import groupby
from operator import itemgetter
from pathlib import Path

from concordance.epoch.store import DiskError
from concordance.hub.answering.audit_files import FLUSH_S, MAX_WAITING, Entries
from concordance.hub.answering.audit_journal import Journal, Pending
from concordance.hub.config import AuditConfig
from concordance.hub.consensus.peers import Peers
from concordance.hub.consensus.summary_blocks import Packer, summaries_in, summary_of
from concordance.hub.consensus.summary_exchange import SummaryExchange
from concordance.hub.consensus.summary_store import SummaryStore
from concordance.hub.refusal import HubRefusal
from concordance.wire.api import AuditEntry, AuditPage
from concordance.wire.catalogue import Catalogue
from concordance.wire.messages import AuditBlock

log = logging.getLogger(__name__)

_MAX_UNSAVED_BLOCKS = 2_000  # a few minutes' worth, on a busy hub
_LOG_LOSSES_EVERY_S = 10.0
_COPY_AT_STOP_S = 1.0
_JOURNAL_FILE_S = 30.0


class Audit:
    """Takes each answer's record to this hub's disk, and its summary to the other replicas."""

    def __init__(self, config: AuditConfig, secret: bytes, data_dir: Path, peers: Peers) -> None:
        """`data_dir` holds the epochs, for which the record leaves room."""
        self.entries = Entries(config, data_dir)
        self.summaries = SummaryStore(config.folder, data_dir)
        self.exchange = SummaryExchange(self.summaries, peers, config.keep_days)
        self._journal = Journal(config.folder, data_dir)
        self._key = hmac.digest(secret, b"audit", "sha256")
        self.lost = 0  # answers that will never be on record
        self._peers = peers
        self._packer = Packer()
        self._new: list[Pending] = []
        self._added = asyncio.Event()
        self._saving = asyncio.Lock()
        self._error: DiskError | None = None
        self._lost_in_log = 0
        self._first_lost = self._last_lost = ""  # of the answers that the log has yet to count

    @property
    def alert(self) -> str | None:
        """Why the record is behind, for as long as it is. `lost` goes on counting afterwards."""
        error = self._error or ("the disk is too slow" if len(self._new) >= MAX_WAITING else None)
        lost = error and self.lost and f"{self.lost:,} answers went unrecorded"
        problems = error, lost, self.exchange.problem, self.entries.problem, self._journal.problem
        return "; ".join(dict.fromkeys(map(str, filter(None, problems)))) or None

    def hash_question(self, question: str) -> str:
        """A keyed hash, which lets the holder of the secret recognise a question."""
        return hmac.digest(self._key, question.encode(), "sha256").hex()

    def add(
        self, entry: AuditEntry, not_excluded: Sequence[int], catalogue: Catalogue | None
    ) -> None:
        """Queues an answer's record without waiting. If the queue is full, it counts as lost."""
        self.entries.add(entry)
        if len(self._new) >= MAX_WAITING:
            self._lose(entry.answer_id)
        else:
            self._new.append((catalogue, summary_of(entry, not_excluded)))
            self._journal.add(self._new[-1])
            self._added.set()

    async def written(self) -> None:
        """Returns once a kill would lose no summary added so far, unless the disk fails."""
        await self._journal.write()

    async def search(self, since_ms: int, until_ms: int, caller: str | None = None) -> AuditPage:
        """The first summaries in that time, of any hub's answers."""
        await asyncio.shield(self._save(until_ms))
        try:
            return await asyncio.to_thread(self.summaries.search, since_ms, until_ms, caller)
        except DiskError as error:
            raise HubRefusal("internal_error", str(error)) from error

    async def run(self) -> None:
        """Writes and copies what waits, and retries after a failure, until cancelled."""
        async with self._saving:  # so that no search comes before it
            await asyncio.to_thread(self._recover)
        await self._save()  # which reports a file that can't be opened
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.entries.run())
            tasks.create_task(self.exchange.run())
            tasks.create_task(self._keep_saving())
            tasks.create_task(self._keep_journal_short())
            while True:
                await asyncio.sleep(_LOG_LOSSES_EVERY_S)
                self._log_losses()

    async def close(self) -> None:
        """Call once no more answers are given, while the links to the replicas are still up."""
        await self._save_journal()
        exchange, counts = self.exchange, self.summaries.counts
        await exchange.changes.until(
            lambda: not self._peers.linked() or exchange.are_copied(counts), _COPY_AT_STOP_S
        )
        await self.entries.flush(stopping=True)
        self._log_losses()
        alone = [block for block in self.summaries.unsaved if not self._is_copied(block)]
        for summary in (*(s for b in alone for s in summaries_in(b)), *(s for _, s in self._new)):
            self._lose(summary.answer_id)
        self._log_losses()
        self.summaries.close()

    async def _keep_saving(self) -> None:
        while True:
            if not self._error:
                await self._added.wait()
            await asyncio.sleep(FLUSH_S)
            self._added.clear()
            await asyncio.shield(self._save())

    async def _keep_journal_short(self) -> None:
        while True:
            await asyncio.sleep(_JOURNAL_FILE_S)
            await self._journal.write()  # no caller waits for a spot check's
            await asyncio.shield(self._save_journal())
            async with self._saving:
                await asyncio.to_thread(self._recover)

    def _recover(self) -> None:
        with suppress(DiskError):
            self.summaries.add()
            self._journal.recover(self.summaries, self.exchange.today)

    async def _save_journal(self) -> None:
        """Saves what waits, and deletes the journal's files if all that they hold is then safe."""
        self._journal.end_file()
        oldest = self._new[:1]
        await self._save()
        if oldest and self._new[:1] == oldest:  # too many blocks wait for it to be packed
            return
        is_copied = partial(self.exchange.are_copied, self.summaries.counts)
        if not self._error or await self.exchange.changes.until(is_copied, _COPY_AT_STOP_S):
            await self._journal.delete_ended()

    async def _save(self, until_ms: int | None = None) -> None:
        """Packs the new summaries, unless too many blocks wait, and writes the blocks.

        With `until_ms`, it does so only if one is from before then, so that searches share a write.
        """
        store = self.summaries
        async with self._saving:
            if until_ms is not None and all(each.time_ms >= until_ms for _, each in self._new):
                return
            if len(store.unsaved) >= _MAX_UNSAVED_BLOCKS and self.exchange.are_copied(store.counts):
                store.unsaved, self._packer = (), Packer()  # they are copied back later
            if self._new and len(store.unsaved) < _MAX_UNSAVED_BLOCKS:
                new, self._new = self._new, []
                self.exchange.offer(await asyncio.to_thread(self._pack, self.exchange.today, new))
            try:
                await asyncio.to_thread(store.add, store.unsaved)
            except DiskError as error:
                if not self._error:
                    log.error("%s", error)
                self._error = error
            else:
                store.unsaved = ()
                if self._error:
                    await asyncio.to_thread(self._recover)
                self._error = None

    def _pack(self, day: int, new: list[Pending]) -> tuple[AuditBlock, ...]:
        return tuple(
            block
            for catalogue, same in groupby(new, itemgetter(0))
            for block in self._packer.pack(day, catalogue, map(itemgetter(1), same))
        )

    def _is_copied(self, block: AuditBlock) -> bool:
        return self.exchange.are_copied({block.volume: block.number + 1})

    def _lose(self, answer_id: str) -> None:
        if self.lost == self._lost_in_log:
            self._first_lost = answer_id
        self._last_lost = answer_id
        self.lost += 1

    def _log_losses(self) -> None:
        if count := self.lost - self._lost_in_log:
            span = f"from {self._first_lost} to {self._last_lost}"
            log.error("%d answers went unrecorded, %s; %d in all", count, span, self.lost)
            self._lost_in_log = self.lost
