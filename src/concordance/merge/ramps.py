"""A *ramp* is the table that turns a level into a vote. A whole vote is 1,024.

It is a fixed function of one node's reply, at calibration and live, so no proof depends on its
shape. It ends with the last level that gets a vote. This module imports no NumPy.
"""

from functools import lru_cache

from concordance.merge.errors import RuleError
from concordance.merge.levels import FULL_REACH, chance_of
from concordance.merge.scaling import UNIT

Ramp = tuple[int, ...]
Steps = tuple[int, ...]  # for each node, the first level that gets no vote

NO_CAP = 1.0
STEP_WIDTH = 8


@lru_cache(maxsize=64)
def capped(cap: float) -> Ramp:
    """A chance of `cap` or more gets a whole vote, and any less gets one in proportion."""
    if not 1 / UNIT <= cap <= NO_CAP:
        raise RuleError(f"the cap must be a share from 1/{UNIT} to 1, not {cap}")
    parts = UNIT * UNIT // int(cap * UNIT)
    return tuple(filter(None, (min(chance_of(at, parts), UNIT) for at in range(FULL_REACH))))


def short_capped(cap: float) -> Ramp:
    """As `capped`, but with no vote for a chance under both 1/1,024 and a quarter of the cap."""
    ramp = capped(cap)
    return ramp[: max(len(capped(NO_CAP)), sum(vote >= UNIT // 4 for vote in ramp))]


def sloped(middle: int, width: int) -> Ramp:
    """A vote falls evenly from whole to nothing, over `width` levels around the `middle` one."""
    reach = min(middle + width // 2, FULL_REACH)
    return tuple(min((reach - level) * UNIT // width, UNIT) for level in range(reach))


def whole_from(ramp: Ramp) -> float:
    """The least chance that gets a whole vote."""
    return float(2 ** ((1 - ramp.count(UNIT)) / 8))
