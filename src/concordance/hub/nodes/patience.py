"""Whether a set is worth waiting for the nodes that are late. It knows no clock.

A late node gets a whole vote, so going on without it is always sound, and only makes the set
larger. The epoch's own rule says by how much, for the very question at hand.
"""

import math
from collections.abc import Callable, Collection, Sequence

Replies = Sequence[bytes | None]

_LITTLE = 0.05  # of the set that the late nodes could at best bring about
_SETS_AVERAGED = 16


class Patience:
    """Serves one epoch. `size` applies its rule, and `bound` is infinite unless it is useful."""

    def __init__(self, size: Callable[[Replies, int], int], bound: float) -> None:
        self._size, self._bound = size, bound
        self._credit = 0.0  # by how many candidates the sets weighed lately were under the bound

    def goes_on(self, replies: Replies, choices: int, late: Collection[int]) -> bool:
        """Whether to answer without the `late` seats.

        Once it has said no, ask until it says yes, since it keeps the mean of those sets.
        """
        size, most_credit = self._size(replies, choices), _SETS_AVERAGED * self._bound
        keeps_bound = size < choices and size <= self._bound + self._credit < math.inf
        if late and not keeps_bound and self._could_shrink(size, replies, choices, late):
            return False
        self._credit = min(max(self._credit + self._bound - size, -most_credit), most_credit)
        return True

    def would_gain(self, replies: Replies, choices: int, late: Collection[int]) -> bool:
        """Whether the `late` seats could make this set more than a little smaller."""
        return self._could_shrink(self._size(replies, choices), replies, choices, late)

    def _could_shrink(
        self, size: int, replies: Replies, choices: int, late: Collection[int]
    ) -> bool:
        at_best = [b"" if seat in late else each for seat, each in enumerate(replies)]
        return size > (1 + _LITTLE) * self._size(at_best, choices)
