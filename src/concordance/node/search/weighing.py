"""Turns candidates' similarities to a question into their weights."""

import numpy as np

from concordance.node.search.arithmetic import Floats, Integers
from concordance.node.search.profiles import Profile

_SHARPNESS = 12.0  # a similarity higher by 1 multiplies the weight by e to this power
_BENEFIT_OF_THE_DOUBT = 0.04  # added to the similarity of an unknown candidate
_UNKNOWN_SHORTFALL = 3.4  # an unknown candidate gets at least e to minus this of the best weight

_LEVELS_PER_E = 64
_WEIGHT_OF_SHORTFALL = np.cumprod([1.0] + [1 - 1 / _LEVELS_PER_E] * 40 * _LEVELS_PER_E)


class Weighing:
    """Weighs a fixed list of candidates. A *level* is the logarithm of a weight, in 64ths."""

    def __init__(self, profiles: list[Profile]) -> None:
        self._unknown = np.array([not profile.is_known for profile in profiles], np.bool_)
        log_priors = np.array([profile.log_prior for profile in profiles])
        doubt = _SHARPNESS * _BENEFIT_OF_THE_DOUBT * self._unknown
        self._offsets = (log_priors + doubt) * _LEVELS_PER_E

    def shortfalls(self, similarities: Floats) -> Integers:
        """How many levels each candidate is below the best."""
        levels = (similarities * (_SHARPNESS * _LEVELS_PER_E) + self._offsets).astype(np.int64)
        found: Integers = levels.max(initial=-(1 << 20)) - levels
        most = round(_UNKNOWN_SHORTFALL * _LEVELS_PER_E)
        return np.minimum(found, most, out=found, where=self._unknown)


def weights_of(shortfalls: Integers) -> list[float]:
    """No weight is zero."""
    weights: list[float] = _WEIGHT_OF_SHORTFALL.take(shortfalls, mode="clip").tolist()
    return weights
