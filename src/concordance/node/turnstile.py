"""Holds a plug-in's next call back while others are using the GIL, or every core.

Calls that compute by turns all end late, and the event loop waits among them. So a call starts
only if it would be of use. That is looked at afresh for each call, so a scorer that waits, or
computes outside the GIL on cores to spare, keeps all its threads. A call that has computed for
long holds nobody back. That is by its processor time, since calls that slow each other down would
otherwise let ever more in. Only Linux shows all this.
"""

import math
import os
import resource
import statistics
import sys
import threading
import time
from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager
from typing import NamedTuple

_CALLS_KEPT = 15
_CALLS_WATCHED = 64  # the latest, since a scorer that waits may have thousands running
_CALLS_GLANCED_AT = 3  # the latest, to tell whether a closer look is needed
_LEAST_COMPUTING_S = 0.001  # for each call. Below it, looking would cost more than it saves.
_SHARE_OF_TIME_LEFT = 0.25  # for which a call may hold others back
_LONGEST_HOLD_S = 1.0
_LOOK_S = 0.0001
_PAUSE_S = 0.002
_MEMORY_S = 10.0
_FULL_SPEED = 0.75  # of a core
COMPUTING_SHARE = 0.1  # of a call's time, since even one that never waits may share its core


class _Inside(NamedTuple):
    """A running call."""

    clock: int  # of its thread's processor time
    began_s: float  # by that clock
    hold_s: float
    started_s: float

    def is_slowed(self) -> bool:
        return _PAUSE_S < self.computed_s() < _FULL_SPEED * (time.monotonic() - self.started_s)

    def computed_s(self) -> float:
        return time.clock_gettime(self.clock) - self.began_s


class Turnstile:
    """Each thread makes its call inside `passing`."""

    def __init__(self) -> None:
        self._front = threading.Lock()  # held by the call that is next
        self._left = threading.Event()
        self._inside: dict[_Inside, None] = {}  # in order
        self._computed_s = deque([0.0], maxlen=_CALLS_KEPT)
        self._widths: deque[int] = deque(maxlen=_CALLS_KEPT)
        self._queued_at_s, self._is_holding = 0.0, False
        self._line_since_s = math.inf  # since when every call has been held
        self._serial_until_s = 0.0  # calls have been seen to gain nothing by running together
        self._took_s = deque([0.0], maxlen=_CALLS_KEPT)

    @property
    def width(self) -> int | None:
        """How many calls ran at once when calls last queued here, if that was lately."""
        if self._widths and time.monotonic() < self._queued_at_s + _MEMORY_S:
            return statistics.median_high(self._widths.copy())
        return None

    @property
    def room(self) -> int | None:
        """While calls queue here, how many to begin. The rest should wait where turns are fair."""
        if (now_s := time.monotonic()) < self._serial_until_s:
            inside = list(self._inside)
            at_work = (now_s - e.started_s < 2 * min(e.computed_s(), e.hold_s) for e in inside[-1:])
            return len(inside) + (not any(at_work))
        return len(self._inside) + 1 if self._is_holding or self.width else None

    def longest_computing_s(self) -> float:
        """The most processor time of any running call that does more than wait, or else 0."""
        now_s, latest = time.monotonic(), list(self._inside)[-_CALLS_WATCHED:]
        times_s = ((each.computed_s(), now_s - each.started_s) for each in latest)
        return max(
            (own_s for own_s, all_s in times_s if own_s > COMPUTING_SHARE * all_s), default=0
        )

    @contextmanager
    def passing(self, time_left_s: float) -> Iterator[None]:
        """Waits until the call would be of use."""
        if sys.platform != "linux":
            yield
            return
        hold_s = min(_SHARE_OF_TIME_LEFT * time_left_s, _LONGEST_HOLD_S)
        clock = time.pthread_getcpuclockid(threading.get_ident())
        came_s = time.monotonic()
        with self._front:
            came_s = min(came_s, self._line_since_s)
            was_held, self._is_holding = self._wait(), False
            self._line_since_s = came_s if was_held else math.inf
            started_s, computed_s = time.monotonic(), time.thread_time()
            self._inside[inside := _Inside(clock, computed_s, hold_s, started_s)] = None
            if was_held and started_s - came_s > max(self._took_s.copy()):
                self._queued_at_s = started_s
                self._widths.append(len(self._inside))
            elif len(self._inside) > (self.width or len(self._inside)):
                self._widths.append(len(self._inside))
        try:
            yield
        finally:
            self._took_s.append(time.monotonic() - started_s)
            self._computed_s.append(time.thread_time() - computed_s)
            del self._inside[inside]
            self._left.set()

    def _wait(self) -> bool:
        """Whether it had to."""
        if not self._calls_compute():
            return False
        was_held = False
        while True:
            self._left.clear()
            if not self._is_in_use():
                return was_held
            was_held = self._is_holding = True
            self._left.wait(_PAUSE_S)

    def _calls_compute(self) -> bool:
        """Running calls count too. At the start of a flood, none of its calls has ended."""
        if sum(self._computed_s.copy()) >= _LEAST_COMPUTING_S * len(self._computed_s):
            return True
        latest = list(self._inside)[-_CALLS_GLANCED_AT:]
        return any(each.computed_s() >= _LEAST_COMPUTING_S for each in latest)

    def _is_in_use(self) -> bool:
        """Whether calls that may hold others back are computing, and the GIL or cores are taken."""
        before_s = {
            each: computed_s
            for each in list(self._inside)[-_CALLS_WATCHED:]
            if (computed_s := each.computed_s()) < each.hold_s
        }
        if not before_s:
            return False
        is_serial = time.monotonic() < self._serial_until_s or _gil_is_taken()
        most = 1 if is_serial else len(os.sched_getaffinity(0))
        if is_serial:
            time.sleep(_LOOK_S)  # or none could have moved, while this thread had the GIL
        computing = sum(each.computed_s() > before_s[each] for each in before_s)
        return computing >= most or self._take_turns([e for e in before_s if e.is_slowed()])

    def _take_turns(self, calls: list[_Inside]) -> bool:
        """Whether these slow each other down. A glance misses that if they often drop the GIL."""
        if len(calls) < 2:
            return False
        began_s, before_s = time.monotonic(), [each.computed_s() for each in calls]
        time.sleep(_PAUSE_S)
        gains_s = [each.computed_s() - then_s for each, then_s in zip(calls, before_s, strict=True)]
        cores, computing = sum(gains_s) / (time.monotonic() - began_s), sum(map(bool, gains_s))
        if computing > 1 and cores < 2 * _FULL_SPEED:
            self._serial_until_s = time.monotonic() + _MEMORY_S
        return cores < _FULL_SPEED * computing


def _gil_is_taken() -> bool:
    """A nap puts a thread to sleep once, and waiting for the GIL does so again.

    The nap's length would not do, since busy cores stretch it too.
    """
    before = resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw
    time.sleep(_LOOK_S)
    return resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw - before > 1
