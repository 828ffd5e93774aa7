"""How much of a hub's time one node may take. It knows no sockets or clocks.

The unit is a message. A *response* is a reply, a decline or a load report. Each that the hub asks
for is owed for a few seconds, and then lapses, so a node can't save them up. All other messages
cost the hub more, and have a small allowance of their own. That belongs to the node and not to
its link, so dialling again earns nothing.
"""

from collections.abc import Sequence

from concordance.wire.bucket import Bucket
from concordance.wire.frames import Violation
from concordance.wire.messages import Decline, LoadReport, Reply

_is_response = frozenset((Reply, Decline, LoadReport)).__contains__
_BYTES_LIKE_A_MESSAGE = 4_096
_RESPONSE_BYTES = 64  # besides its support
_UNASKED_PER_S = 100
_BURST = 400
# An honest node waits for a tenth to a half of a second before it dials again.
_DIALS_PER_S = 2
_DIALS_AT_ONCE = 20


class Meter:
    """One node's account. A `tick` counts on its present link, and stands still with the hub."""

    def __init__(self) -> None:
        self._owed: dict[int, int] = {}  # in bytes, by the tick after which it lapses
        self._spare = Bucket(_UNASKED_PER_S, _BURST)  # for responses that are not owed
        self._unasked = Bucket(_UNASKED_PER_S, _BURST)
        self._dials = Bucket(_DIALS_PER_S, _DIALS_AT_ONCE)

    def open_link(self, now_s: float) -> None:
        """Forgets what the last link owed, or raises `Violation` if the node dials too often."""
        if not self._dials.take(now_s):
            raise Violation("dialled far too often")
        self._owed.clear()

    def expect(self, responses: int, support_bytes: int, last_tick: int) -> None:
        """The hub has asked for these."""
        each_bytes = _BYTES_LIKE_A_MESSAGE + _RESPONSE_BYTES
        self._owed[last_tick] = (
            self._owed.get(last_tick, 0) + responses * each_bytes + support_bytes
        )
        self._spare.add(responses)

    def expect_news(self) -> None:
        """The hub has announced something, which may change the node's standing and its pin."""
        self._unasked.add(2)

    def lapse(self, tick: int) -> None:
        """Call it at each tick."""
        self._owed.pop(tick - 1, None)

    def charge(self, batch: Sequence[object], size_bytes: int, now_s: float) -> None:
        """Pays for one frame, or raises `Violation`."""
        responses = sum(map(_is_response, map(type, batch)))
        due_bytes = responses * _BYTES_LIKE_A_MESSAGE + size_bytes
        unasked = max(len(batch), 1) - responses
        while due_bytes and self._owed:
            first = min(self._owed)
            if self._owed[first] > due_bytes:
                self._owed[first] -= due_bytes
                due_bytes = 0
            else:
                due_bytes -= self._owed.pop(first)
        if (due_bytes and not self._spare.take(now_s, due_bytes / _BYTES_LIKE_A_MESSAGE)) or (
            unasked and not self._unasked.take(now_s, unasked)
        ):
            raise Violation("sent far more than it was asked for")
