"""The one queue for the event loop's time, in which callers are charged for what they cost.

Whatever a caller can make the hub do waits here, as a *step* in one of that caller's *lines*:
letting a connection in, reading a stranger's bytes or a large body, and beginning a request.

    A slice a turn    Each turn of the loop runs a few milliseconds of steps, and fewer if the
                      process gets less than a core. So turns stay short, what has begun ends
                      promptly, and any excess waits here, where it costs nothing.
    Least used first  The line that has used the least time goes next. A step is timed together with
                      whatever it schedules, such as the first stretch of a task.
    Costly lines rest A step can't be interrupted. So lines whose steps outlast a slice get half
                      the hub between them, while anybody else calls.
    Catching up       A question costs twice as much alone as among others. At one a turn, a hub on
                      busy cores would refuse load that it can carry. So a line that is behind gets
                      larger slices, unless any is overlong.
    Shedding          A line's wait is the one sign that the loop lags. A burst waits its turn. Once
                      a wait is too long for a burst, the line is *overlong*, and until it keeps up
                      again, whatever it can't begin promptly is refused. Most of a question's cost
                      comes in later turns, so such a line gets less until whole turns are short.
    A pause           A hub that had been running, and then stood still, is not short of time. So
                      what came meanwhile is a burst, and its wait makes no line overlong.
"""

import asyncio
import math
import time
from bisect import insort
from collections import OrderedDict
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import lru_cache
from typing import Literal

Action = Callable[[], None]
LineName = tuple[Literal["connecting", "reading", "asking"], str]  # with a token or an address

_SLICE_S = 0.003
_BEHIND_S = 0.05
_STEPS_TO_CATCH_UP, _ORDINARY_STEP_S = 16, 0.0005
_LONGEST_SLICE_S = 0.04  # by the clock, on a share of a core
_LEAST_STEP_S = 0.00005
_BYTE_S = 1e-7  # the most that a byte of a request is known to cost
_STEPS_REMEMBERED = 8
_TURNS_REMEMBERED_S = 0.2
_ALONE_AFTER_S = 2.0
_MOST_LINES = 10_000
_FEW = 8  # so many wait out any stall
# A line is overlong once its first step's wait, times its length, is past this.
_MOST_BACKLOG_S = 64.0
_LEAST_PATIENCE_S, _MOST_PATIENCE_S = 0.25, 1.0
_PROMPT_S = 0.01
_OVERLONG_PER_REFUSAL_S = 0.01  # so a line that nearly keeps up soon gets its patience back
_FLOODED_S = 2.0  # after being overlong, a line's next wave is not taken for a burst
_BUSY_SAMPLE_S, _BUSY_REMEMBERED_S = 0.05, 0.5
_SHORT_TURN_S = 0.01
_LEAST_THROTTLE = 0.01
_PAUSE_S = 0.1  # in one turn, beyond what its work takes on the hub's share of a core
_RUNNING_S = 0.05  # between two pauses. With less, the hub is starved.


@dataclass(slots=True, eq=False)
class _Line:
    """One caller's steps of one kind, each with when it came, its refusal and its least cost."""

    name: LineName
    steps: OrderedDict[Action, tuple[float, Action | None, float]] = field(
        default_factory=OrderedDict
    )
    used_s: float = 0.0
    step_s: float = _SLICE_S / _FEW  # what one usually costs
    overlong_until_s: float = -math.inf

    def __lt__(self, other: "_Line") -> bool:
        return self.used_s < other.used_s

    def shed(self, now_s: float, resumed_s: float) -> None:
        """Refuses the steps that have waited too long. `resumed_s` ended the hub's last pause."""
        while self.steps:
            came_s, refuse, _ = next(iter(self.steps.values()))
            if refuse is None or now_s - came_s <= self._patience_s(now_s):
                return
            self.steps.popitem(last=False)
            refuse()
            if came_s > resumed_s + _PAUSE_S:  # what came meanwhile takes a few turns to read
                self.note_refusal(now_s)

    def note_refusal(self, now_s: float) -> None:
        later_s = self.overlong_until_s + _OVERLONG_PER_REFUSAL_S
        most_s = time.monotonic() + _LEAST_PATIENCE_S
        self.overlong_until_s = min(later_s, most_s) if self.is_overlong(now_s) else most_s

    def is_overlong(self, now_s: float) -> bool:
        return now_s < self.overlong_until_s

    def catching_up_s(self, now_s: float) -> float:
        """The room that it wants in a slice, beyond the usual."""
        if self.name[0] == "reading" or self.step_s > _SLICE_S:
            return 0
        is_late = now_s - next(iter(self.steps.values()))[0] > _BEHIND_S
        is_behind = is_late or len(self.steps) > _FEW
        return _STEPS_TO_CATCH_UP * min(self.step_s, _ORDINARY_STEP_S) * is_behind

    def _patience_s(self, now_s: float) -> float:
        count, is_flooded = len(self.steps), now_s < self.overlong_until_s + _FLOODED_S
        if self.is_overlong(now_s):
            return _PROMPT_S if count > _FEW else _FEW * _PROMPT_S
        if is_flooded:
            return _LEAST_PATIENCE_S
        if count <= _FEW:
            return math.inf
        return min(max(_MOST_BACKLOG_S / count, _LEAST_PATIENCE_S), _MOST_PATIENCE_S)


class FairQueue:
    """Runs each step once, or else its refusal."""

    def __init__(self) -> None:
        self.slices = 0  # that have run
        self._line = lru_cache(_MOST_LINES)(_Line)
        self._waiting: dict[LineName, _Line] = {}
        self._used_s = 0.0  # by the line that went last. One that was idle starts just short of it.
        self._core = 1.0  # the share of one that this thread gets while it has work
        self._throttle = 1.0  # the part of a slice that overlong lines of requests may use
        self._busy_since: tuple[float, float] | None = None  # by the clock, and the thread's own
        self._charged_s = 0.0  # the thread's time up to which lines have been charged
        self._rests_until_s = self._company_until_s = 0.0
        self._running_s = 0.0  # in the turns since a pause
        self._resumed_s = -math.inf  # after the last pause
        self._busy, self._sampled = 0.0, (time.monotonic(), time.thread_time())
        self._last_caller = ""
        self._next_slice: asyncio.Handle | None = None
        self._is_resting = False

    @property
    def has_requests(self) -> bool:
        """Whether anything waits but new connections."""
        return any(kind != "connecting" for kind, _ in self._waiting)

    def add(
        self,
        name: LineName,
        step: Action,
        refuse: Action | None = None,
        size_bytes: int = 0,
        *,
        first: bool = False,
    ) -> None:
        """`size_bytes` is what the step may have to parse. With `first`, it heads its line."""
        line = self._waiting.get(name)
        if line is None:
            line = self._waiting[name] = self._line(name)
            line.used_s = max(line.used_s, self._used_s - _SLICE_S)
        if step not in line.steps:
            line.steps[step] = time.monotonic(), refuse, size_bytes * _BYTE_S
        if first:
            line.steps.move_to_end(step, last=False)
        if self._next_slice is None or self._is_resting:
            self._schedule(0)

    def turns_away(self, name: LineName) -> bool:
        """Whether to refuse a step unqueued: its line is overlong, and would only shed it."""
        line = self._waiting.get(name)
        if line is None or len(line.steps) <= _FEW:
            return False
        is_full = len(line.steps) * max(line.step_s, _LEAST_STEP_S) > 2 * _SLICE_S
        if is_refused := is_full and line.is_overlong(now_s := time.monotonic()):
            line.note_refusal(now_s)
        return is_refused

    def discard(self, name: LineName, step: Action) -> None:
        """Forgets the step, if it is still waiting."""
        if line := self._waiting.get(name):
            line.steps.pop(step, None)

    def busy_percent(self) -> int:
        """How much of its time the loop has lately been busy, whatever with."""
        if (took_s := (now_s := time.monotonic()) - self._sampled[0]) > _BUSY_SAMPLE_S:
            before_s, self._sampled = self._sampled[1], (now_s, time.thread_time())
            busy = min(max((self._sampled[1] - before_s) / took_s, 0), 1)
            self._busy += (busy - self._busy) * min(took_s / _BUSY_REMEMBERED_S, 1)
        return round(100 * self._busy)

    def hurry(self) -> None:
        """Runs the next slice now. No step may call this."""
        if self._next_slice:
            self._next_slice.cancel()
            self._turn()

    def _schedule(self, rest_s: float) -> None:
        if self._next_slice:
            self._next_slice.cancel()
        loop, self._is_resting = asyncio.get_running_loop(), rest_s > 0
        self._next_slice = (
            loop.call_later(rest_s, self._turn) if self._is_resting else loop.call_soon(self._turn)
        )

    def _turn(self) -> None:
        now_s, self._is_resting = time.monotonic(), False
        self._time_turn(now_s)
        try:
            self._run_slice(self._ready(now_s), now_s)
            for line in list(self._waiting.values()):
                line.shed(now_s, self._resumed_s)
                if not line.steps:
                    del self._waiting[line.name]
        finally:
            self._next_slice = None
            if self._waiting and self._ready(now_s):
                self._schedule(0)
            else:
                self._busy_since = None
                if self._waiting:
                    self._schedule(self._rests_until_s - now_s)

    def _ready(self, now_s: float) -> list[_Line]:
        may_be_costly = now_s >= self._rests_until_s or now_s >= self._company_until_s
        lines = self._waiting.values()
        return [each for each in lines if each.steps and (may_be_costly or each.step_s <= _SLICE_S)]

    def _time_turn(self, now_s: float) -> None:
        """The loop never sleeps while steps are ready, so any other time was taken from it."""
        since, self._busy_since = self._busy_since, (now_s, time.thread_time())
        if since:
            took_s, ran_s = now_s - since[0], self._busy_since[1] - since[1]
            if self._core * (took_s - _PAUSE_S) <= ran_s:
                self._running_s += took_s
            else:
                had_run_s, self._running_s = self._running_s, 0.0
                if had_run_s >= _RUNNING_S:
                    self._resumed_s = now_s
                    return
            self._core += (ran_s - self._core * took_s) / max(took_s, _TURNS_REMEMBERED_S)
            eased = self._throttle * math.exp((_SHORT_TURN_S - took_s) / _TURNS_REMEMBERED_S)
            self._throttle = min(max(eased, _LEAST_THROTTLE), 1)

    def _slice_s(self, ready: list[_Line], now_s: float) -> float:
        if any(each.is_overlong(now_s) for each in ready):
            return _SLICE_S * self._core
        behind_s = max((each.catching_up_s(now_s) for each in ready), default=0)
        return max(_SLICE_S * self._core, min(behind_s, _LONGEST_SLICE_S * self._core))

    def _run_slice(self, ready: list[_Line], now_s: float) -> None:
        """The loop keeps callbacks in order, so what a step schedules runs between two charges."""
        call_soon, left_s = asyncio.get_running_loop().call_soon, self._slice_s(ready, now_s)
        throttled_s = _SLICE_S * self._throttle
        until_s = now_s + max(_SLICE_S, left_s)
        self.slices += 1
        ready.sort()
        call_soon(self._begin_charging)
        while ready and left_s >= 0:
            line, began_s, steps, guess_s = ready.pop(0), time.thread_time(), 0, 0.0
            self._used_s = max(self._used_s, line.used_s)
            most_s = min(left_s, ready[0].used_s - line.used_s) if ready else left_s
            if is_throttled := line.name[0] == "asking" and line.is_overlong(now_s):
                most_s = min(most_s, max(throttled_s, 0))
            while line.steps and guess_s <= most_s:
                step, (_, _, least_s) = line.steps.popitem(last=False)
                steps, guess_s = steps + 1, guess_s + max(line.step_s, least_s, _LEAST_STEP_S)
                step()
                if time.monotonic() > until_s:
                    left_s = most_s = 0
            left_s, line.used_s = left_s - guess_s, line.used_s + guess_s
            call_soon(self._charge, line, steps, time.thread_time() - began_s, guess_s)
            throttled_s -= guess_s * is_throttled
            if line.steps and not (is_throttled and throttled_s < 0):
                insort(ready, line)

    def _begin_charging(self) -> None:
        self._charged_s = time.thread_time()

    def _charge(self, line: _Line, steps: int, took_s: float, guess_s: float) -> None:
        since_s, self._charged_s, now_s = self._charged_s, time.thread_time(), time.monotonic()
        took_s += self._charged_s - since_s
        line.used_s += max(took_s - guess_s, 0)
        line.step_s += (took_s - line.step_s * steps) / max(steps, _STEPS_REMEMBERED)
        if line.step_s > _SLICE_S:
            self._rests_until_s = now_s + took_s
        if line.name[1] != self._last_caller:
            self._last_caller, self._company_until_s = line.name[1], now_s + _ALONE_AFTER_S
