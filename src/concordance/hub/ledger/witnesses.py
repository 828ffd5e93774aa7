"""The nodes as witnesses: a hub fetches the sealed pages that it lacks, and gives its own.

There are pages of orders (order_pages.py) and of removals (removed_cases.py). A node shows the
newest of the latter in a link's first pin, and names all its other pages in every pin. The hub asks
for those that it doesn't know, one at a time. Only then has it *heard* the node, and only then does
it give the node anything, so that what it gives includes all that the node had. With the last page
that it gives, a replica has the node drop those of its own that are now needless.

A hub can't tell that its disk is from a backup. So after every start it shows no stored case to any
node until it has heard all but the budget of the members. It knows no sockets or clocks.
"""

import zlib
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import NamedTuple

from concordance.hub.ledger.order_pages import OrderPages
from concordance.hub.ledger.removed_cases import RemovedCases
from concordance.wire.messages import MAX_REMOVAL_PAGES, OrdersPin, name_of_page

_PAGES_AT_ONCE = 16  # the node's next pin names them, which calls for more
_MOST_FALSE_PAGES = 16  # an honest node has one only from another consortium
_MOST_ASKED = 4 * MAX_REMOVAL_PAGES  # on one link, or a liar could keep naming new pages


class News(NamedTuple):
    """What an announcement says of pages."""

    newest: bytes = b""  # if it has changed
    full_pages: tuple[bytes, ...] = ()
    wanted_page: bytes = b""
    dropped: tuple[bytes, ...] = ()
    is_whole: bool = False  # once it has these, the node has all that this hub holds


@dataclass
class _Witness:
    """One link of a node."""

    kept: tuple[bytes, ...] = ()  # the names of its full pages
    is_heard: bool = False
    wanted: bytes = b""  # the one to ask for next
    is_asked: bool = False  # for that one
    asked: int = 0
    false_pages: set[bytes] = field(default_factory=set)
    newest: bytes = b""  # as it was last given
    given: set[bytes] = field(default_factory=set)
    dropped: set[bytes] = field(default_factory=set)


class Witnesses:
    """What each node has shown, and has been given."""

    def __init__(self, removed: RemovedCases, orders: OrderPages | None = None) -> None:
        self._removed = removed
        self._orders = orders
        self._linked: dict[str, _Witness] = {}
        self._heard: set[str] = set()  # since this hub started
        self._unsure: dict[str, set[bytes]] = {}  # by node, its pages that were then unverified
        self._read: set[bytes] = set()  # the names of the full pages that nodes have shown

    def take(self, name: str, pin: OrdersPin) -> bool:
        """Takes what a pin shows. Says whether the node may now be owed an announcement."""
        if (node := self._linked.get(name)) is None:
            node = self._linked[name] = _Witness()
            if pin.removals:
                self._removed.take(pin.removals)
        is_changed, node.kept = node.kept != pin.kept_pages, pin.kept_pages
        if node.is_heard:
            return is_changed and bool(self._lacking(node))
        if node.is_asked and pin.removals:
            self._take_page(node, pin.removals)
        elif node.wanted in node.kept:  # or else another replica has just replaced it
            return False
        self._choose_page(name, node)
        return True

    def to_tell(self, name: str) -> News:
        """For an announcement that is about to be sent."""
        node = self._linked.get(name)
        if node is None or node.is_asked:
            return News()
        if not node.is_heard:
            node.is_asked, node.asked = True, node.asked + 1
            return News(wanted_page=node.wanted)
        lacking = self._lacking(node)
        names, is_whole = list(lacking)[:_PAGES_AT_ONCE], len(lacking) <= _PAGES_AT_ONCE
        node.given.update(names)
        dropped = set[bytes]()
        if is_whole and self._orders:
            dropped = self._orders.outdated(node.given.union(node.kept)) - node.dropped
            node.given -= dropped
            node.dropped |= dropped
        before, node.newest = node.newest, self._removed.sealed
        newest, pages = (
            b"" if node.newest == before else node.newest,
            map(lacking.__getitem__, names),
        )
        return News(newest, tuple(pages), b"", tuple(sorted(dropped)), is_whole)

    def is_heard(self, name: str) -> bool:
        """Whether the node has shown all its pages, on the link that it has now."""
        return name in self._linked and self._linked[name].is_heard

    def unheard(self, names: Iterable[str]) -> list[str]:
        """Those that have not shown all their pages since this hub started."""
        return [name for name in names if name not in self._heard]

    def unread(self, names: Iterable[str]) -> list[str]:
        """Those that are unheard, or have shown a page whose signer this hub has yet to know."""
        waiting = self._unverified()
        return [
            name
            for name in names
            if name not in self._heard or not self._unsure.get(name, set()).isdisjoint(waiting)
        ]

    def forget(self, name: str) -> None:
        """The node's link has ended."""
        self._linked.pop(name, None)

    def _take_page(self, node: _Witness, page: bytes) -> None:
        is_wanted = name_of_page(page) == node.wanted
        if is_wanted and (self._removed.take(page) or (self._orders and self._orders.take(page))):
            self._read.add(node.wanted)
        elif not (is_wanted and node.wanted in self._unverified()):
            node.false_pages.add(node.wanted)

    def _choose_page(self, name: str, node: _Witness) -> None:
        """Nodes are asked for different pages, since most of them keep the same."""
        known = (
            self._read,
            self._pages(),
            node.false_pages,
            self._orders.known if self._orders else (),
            self._unverified(),
        )
        unread = [each for each in node.kept if not any(each in names for names in known)]
        node.wanted, node.is_asked = b"", False
        if unread and len(node.false_pages) < _MOST_FALSE_PAGES and node.asked < _MOST_ASKED:
            node.wanted = unread[zlib.crc32(name.encode()) % len(unread)]
            return
        node.is_heard = True
        self._heard.add(name)
        self._unsure[name] = self._unverified().keys() & node.kept

    def _unverified(self) -> dict[bytes, bytes]:
        return self._orders.unverified if self._orders else {}

    def _pages(self) -> dict[bytes, bytes]:
        return self._removed.full_pages | (self._orders.own if self._orders else {})

    def _lacking(self, node: _Witness) -> dict[bytes, bytes]:
        held = node.given.union(node.kept)
        return {name: page for name, page in self._pages().items() if name not in held}
