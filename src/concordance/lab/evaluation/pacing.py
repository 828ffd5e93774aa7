"""How many questions to keep in flight: as many as the cluster takes without making nodes late.

The wait for an answer is a poor sign of load, because one stalling node makes it the deadline on
an idle cluster. The median node's wait is a good one: fewer than half of the nodes are bad. The
window grows while that stays within a quarter of the slack between its lowest value and the
deadline, and shrinks otherwise.
"""

import math

_SMALLEST = 2
_FIRST = 4
_LARGEST = 128
# With no sign to go by. A cluster that answers 40 a second clears this many within 400 ms.
_BLIND = 16
_SLACK_USED = 0.25


class Window:
    def __init__(self, deadline_ms: float) -> None:
        self._deadline_ms = deadline_ms
        self._lowest_ms = math.inf
        self._size = float(_FIRST)
        self._has_shrunk = False

    @property
    def size(self) -> int:
        return int(self._size)

    def answered(self, wait_ms: float) -> None:
        """Takes the median node's wait or, where the token may not see that, the answer's."""
        self._lowest_ms = min(self._lowest_ms, wait_ms)
        slack_ms = self._deadline_ms - self._lowest_ms
        if slack_ms <= 0:
            self._resize(min(self._size + 0.25, _BLIND))
        elif wait_ms >= self._deadline_ms and self._size <= _BLIND:
            return  # a straggler, or load: a refusal will tell
        elif wait_ms - self._lowest_ms > _SLACK_USED * slack_ms:
            self._has_shrunk = True
            self._resize(self._size - 0.5)
        else:
            self._resize(self._size + (1 / self._size if self._has_shrunk else 0.5))

    def refused(self) -> None:
        self._has_shrunk = True
        self._resize(self._size / 2)

    def _resize(self, size: float) -> None:
        self._size = min(max(size, _SMALLEST), _LARGEST)
