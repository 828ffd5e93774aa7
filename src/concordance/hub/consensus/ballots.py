"""Ballots: the numbers that put writes in order, whenever and wherever they arrive.

A hub reads a majority, takes a number above every version that it then holds, and saves that number
on a majority. Only then may a write use it. So a write that begins later has a higher ballot than
this one, even if this one failed, and is left on one disk or is still on its way to a hub.

A caller may reserve the ballot itself, and send it with every copy of a request. A copy that a hub
reads late then keeps its place, and does not pass for a new write.

If a majority of disks is lost, so are the ballots, and a later backup may bring their writes back.
For that case alone, a ballot is also above the Unix time in microseconds.

A ballot is the first of a block of versions. Each replica writes with its own even one, so two
never give one version to one key. The odd one above it is for an order that can't wait.
"""

import time
from collections.abc import Callable
from typing import NamedTuple

from concordance.hub.consensus.peers import Peers
from concordance.hub.orders.standing import StandingOrders, Values, key_of
from concordance.hub.refusal import HubRefusal
from concordance.wire.api import UNCHANGED
from concordance.wire.messages import Order

_RESERVED = key_of("ballot", "reserved")
_LATEST_US = 1 << 52  # so that no wrong clock makes a ballot too large for JavaScript


class Attempt(NamedTuple):
    """One copy of a request to write."""

    ballot: int | None = None  # if its caller reserved one
    has_left: Callable[[], bool] = lambda: False  # whether its caller has stopped waiting

    def require_caller(self, outcome: str = UNCHANGED) -> None:
        """A caller that has gone may have made a later write at another hub."""
        if self.has_left():
            raise HubRefusal("not_saved", f"the caller has gone; {outcome}")


def clock_us() -> int:
    """The least that a ballot may be now."""
    return min(time.time_ns() // 1000, _LATEST_US)


class Ballots:
    """Gives versions to one replica's writes. Methods that write return the map's new revision."""

    def __init__(self, orders: StandingOrders, peers: Peers) -> None:
        names = sorted([peers.own_name, *peers.names])
        self._orders = orders
        self._seat = names.index(peers.own_name)
        self._block = 2 * len(names)
        self._turn = self._block * len(names)  # holds one block for each replica to reserve

    def reserve(self) -> tuple[int, int]:
        """Call after reading a majority. Returns a ballot, and the revision to save before use."""
        turn = max(self._orders.highest_version + 1, clock_us()) // self._turn + 1
        ballot = turn * self._turn + self._seat * self._block
        self._orders.merge({_RESERVED: Order(ballot, None)})
        return ballot, len(self._orders.log)

    def cast(self, values: Values, ballot: int) -> int:
        """Call after reading a majority. Even a value that is unchanged gets the new version."""
        if ballot % self._block or not 0 < ballot <= self._orders.highest_version:
            raise HubRefusal("conflict", f"no hub has reserved this ballot; {UNCHANGED}")
        self.refuse_if_overtaken(values, ballot)
        version = ballot + 2 * self._seat
        self._orders.merge({key: Order(version, value) for key, value in values.items()})
        return len(self._orders.log)

    def act_at_once(self, values: Values) -> int:
        """For orders that only take trust away. They beat what is known here, and nothing later."""
        for key, value in values.items():
            known = self._orders.entries.get(key)
            if known is None or (known.value is None) != (value is None):
                self._orders.merge({key: Order(known.version + 1 if known else 0, value)})
        return len(self._orders.log)

    def refuse_if_overtaken(self, values: Values, ballot: int) -> None:
        """Refuses a write if one with a later ballot has given any of its keys another value."""
        for key, value in values.items():
            known = self._orders.entries.get(key)
            if known and known.version >= ballot + 2 * self._seat and known.value != value:
                raise HubRefusal("conflict", "a later write came first, and it stands")
