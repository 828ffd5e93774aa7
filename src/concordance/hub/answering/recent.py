"""The latest values of something that an alert watches."""

import time
from collections import deque
from statistics import fmean

_KEPT = 500
_LATEST = 30
_QUIET_S = 600


class Recent:
    """Many values raise an alert with confidence. A few, or a quiet spell, are enough to end it."""

    def __init__(self) -> None:
        self.values: deque[int] = deque(maxlen=_KEPT)
        self._times_s: deque[float] = deque(maxlen=_LATEST)

    def add(self, value: int) -> None:
        """Note one more value."""
        self.values.append(value)
        self._times_s.append(time.monotonic())

    def is_still_over(self, limit: float) -> bool:
        """Whether the last few values average over the limit, and one came a short while ago."""
        latest = list(self.values)[-_LATEST:]
        times_s = (at_s for at_s, each in zip(self._times_s, latest, strict=True) if each > limit)
        since_s = time.monotonic() - _QUIET_S
        return any(at_s > since_s for at_s in times_s) and fmean(latest) > limit
