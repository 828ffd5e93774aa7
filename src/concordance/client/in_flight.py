"""How many questions to keep in flight: as many as the cluster takes without making nodes late.

The wait for an answer is a poor sign of load, because one stalling node makes it the deadline on
an idle cluster. The median node's wait is a good one: fewer than half of the nodes are bad. The
window grows while that stays within a share of the slack between its lowest value and the
deadline, and shrinks otherwise. Questions are spaced out, because answers that all end at the
deadline would come back, and be replaced, in bursts.
"""

import math
import statistics
from collections.abc import Collection

_SMALLEST = 2
_FIRST = 4
_LARGEST = 128
# A cluster that answers 40 a second clears this many within 400 ms.
_MODEST = 16
# A small machine needs some queueing to keep busy. Past a modest window, queueing buys no speed.
_SLACK_USED_WHILE_MODEST = 0.4
_SLACK_USED = 0.1


class InFlightLimit:
    """The window of questions that may be unanswered at once."""

    def __init__(self, deadline_ms: float, *, is_modest: bool = False) -> None:
        """A modest window stays so small that no other caller waits long behind it."""
        self._deadline_ms = deadline_ms
        self._largest = _MODEST if is_modest else _LARGEST
        self._lowest_ms = math.inf
        self._size = float(_FIRST)
        self._has_shrunk = False
        self._answer_wait_ms = 0.0  # smoothed

    @property
    def size(self) -> int:
        """How many questions may be in flight now."""
        return int(self._size)

    @property
    def spacing_s(self) -> float:
        """A little under the gap that would spread the window evenly over one answer's wait."""
        return 0.8 * self._answer_wait_ms / 1000 / self._size

    def answered(self, answer_wait_ms: float, node_waits_ms: Collection[float]) -> None:
        """Without the admin token there are no node waits, and the answer's has to do."""
        self._answer_wait_ms += (answer_wait_ms - self._answer_wait_ms) / 8
        wait_ms = statistics.median(node_waits_ms or [answer_wait_ms])
        self._lowest_ms = min(self._lowest_ms, wait_ms)
        slack_ms = self._deadline_ms - self._lowest_ms
        slack_ms *= _SLACK_USED_WHILE_MODEST if self._size <= _MODEST else _SLACK_USED
        if wait_ms >= self._deadline_ms:  # a straggler, or load: only a refusal will tell
            self._resize(min(self._size + 0.25, _MODEST))
        elif wait_ms - self._lowest_ms > slack_ms:
            self._has_shrunk = True
            self._resize(self._size - 0.5)
        else:
            self._resize(self._size + (1 / self._size if self._has_shrunk else 0.5))

    def refused(self) -> None:
        """Halves the limit, since a hub refused a question."""
        self._has_shrunk = True
        self._resize(self._size / 2)

    def _resize(self, size: float) -> None:
        self._size = min(max(size, _SMALLEST), self._largest)
