"""The nodes as witnesses of the standing orders: what a hub tells them, and what they show."""

import hmac
from collections.abc import Iterable

from concordance.hub.orders.standing import StandingOrders
from concordance.wire.messages import OrdersPin

_SEAL_BYTES = 16


class OrderPins:
    """Each node's latest `OrdersPin`. Changes are notified through the orders' `changes`.

    Nodes pin the highest mark that any hub announces. Marks are sealed with the hubs' secret, so a
    liar can only show one that is real.
    """

    def __init__(self, orders: StandingOrders, secret: bytes) -> None:
        self.probe = 1  # nodes echo it, which shows that their pin was sent after it rose
        self.shown = b""  # the highest mark that any node has shown
        self.may_vouch = False  # this replica has recovered its orders from all the others
        self.may_ask = False  # since it started, it has shown once that its orders were current
        self._orders = orders
        self._key = hmac.digest(secret, b"orders mark", "sha256")
        self._pins: dict[str, OrdersPin] = {}

    @property
    def is_behind(self) -> bool:
        """Whether a node has shown orders that this replica may lack, or that are lost."""
        return self.shown > self._orders.mark or self._orders.has_loss

    @property
    def announcement(self) -> tuple[bool, bytes, int]:
        """What to tell nodes: whether this replica may vouch, its sealed mark, and the probe."""
        return self.may_vouch, self._seal(self._orders.mark), self.probe

    def start_probe(self) -> int:
        """Asks every node for a fresh pin. Returns the number to pass to `echoes`."""
        self.probe += 1
        self._orders.changes.notify()
        return self.probe

    def allow_vouching(self) -> None:
        """Lets this replica vouch to nodes, now that it has recovered its orders."""
        self.may_vouch = True
        self._orders.changes.notify()

    def allow_asking(self) -> None:
        """Lets this replica ask nodes, now that its orders have been shown to be current."""
        self.may_ask = True
        self._orders.changes.notify()

    def take(self, name: str, pin: OrdersPin) -> None:
        """Keeps a node's pin. Its mark is believed only if it has the hubs' seal."""
        self._pins[name] = pin
        mark = pin.mark[:-_SEAL_BYTES]
        if mark > self.shown and hmac.compare_digest(pin.mark, self._seal(mark)):
            self.shown = mark
            if mark == self._orders.summary:
                self._orders.raise_mark(mark)
        self._orders.changes.notify()

    def forget(self, name: str) -> None:
        """Drops the pin of a node whose link has ended."""
        self._pins.pop(name, None)

    def echoes(self, probe: int, names: Iterable[str]) -> list[OrdersPin]:
        """The pins that these nodes have sent since they saw the probe."""
        return [pin for name in names if (pin := self._pins.get(name)) and pin.probe >= probe]

    def _seal(self, mark: bytes) -> bytes:
        return mark + hmac.digest(self._key, mark, "sha256")[:_SEAL_BYTES] if mark else b""
