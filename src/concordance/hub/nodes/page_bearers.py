"""Takes pages of orders, and nothing else, from nodes whose certificates may be forged.

Only the orders say which certificates of an ended key are real. If every hub has lost its disk,
only those same nodes have the orders. A page needs no trust in its bearer, since it counts only if
a sound key has signed it. A real node is thus known when it next dials, and a forged one never is.
"""

from typing import Any

from concordance.hub.ledger.order_pages import OrderPages
from concordance.hub.nodes.links import REVOKED
from concordance.wire.channel import WITH_NODE, Channel
from concordance.wire.frames import Violation
from concordance.wire.messages import (
    MAX_REMOVAL_PAGES,
    MAX_REMOVALS_BYTES,
    Announcement,
    OrdersPin,
)


class PageBearers:
    """The handler for such nodes. It tells them nothing, and ends each link once it has read it."""

    terms = WITH_NODE

    def __init__(self, pages: OrderPages) -> None:
        self._pages = pages
        self._asked: dict[Channel, list[bytes]] = {}

    def opened(self, channel: Channel) -> None:
        """Asks for the names of its pages."""
        self._asked[channel] = []
        self._ask(channel, b"")

    def received(self, channel: Channel, batch: list[Any]) -> None:
        """Takes the page that it asked for, and asks for the next."""
        asked = self._asked[channel]
        for pin in (each for each in batch if type(each) is OrdersPin):
            if asked and pin.removals:
                self._pages.take(pin.removals)
            elif asked and asked[-1] in pin.kept_pages:
                continue
            unread = set(pin.kept_pages).difference(asked, self._pages.known)
            if not unread or len(asked) >= MAX_REMOVAL_PAGES:
                raise Violation(REVOKED)
            asked.append(min(unread))
            self._ask(channel, asked[-1])

    def closed(self, channel: Channel) -> None:
        """Forgets the link."""
        self._asked.pop(channel, None)

    def _ask(self, channel: Channel, page: bytes) -> None:
        channel.allow(1, MAX_REMOVALS_BYTES, 0)
        channel.send(Announcement(None, False, "", orders_probe=1, wanted_page=page))
