"""Sharpening: raises each node's support to a power and scales it again, in integers."""

import numpy as np
from numpy.typing import NDArray

from concordance.merge.errors import RuleError
from concordance.merge.scaling import UNIT

POWERS = (1, 2, 4)


def sharpen(support: NDArray[np.uint16], power: int) -> NDArray[np.uint16]:
    """Sharpens support of shape (..., candidates). Power 1 leaves it as it is."""
    if power not in POWERS:
        raise RuleError(f"the power must be one of {POWERS}, not {power}")
    if power == 1:
        return support
    raised = support.astype(np.int64) ** power
    totals = np.maximum(raised.sum(axis=-1, keepdims=True), 1)
    sharpened: NDArray[np.uint16] = (raised * UNIT // totals).astype(np.uint16)
    return sharpened
