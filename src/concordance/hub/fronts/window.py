"""How many questions a front may have with its hub while that is overloaded. It knows no clock.

A busy hub takes tens of milliseconds to refuse a question, and pays for each refusal. So its fronts
refuse the excess themselves, and pass on just enough to keep it full. They go by two signs: the
hub's own refusals, and questions that keep waiting before it so much as reads them. Neither depends
on what a question says.
"""

import math

_LONG_WAIT_S = 0.06
_SAME_QUEUE_S = 0.5  # two long waits that are further apart are two separate stalls
_SMALLEST = 8
_SMALLEST_FOR_WAITS = 64  # so few can't be what keeps a hub from reading
_LEAST_SHRINK, _MOST_SHRINK = 0.85, 0.5
_GROWTH = 0.05  # for each prompt answer
_FORGOTTEN_AFTER_S = 1.0  # with no cut and no refusal
_SILENCE_S = 0.25  # with no reply from the hub. A hub that is paused refuses nothing.


class RelayWindow:
    """A count of the questions that are with the hub, and a limit that follows its load."""

    def __init__(self) -> None:
        self._inside = 0
        self._limit = math.inf
        self._signalled_s = self._needed_s = self._heard_s = -math.inf

    def admit(self, now_s: float) -> bool:
        """Takes a place, if there is one. Follow it with `leave`."""
        if now_s - self._needed_s > _FORGOTTEN_AFTER_S:
            self._limit = math.inf
        if self._inside >= self._limit and now_s - self._heard_s < _SILENCE_S:
            self._needed_s = now_s
            return False
        self._inside += 1
        return True

    def leave(self, sent_s: float, read_s: float, now_s: float, *, overloaded: bool) -> None:
        """Frees a place. `overloaded` says whether the hub refused the question for its load."""
        self._heard_s, waited_s = now_s, read_s - sent_s
        if not overloaded and waited_s <= _LONG_WAIT_S:
            self._limit += _GROWTH
        elif sent_s > self._signalled_s:  # earlier questions tell of the same moment
            if overloaded:
                self._shrink(_LEAST_SHRINK, _SMALLEST, now_s)
            elif sent_s - self._signalled_s < _SAME_QUEUE_S:
                share = min(max(_LONG_WAIT_S / waited_s, _MOST_SHRINK), _LEAST_SHRINK)
                self._shrink(share, _SMALLEST_FOR_WAITS, now_s)
            self._signalled_s = now_s
        self._inside -= 1

    def _shrink(self, share: float, smallest: int, now_s: float) -> None:
        self._limit = min(self._limit, max(smallest, share * min(self._limit, self._inside)))
        self._needed_s = now_s
