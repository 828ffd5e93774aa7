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
        self._calls: deque[Timing] = deque(maxlen=_CALLS_TIMED)
        self._cores = 1
        self._computes = False

    @property
    def threads(self) -> int:
        """How many calls may run now. The extra one shows whether more cores can be used."""
        return min(self._cores + 1, self._concurrency) if self._computes else self._concurrency

    @property
    def at_once(self) -> int:
        """How many calls make progress together."""
        return min(self._cores, self._concurrency) if self._computes else self._concurrency

    @property
    def call_s(self) -> float | None:
        """How long a call usually takes with no more than `at_once` running, if any was timed."""
        if not self._calls:
            return None
        if self.at_once < self.threads:
            return statistics.median_high(each.thread_s for each in self._calls)
        return statistics.median_high(each.took_s for each in self._calls)

    def note_call(self, timing: Timing) -> None:
        """A call has succeeded."""
        self._calls.append(timing)
        took_s, thread_s, process_s = map(sum, zip(*self._calls, strict=True))
        if thread_s > _COMPUTES_ABOVE * took_s:
            self._computes = True
            if len(self._calls) == _CALLS_TIMED:
                self._cores = max(self._cores, round(process_s / took_s))
        elif process_s < _WAITS_BELOW * took_s or thread_s < _IDLE_BELOW * took_s:
            self._computes = False

    def note_held_back(self, took_s: float, cpu_s: float) -> bool:
        """Questions waited so long for a thread. Says whether the running calls sat idle."""
        if is_idle := cpu_s < _IDLE_BELOW * took_s:
            self._computes = False
            self._calls.append(Timing(took_s, cpu_s, cpu_s))
        return is_idle
