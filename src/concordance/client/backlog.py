"""Where a program's questions wait when it asks more at once than hubs should be sent.

So many are out at a time, and the rest wait unsent, in order, with no time limit running. One that
has been out for a while gives up its place, so that slow nodes don't cap a steady caller's rate.
The caller's own stalls don't count towards that while, or a busy caller would send ever more.

A backlog means that the program wants its answers as fast as they can be had. So a question that is
part of one takes a refusal for load as a sign to slow down: it keeps its place, and asks again.
"""

import asyncio
import math
import random
import time
from collections import OrderedDict, deque

AT_ONCE = 256
_PLACE_HELD_S = 0.5
_PAUSE_S = 0.5  # on average, after a refusal
_GIVE_UP_S = 10.0  # with no answer to any question


class Place:
    """One question's. It is queued if the question has been part of a backlog."""

    __slots__ = ("is_queued",)

    def __init__(self, is_queued: bool) -> None:
        self.is_queued = is_queued


class Backlog:
    """Serves one event loop."""

    def __init__(self) -> None:
        self._out_since_s: OrderedDict[Place, float] = OrderedDict()
        self._refused: set[Place] = set()
        self._waiting: deque[tuple[Place, asyncio.Future[None]]] = deque()
        self._timer: asyncio.TimerHandle | None = None
        self._look_s = math.inf  # when that timer is due
        self._held_up_s = 0.0  # how late it has been, in all
        self._moved_s = 0.0  # when a question was last answered, or a backlog began

    async def enter(self) -> Place:
        """Waits for a place. The caller must then `leave`."""
        place = Place(bool(self._waiting) or self._is_full())
        if not place.is_queued:
            self._out_since_s[place] = self._now_s()
            return place
        if not (self._waiting or self._refused):
            self._moved_s = time.monotonic()
        self._waiting.append((place, turn := asyncio.Future[None]()))
        self._move()
        try:
            await turn
        except asyncio.CancelledError:
            self.leave(place, is_answered=False)
            raise
        return place

    def leave(self, place: Place, *, is_answered: bool) -> None:
        """Gives the place to the next question."""
        self._out_since_s.pop(place, None)
        self._refused.discard(place)
        if is_answered:
            self._moved_s = time.monotonic()
        if self._waiting:
            self._move()

    async def may_ask_again(self, place: Place, retry_after_s: float = 0) -> bool:
        """After a refusal for load. If so, it first pauses, for at least as long as it was told."""
        place.is_queued = place.is_queued or bool(self._waiting or self._refused)
        if not place.is_queued or time.monotonic() > self._moved_s + _GIVE_UP_S:
            return False
        self._out_since_s.pop(place, None)
        self._refused.add(place)
        await asyncio.sleep(min(retry_after_s, _GIVE_UP_S) + random.uniform(0, 2 * _PAUSE_S))
        return True

    def _now_s(self) -> float:
        """The places' clock, which stands still while the timer is overdue."""
        return min(time.monotonic(), self._look_s) - self._held_up_s

    def _is_full(self) -> bool:
        out, since_s = self._out_since_s, self._now_s() - _PLACE_HELD_S
        while len(out) + len(self._refused) >= AT_ONCE:
            if not out or next(iter(out.values())) > since_s:
                return True
            out.popitem(last=False)
        return False

    def _move(self) -> None:
        while self._waiting and not self._is_full():
            place, turn = self._waiting.popleft()
            if not turn.cancelled():
                self._out_since_s[place] = self._now_s()
                turn.set_result(None)
        if self._waiting and not self._timer:
            self._look_s = time.monotonic() + _PLACE_HELD_S / 20
            self._timer = asyncio.get_running_loop().call_later(_PLACE_HELD_S / 20, self._look)

    def _look(self) -> None:
        self._held_up_s += max(time.monotonic() - self._look_s, 0)
        self._timer, self._look_s = None, math.inf
        self._move()
