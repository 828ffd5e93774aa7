"""Has orders acknowledged, and shows that this hub holds every one that is.

The invariant
-------------
Once an order is *acknowledged*, no hub acts without it on any request that starts later, but for
its own status. That holds whatever the clocks say, with up to A lying nodes, and while only a
minority of replicas have lost writes and not yet recovered. An order goes through these stages:

    given          A majority has agreed on its entry in the ledger: hub/ledger/core.py.
    saved          A map that includes it is on a majority of disks, and so is that map's mark.
    acknowledged   After that, K - A members echoed a probe, which carried the mark. 2A + 1 of them
                   were confirmed in this hub's epoch, so no other members had taken over yet.

A hub *confirms* its orders in either of two ways, and each shows that it holds every acknowledged
one.

1. A majority of voters answer a new round. One of them had the order on disk, or has recovered it
   since, and has sent all that it holds.
2. K - A members echo a new probe in no later epoch than this hub's, so no others have taken over.
   2A + 1 of them are confirmed in its epoch, and none shows a higher mark than the hub's. At most
   A of those missed the order's probe and at most A lie, so an honest one pinned its mark. If that
   node has restarted since, a majority of voters have vouched to it, and one of those had the mark.
   Saved maps form a chain, so a hub with as high a mark has the order.

New members take over in three steps. The earlier ones pin the new epoch, and so can acknowledge no
more orders. A hub then reads a majority, and has K - A new members echo its mark. Only then is the
epoch fenced, so that its members count in the second way.

A hub may do that reading sooner, once every replica has shown it the new epoch. None of them can
then acknowledge an order in an older one, since one that restarts must first be confirmed.

Without a majority, the hub reads the earlier members instead: K - A of them, confirmed and in the
new epoch, show no higher mark than its own. An honest one of those was among the 2A + 1 who echoed
an acknowledged order's mark in the old epoch. It did that first, so it has the mark now.

A hub confirms once before it trusts anyone, and again for each request. An answer needs no round of
its own: it takes 2A + 1 confirmed replies, and each node shows its mark first.

An answering-only hub gives no orders, and confirms in the same two ways.

If a majority of replicas have lost writes, the invariant rests on the nodes' disks instead. An echo
counts toward an acknowledgement only once the node has stored the orders, and no replica votes or
vouches until it has them back: see hub/ledger/incarnation.py.
"""

import asyncio
import logging
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager
from functools import partial

from concordance.epoch import fence
from concordance.epoch.record import EpochRecord
from concordance.hub.consensus.peers import MAJORITY_S, NoMajority, Peers
from concordance.hub.epochs.lifecycle import Epochs
from concordance.hub.ledger.exchange import OrderExchange
from concordance.hub.ledger.incarnation import Incarnations
from concordance.hub.ledger.keeper import SHORT_WAIT_S, Keeper
from concordance.hub.ledger.pins import OrderPins
from concordance.hub.ledger.standing import StandingOrders
from concordance.hub.refusal import HubRefusal
from concordance.hub.waiting import Changes
from concordance.wire.api import UNCHANGED

log = logging.getLogger(__name__)

# These bound how long things take. No promise depends on any of them.
_PEERS_FIRST_S = 0.05  # for the other replicas to confirm, before the nodes are asked too


_MEMBERS_LACK_ORDERS = "the members have not pinned the standing orders"
_NOT_PINNED = "too few nodes have heard of it, so a hub that is cut off may not know"
_NOT_ON_DISK = "in force, but not on this hub's disk"


class Currency:
    """Keeps this hub's orders current."""

    def __init__(
        self,
        orders: StandingOrders,
        pins: OrderPins,
        peers: Peers,
        epochs: Epochs,
        incarnations: Incarnations,
    ) -> None:
        self.incarnations = incarnations
        self.exchange = OrderExchange(orders, peers)
        self.keeper = Keeper(orders, self.exchange, peers)
        self._orders = orders
        self._pins = pins
        self._peers = peers
        self._epochs = epochs
        epochs.saving_orders = self._saving_orders
        pins.is_replica_away, pins.may_prove = peers.away, self._may_prove
        # Until the members are the replicas' witnesses. hub/consensus/viewing.py does that.
        self.wait_for_view: Callable[[float], Awaitable[None]] = lambda wait_s: asyncio.sleep(0)
        self.changes = Changes()
        self.changes.follow(orders.changes, epochs.changes, pins.echoed)
        self._read_ahead_for = 0  # an epoch, before which no order was acknowledged that it lacks

    @property
    def voting(self) -> bool:
        """Whether this replica has recovered its orders from all the others."""
        return self.exchange.is_recovered and not self.keeper.unheard

    @property
    def can_write(self) -> bool:
        """False while this hub's disk refuses the orders."""
        return self.exchange.disk_error is None

    @property
    def problem(self) -> str | None:
        """What is amiss with this replica's orders, in plain words."""
        if self.exchange.disk_error:
            return str(self.exchange.disk_error)
        if self.incarnations.problem:
            return self.incarnations.problem
        if self._pins.is_behind:
            return "nodes have seen standing orders that this hub has yet to copy"
        if self._peers.is_replica and not self.voting:
            if self._peers.lack_of_view:
                return f"recovering: {self._peers.lack_of_view}"
            unheard = self.keeper.unheard or self.exchange.unmatched()
            return f"recovering: waiting to hear from {', '.join(unheard)}"
        return None

    def voters(self) -> list[str]:
        """The other replicas that are linked, and vote on orders."""
        return self.exchange.voters()

    async def run(self) -> None:
        """Exchanges orders with the other replicas, and keeps them confirmed, until cancelled."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.exchange.run())
            tasks.create_task(self.keeper.run())
            tasks.create_task(self._vouch())
            tasks.create_task(self._brief_new_members())
            tasks.create_task(self._read_ahead())
            tasks.create_task(self._recover())
            await self._stay_current()

    async def read_majority(self, outcome: str = UNCHANGED) -> None:
        """Waits until this hub holds every saved order. `outcome` ends the refusal's message."""
        await self.keeper.read_majority(outcome)

    async def read_majority_to_disk(self) -> None:
        """Waits until this hub's disk holds every saved order."""
        await self.read_majority()
        await self.wait_for_disk(len(self._orders.log))

    async def hears_majority(self, wait_s: float) -> bool:
        """As `read_majority`, but it says whether that worked in time."""
        is_answered = partial(self.exchange.is_answered, self.exchange.start_round())
        return await self.changes.until(is_answered, wait_s)

    async def after_calibration(self) -> list[str]:
        """Has the members of an acknowledged epoch pin the orders. Returns notes for the report."""
        await self.wait_for_view(MAJORITY_S)
        try:
            remark = await self.save(len(self._orders.log), _MEMBERS_LACK_ORDERS)
        except HubRefusal as refusal:
            return [str(refusal)]
        return [_MEMBERS_LACK_ORDERS] if remark else []

    async def prepare(self, outcome: str = UNCHANGED) -> None:
        """Reads a majority, and waits until this hub has all that nodes have shown."""
        await self.read_majority(outcome)
        if not await self._wait(self.is_current):
            raise NoMajority(self._peers, outcome)

    def is_current(self) -> bool:
        """Whether this hub has confirmed its orders, and has seen no sign of newer ones since."""
        return self._pins.may_ask and not self._pins.shown

    def may_show_status(self) -> bool:
        """While it waits only for nodes, operators must see which. A restore is known to be old."""
        is_cold = self.exchange.has_matched and not self.exchange.is_recovered
        return (is_cold or bool(self.incarnations.problem)) and not self.incarnations.is_restored

    async def _recover(self) -> None:
        await self.changes.until(lambda: self.exchange.has_matched)
        if not self.exchange.is_recovered:
            await self.incarnations.begin(lambda: self.exchange.is_recovered)
            self.exchange.recover()

    async def _vouch(self) -> None:
        await self._orders.changes.until(lambda: self.exchange.is_recovered)
        self._pins.allow_vouching()

    def _may_prove(self) -> bool:
        """Whether the members have shown their marks, and every replica that it gives pages."""
        record, peers = self._epochs.settled_record, self._peers
        if record is None or not peers.giving_pages.issuperset(peers.names):
            return False
        return len(self._pins.witnesses.unheard(record.serving)) <= record.budget

    async def _stay_current(self) -> None:
        while True:
            await self.changes.until(lambda: not self.is_current())
            await self._catch_up(self._pins.shown)
            self._pins.allow_asking()

    async def _brief_new_members(self) -> None:
        while True:
            await self.changes.until(lambda: self._epochs.awaiting_orders)
            if record := self._epochs.awaiting_orders:
                await self._brief(record)

    async def _read_ahead(self) -> None:
        """So that this hub can finish a change of members alone, if the others die meanwhile."""
        while True:
            await self.changes.until(
                lambda: self._epochs.change_known_to_all > self._read_ahead_for
            )
            epoch, number = self._epochs.change_known_to_all, self.exchange.start_round()
            await self.changes.until(partial(self.exchange.is_answered, number))
            self._read_ahead_for = epoch

    async def _brief(self, record: EpochRecord) -> None:
        """Fences the epoch once its members have pinned every order that the earlier ones did."""

        async def happens(condition: Callable[[], bool]) -> bool:
            await self.changes.until(lambda: not is_awaited() or condition())
            return is_awaited()

        def is_awaited() -> bool:
            return self._epochs.awaiting_orders is record

        def has_read() -> bool:
            return self._read_ahead_for == record.number or self.exchange.is_answered(number)

        number, self._epochs.has_read_orders = self.exchange.start_round(), False
        await self.changes.until(lambda: not is_awaited() or has_read(), SHORT_WAIT_S)
        asked = self._pins.probe if has_read() else self._pins.start_probe()
        if await happens(lambda: has_read() or self._earlier_members_confirm(record, asked)):
            self._epochs.has_read_orders = True
            probe = self._pins.start_probe()
            if await happens(lambda: self._members_echo(record, probe)):
                self._epochs.note_fenced(record)

    def _earlier_members_confirm(self, record: EpochRecord, probe: int) -> bool:
        """Whether they show that they acknowledged no order above this hub's mark."""

        def witnesses(names: tuple[str, ...]) -> int:
            echoes = self._pins.echoes(probe, names)
            return sum(pin.confirmed and pin.epoch >= record.number for pin in echoes)

        return not self._pins.is_behind and all(
            witnesses(each.names) >= len(each.names) - each.budget for each in record.earlier
        )

    async def _catch_up(self, shown: bytes) -> None:
        """Wait until this hub confirms its orders, or has got past lost ones that were `shown`."""
        number, probe = self.exchange.start_round(), self._pins.start_probe()

        def has_all_that_replicas_have() -> bool:
            is_saved = self.exchange.saved_revision == len(self._orders.log)
            return self.exchange.is_answered(number) and is_saved

        await self.changes.until(
            lambda: (
                (self.exchange.is_answered(number) and shown <= self._orders.mark)
                or self._nodes_confirm(probe)
                or has_all_that_replicas_have()
            )
        )
        if self._pins.shown >= shown > self._orders.mark and self.exchange.is_recovered:
            log.warning("nodes have seen orders that no replica held; taking them back")
            await self.incarnations.begin(lambda: shown <= self._orders.mark)

    async def confirm(self, *, is_urgent: bool = True) -> bool:
        """Whether either way shows that this hub holds every order acknowledged so far.

        Unless it `is_urgent`, it waits only briefly, and is no reason to form a view.
        """
        number, probe = self.exchange.start_round(), self._pins.probe + 1
        if await self.changes.until(lambda: self.exchange.is_answered(number), _PEERS_FIRST_S):
            return True
        if self._pins.probe < probe:  # any that left since will do, so a flood starts few
            self._pins.start_probe()
        wait = self._wait if is_urgent else partial(self.changes.until, timeout_s=SHORT_WAIT_S)
        return await wait(lambda: self.exchange.is_answered(number) or self._nodes_confirm(probe))

    def _nodes_confirm(self, probe: int) -> bool:
        if (record := self._epochs.settled_record) is None or self._pins.is_behind:
            return False
        return self._is_in_force(record, probe)

    def _is_in_force(self, record: EpochRecord, probe: int) -> bool:
        """Whether the echoes show that no later epoch was fenced when the probe left."""
        echoes, members = self._pins.echoes(probe, record.serving), len(record.serving)
        in_epoch = [pin for pin in echoes if pin.epoch == record.number]
        confirmed = sum(pin.confirmed for pin in in_epoch)
        willing = sum(pin.epoch <= record.number for pin in echoes)
        is_enough = fence.enough(willing, confirmed, members, record.budget)
        return is_enough or self._pins.stand_in(in_epoch, members, record.budget)

    async def wait_for_disk(self, revision: int) -> None:
        """Waits until this hub's disk has reached that place in the log, or refuses."""

        def is_written() -> bool:
            return self._orders.on_disk.revision >= revision

        await self.changes.until(lambda: is_written() or self.exchange.disk_error, MAJORITY_S)
        if not is_written():
            cause = self.exchange.disk_error or "it is too slow"
            raise HubRefusal("not_saved", f"{_NOT_ON_DISK}: {cause}")

    async def save(self, revision: int, outcome: str) -> str | None:
        """Saves the log up to that place, or refuses. Returns a remark unless nodes pin it."""
        exchange = self.exchange
        await self.wait_for_disk(revision)
        is_saved = await self._wait(lambda: exchange.saved_revision >= revision)
        mark = self._orders.mark
        if not (is_saved and await self._wait(lambda: exchange.is_mark_saved(mark))):
            raise NoMajority(self._peers, outcome)
        probe = self._pins.start_probe()
        # The last replica is awaited only so that a new token works there at once.
        await self.changes.until(
            lambda: self._is_pinned(probe) and exchange.linked_peers_hold(mark), SHORT_WAIT_S
        )
        if self._is_pinned(probe):
            return None
        # A lost epoch's members are unknown, and the invariant does not outlast such a loss.
        record = await self._epochs.record_before_loss()
        return None if record and self._members_echo(record, probe) else _NOT_PINNED

    @asynccontextmanager
    async def _saving_orders(self) -> AsyncIterator[None]:
        before = len(self._orders.log)
        yield
        if len(self._orders.log) > before:
            await self.save(len(self._orders.log), "the removal may still take effect")

    def _is_pinned(self, probe: int) -> bool:
        if (record := self._epochs.settled_record) is None:
            return not self._epochs.newest_known  # before the first epoch, nodes confirm nothing
        is_echoed = self._members_echo(record, probe) and self._is_in_force(record, probe)
        return is_echoed and self._epochs.is_confirmed

    def _members_echo(self, record: EpochRecord, probe: int) -> bool:
        echoes = self._pins.echoes(probe, record.serving)
        return sum(pin.is_stored for pin in echoes) >= len(record.serving) - record.budget

    async def _wait(self, condition: Callable[[], object]) -> bool:
        return await self.keeper.wait(condition, self.changes)
