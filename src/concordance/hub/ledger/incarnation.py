"""Brings replicas back when all of them may have lost orders. No promise rests on a clock.

A replica can't tell that its disk is old. If enough of the others have kept running, it recovers
from them. Otherwise its start is *cold*, and it takes three steps before it votes on orders.

1. It *hears* K - A members, and merges the orders in their pages. Those share K - 2A nodes with the
   K - A that stored any acknowledged order. A may lie, so it gets every such order back while at
   most K - 3A - 1 nodes have old disks.
2. It claims an *incarnation*, a number above all that it now knows of, and K - A members store that
   claim. So the next cold start hears of it, whatever else is lost.
3. It begins the incarnation, whose number is the high part of every later version and mark. A lost
   order that comes to light afterwards, in a backup or on a late node, can undo none of those. If
   epochs may be lost too, their numbers go on in the same way, so that none is used twice.

If the nodes have lost their disks too, two restores of one backup take the same incarnation. So a
restore's epochs count on from the time in seconds, which then still tells them apart.

If that many members will never be back, the authority can have a replica go on without them.
"""

import logging
import time
from collections.abc import Callable, Sequence

from msgspec.structs import replace

from concordance.epoch import fence
from concordance.epoch.record import Membership
from concordance.hub.consensus.archive import RESTORE_JUMP
from concordance.hub.consensus.replication import Replication
from concordance.hub.ledger.pins import HIGHEST_REAL_VERSION, IN_DOUBT, OrderPins
from concordance.hub.ledger.standing import INCARNATION, StandingOrders, incarnation_of
from concordance.hub.waiting import Changes
from concordance.wire.messages import Order

log = logging.getLogger(__name__)

_CLAIMED = "switch/claimed-incarnation"
INCARNATION_KEYS = _CLAIMED, INCARNATION
_COUNTER_BITS = 32
_CLOCK_WRAPS_S = 3 << 30  # in 2072, so that any clock leaves an incarnation a billion numbers
# Stored versions may be times in microseconds, which stay under the first incarnation's. JavaScript
# can then still count as many incarnations again.
_BEFORE_THE_FIRST = 1 << 20
_LOOK_S = 0.1  # the epochs tell nothing of their changes to the orders
_MOST_NAMED = 5
_WAY_OUT = "If they will not be back, run `concordance hub resume`"
_NOT_KEPT = (
    "nodes have seen standing orders that no replica holds, from before they kept them. Restore a "
    "later backup, or run `concordance hub resume` and give those orders again"
)
_UNKNOWN_SIGNER = (
    "nodes keep standing orders from a replica or a key that this hub doesn't know. Copy the "
    "authority's addresses.json into its kit and restart it, or run `concordance hub resume`"
)


class Incarnations:
    """Takes those steps for one replica."""

    def __init__(
        self,
        orders: StandingOrders,
        pins: OrderPins,
        replication: Replication,
        configured_members: tuple[str, ...],
    ) -> None:
        self.problem: str | None = None  # what `begin` is waiting for
        self._orders = orders
        self._pins = pins
        self._replication = replication
        self._configured = configured_members
        self._is_waived = False
        self._changes = Changes()
        self._changes.follow(orders.changes, pins.echoed)

    @property
    def is_restored(self) -> bool:
        """Whether a backup was restored since the newest epoch."""
        state = self._replication.state
        return state.promise.number > state.written.number + RESTORE_JUMP

    def go_on_without_nodes(self) -> bool:
        """For the authority's word. It holds only for a `begin` that waits now, if there is one."""
        self._is_waived = self.problem is not None
        self._orders.changes.notify()
        return self._is_waived

    async def begin(self, is_needless: Callable[[], bool]) -> None:
        """Returns once a new incarnation has begun, or is needless. Before any epoch it is."""
        replication, orders, pins = self._replication, self._orders, self._pins
        await replication.changes.until(lambda: replication.knows_members() or is_needless())
        if not replication.settled.number and not pins.shown:
            return

        is_restored = self.is_restored

        def unstored(names: Sequence[str]) -> list[str]:
            return [n for n in names if not any(pin.is_stored for pin in pins.echoes(probe, [n]))]

        try:
            if await self._wait_for(pins.witnesses.unread, is_needless, needs_pages=True):
                number = self._next_number()
                orders.merge({_CLAIMED: Order(number, None)})
                probe = pins.start_probe()
                if await self._wait_for(unstored, is_needless):
                    orders.merge({INCARNATION: Order(number << _COUNTER_BITS, None)})
                    if is_restored or self._is_epoch_lost():
                        start = int(time.time()) % _CLOCK_WRAPS_S if is_restored else 0
                        replication.pass_over((number - _BEFORE_THE_FIRST) << _COUNTER_BITS | start)
                    log.info("began incarnation %d", number - _BEFORE_THE_FIRST)
        finally:
            self.problem, self._is_waived = None, False

    def _is_epoch_lost(self) -> bool:
        settled = self._replication.settled
        return settled.number > 0 and self._replication.archive.newest_up_to(settled) != settled

    def _next_number(self) -> int:
        entries = self._orders.entries
        versions = incarnation_of(self._pins.shown), *(each.version for each in entries.values())
        highest = max(each for each in (0, *versions) if each < HIGHEST_REAL_VERSION)
        claimed = entries[_CLAIMED].version if _CLAIMED in entries else _BEFORE_THE_FIRST
        return max(highest >> _COUNTER_BITS, claimed) + 1

    async def _wait_for(
        self,
        awaited: Callable[[Sequence[str]], list[str]],
        is_needless: Callable[[], bool],
        needs_pages: bool = False,
    ) -> bool:
        """Until at most the budget of the members are `awaited`. False if that became needless."""
        while not is_needless():
            memberships, gone = await self._memberships(), self._orders.written_off
            lacking = [(awaited(sorted({*each.names} - gone)), each.budget) for each in memberships]
            problems = (self._waiting(*each) for each in lacking if len(each[0]) > each[1])
            is_lost = needs_pages and self._pins.are_orders_lost
            self.problem = next(problems, _NOT_KEPT if is_lost else None)
            if self._is_waived or not self.problem:
                return True
            await self._changes.next(_LOOK_S)
        return False

    async def _memberships(self) -> list[Membership]:
        """All that may have acknowledged the latest orders. A lost epoch's is in the orders."""
        replication, found = self._replication, []
        entry = replication.archive.newest_up_to(replication.settled)
        if record := entry and await replication.archive.record(entry):
            found = [fence.membership(record), *fence.still_open(record, replication.state.fenced)]
        if self._is_epoch_lost():
            if record and record.suspended:  # a lost epoch may have suspended others instead
                found.append(fence.membership(replace(record, suspended=())))
            roster = self._orders.roster(self._configured)
            found.append(Membership(tuple(roster), max(len(roster) - 1, 0) // 3, 0))
        return found

    def _waiting(self, names: list[str], budget: int) -> str:
        if sum(map(self._pins.is_in_doubt, names)) > budget:
            return f"each of {', '.join(names[:_MOST_NAMED])} is running, but {IN_DOUBT}"
        witnesses = self._pins.witnesses
        if len(witnesses.unheard(names)) <= budget < len(witnesses.unread(names)):
            return _UNKNOWN_SIGNER
        listed = ", ".join(names[:_MOST_NAMED]) + (" and others" if names[_MOST_NAMED:] else "")
        cause = "recovering: the replicas may have lost orders that nodes keep"
        return f"{cause}, so it waits for {len(names) - budget} more of {listed}. {_WAY_OUT}"
