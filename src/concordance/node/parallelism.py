"""How many calls of a plug-in are worth running at once. It knows no threads or clocks.

Calls that wait, as for another service, gain from every thread that the configuration allows.
Calls that compute share the GIL, or the cores. More of those at once finish no sooner, and each
takes longer, until all are late. So a scorer that computes gets one thread more than the cores that
it has been seen to use, and the rest of its questions wait in the queue.
"""

import statistics
from collections import deque
from typing import NamedTuple

_CALLS_TIMED = 15
# As shares of a core. Between the two nothing changes, since rival threads lower the first.
_COMPUTES_ABOVE = 0.8  # used by a call's own thread
_WAITS_BELOW = 0.3  # used by the whole process meanwhile
_IDLE_BELOW = 0.1  # used by the calls, however busy the rest of the process is


class Timing(NamedTuple):
    """One call: how long it took, and the processor time that was used meanwhile."""

    took_s: float
    thread_s: float
    process_s: float


class Parallelism:
    """Follows the recent calls of one scorer."""

    def __init__(self, concurrency: int) -> None:
        self._concurrency = concurrency
        self._took_s: deque[float] = deque(maxlen=_CALLS_TIMED)
        self._thread_s: deque[float] = deque(maxlen=_CALLS_TIMED)
        self._process_s: deque[float] = deque(maxlen=_CALLS_TIMED)
        self._cores = 1
        self.is_limited = False  # whether the scorer computes, and has threads to spare
        self.at_once = concurrency  # how many calls make progress together
        self.threads = concurrency  # how many may run. One more shows if more cores can be used.

    @property
    def call_s(self) -> float | None:
        """How long a call usually takes with no more than `at_once` running, if any was timed."""
        times_s = self._thread_s if self.is_limited else self._took_s
        return statistics.median_high(times_s) if times_s else None

    def note_call(self, timing: Timing) -> None:
        """A call has succeeded."""
        self._took_s.append(timing.took_s)
        self._thread_s.append(timing.thread_s)
        self._process_s.append(timing.process_s)
        took_s, thread_s = sum(self._took_s), sum(self._thread_s)
        if thread_s > _COMPUTES_ABOVE * took_s:
            if len(self._took_s) == _CALLS_TIMED:
                self._cores = max(self._cores, round(sum(self._process_s) / took_s))
            self._limit_to(self._cores)
        elif self.is_limited and (
            thread_s < _IDLE_BELOW * took_s or sum(self._process_s) < _WAITS_BELOW * took_s
        ):
            self._limit_to(self._concurrency)

    def note_held_back(self, took_s: float, cpu_s: float) -> bool:
        """Questions waited so long for a thread. Says whether the running calls sat idle."""
        if is_idle := cpu_s < _IDLE_BELOW * took_s:
            self.note_call(Timing(took_s, cpu_s, cpu_s))
            self._limit_to(self._concurrency)
        return is_idle

    def _limit_to(self, at_once: int) -> None:
        self.is_limited = at_once < self._concurrency
        self.at_once = at_once if self.is_limited else self._concurrency
        self.threads = self.at_once + self.is_limited
