"""How many questions a front may have with its hub while that is overloaded. It knows no clock.

A busy hub takes tens of milliseconds to refuse a question, and pays for each refusal. So once it
has refused one, its fronts refuse the excess themselves, and pass on just enough to keep it full.
"""

import math

_SMALLEST = 8
_SHRINK = 0.85
_GROWTH = 0.005  # for each answer
_FORGOTTEN_AFTER_S = 1.0  # with no refusal, here or by the hub
_SILENCE_S = 0.25  # with no reply from the hub. A hub that is paused refuses nothing.


class Window:
    """A count of the questions that are with the hub, and a limit that the hub's refusals set."""

    def __init__(self) -> None:
        self._inside = 0
        self._limit = math.inf
        self._shrunk_s = self._refused_s = self._heard_s = -math.inf

    def admit(self, now_s: float) -> bool:
        """Takes a place, if there is one. Follow it with `leave`."""
        if now_s - self._refused_s > _FORGOTTEN_AFTER_S:
            self._limit = math.inf
        if self._inside >= self._limit and now_s - self._heard_s < _SILENCE_S:
            self._refused_s = now_s
            return False
        self._inside += 1
        return True

    def leave(self, entered_s: float, now_s: float, *, overloaded: bool) -> None:
        """Frees a place. `overloaded` says whether the hub refused the question for its load."""
        self._heard_s = now_s
        if not overloaded:
            self._limit += _GROWTH
        elif entered_s > self._shrunk_s:  # earlier questions can't show the last cut's effect
            self._limit = max(_SMALLEST, _SHRINK * min(self._limit, self._inside))
            self._shrunk_s = self._refused_s = now_s
        self._inside -= 1
