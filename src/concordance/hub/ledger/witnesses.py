"""The nodes as witnesses of removals: a hub fetches the pages that it lacks, and gives its own.

A node shows its newest page in a link's first pin, and names its full pages in every pin. The hub
asks for those that it doesn't know, one at a time. Only then has it *heard* the node, and only then
does it give the node anything, so that what it gives includes all that the node had.

A hub can't tell that its disk is from a backup. So after every start it shows no stored case to any
node until it has heard all but the budget of the members. It knows no sockets or clocks.
"""

from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import NamedTuple

from concordance.hub.ledger.removed_cases import RemovedCases
from concordance.wire.messages import OrdersPin, name_of_page

_PAGES_AT_ONCE = 16  # the node's next pin names them, which calls for more
_MOST_FALSE_PAGES = 16  # an honest node has one only from another consortium


class News(NamedTuple):
    """What an announcement says of removals."""

    newest: bytes = b""  # if it has changed
    full_pages: tuple[bytes, ...] = ()
    wanted_page: bytes = b""


@dataclass
class _Witness:
    """One link of a node."""

    kept: tuple[bytes, ...]  # the names of its full pages
    unread: list[bytes]
    is_asked: bool = False  # for the first of those
    false_pages: int = 0
    newest: bytes = b""  # as it was last given
    given: set[bytes] = field(default_factory=set)


class Witnesses:
    """What each node has shown, and has been given."""

    def __init__(self, removed: RemovedCases) -> None:
        self._removed = removed
        self._linked: dict[str, _Witness] = {}
        self._heard: set[str] = set()  # since this hub started
        self._read: set[bytes] = set()  # the names of the full pages that nodes have shown

    def take(self, name: str, pin: OrdersPin) -> bool:
        """Takes what a pin shows. Says whether the node may now be owed an announcement."""
        if (node := self._linked.get(name)) is None:
            if pin.removals:
                self._removed.take(pin.removals)
            node = self._linked[name] = _Witness(pin.kept_pages, [*pin.kept_pages])
        elif pin.removals and node.is_asked:
            self._take_full_page(node, pin.removals)
        else:
            is_changed, node.kept = node.kept != pin.kept_pages, pin.kept_pages
            return is_changed and not node.unread and bool(self._lacking(node))
        known = self._read.union(self._removed.full_pages)
        node.unread = [each for each in node.unread if each not in known]
        if not node.unread:
            self._heard.add(name)
        return True

    def to_tell(self, name: str) -> News:
        """For an announcement that is about to be sent."""
        node = self._linked.get(name)
        if node is None or node.is_asked:
            return News()
        if node.unread:
            node.is_asked = True
            return News(wanted_page=node.unread[0])
        lacking = self._lacking(node)[:_PAGES_AT_ONCE]
        node.given.update(lacking)
        before, node.newest = node.newest, self._removed.sealed
        pages = tuple(self._removed.full_pages[each] for each in lacking)
        return News(b"" if node.newest == before else node.newest, pages)

    def is_heard(self, name: str) -> bool:
        """Whether the node has shown all its removals, on the link that it has now."""
        return name in self._linked and not self._linked[name].unread

    def unheard(self, names: Iterable[str]) -> list[str]:
        """Those that have not shown all their removals since this hub started."""
        return [name for name in names if name not in self._heard]

    def forget(self, name: str) -> None:
        """The node's link has ended."""
        self._linked.pop(name, None)

    def _take_full_page(self, node: _Witness, page: bytes) -> None:
        node.is_asked, wanted = False, node.unread.pop(0)
        if name_of_page(page) == wanted and self._removed.take(page):
            self._read.add(wanted)
            return
        node.false_pages += 1
        if node.false_pages == _MOST_FALSE_PAGES:
            node.unread.clear()

    def _lacking(self, node: _Witness) -> list[bytes]:
        held = node.given.union(node.kept)
        return [each for each in self._removed.full_pages if each not in held]
