"""How long a hub leaves between sends, so that questions go together. It knows no clock.

A send wakes every node, and costs the hub as much as a few more questions in it would. A question
that comes after a lull leaves at once. The busier the hub, the longer the gap. The figures are for
40 nodes. With more, a send costs more, so the hub is busy sooner and waiting saves more.

A node too spends less on questions that come together. So while replies take longer than they
have lately needed to, the gap is at least that delay, and busy nodes get fewer and larger batches.

A hub that is short of processor time admits few questions, and so does not look busy. But its sends
take longer than they should, and the gap is several times that excess. Otherwise it would spend
itself on sends of one question each.
"""

import math
from collections import deque

_PERIOD_S, _MOST_IN_A_PERIOD = 0.2, 40  # so that the gap follows a burst within a few questions
_BUSY_PER_S = 800
_LONGEST_S = 0.018
_USUAL_NODES = 40
_SPACING_FOR_A_NODE_S = 0.0001  # about what a send and its replies cost the hub
_WAITS_KEPT, _LATEST_WAITS = 1_024, 8
_MOST_SPACING_SHARE = 1 / 16  # of the deadline
_TIMES_THE_EXCESS, _MOST_EXCESS_S = (
    4,
    0.025,
)  # the limit also keeps one pause from counting for much


class Batching:
    """Follows the rate of questions, and sets the gap from it."""

    def __init__(self) -> None:
        self._since_s, self._count = 0.0, 0  # of this period
        self._rate_per_s = self._spacing_s = self._delay_s = self._next_send_s = 0.0
        self._least_s, self._waits = deque([math.inf], maxlen=2), 0
        self._excess_s = 0.0

    def note_sent(self, now_s: float, nodes: int) -> None:
        """A batch has left for so many nodes."""
        size = max(nodes / _USUAL_NODES, 1)
        busy_s = _LONGEST_S * math.sqrt(size) * min(size * self._rate_per_s / _BUSY_PER_S, 1)
        own_s = max(_SPACING_FOR_A_NODE_S * nodes, _TIMES_THE_EXCESS * self._excess_s)
        self._next_send_s = now_s + max(busy_s, self._spacing_s, own_s)

    def note_turn(self, took_s: float, nodes: int) -> None:
        """The turn of the loop in which a live batch left took this long."""
        excess_s = min(took_s - _SPACING_FOR_A_NODE_S * max(nodes, _USUAL_NODES), _MOST_EXCESS_S)
        self._excess_s += (excess_s - self._excess_s) / _LATEST_WAITS

    def note_wait(self, took_s: float, deadline_s: float) -> None:
        """All but the tolerated nodes took this long over a live batch."""
        self._waits += 1
        if not self._waits % _WAITS_KEPT:
            self._least_s.append(took_s)
        self._least_s[-1] = min(self._least_s[-1], took_s)
        self._delay_s += (took_s - min(self._least_s) - self._delay_s) / _LATEST_WAITS
        self._spacing_s = min(self._delay_s, _MOST_SPACING_SHARE * deadline_s)

    def wait_s(self, now_s: float) -> float:
        """Call once for each question."""
        self._count += 1
        if now_s - self._since_s >= _PERIOD_S or self._count >= _MOST_IN_A_PERIOD:
            self._rate_per_s = self._count / max(now_s - self._since_s, 1e-6)
            self._since_s, self._count = now_s, 0
        return max(self._next_send_s - now_s, 0)
