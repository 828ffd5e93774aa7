"""Sharpening: raises each node's support to a power and scales it again, in integers."""

import numpy as np
from numpy.typing import NDArray

from concordance.merge import _kernel
from concordance.merge.errors import RuleError

POWERS = (1, 2, 4)


def check_power(power: int) -> None:
    """Refuses any power but those in `POWERS`."""
    if power not in POWERS:
        raise RuleError(f"the power must be one of {POWERS}, not {power}")


def sharpen(support: NDArray[np.uint16], power: int) -> NDArray[np.uint16]:
    """Sharpens support of shape (..., candidates). Power 1 leaves it as it is."""
    check_power(power)
    sharpened = np.array(support, dtype=np.uint16, order="C")
    _kernel.sharpen(sharpened, sharpened.shape[-1], power)
    return sharpened
