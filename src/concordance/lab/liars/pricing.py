"""Between the support that liars spend and the votes that a ramp makes of it."""

from functools import lru_cache

import numpy as np
from numpy.typing import ArrayLike

from concordance.measure.support_table import SUPPORT_OF_LEVEL, Support, levels_of
from concordance.merge.ramps import Ramp
from concordance.merge.scaling import UNIT
from concordance.merge.votes import Votes, votes


def cast(support: Support, ramp: Ramp) -> Votes:
    """The votes that this much support gets."""
    return votes(levels_of(support), ramp)


def cost(wanted: ArrayLike, ramp: Ramp) -> Support:
    """The least support that gets such a vote. None gets more than a whole one."""
    least: Support = _costs(ramp).take(np.ceil(np.clip(wanted, 0, UNIT + 1)).astype(np.intp))
    return least


def cost_of_a_vote(ramp: Ramp) -> float:
    """Of a whole one."""
    return float(_costs(ramp)[UNIT])


def most_within(wanted: ArrayLike, ramp: Ramp) -> Support:
    """The most support that gets no more than such a vote."""
    return SUPPORT_OF_LEVEL.take(np.searchsorted(np.negative(ramp), np.negative(wanted)))


@lru_cache(maxsize=16)
def _costs(ramp: Ramp) -> Support:
    last_levels = np.searchsorted(np.negative(ramp), -np.arange(1, UNIT + 1), side="right") - 1
    return np.array([0, *SUPPORT_OF_LEVEL[last_levels], np.inf], np.float32)
