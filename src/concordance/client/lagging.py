"""Tells a hub that is slow but alive from slow nodes, which delay every hub alike.

A hub *lags* if most of its latest answers took far longer than another hub's. It then gets only a
rare trial question, which soon goes to another hub as well, until it answers one promptly.
Those answers take a while to come. Until then the hub is *crowded*, with far more questions out.
"""

import math
import time
from collections import deque
from collections.abc import Collection, Hashable, Iterable
from statistics import median

_KEPT = 9
_TIMES_THE_BEST, _MARGIN_S = 2, 0.03
_MARGIN_OF_QUESTIONS = 4
_QUESTIONS_BETWEEN_TRIALS = 200
_LONGEST_BETWEEN_TRIALS_S = 10.0
_STALE_S = 10.0  # after which a hub's waits are no measure for the others'


class Lagging:
    """Follows how long each hub takes over questions."""

    def __init__(self, hubs: Iterable[Hashable]) -> None:
        self._waits_s = {hub: deque[float](maxlen=_KEPT) for hub in hubs}
        self._usual: dict[Hashable, tuple[float, float]] = {}  # a median, and when it was taken
        self._left: dict[Hashable, tuple[int, float]] = {}  # until which question, or when
        self._out = dict.fromkeys(self._waits_s, 0)
        self._questions = 0

    def standings(
        self, far: Collection[Hashable] = (), failing: Iterable[Hashable] = ()
    ) -> dict[Hashable, float]:
        """Call once for each question.

        Lower is better: sound or due a trial, `far`, crowded, lagging. A hub that is far or
        `failing` has few questions out, and so is no measure for the others.
        """
        self._questions += 1
        idle = {*self._left, *far, *failing}
        counts = (count for hub, count in self._out.items() if hub not in idle)
        most = _TIMES_THE_BEST * min(counts, default=math.inf) + _MARGIN_OF_QUESTIONS
        standings = {hub: int(count > most) or (hub in far) / 2 for hub, count in self._out.items()}
        for hub, (question, until_s) in self._left.items():
            if self._questions < question and time.monotonic() < until_s:
                standings[hub] = 2
        return standings

    def has_any_out(self) -> bool:
        """Whether any question has been asked, and has not ended."""
        return any(self._out.values())

    def note_asked(self, hub: Hashable) -> float:
        """If the hub lags, this question is its trial. Gives the time that it has to answer."""
        self._out[hub] += 1
        if hub not in self._left:
            return math.inf
        self._leave(hub)
        return self._limit_s()

    def note_ended(self, hub: Hashable) -> None:
        """Call it after each `note_asked`, however the question ends."""
        self._out[hub] -= 1

    def note_wait(self, hub: Hashable, wait_s: float, has_answered: bool = True) -> None:
        """The hub answered in this time, or had not when another did."""
        waits_s = self._waits_s[hub]
        if hub in self._left:
            if has_answered and wait_s <= self._limit_s():
                del self._left[hub]
                waits_s.extend([wait_s] * _KEPT)
            return
        waits_s.append(wait_s)
        if len(waits_s) == _KEPT:
            self._usual[hub] = (usual_s := median(waits_s)), time.monotonic()
            if usual_s > _MARGIN_S and usual_s > self._limit_s():
                del self._usual[hub]
                self._leave(hub)

    def _limit_s(self) -> float:
        since_s = time.monotonic() - _STALE_S
        fresh_s = (usual_s for usual_s, at_s in self._usual.values() if at_s > since_s)
        return _TIMES_THE_BEST * min(fresh_s, default=math.inf) + _MARGIN_S

    def _leave(self, hub: Hashable) -> None:
        until_s = time.monotonic() + _LONGEST_BETWEEN_TRIALS_S
        self._left[hub] = self._questions + _QUESTIONS_BETWEEN_TRIALS, until_s
