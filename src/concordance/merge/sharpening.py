"""Sharpening: raises each node's support to a power and scales it again, in integers."""

import numpy as np
from numpy.typing import NDArray

from concordance.merge.errors import RuleError
from concordance.merge.scaling import UNIT

POWERS = (1, 2, 4)


def check_power(power: int) -> None:
    """Refuses any power but those in `POWERS`."""
    if power not in POWERS:
        raise RuleError(f"the power must be one of {POWERS}, not {power}")


def sharpen(support: NDArray[np.uint16], power: int) -> NDArray[np.uint16]:
    """Sharpens support of shape (..., candidates). Power 1 leaves it as it is."""
    check_power(power)
    if power == 1:
        return np.array(support, np.uint16, order="C")
    raised = np.array(support, np.int64, order="C") ** power
    totals = raised.sum(axis=-1, keepdims=True).clip(1)
    return np.array(raised * UNIT // totals, np.uint16)
