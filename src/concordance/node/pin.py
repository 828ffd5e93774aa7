"""The highest activation, and the highest mark of standing orders, that a node has seen.

A node starts from the pin on its disk: see memory.py. That disk may be old, so it may have
forgotten something. Whatever hubs rely on it to remember is on a majority of replicas first, so
once a majority have vouched for their highest, it is again at least where it was: it is confirmed.
"""

from collections.abc import Set

from concordance.wire.activation import Activation
from concordance.wire.messages import OrdersPin


class Pin:
    """What is pinned, and the hubs that have vouched since the start."""

    def __init__(self, hubs: int, activation: Activation | None = None, mark: bytes = b"") -> None:
        self.activation = activation
        self._orders_mark = mark
        self._majority = hubs // 2 + 1
        self._vouchers: frozenset[str] = frozenset()

    def take(
        self, hub: str, activation: Activation | None, vouches: bool, orders_mark: bytes = b""
    ) -> None:
        """Take a hub's announcement, whose signature the caller has verified."""
        # Strictly higher, so that one number never gets a second digest.
        if activation is not None and activation.number > self.number:
            self.activation = activation
        self._orders_mark = max(self._orders_mark, orders_mark)
        if vouches:
            self._vouchers |= {hub}

    def follow(self, replicas: Set[str]) -> None:
        """The replicas are these from now on. A node that is confirmed stays so."""
        if not self.confirmed:
            self._vouchers, self._majority = self._vouchers & replicas, len(replicas) // 2 + 1

    def show_orders(self, probe: int) -> OrdersPin:
        """The message that answers a hub's probe with the highest mark seen."""
        return OrdersPin(self._orders_mark, probe, self.number, self.confirmed)

    @property
    def number(self) -> int:
        """The number of the pinned epoch, or 0."""
        return self.activation.number if self.activation else 0

    @property
    def confirmed(self) -> bool:
        """Whether a majority of replicas has vouched since this node started."""
        return len(self._vouchers) >= self._majority
