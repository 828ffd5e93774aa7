"""Tells something that has become slow from a moment's delay, for an alert. It knows no clock."""

import math
from collections import deque
from statistics import median

_KEPT = 9
_LASTS_S = 10.0
_STALE_S = 600.0


class Slowness:
    """The latest times of one kind of operation."""

    def __init__(self, limit_s: float) -> None:
        self._limit_s = limit_s
        self._times_s = deque[float]([0.0] * _KEPT, _KEPT)
        self._since_s = math.inf  # for which most of them have been over the limit
        self._last_s = -math.inf

    def note(self, took_s: float, now_s: float) -> None:
        """One more has ended. Any thread may say so."""
        self._times_s.append(took_s)
        may_be_slow = took_s > self._limit_s or self._since_s < math.inf
        is_slow = may_be_slow and median(self._times_s.copy()) > self._limit_s
        self._since_s, self._last_s = min(self._since_s, now_s) if is_slow else math.inf, now_s

    def excess_s(self, now_s: float) -> float | None:
        """The usual time, if it has been over the limit for a while."""
        is_slow = self._last_s >= max(self._since_s + _LASTS_S, now_s - _STALE_S)
        return median(self._times_s.copy()) if is_slow else None
