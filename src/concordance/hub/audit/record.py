"""The audit record, which has two parts and never holds a question's text.

An answer's *summary* says who asked, when, and which conditions came back. Every replica keeps it
for a number of days. Its *entry* adds the nodes' replies, from which the set can be computed again.
That is far larger, so it stays on two hubs, and for fewer days.

    Before the answer leaves   Two hubs' journals sync both, in one frame: two_disks.py.
                               A hub that is alone uses the nodes: deposits.py.
    0.1 to 0.5 s later         The summary is packed into a block, in this hub's store: indexing.py.
    After that                 Every replica copies the block: exchange.py.
    Within 30 s                Both hubs move the entry out of their journals: entries.py.
    Within a day               Each replica seals its blocks into a Parquet file: sealing.py.
"""

import asyncio
import hmac
from collections.abc import Sequence
from functools import partial
from pathlib import Path

import msgspec

from concordance.epoch.store import DiskError
from concordance.hub import disk
from concordance.hub.audit.archiving import Archiver
from concordance.hub.audit.blocks import names_of, summary_of
from concordance.hub.audit.collecting import Collector
from concordance.hub.audit.deposits import Seals
from concordance.hub.audit.draws import Draws
from concordance.hub.audit.entries import Entries
from concordance.hub.audit.exchange import SummaryExchange
from concordance.hub.audit.forecast import Forecast
from concordance.hub.audit.journal import Journal
from concordance.hub.audit.refills import Refills
from concordance.hub.audit.sealing import Sealer
from concordance.hub.audit.store import SummaryStore
from concordance.hub.audit.two_disks import TwoDisks
from concordance.hub.config import AuditConfig
from concordance.hub.consensus.peers import Peers
from concordance.hub.epochs.lifecycle import Epochs
from concordance.hub.ledger.confirmations import ConfirmationStore
from concordance.hub.ledger.keeper import SHORT_WAIT_S
from concordance.hub.nodes.links import NodeLinks
from concordance.hub.refusal import HubRefusal
from concordance.wire.api import UNCHANGED, AuditEntry, AuditPage, AuditSummary, Candidate
from concordance.wire.catalogue import Catalogue

_COPY_AT_STOP_S = 1.0
_LOOK_AGAIN_S = 0.1
_COPY_TO_CONFIRM_S = 3.0  # another hub's summary may take a second to be passed on

_encode = msgspec.msgpack.Encoder().encode


class Audit:
    """Puts each answer on record, and searches the record."""

    def __init__(
        self,
        config: AuditConfig,
        secret: bytes,
        data_dir: Path,
        peers: Peers,
        links: NodeLinks,
        epochs: Epochs,
        confirmations: ConfirmationStore | None = None,
    ) -> None:
        """`data_dir` holds the epochs, for which the record leaves room."""
        self.summaries = SummaryStore(config.folder, data_dir)
        archives = [each for each in (config.archive_folder, config.archive_bucket) if each]
        self._archivers = [Archiver(self.summaries.segments, e, config.keep_days) for e in archives]
        self.exchange = SummaryExchange(self.summaries, peers, config, self._archivers)
        retention = self.exchange.retention
        self.entries = Entries(config, data_dir, retention.due_day, retention.counted_day)
        self.forecast = Forecast(self.entries.room_bytes)
        self._journal = Journal(config.folder, data_dir, self.exchange.retention.today)
        parts = self._journal, self.entries, self.summaries, self.exchange, Draws(confirmations)
        seals = Seals(secret, self.exchange.retention.today)
        self.disks = TwoDisks(*parts, seals, peers, links, epochs)
        self.collector = Collector(seals, self.disks, self.exchange.retention, links, epochs)
        self.refills = Refills(config.folder, links, epochs)
        self._sealer = Sealer(self.summaries, self.exchange, data_dir, has_archive=any(archives))
        self._indexer = self.disks.indexer
        self._keyed = hmac.new(hmac.digest(secret, b"audit", "sha256"), digestmod="sha256")
        self._peers = peers

    @property
    def lag(self) -> str | None:
        """Why this hub may lack summaries, in plain words."""
        return self._indexer.unreadable or self.exchange.lag or self.collector.lag

    @property
    def alert(self) -> str | None:
        """Why the record is behind, for as long as it is."""
        refusing = (
            self.disks.is_refusing and "questions are refused, for want of disks to record them"
        )
        own = self._indexer.error, self._journal.problem, self.entries.problem
        later = self._sealer.problem, *(each.problem for each in self._archivers)
        overdue = self.exchange.retention.problem
        problems = refusing, *own, self.lag, self.exchange.problem, *later, overdue
        return "; ".join(dict.fromkeys(map(str, filter(None, problems)))) or None

    def hash_question(self, question: str) -> str:
        """A keyed hash, which lets the holder of the secret recognise a question."""
        hashed = self._keyed.copy()
        hashed.update(question.encode())
        return hashed.hexdigest()

    def check(self) -> None:
        """Raises `not_saved` while an answer could not be put on record."""
        if self.disks.is_refusing:
            raise self._refusal()

    def add(
        self,
        entry: AuditEntry,
        not_excluded: Sequence[int] | msgspec.Raw,
        catalogue: Catalogue | None,
        served: Sequence[Candidate] = (),
    ) -> None:
        """Queues an answer's record without waiting. `served` is a set from a caller's list."""
        summary = summary_of(entry, not_excluded)
        if any(each.id for each in served):
            summary.answers, summary.ids = [e.text for e in served], [e.id for e in served]
        elif catalogue is None:
            summary.ids = []
        summary.entry = _encode(entry)
        self.disks.add((catalogue.encoded if catalogue else b"", summary))

    async def written(self) -> None:
        """Call straight after `add`. Returns once the answer may leave, or raises `not_saved`."""
        if not await self.disks.verdict():
            raise self._refusal()

    async def copied(self, summary: AuditSummary) -> None:
        """Returns once this store has the summary, and another replica's. Or raises `not_saved`."""
        changes = self.exchange.changes
        is_alone = self._peers.keeping_audit.isdisjoint(self._peers.names)
        try:
            async with asyncio.timeout(_COPY_TO_CONFIRM_S):
                while not (counts := await asyncio.to_thread(self.summaries.counts_to, summary)):
                    await changes.next(_LOOK_AGAIN_S)  # so far only the journal has it
                await changes.until(lambda: is_alone or self.exchange.are_copied(counts))
        except DiskError as error:
            raise HubRefusal("internal_error", str(error)) from error
        except TimeoutError:
            detail = f"no other replica has copied the answer's record yet; {UNCHANGED}"
            raise HubRefusal("not_saved", detail, retry_after_s=1) from None

    async def catch_up(self, wait_s: float = SHORT_WAIT_S) -> list[str]:
        """Waits for every summary that other hubs have now. Returns those that may have more."""
        exchange, peers = self.exchange, self._peers
        if not peers.is_replica:
            return peers.names
        await self.collector.changes.until(lambda: not self.collector.lag, wait_s)
        unread = partial(exchange.unread, exchange.start_round())
        await exchange.changes.until(
            lambda: exchange.cannot_copy or not any(map(peers.is_connected, unread())), wait_s
        )
        return peers.names + peers.answering if exchange.cannot_copy else unread()

    async def search(self, since_ms: int, until_ms: int, caller: str | None = None) -> AuditPage:
        """The first summaries in that time, of any hub's answers."""
        self.disks.dispatch()
        unindexed = self._indexer.unindexed()  # first, since the store may take them meanwhile
        if not await asyncio.shield(self._indexer.pack_before(until_ms)):
            raise HubRefusal("internal_error", f"some summaries wait for the disk: {self.alert}")
        try:
            page = await asyncio.to_thread(self.summaries.search, since_ms, until_ms, caller)
        except DiskError as error:
            raise HubRefusal("internal_error", str(error)) from error
        found = {each.answer_id: each for each in page.answers}
        for catalogue, each in unindexed:
            if since_ms <= each.time_ms < (page.next_ms or until_ms) and each.is_by(caller):
                found[each.answer_id] = each.named(names_of(catalogue))
        page.answers = sorted(found.values(), key=lambda each: (each.time_ms, each.answer_id))
        return page

    async def run(self) -> None:
        """Writes and copies what waits, and retries after a failure, until cancelled."""
        async with asyncio.TaskGroup() as tasks:
            for part in self._indexer, self.disks:
                tasks.create_task(part.run())

    async def tend(self) -> None:
        """Seals, archives and watches the disk, until cancelled. No answer depends on it."""
        async with asyncio.TaskGroup() as tasks:
            for run in self._sealer.run, self.forecast.run, *(each.run for each in self._archivers):
                tasks.create_task(run())

    async def close(self) -> None:
        """Call once no more answers are given, while the links to the replicas are still up."""
        self.disks.dispatch()
        self.disks.is_closing = True
        await self._indexer.shorten_journal()
        await self.entries.close()
        exchange, counts = self.exchange, self.summaries.counts
        await exchange.changes.until(
            lambda: not self._peers.linked() or exchange.are_copied(counts), _COPY_AT_STOP_S
        )
        await disk.write(self.summaries.close)

    def _refusal(self) -> HubRefusal:
        detail = f"this hub cannot put an answer on record, so it gives none; {UNCHANGED}"
        return HubRefusal("not_saved", detail, retry_after_s=1)
