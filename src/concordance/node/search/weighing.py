"""Turns candidates' similarities to a question into their weights."""

import numpy as np

from concordance.node.search.arithmetic import Floats, Integers
from concordance.node.search.profiles import Profile

_SHARPNESS = 20.0  # a similarity higher by 1 multiplies the weight by e to this power
_MOST_CREDIT = 77  # in levels, which is a similarity of 0.06

_LEVELS_PER_E = 64
_WEIGHT_OF_SHORTFALL = np.cumprod([1.0] + [1 - 1 / _LEVELS_PER_E] * 40 * _LEVELS_PER_E)


class Weighing:
    """Weighs a fixed list of candidates. A *level* is the logarithm of a weight, in 64ths."""

    def __init__(self, profiles: list[Profile]) -> None:
        self._unknown = np.array([not profile.is_known for profile in profiles], np.bool_)
        self._known = np.flatnonzero(~self._unknown)
        self._offsets = np.array([profile.log_prior for profile in profiles]) * _LEVELS_PER_E

    def shortfalls(self, similarities: Floats) -> Integers:
        """How many levels each candidate is below the best.

        A known candidate shares something with most questions by chance, and more with long ones.
        An unknown one has little to share, so it is credited with about the known ones' mean.
        The credit has a limit, since in a short list that mean may come from true matches.
        """
        scaled = similarities * (_SHARPNESS * _LEVELS_PER_E)
        levels = (scaled + self._offsets).astype(np.int64)
        by_chance = int(scaled[self._known].astype(np.int64).sum()) // (len(self._known) + 1)
        levels += min(by_chance, _MOST_CREDIT) * self._unknown
        found: Integers = levels.max(initial=-(1 << 20)) - levels
        return found


def weights_of(shortfalls: Integers) -> list[float]:
    """No weight is zero."""
    weights: list[float] = _WEIGHT_OF_SHORTFALL.take(shortfalls, mode="clip").tolist()
    return weights
