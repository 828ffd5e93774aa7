"""Decides when an answer may leave: once two hubs' disks have its summary, if any hub could do so.

Each batch goes to this hub's journal and to another's at the same moment. A disk counts once its
journal has synced the batch, or its store has the batch's blocks. Time is counted in steps of a
timer, so that a pause of this hub is not taken for a disk's.

    after 25 to 50 ms   The batch goes to every other hub as well.
    after 0.25 s        The batch is *late*. With one disk it may leave, unless the nodes tell of
                        another hub that has two, or too few are heard to rule that out. No later
                        batch waits until this one has two.
    after 2 s           Its answers are refused, and so is every question until it could leave.
                        Other hubs may have its summaries, so a withdrawal of each follows them.

A hub is *paired* while it could get two disks. referrals.py passes that on through the nodes.
"""

import asyncio
import logging
from collections.abc import Callable
from functools import cache, partial
from itertools import count

from msgspec.structs import replace

from concordance.hub.audit.copies import Batch, Copies
from concordance.hub.audit.draws import Draws
from concordance.hub.audit.entries import Entries
from concordance.hub.audit.exchange import SummaryExchange
from concordance.hub.audit.frames import Pending
from concordance.hub.audit.indexing import Indexer
from concordance.hub.audit.journal import Journal
from concordance.hub.audit.store import SummaryStore
from concordance.hub.consensus.peers import Peers
from concordance.hub.waiting import to_next_tick_s
from concordance.wire.messages import JournalState

log = logging.getLogger(__name__)

_BATCH_BYTES = 1 << 20  # of entries, and one more
_STEP_S = 0.025
_STEPS_TO_SPREAD, _STEPS_TO_LATE, _STEPS_TO_REFUSE = 2, 10, 80
_TICK_S = 0.1
_TICKS_TO_RETRY = 10
_TICKS_TO_UNPAIR = 10  # for which a batch stays late. One slow sync must not free another hub.
_TICKS_TO_REFER = 20  # longer than nodes take to notice that a hub has gone quiet


class TwoDisks:
    """Takes each summary to two journals. `elsewhere` gives the URL of another paired hub."""

    def __init__(
        self,
        journal: Journal,
        entries: Entries,
        store: SummaryStore,
        exchange: SummaryExchange,
        peers: Peers,
        draws: Draws,
    ) -> None:
        self.elsewhere: Callable[[], str | None] = lambda: None
        self.hears_nodes: Callable[[], bool] = lambda: True  # enough to have heard of any such hub
        self.is_closing = False
        self.copies = Copies(journal, peers, draws, self._let_leave_if_on_two)
        self.indexer = Indexer(store, exchange, journal, entries, self.copies, draws)
        self._draws = draws
        self._journal, self._exchange, self._name = journal, exchange, peers.own_name
        self._numbers = count(1)
        self._newest = Batch(0)
        self._is_gathering = False
        self._waiting: dict[Batch, None] = {}
        self._is_stepping = False
        self._late: Batch | None = None
        self._late_ticks = self._referring_ticks = 0

    @property
    def is_paired(self) -> bool:
        """Whether an answer would get two disks now."""
        working = (not self._journal.problem) + self.copies.count_able()
        return working >= 2 and self._late_ticks < _TICKS_TO_UNPAIR and self.copies.is_taking

    @property
    def is_refusing(self) -> bool:
        """Whether no question need be asked, since its answer could not leave."""
        if self.indexer.is_full or (self._referring_ticks >= _TICKS_TO_REFER and self.elsewhere()):
            return True
        late = self._late
        return bool(late and late.steps >= _STEPS_TO_REFUSE and not self._has_all_it_can(late))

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
            self.copies.push(batch, to_all=bool(self._late or self._journal.problem))
            self._journal.add(batch.pending, partial(self._on_own_disk, batch))
            self.indexer.add(batch)

    def verdict(self) -> asyncio.Future[bool]:
        """Call straight after `add`. The result says whether the answer may leave."""
        loop, batch = asyncio.get_running_loop(), self._newest
        batch.answers.append(answer := loop.create_future())
        self._waiting[batch] = None
        if not self._is_stepping:
            self._is_stepping = True
            loop.call_later(_STEP_S, self._step)
        return answer

    async def run(self) -> None:
        """Keeps the other hubs told, and retries the late batch, until cancelled."""
        for tick in count():
            self.copies.is_taking = not (self.indexer.is_full or self.is_closing)
            takes_copies = self.copies.is_taking and not self._journal.problem
            self.copies.tell(JournalState(self.indexer.indexed(), takes_copies))
            if self._late and len(self._disks(self._late)) >= 2:
                self._late = None
            self._late_ticks = self._late_ticks + 1 if self._late else 0
            refers = not self.is_paired and self.elsewhere()
            self._referring_ticks = self._referring_ticks + 1 if refers else 0
            if tick % _TICKS_TO_RETRY == 0:
                self.copies.forget_nearest()
                if self._late:
                    self._retry(self._late)
            await asyncio.sleep(to_next_tick_s(_TICK_S))

    def _retry(self, batch: Batch) -> None:
        batch.sent_on = {each for each in batch.sent_on if each.peer.name in batch.journals}
        self.copies.push(batch, to_all=True)
        if self._name not in batch.journals:
            self._journal.add(batch.pending, partial(self._on_own_disk, batch))

    def _on_own_disk(self, batch: Batch) -> None:
        batch.journals.add(self._name)
        if self._may_leave(batch):
            self._end(batch, may_leave=True)

    def _let_leave_if_on_two(self, batch: Batch) -> None:
        if len(batch.journals) >= 2:
            self._end(batch, may_leave=True)

    def _disks(self, batch: Batch) -> set[str]:
        stores = self._exchange.stores_with(batch.counts) if batch.counts else ()
        return batch.journals.union(stores)

    def _may_leave(self, batch: Batch, elsewhere: Callable[[], object] | None = None) -> bool:
        """A hub that loses its nodes stops hearing of other hubs, which may be paired still."""
        is_best = self._has_all_it_can(batch, elsewhere)
        return is_best and (len(self._disks(batch)) > 1 or self.hears_nodes())

    def _has_all_it_can(self, batch: Batch, elsewhere: Callable[[], object] | None = None) -> bool:
        if (disks := len(self._disks(batch))) != 1:
            return disks > 1
        awaits_copy = not self._late and self.copies.linked()
        return not (awaits_copy or (elsewhere or self.elsewhere)())

    def _step(self) -> None:
        elsewhere = cache(self.elsewhere)
        for batch in list(self._waiting):
            batch.steps += 1
            if batch.steps >= _STEPS_TO_LATE and len(self._disks(batch)) < 2:
                self._late = self._late or batch
            if self._may_leave(batch, elsewhere):
                self._end(batch, may_leave=True)
            elif batch.steps >= _STEPS_TO_REFUSE:
                if not self.is_refusing:
                    log.error("refusing questions, since too few disks take their record")
                self._late = batch
                self._end(batch, may_leave=False)
                batch.pending = list(map(self._withdraw, batch.pending))  # which is what is retried
            elif batch.steps >= _STEPS_TO_SPREAD:
                self.copies.push(batch, to_all=True)
        self._is_stepping = bool(self._waiting)
        if self._is_stepping:
            asyncio.get_running_loop().call_later(_STEP_S, self._step)

    def _end(self, batch: Batch, *, may_leave: bool) -> None:
        self._waiting.pop(batch, None)
        for answer in batch.answers:
            if not answer.done():
                answer.set_result(may_leave)
