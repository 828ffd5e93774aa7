"""Limits how many questions may be out at once, so that load never makes honest nodes late.

The signal is the time that a question takes to get nearly all its replies, above the least such
time seen lately. The least time stands for distance and scoring, and the rest for queueing, in
the hub or in the nodes. As many bad nodes as the epoch tolerates cannot raise it.
"""

import math

from concordance.hub.waiting import Changes

_MEMORY_S = 10.0
_SHRINK = 0.7
_SLOW_STREAK = 16  # fewer slow questions in a row may be chance


class InflightLimit:
    """A count of the questions that are out, and a limit that shrinks when they queue."""

    def __init__(self, *, smallest: int, first: int, largest: int, queueing_share: float) -> None:
        """`queueing_share` is the part of the deadline that queueing may take."""
        self._smallest = smallest
        self._largest = largest
        self._queueing_share = queueing_share
        self._limit = float(first)
        self._inside = 0
        self._least_s = self._earlier_least_s = math.inf
        self._forget_at_s = 0.0
        self._shrunk_s = -math.inf
        self._slow_streak = 0
        self._slow_since_s = 0.0
        self.room = Changes()  # notified when a question leaves a full limit

    @property
    def full(self) -> bool:
        """Whether as many questions are out as the limit allows."""
        return self._inside >= self._limit

    @property
    def empty(self) -> bool:
        """Whether no question is out."""
        return not self._inside

    def enter(self) -> None:
        """Takes a place, even past the limit. Follow it with `leave` or `abandon`."""
        self._inside += 1

    def abandon(self) -> None:
        """Leave without a quorum. That shows missing nodes, and says nothing about load."""
        self._release(self.full)

    def leave(self, entered_s: float, now_s: float, deadline_s: float) -> None:
        """Frees a place. A prompt question raises the limit, and a standing queue lowers it."""
        was_full = self.full
        allowed_s = self._queueing_share * deadline_s
        if self._queueing_s(now_s - entered_s, now_s) <= allowed_s:
            self._slow_streak = 0
            # Slowly near the limit. Far below it the load has gone, and bursts need room.
            step = 0.05 if 2 * self._inside >= self._limit else 1.0
            self._limit = min(self._largest, self._limit + step)
        elif self._is_standing_queue(entered_s, allowed_s):
            self._shrink(now_s)
        self._release(was_full)

    def _release(self, was_full: bool) -> None:
        self._inside -= 1
        if was_full:
            self.room.notify()

    def _queueing_s(self, took_s: float, now_s: float) -> float:
        # Under overload no question is quick, and forgetting would take the queue for distance.
        if now_s >= max(self._forget_at_s, self._shrunk_s + _MEMORY_S):
            self._earlier_least_s, self._least_s = self._least_s, took_s
            self._forget_at_s = now_s + _MEMORY_S
        self._least_s = min(self._least_s, took_s)
        return took_s - min(self._least_s, self._earlier_least_s)

    def _is_standing_queue(self, entered_s: float, allowed_s: float) -> bool:
        """One stall delays the questions of one moment. A queue also delays those after them."""
        if self._slow_streak == 0:
            self._slow_since_s = entered_s
        self._slow_streak += 1
        return (
            self._slow_streak >= _SLOW_STREAK
            and entered_s - self._slow_since_s >= allowed_s / 4
            and entered_s >= self._shrunk_s  # earlier questions can't show the last cut's effect
        )

    def _shrink(self, now_s: float) -> None:
        if self._limit <= self._smallest:  # slow with no queue, so the nodes are further away now
            self._least_s = self._earlier_least_s = math.inf
        self._limit = max(self._smallest, _SHRINK * min(self._limit, self._inside))
        self._shrunk_s = now_s
