"""How long a question waits for others before it is sent. It knows no clock.

A send wakes every node, and costs the hub as much as six more questions in it would. A quiet hub
sends at once. A busy one waits a little, and more the busier it is. The figures are for
40 nodes. With more, a send costs more, so the hub is busy sooner and waiting saves more.

A node too spends less on questions that come together. So while replies take longer than they
have lately needed to, sends are spaced by that delay, and busy nodes get fewer and larger batches.
"""

import math
from collections import deque

_PERIOD_S = 0.2
_QUIET_PER_S = 200
_BUSY_PER_S = 800
_LONGEST_S = 0.021
_USUAL_NODES = 40
_SPACING_FOR_A_NODE_S = 0.0001  # about what a send and its replies cost the hub
_WAITS_KEPT, _LATEST_WAITS = 1_024, 8
_MOST_SPACING_SHARE = 1 / 16  # of the deadline


class Batching:
    """Follows the rate of questions, and sets the wait from it."""

    def __init__(self) -> None:
        self._since_s = 0.0
        self._count = 0
        self._most_nodes = _USUAL_NODES  # in this period
        self._wait_s = self._spacing_s = self._delay_s = 0.0
        self._sent_s = -math.inf
        self._least_s, self._waits = deque([math.inf], maxlen=2), 0

    def note_sent(self, now_s: float) -> None:
        """A live batch has left."""
        self._sent_s = now_s

    def note_wait(self, took_s: float, deadline_s: float) -> None:
        """All but the tolerated nodes took this long over a live batch."""
        self._waits += 1
        if not self._waits % _WAITS_KEPT:
            self._least_s.append(took_s)
        self._least_s[-1] = min(self._least_s[-1], took_s)
        self._delay_s += (took_s - min(self._least_s) - self._delay_s) / _LATEST_WAITS
        self._spacing_s = min(self._delay_s, _MOST_SPACING_SHARE * deadline_s)

    def wait_s(self, now_s: float, nodes: int, *, is_live: bool) -> float:
        """Call once for each question, with the number of nodes that it goes to."""
        self._count += 1
        self._most_nodes = max(self._most_nodes, nodes)
        # A burst ends a period early, so that the wait follows it within a few questions.
        if now_s - self._since_s >= _PERIOD_S or self._count >= _QUIET_PER_S * _PERIOD_S:
            size = self._most_nodes / _USUAL_NODES
            load_per_s = size * self._count / max(now_s - self._since_s, 1e-6)
            busy = load_per_s > _QUIET_PER_S
            share = size * min(size * load_per_s / _BUSY_PER_S, 1)
            self._wait_s = _LONGEST_S * math.sqrt(share) if busy else 0.0
            self._since_s, self._count, self._most_nodes = now_s, 0, _USUAL_NODES
        if not is_live:  # a calibration has few questions out at first, and waits for them
            return min(self._wait_s, _LONGEST_S)
        spacing_s = max(self._spacing_s, min(_SPACING_FOR_A_NODE_S * nodes, _LONGEST_S))
        return max(self._wait_s, self._sent_s + spacing_s - now_s)
