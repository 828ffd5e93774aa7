"""The nodes as witnesses of the standing orders: what a hub tells them, and what they show."""

import hmac
from collections.abc import Iterable

from concordance.hub.ledger.removed_cases import RemovedCases
from concordance.hub.ledger.standing import StandingOrders
from concordance.hub.ledger.witnesses import Witnesses
from concordance.wire.messages import OrdersPin

_SEAL_BYTES = 16
_GREETING = 1  # a probe that carries no mark, and is below all that `start_probe` gives


class OrderPins:
    """Each node's latest `OrdersPin`. Changes are notified through the orders' `changes`.

    Nodes pin the highest mark that any hub announces. Marks are sealed with the hubs' secret, so a
    liar can only show one that is real. A higher mark with another seal is not believed, but nor is
    it agreement: it may be this hub that has the wrong secret.

    A node's mark may be the last trace of lost orders. So a hub tells it of no mark until it has
    seen the node's own, and checks that one before it announces any that is higher.
    """

    def __init__(self, orders: StandingOrders, secret: bytes) -> None:
        self.probe = _GREETING  # nodes echo it, which shows that their pin was sent after it rose
        self.may_vouch = False  # this replica has recovered its orders from all the others
        self.may_ask = False  # since it started, it has shown once that its orders were current
        self.removed_cases = RemovedCases(orders, secret)
        self.witnesses = Witnesses(self.removed_cases)
        self._orders = orders
        self._key = hmac.digest(secret, b"orders mark", "sha256")
        self._pins: dict[str, OrdersPin] = {}
        self._unsealed: dict[str, bytes] = {}  # by node, any mark that lacks this hub's seal
        self._unchecked: set[bytes] = set()  # shown, and above this hub's mark when last looked at

    @property
    def shown(self) -> bytes:
        """The highest mark that this hub has yet to reach, or empty if it has reached them all."""
        if self._unchecked:
            self._check()
        alarm = self._orders.alarm
        return max([alarm if alarm > self._orders.mark else b"", *self._unchecked])

    @property
    def is_behind(self) -> bool:
        """Whether a node has shown orders that this replica may lack, or that are lost."""
        return bool(self.shown) or self._orders.has_loss

    @property
    def announcement(self) -> tuple[bool, bytes, int]:
        """What to tell nodes: whether this replica may vouch, its sealed mark, and the probe."""
        self._check()
        return self.may_vouch, self._seal(max(self._orders.mark, self._orders.alarm)), self.probe

    def announcement_to(self, name: str) -> tuple[bool, bytes, int]:
        """As `announcement`, but only a greeting until the node has shown its own mark."""
        return self.announcement if name in self._pins else (False, b"", _GREETING)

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

    def take(self, name: str, pin: OrdersPin) -> bool:
        """Keeps a node's pin, and says whether the node is owed an announcement.

        Its mark is believed only if it has the hubs' seal.
        """
        before, self._pins[name] = self._pins.get(name), pin
        is_owed = self.witnesses.take(name, pin)
        mark = pin.mark[:-_SEAL_BYTES]
        is_new = before is None or before.mark != pin.mark
        if is_new and mark and hmac.compare_digest(pin.mark, self._seal(mark)):
            self._unsealed.pop(name, None)
            self._unchecked.add(mark)
            self._check()
        elif is_new:
            self._unsealed[name] = mark
        self._orders.changes.notify()
        return is_owed

    def forget(self, name: str) -> None:
        """Drops the pin of a node whose link has ended."""
        self._pins.pop(name, None)
        self._unsealed.pop(name, None)
        self.witnesses.forget(name)

    def is_in_doubt(self, name: str) -> bool:
        """Whether the node tells of later orders than this hub's, with a seal that fails here."""
        return self._unsealed.get(name, b"") > self._orders.mark

    def echoes(self, probe: int, names: Iterable[str]) -> list[OrdersPin]:
        """The pins that these nodes have sent since they saw the probe."""
        pins = (self._pins.get(name) for name in names if not self.is_in_doubt(name))
        return [pin for pin in pins if pin and pin.probe >= probe]

    def _check(self) -> None:
        """Looks for the orders of each shown mark that this hub's own has reached."""
        orders = self._orders
        for mark in sorted(self._unchecked, reverse=True):
            if mark in (orders.summary, orders.holdings.mark_if_saved):
                orders.raise_mark(mark)
            if mark <= orders.mark:
                self._unchecked.remove(mark)
                orders.sound_alarm(orders.receipts.alarm_for(mark, orders.mark))

    def _seal(self, mark: bytes) -> bytes:
        return mark + hmac.digest(self._key, mark, "sha256")[:_SEAL_BYTES] if mark else b""
