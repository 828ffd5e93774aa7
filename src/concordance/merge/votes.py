"""The cap: the most that one node's support for one candidate can count. That much is one *vote*.

It is a fixed function of one node's reply, at calibration and live, so no proof depends on it.
"""

import numpy as np
from numpy.typing import NDArray

from concordance.merge.errors import RuleError
from concordance.merge.scaling import UNIT

NO_CAP = 1.0


def cap_in_support(cap: float) -> int:
    """A cap is a share of a node's unit. This is its whole number of 1,024ths."""
    if not 1 / UNIT <= cap <= NO_CAP:
        raise RuleError(f"the cap must be a share from 1/{UNIT} to 1, not {cap}")
    return int(cap * UNIT)


def scale_of(cap: float) -> int:
    """Votes are scaled up to about a unit, since the slopes under the cutoffs are whole numbers."""
    return UNIT // cap_in_support(cap)


def votes(support: NDArray[np.uint16], cap: float) -> NDArray[np.uint16]:
    """Capped and scaled support."""
    return np.minimum(support, cap_in_support(cap)) * np.uint16(scale_of(cap))
