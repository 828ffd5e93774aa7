"""Whether a set is worth waiting for the nodes that are late. It knows no clock.

A late node gets a whole vote, so going on without it is always sound, and only makes the set
larger. The epoch's own rule says by how much. That sets the time that a reply is worth, from recent
questions. Going on with more missing than the size bound allows for takes a look at the very set.
"""

import math
import random
from collections.abc import Callable, Collection, Sequence

Replies = Sequence[bytes | None]

_LITTLE = 0.05  # of the set that the late nodes could at best bring about
_SETS_AVERAGED = 16
_PRICE = 4  # 1% of the set is worth 4% of the deadline. journal/likely-gain.md has the curve.
_LEAST_GAIN = 0.35  # of the set, divided by the number of whole votes that would fill it
_MEASURE_EVERY_S = 0.2


class Patience:
    """Serves one epoch. `size` applies its rule, and `bound` is infinite unless it is useful."""

    def __init__(self, size: Callable[[Replies, int], int], bound: float) -> None:
        self._size, self._bound = size, bound
        self._credit = 0.0  # by how many candidates the sets weighed lately were under the bound
        self._dice, self._measure_s = random.Random(), -math.inf
        self._mean_size = self._mean_saved = 0.0  # of recent sets, and by one reply to each

    @property
    def gain(self) -> float:
        """The share of a set that one more reply has lately saved. A flood raises it."""
        return self._mean_saved / self._mean_size if self._mean_size else 0

    def measure(self, replies: Replies, choices: int, spare: int, now_s: float) -> None:
        """Now and then, tries a set without a few of the `spare` replies that it doesn't need."""
        if now_s < self._measure_s or spare < 1:
            return
        self._measure_s = now_s + _MEASURE_EVERY_S
        heard = [seat for seat, each in enumerate(replies) if each is not None]
        gone = {*self._dice.sample(heard, math.ceil(spare / 4))}
        fewer = [None if seat in gone else each for seat, each in enumerate(replies)]
        size = self._size(replies, choices)
        saved = (self._size(fewer, choices) - size) / len(gone)
        self._mean_size += (size - self._mean_size) / _SETS_AVERAGED
        self._mean_saved += (saved - self._mean_saved) / _SETS_AVERAGED

    def weighs(self, start: int, stop: int) -> tuple[int, int]:
        """Which of some questions in a row to weigh next, and the end of those that it stands for.

        While sets are far under the bound, one stands for all. No node can know which.
        """
        if _SETS_AVERAGED * self._bound <= 2 * self._credit < math.inf:
            return self._dice.randrange(start, stop), stop
        return start, start + 1

    def goes_on(
        self, replies: Replies, choices: int, late: Collection[int], count: int = 1
    ) -> bool:
        """Whether to answer `count` questions like this one without the `late` seats.

        Once it has said no, ask until it says yes, since it keeps the mean of those sets.
        """
        size, most_credit = self._size(replies, choices), _SETS_AVERAGED * self._bound
        keeps_bound = size < choices and size <= self._bound + self._credit < math.inf
        if late and not keeps_bound and self._could_shrink(size, replies, choices, late):
            return False
        credit = self._credit + count * (self._bound - size)
        self._credit = min(max(credit, -most_credit), most_credit)
        return True

    def _could_shrink(
        self, size: int, replies: Replies, choices: int, late: Collection[int]
    ) -> bool:
        at_best = [b"" if seat in late else each for seat, each in enumerate(replies)]
        return size > (1 + _LITTLE) * self._size(at_best, choices)


def worth_of(votes_that_fill: int, patience: Patience | None) -> float:
    """The share of the deadline that one more reply is worth. No live reply can take it to 0."""
    return _PRICE * max(_LEAST_GAIN / max(votes_that_fill, 1), patience.gain if patience else 0)
