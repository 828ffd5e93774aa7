"""How long a question waits for others before it is sent. It knows no clock.

A send wakes every node, and costs the hub as much as six more questions in it would. A quiet hub
sends at once. A busy one waits a little, and more the busier it is. The figures are for
40 nodes. With more, a send costs more, so the hub is busy sooner and waiting saves more.
"""

_PERIOD_S = 0.2
_QUIET_PER_S = 200
_BUSY_PER_S = 2_800
_LONGEST_S = 0.021
_USUAL_NODES = 40


class Batching:
    """Follows the rate of questions, and sets the wait from it."""

    def __init__(self) -> None:
        self._since_s = 0.0
        self._count = 0
        self._most_nodes = _USUAL_NODES  # in this period
        self._wait_s = 0.0

    def wait_s(self, now_s: float, nodes: int) -> float:
        """Call once for each question, with the number of nodes that it goes to."""
        self._count += 1
        self._most_nodes = max(self._most_nodes, nodes)
        # A burst ends a period early, so that the wait follows it within a few questions.
        if now_s - self._since_s >= _PERIOD_S or self._count >= _QUIET_PER_S * _PERIOD_S:
            size = self._most_nodes / _USUAL_NODES
            load_per_s = size * self._count / max(now_s - self._since_s, 1e-6)
            busy = load_per_s > _QUIET_PER_S
            self._wait_s = _LONGEST_S * min(size * load_per_s / _BUSY_PER_S, 1) if busy else 0.0
            self._since_s, self._count, self._most_nodes = now_s, 0, _USUAL_NODES
        return self._wait_s
