"""A limit on failovers that lead nowhere, so that a struggling consortium isn't asked thrice."""

import time

_MOST = 20.0
_PER_SECOND = 2.0
_PER_SUCCESS = 0.2


class Allowance:
    """Only a question that every hub refused spends any. A failover that works is free."""

    def __init__(self) -> None:
        self._left = _MOST
        self._counted_s = time.monotonic()

    @property
    def available(self) -> bool:
        now_s = time.monotonic()
        self._add(_PER_SECOND * (now_s - self._counted_s))
        self._counted_s = now_s
        return self._left >= 1

    def succeeded(self) -> None:
        self._add(_PER_SUCCESS)

    def wasted(self) -> None:
        self._add(-1)

    def _add(self, amount: float) -> None:
        self._left = min(max(self._left + amount, 0), _MOST)
