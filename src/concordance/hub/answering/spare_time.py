"""Whether a hub has the processor time to take the other hubs' callers too. It knows no clock.

A send to the nodes costs the same for one question as for a few, so callers that share one hub save
the nodes work. But that hub's batches queue behind each other once it is busy. How soon that is
depends on the machine, on the number of nodes, and on whether a table is being built.
"""

_PERIOD_S = 0.5
_QUIET_CORES = 0.7


class SpareTime:
    """Follows the share of a core that the hub's process uses."""

    def __init__(self, now_s: float, used_s: float) -> None:
        self._since = now_s, used_s
        self._is_quiet = False

    def is_quiet(self, now_s: float, used_s: float) -> bool:
        """`used_s` is the process's processor time so far."""
        since_s, used_before_s = self._since
        if used_s - used_before_s > _QUIET_CORES * max(now_s - since_s, _PERIOD_S):
            self._is_quiet, self._since = False, (now_s, used_s)
        elif now_s - since_s >= _PERIOD_S:
            self._is_quiet, self._since = True, (now_s, used_s)
        return self._is_quiet
