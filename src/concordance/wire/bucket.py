"""A rate limit, free of clocks."""


class Bucket:
    """A token bucket: it gains `rate_per_s` a second, and holds at most `burst`.

    It starts full, or at `level`. Time counts from the first call that names it.
    """

    def __init__(self, rate_per_s: float, burst: float, level: float | None = None) -> None:
        self._rate_per_s = rate_per_s
        self._burst = burst
        self._level = burst if level is None else level
        self._filled_s: float | None = None

    def take(self, now_s: float, amount: float = 1) -> bool:
        """Take `amount` if the bucket holds that much, and otherwise nothing."""
        self._fill(now_s)
        if self._level < amount:
            return False
        self._level -= amount
        return True

    def spend(self, now_s: float, amount: float = 1) -> None:
        """Take `amount` for what has already happened, or as much as there is."""
        self._fill(now_s)
        self._level = max(self._level - amount, 0)

    def owe(self, amount: float) -> None:
        """Take `amount` even if that leaves a debt, which `wait_s` then counts."""
        self._level -= amount

    def wait_s(self, now_s: float, amount: float = 1) -> float:
        """How long it is until `take` would succeed: zero if it would now."""
        self._fill(now_s)
        return max(amount - self._level, 0) / self._rate_per_s

    def add(self, amount: float) -> None:
        """Puts more in the bucket, up to its burst."""
        self._level = min(self._burst, self._level + amount)

    def _fill(self, now_s: float) -> None:
        if self._filled_s is not None and now_s > self._filled_s:
            level = self._level + (now_s - self._filled_s) * self._rate_per_s
            self._level = level if level < self._burst else self._burst
        self._filled_s = now_s
