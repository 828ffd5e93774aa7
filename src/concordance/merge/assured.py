"""Assured support, by which a set is ordered."""

import numpy as np
from numpy.typing import NDArray


def assured(support: NDArray[np.uint16], liars: int) -> NDArray[np.int32]:
    """Each candidate's total without its `liars` strongest supporters. Rows are nodes."""
    weakest = np.sort(support.T.astype(np.int32, order="C"))[:, : len(support) - liars]
    totals: NDArray[np.int32] = weakest.sum(axis=1, dtype=np.int32)
    return totals
