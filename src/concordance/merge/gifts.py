"""The rank of a guide's bar, when any few of the cases' givers may be liars.

Liars can teach a guide the cases that they gave, so those prove nothing. Whoever they are, the
other secret cases must have fewer below the bar than the rank for their number. The worst group is
one that gave many cases and few hard ones, which a knapsack finds.
"""

from bisect import bisect_left
from collections.abc import Callable, Sequence
from functools import cache

import numpy as np

_RANKS_TRIED = 64  # each takes milliseconds, so numbers of cases are rounded down to one of so many


def rank_among(
    givers: Sequence[str], nameless: int, budget: int, rank_for: Callable[[int], int]
) -> int:
    """The highest rank among all the cases that is sound without any `budget` of the givers.

    `givers` has each case's, hardest first. It is empty for a case that names none or is no secret,
    and `nameless` is how many of those count as secret. Each may be among the hard ones that count.
    """
    names, owners = np.unique(["", *givers], return_inverse=True)
    gifts = np.bincount(owners)[1:]
    every = nameless + int(gifts.sum())
    fewest = every - int(np.sort(gifts)[::-1][:budget].sum())
    step, rank_for = (every - fewest) // _RANKS_TRIED + 1, cache(rank_for)

    def is_too_high(rank: int) -> bool:
        below = np.bincount(owners[1:rank], minlength=len(names))[1:]
        most = np.full((budget + 1, rank), -every - 1)  # gifts, by givers and their cases below
        most[0, 0] = 0
        for hard, gift in zip(below.tolist(), gifts.tolist(), strict=True):
            most[1:, hard:] = np.maximum(most[1:, hard:], most[:-1, : rank - hard] + gift)
        return any(
            rank - hard > rank_for(fewest + (every - gift - fewest) // step * step)
            for hard, gift in enumerate(most.max(axis=0).tolist())
            if gift >= 0
        )

    if not (least := rank_for(fewest)):
        return 0
    return least + bisect_left(range(least + 1, rank_for(every) + 1), True, key=is_too_high)
