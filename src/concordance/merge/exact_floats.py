"""Sums and matrix products of floats that are the same on every machine.

A library may add in any order, and each order rounds differently. So terms are first rounded to a
grid that is coarse enough for every partial sum to be exact.
"""

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

Floats = NDArray[np.float64]

_BITS = 52  # of a float's 53, since rounding to the grid can double a term


def on_grid(values: Floats, bits: int) -> Floats:
    """The nearest multiples of 2**-bits."""
    scaled: Floats = values * math.ldexp(1, bits)
    np.rint(scaled, out=scaled)
    scaled *= math.ldexp(1, -bits)
    return scaled


def total(values: Floats, axis: int | None = None) -> Any:
    """The sum along an axis, or of everything."""
    terms = values.size if axis is None else values.shape[axis]
    return on_grid(values, _room(terms * _largest(values))).sum(axis=axis)


def dots(left: Floats, right: Floats) -> Floats:
    """Each row's dot product, as a column."""
    column: Floats = total(left * right, 1)[:, None]
    return column


def product(left: Floats, bits: int, right: Floats) -> Floats:
    """The matrix product, for a `left` that is already on the grid of so many bits."""
    return left @ on_grid(right, _room(len(right) * _largest(left) * _largest(right)) - bits)


def _largest(values: Floats) -> float:
    return float(max(values.max(initial=0), -values.min(initial=0)))


def _room(largest_sum: float) -> int:
    return _BITS - max(math.frexp(largest_sum)[1], 0)
