"""A rate limit, free of clocks."""


class Bucket:
    """Allows `rate_per_s` events on average, and `burst` at once."""

    def __init__(self, rate_per_s: float, burst: float) -> None:
        self._rate_per_s = rate_per_s
        self._burst = burst
        self._level = burst
        self._filled_s = 0.0

    def take(self, now_s: float) -> bool:
        self._level = min(self._burst, self._level + (now_s - self._filled_s) * self._rate_per_s)
        self._filled_s = now_s
        if self._level < 1:
            return False
        self._level -= 1
        return True
