"""Decides when an answer may leave: once its record would outlive the loss of any one disk.

Each batch goes to this hub's journal and to another's at the same moment, and leaves once two
journals have synced it. Time is counted in steps of a timer, so that a pause of this hub is not
taken for a disk's.

    after 25 to 50 ms   The batch goes to another hub as well, and to one more every 75 ms. If it
                        lacks only a copy, that waits for twice as long again as copies have lately
                        taken. Or busy hubs, whose copies are slow, would each send and write
                        several times as much.
    after 0.25 s        The batch is *late*, as it is at once if no other hub is linked. It goes to
                        all hubs and to the nodes, and leaves once those and one journal have it:
                        see deposits.py. Until two journals have it, later batches are late at once.
    after 0.5 s         Only now is a batch late, or sent to a third hub, if it merely *queues*:
                        this journal has it, and earlier copies are still being synced.
    after 2 s           Its answers are refused, and so is every question until it could leave.
                        Other hubs may have its summaries, so a withdrawal of each follows them.
"""

import asyncio
import logging
from contextlib import suppress
from functools import partial
from itertools import count

from msgspec.structs import replace

from concordance.hub.audit.copies import Batch, Copies
from concordance.hub.audit.deposits import Deposits, Seals
from concordance.hub.audit.draws import Draws
from concordance.hub.audit.entries import Entries
from concordance.hub.audit.exchange import SummaryExchange
from concordance.hub.audit.frames import Pending, lots_of
from concordance.hub.audit.indexing import Indexer
from concordance.hub.audit.journal import Journal
from concordance.hub.audit.store import SummaryStore
from concordance.hub.consensus.peers import Peers
from concordance.hub.epochs.lifecycle import Epochs
from concordance.hub.nodes.links import NodeLinks
from concordance.hub.waiting import to_next_tick_s
from concordance.wire.messages import JournalState

log = logging.getLogger(__name__)

_BATCH_BYTES = 1 << 20  # of entries, and one more
_STEP_S = 0.025
_STEPS_TO_SPREAD, _STEPS_TO_LATE, _STEPS_TO_REFUSE = 2, 10, 80
_MOST_STEPS_TO_SPREAD, _STEPS_FOR_A_HUB = 7, 3
_MOST_STEPS_IN_A_QUEUE, _STEPS_TO_STANDSTILL = 20, 4
_TICK_S = 0.1
_TICKS_TO_RETRY = 10


class TwoDisks:
    """Takes each summary to two journals, or else to one and the nodes."""

    def __init__(
        self,
        journal: Journal,
        entries: Entries,
        store: SummaryStore,
        exchange: SummaryExchange,
        draws: Draws,
        seals: Seals,
        peers: Peers,
        links: NodeLinks,
        epochs: Epochs,
    ) -> None:
        self.is_closing = False
        self.copies = Copies(journal, peers, draws, self._on_disk)
        self.deposits = Deposits(seals, peers, links, epochs, self._on_disk)
        self.indexer = Indexer(store, exchange, journal, entries, self.copies, draws)
        self._draws = draws
        self._journal, self._name = journal, peers.own_name
        self._numbers = count(1)
        self._newest = Batch(0)
        self._is_gathering = False
        self._waiting: dict[Batch, None] = {}
        self._is_stepping = False
        self._late: Batch | None = None

    @property
    def is_paired(self) -> bool:
        """Whether a batch would get two hubs' journals now."""
        working = (not self._journal.problem) + self.copies.count_able()
        return working >= 2 and not self._late and self.copies.is_taking

    @property
    def is_refusing(self) -> bool:
        """Whether no question need be asked, since its answer could not leave."""
        late = self._late
        is_stuck = late and late.steps >= _STEPS_TO_REFUSE and not self._may_leave(late)
        return bool(is_stuck) or self.indexer.is_full

    def add(self, pending: Pending) -> None:
        """Queues a summary. All of this turn's leave together, by the next."""
        if self._newest.size_bytes >= _BATCH_BYTES:
            self.dispatch()
        if not self._is_gathering:
            self._newest, self._is_gathering = Batch(next(self._numbers)), True
            asyncio.get_running_loop().call_soon(self.dispatch)
        self._newest.pending.append(pending)
        self._newest.size_bytes += len(pending[1].entry)

    def withdraw_last(self) -> None:
        """Call straight after `add`, if that answer is refused after all."""
        self._withdraw(self._newest.pending[-1])

    def _withdraw(self, pending: Pending) -> Pending:
        catalogue, summary = pending
        if not summary.is_withdrawal:
            self.add(pending := (catalogue, replace(summary, is_withdrawal=True, entry=b"")))
        return pending

    def dispatch(self) -> None:
        """Sends off what has been added."""
        if self._is_gathering:
            batch, self._is_gathering = self._newest, False
            self._draws.write_into(each for _, each in batch.pending)
            self._send_off(batch, to_all=bool(self._late or self._journal.problem))
            self.indexer.add(batch)
            if self._is_alone():
                self.deposits.make(batch, with_all=False)

    def verdict(self) -> asyncio.Future[bool]:
        """Call straight after `add`. The result says whether the answer may leave."""
        loop, batch = asyncio.get_running_loop(), self._newest
        batch.answers.append(answer := loop.create_future())
        self._waiting[batch] = None
        if not self._is_stepping:
            self._is_stepping = True
            loop.call_later(_STEP_S, self._step)
        return answer

    async def keep(self, pending: list[Pending]) -> bool:
        """Takes summaries whose answers have left, and says whether two journals soon had them."""
        self.dispatch()  # so that batches reach the journals in the order of their numbers
        batch, kept = (
            Batch(next(self._numbers), pending),
            asyncio.get_running_loop().create_future(),
        )
        batch.answers.append(kept)
        self._draws.take_from(each for _, each in pending)
        self._send_off(batch, to_all=bool(self._journal.problem))
        await self.indexer.adopt(batch)
        with suppress(TimeoutError):
            await asyncio.wait_for(kept, _STEP_S * _STEPS_TO_REFUSE)
        return len(batch.journals) >= 2

    async def run(self) -> None:
        """Keeps the other hubs told, and retries the late batch, until cancelled."""
        for tick in count():
            self.copies.is_taking = not (self.indexer.is_full or self.is_closing)
            takes_copies = self.copies.is_taking and not self._journal.problem
            self.copies.tell(JournalState(self.indexer.indexed(), takes_copies))
            if self._late and len(self._late.journals) >= 2:
                self._late = None
            if tick % _TICKS_TO_RETRY == 0:
                self.copies.race()
                if self._late:
                    self._retry(self._late)
            elif self._late and not self._late.journals and self._journal.is_idle:
                self._send_off(self._late, to_all=True)  # so that a mended disk soon ends refusals
            await asyncio.sleep(to_next_tick_s(_TICK_S))

    def _retry(self, batch: Batch) -> None:
        batch.sent_on = {each for each in batch.sent_on if each.peer.name in batch.journals}
        self._send_off(batch, to_all=True)
        self.deposits.make(batch, with_all=True)

    def _send_off(self, batch: Batch, *, to_all: bool) -> None:
        """The copy goes first, since it has farther to go."""
        batch.lots = batch.lots or lots_of(batch.pending)
        self.copies.push(batch, None if to_all else 1)
        if self._name not in batch.journals:
            self._journal.add(batch.lots, len(batch.pending), partial(self._on_own_disk, batch))

    def _on_own_disk(self, batch: Batch) -> None:
        batch.journals.add(self._name)
        self._on_disk(batch)

    def _on_disk(self, batch: Batch) -> None:
        if self._may_leave(batch):
            self._end(batch, may_leave=True)

    def _is_alone(self) -> bool:
        return bool(self._late) or not self.copies.is_linked()

    def _may_leave(self, batch: Batch) -> bool:
        if len(batch.journals) >= 2:
            return True
        if not self._is_alone():
            return False
        return bool(batch.journals) and (batch.is_deposited or not self.deposits.are_possible)

    def _step(self) -> None:
        self.copies.quiet_steps += 1
        for batch in list(self._waiting):
            batch.steps += 1
            if batch.steps >= _STEPS_TO_LATE and not self._is_queueing(batch):
                self._late = self._late or batch
            if self._may_leave(batch):
                self._end(batch, may_leave=True)
            elif batch.steps >= _STEPS_TO_REFUSE:
                self._refuse(batch)
            elif batch.steps >= _STEPS_TO_SPREAD:
                self.copies.push(batch, None if self._late else self._hubs_for(batch))
                if self._is_alone():
                    self.deposits.make(batch, with_all=bool(batch.sealed))
        self._is_stepping = bool(self._waiting)
        if self._is_stepping:
            asyncio.get_running_loop().call_later(_STEP_S, self._step)

    def _is_queueing(self, batch: Batch) -> bool:
        is_moving = self.copies.quiet_steps < _STEPS_TO_STANDSTILL
        return is_moving and batch.journals == {self._name} and batch.steps < _MOST_STEPS_IN_A_QUEUE

    def _hubs_for(self, batch: Batch) -> int:
        """How many others should have been sent it by now."""
        more = int(2 * self.copies.usual_steps) if batch.journals == {self._name} else 0
        overdue = batch.steps - min(_STEPS_TO_SPREAD + more, _MOST_STEPS_TO_SPREAD)
        further = overdue // _STEPS_FOR_A_HUB
        return max(2 + (min(further, 0) if self._is_queueing(batch) else further), 1)

    def _refuse(self, batch: Batch) -> None:
        if not self.is_refusing:
            log.error("refusing questions, since too few disks take their record")
        self._late = batch
        self._end(batch, may_leave=False)
        batch.pending = list(map(self._withdraw, batch.pending))  # which is what is retried
        batch.lots, batch.sealed = lots_of(batch.pending), b""

    def _end(self, batch: Batch, *, may_leave: bool) -> None:
        assert not may_leave or batch.journals, "no disk has its record"
        self._waiting.pop(batch, None)
        for answer in batch.answers:
            if not answer.done():
                answer.set_result(may_leave)
