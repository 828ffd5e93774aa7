"""Limits how many questions may wait for a quorum, so that load never makes honest nodes late.

The signal is the time that a question takes to get its first K - A replies, above the least such
time seen lately. The least time stands for distance and scoring, and the rest for queueing, in
the hub or in the nodes. Up to A nodes that stall cannot raise it.
"""

_MEMORY_S = 10.0
_SHRINK = 0.8


class Window:
    def __init__(self, *, smallest: int, first: int, largest: int, queueing_share: float) -> None:
        """`queueing_share` is the part of the deadline that queueing may take."""
        self._smallest = smallest
        self._largest = largest
        self._queueing_share = queueing_share
        self._limit = float(first)
        self._inside = 0
        self._least_s = self._earlier_least_s = float("inf")
        self._forget_at_s = 0.0
        self._shrunk_s = 0.0

    @property
    def full(self) -> bool:
        return self._inside >= self._limit

    def enter(self) -> None:
        self._inside += 1

    def abandon(self) -> None:
        """Leave without a quorum. That shows missing nodes, and says nothing about load."""
        self._inside -= 1

    def leave(self, entered_s: float, now_s: float, deadline_s: float) -> None:
        took_s = now_s - entered_s
        if now_s >= self._forget_at_s:
            self._earlier_least_s, self._least_s = self._least_s, took_s
            self._forget_at_s = now_s + _MEMORY_S
        self._least_s = min(self._least_s, took_s)
        queued_s = took_s - min(self._least_s, self._earlier_least_s)
        if queued_s <= self._queueing_share * deadline_s:
            self._limit = min(self._largest, self._limit + self._step())
        elif entered_s >= self._shrunk_s:  # earlier questions can't show the last cut's effect
            self._limit = max(self._smallest, _SHRINK * min(self._limit, self._inside))
            self._shrunk_s = now_s
        self._inside -= 1

    def _step(self) -> float:
        """Grow slowly near the limit. Far below it the load has gone, and bursts need room."""
        return 0.1 if 2 * self._inside >= self._limit else 1.0
