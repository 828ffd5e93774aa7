"""The nodes as witnesses of the standing orders: what a hub tells them, and what they show."""

import hmac
from collections.abc import Callable, Iterable, Sequence

from concordance.epoch import fence
from concordance.epoch.record import Membership
from concordance.epoch.views import Notes
from concordance.hub.ledger.order_pages import OrderPages
from concordance.hub.ledger.removed_cases import RemovedCases
from concordance.hub.ledger.standing import StandingOrders, incarnation_of
from concordance.hub.ledger.witnesses import News, Witnesses
from concordance.hub.waiting import Changes
from concordance.wire.messages import OrdersPin

IN_DOUBT = (
    "it shows orders that this hub can't verify: it lies, or the hubs' `secret` differs. "
    "If they all have a new one, run `concordance hub resume --clear-pins`"
)
HIGHEST_REAL_VERSION = 1 << 60  # no hub counts so far, and there is room to pass a forged one
_SEAL_BYTES, _NUMBER_BYTES = 16, 8
_GREETING = 1  # a probe that carries no mark, and is below all that `start_probe` gives


class OrderPins:
    """Each node's latest `OrdersPin`.

    Each order brings several from every node, and they matter only to those who wait for echoes. So
    all are notified through `echoed`, and only one with other news through the orders' `changes`.

    Nodes pin the highest mark that any hub announces. Marks are sealed with the hubs' secret, so a
    liar can only show one that is real. A higher mark with another seal is not believed, but nor is
    it agreement: it may be this hub that has the wrong secret.

    A node is told of a mark or a probe only with or after the pages of all the orders behind it. So
    one that echoes a probe, and says that all is stored, can give those orders back.
    """

    def __init__(
        self, orders: StandingOrders, secret: bytes, pages: OrderPages | None = None
    ) -> None:
        self.probe = _GREETING  # nodes echo it, which shows that their pin was sent after it rose
        self.echoed = Changes()
        self.news = 0  # counts the pins that were more than an echo
        self.may_vouch = False  # this replica has recovered its orders from all the others
        self.may_ask = False  # since it started, it has shown once that its orders were current
        self.notes: dict[str, bytes] = {}  # sealed, for the nodes to keep: see epoch/views.py
        self.notes_shown: dict[str, int] = {}  # the highest that nodes have shown
        self.notes_heard: set[str] = set()  # the nodes that have shown theirs since the start
        self.is_replica_away: Callable[[], object] = lambda: False
        self.may_prove: Callable[[], bool] = lambda: False  # as far as the other processes go
        self.removed_cases = RemovedCases(orders, secret)
        self.witnesses = Witnesses(self.removed_cases, pages)
        self._orders, self._pages = orders, pages
        self._key = hmac.digest(secret, b"orders mark", "sha256")
        self._note_key = hmac.digest(secret, b"note of a view", "sha256")
        self._pins: dict[str, OrdersPin] = {}
        self._stored: dict[str, OrdersPin] = {}  # the latest of each that was all on its disk
        self._unsealed: dict[str, bytes] = {}  # by node, any mark that lacks this hub's seal
        self._unchecked: set[bytes] = set()  # shown, and above this hub's mark when last looked at

    @property
    def shown(self) -> bytes:
        """The highest mark that this hub has yet to reach, or empty if it has reached them all."""
        if self._unchecked:
            self._check()
        return max(self._unchecked, default=b"")

    @property
    def is_behind(self) -> bool:
        """Whether a node has shown orders that this replica may lack."""
        return bool(self.shown)

    @property
    def are_orders_lost(self) -> bool:
        """Whether nodes have seen later orders than this hub's, and may never have kept them."""
        return self.shown > self._orders.summary and not self.has_proof

    @property
    def has_proof(self) -> bool:
        """Whether nodes are known to keep every order: see order_pages.py."""
        return bool(self._pages and self._pages.has_proof)

    @property
    def announcement(self) -> tuple[bool, bytes, int]:
        """What to tell nodes: whether this replica may vouch, its sealed mark, and the probe."""
        self._check()
        return self.may_vouch, self._seal(self._orders.mark), self.probe

    def announcement_to(self, name: str) -> tuple[bool, bytes, int, News]:
        """For one that is about to be sent. It only greets a node that will still lack pages."""
        has_all_seen = self.may_vouch and self._orders.mark and not self.is_behind
        if self._pages and has_all_seen and (self.has_proof or self.may_prove()):
            self._pages.add_proof()
        news = self.witnesses.to_tell(name)
        return *(self.announcement if news.is_whole else (False, b"", _GREETING)), news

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
        gist, was_heard = self._gist(name), self.witnesses.is_heard(name)
        before, self._pins[name] = self._pins.get(name), pin
        if pin.is_stored:
            self._stored[name] = pin
        is_owed = self.witnesses.take(name, pin)
        if before is None or (before.notes, before.remembers) != (pin.notes, pin.remembers):
            self._take_notes(name, pin)
        mark = pin.mark[:-_SEAL_BYTES]
        is_new = before is None or before.mark != pin.mark
        is_real = mark and incarnation_of(mark) < HIGHEST_REAL_VERSION
        if is_new and is_real and hmac.compare_digest(pin.mark, self._seal(mark)):
            self._unsealed.pop(name, None)
            self._unchecked.add(mark)
            self._check()
        elif is_new:
            self._unsealed[name] = mark
        if gist != self._gist(name) or not was_heard:
            self.news += 1
            self._orders.changes.notify()
        self.echoed.notify()
        return is_owed

    def _gist(self, name: str) -> object:
        """All that the node's pins tell this hub, but for their echoes."""
        pins = filter(None, (self._pins.get(name), self._stored.get(name)))
        said = [(each.epoch, each.confirmed, each.remembers, each.notes) for each in pins]
        return said, self.is_in_doubt(name), max(self._unchecked, default=b"")

    def forget(self, name: str) -> None:
        """Drops the pin of a node whose link has ended."""
        self._pins.pop(name, None)
        self._stored.pop(name, None)
        self._unsealed.pop(name, None)
        self.witnesses.forget(name)

    def is_in_doubt(self, name: str) -> bool:
        """Whether the node tells of later orders than this hub's, with a seal that fails here."""
        return self._unsealed.get(name, b"") > self._orders.mark

    def doubted(self) -> list[str]:
        """The nodes that are in doubt."""
        return list(filter(self.is_in_doubt, self._unsealed))

    def has_stored(self, name: str, epoch: int) -> bool:
        """Whether the node says that its disk has a pin of at least this epoch."""
        return (pin := self._stored.get(name)) is not None and pin.epoch >= epoch

    def echoes(self, probe: int, names: Iterable[str]) -> list[OrdersPin]:
        """The pins that these nodes have sent since they saw the probe."""
        pins = (self._pins.get(name) for name in names if not self.is_in_doubt(name))
        return [pin for pin in pins if pin and pin.probe >= probe]

    def would_prove(self, pins: Sequence[OrdersPin], members: int, budget: int) -> bool:
        """Whether members with these pins include an honest one that has forgotten nothing."""
        confirmed = sum(pin.confirmed for pin in pins)
        return fence.proves_current(confirmed, budget) or self.stand_in(pins, members, budget)

    def stand_in(self, pins: Sequence[OrdersPin], members: int, budget: int) -> bool:
        """Whether their disks show that, in place of a replica that is out of reach."""
        remembering = sum(pin.confirmed or pin.remembers for pin in pins)
        are_enough = fence.stand_in_for_replicas(remembering, members, budget)
        return are_enough and bool(self.is_replica_away())

    @property
    def linked(self) -> set[str]:
        """The nodes that have shown a pin on their present links."""
        return set(self._pins)

    def latest(self, names: Iterable[str]) -> list[OrdersPin]:
        """The pins of these nodes."""
        return self.echoes(0, names)

    def standing_in(self, members: Membership) -> set[str]:
        """Those that have pinned just its epoch, if their disks may stand in for a replica."""
        pins = {name: self._pins[name] for name in self._pins.keys() & members.names}
        found = {
            n: pin for n, pin in pins.items() if pin.remembers and pin.epoch == members.last_epoch
        }
        is_so = self.stand_in([*found.values()], len(members.names), members.budget)
        return set(found) if is_so else set()

    def give_notes(self, notes: Notes) -> None:
        """Has the nodes store them."""
        sealed = {name: self._seal_note(name, number) for name, number in notes.items()}
        if sealed != self.notes:
            self.notes = sealed
            self._orders.changes.notify()

    def keepers_of(self, notes: Notes) -> set[str]:
        """The nodes that say that they have these notes on disk."""
        sealed = {(name, self._seal_note(name, number)) for name, number in notes.items()}
        return {name for name, pin in self._stored.items() if sealed <= pin.notes.items()}

    def _take_notes(self, node: str, pin: OrdersPin) -> None:
        """A node is not heard if it has lost its disk, or a false note may hide a real one."""
        sealed = pin.notes
        notes = {name: int.from_bytes(each[:_NUMBER_BYTES]) for name, each in sealed.items()}
        if all(
            number < HIGHEST_REAL_VERSION
            and hmac.compare_digest(sealed[name], self._seal_note(name, number))
            for name, number in notes.items()
        ):
            shown = self.notes_shown
            shown |= {name: max(number, shown.get(name, 0)) for name, number in notes.items()}
            if pin.remembers:
                self.notes_heard.add(node)

    def _seal_note(self, name: str, number: int) -> bytes:
        start = number.to_bytes(_NUMBER_BYTES)
        return start + hmac.digest(self._note_key, start + name.encode(), "sha256")[:_SEAL_BYTES]

    def _check(self) -> None:
        """Forgets each shown mark that this hub's own has reached."""
        orders = self._orders
        for mark in sorted(self._unchecked, reverse=True):
            if mark == orders.summary:
                orders.raise_mark(mark)
            if mark <= orders.mark:
                self._unchecked.remove(mark)

    def _seal(self, mark: bytes) -> bytes:
        return mark + hmac.digest(self._key, mark, "sha256")[:_SEAL_BYTES] if mark else b""
