"""How long a question waits for others before it is sent. It knows no clock.

A send wakes every node, and costs the hub as much as six more questions in it would. A quiet hub
sends at once. A busy one waits a little, and more the busier it is.
"""

_PERIOD_S = 0.2
_QUIET_PER_S = 200
_BUSY_PER_S = 2_800
_LONGEST_S = 0.021


class Batching:
    """Follows the rate of questions, and sets the wait from it."""

    def __init__(self) -> None:
        self._since_s = 0.0
        self._count = 0
        self._wait_s = 0.0

    def wait_s(self, now_s: float) -> float:
        """Call once for each question."""
        self._count += 1
        # A burst ends a period early, so that the wait follows it within a few questions.
        if now_s - self._since_s >= _PERIOD_S or self._count >= _QUIET_PER_S * _PERIOD_S:
            rate_per_s = self._count / max(now_s - self._since_s, 1e-6)
            busy = rate_per_s > _QUIET_PER_S
            self._wait_s = _LONGEST_S * min(rate_per_s / _BUSY_PER_S, 1) if busy else 0.0
            self._since_s, self._count = now_s, 0
        return self._wait_s
