"""Logarithms and chances that come out the same on every machine."""

import math
from functools import cache

import numpy as np
from numpy.typing import ArrayLike, NDArray

Floats = NDArray[np.float64]
Integers = NDArray[np.int64]

_GRID = 4096.0


def log(values: ArrayLike) -> Floats:
    """The natural logarithm, to the nearest 4,096th. Sums of these are exact."""
    rounded: Floats = np.rint(np.log(values) * _GRID) / _GRID
    return rounded


def length(values: Floats, pivot: float) -> float:
    """A vector's length, as if it had one more entry whose square is `pivot`."""
    return math.sqrt(math.fsum((values * values).tolist()) + pivot)


def log_chance_of(successes: Integers, trials: int, rates: Floats) -> Floats:
    """An upper bound on the logarithm of the chance of at least so many successes.

    It is tight where that chance is small. Each rate must lie strictly between 0 and 1.
    """
    failures, factorials = trials - successes, _log_factorials(1 << trials.bit_length())
    ways = factorials[trials] - factorials[successes] - factorials[failures]
    exactly = ways + successes * log(rates) + failures * log(1 - rates)
    # Each further success is at most this many times as likely as the one before.
    ratio = failures * rates / ((successes + 1) * (1 - rates))
    return np.where(ratio < 1, exactly - log(np.maximum(1 - ratio, 1e-9)), 0.0)


@cache
def _log_factorials(count: int) -> Floats:
    return np.concatenate([[0.0], log(np.arange(1, count)).cumsum()])
