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


def exp(values: Floats) -> Floats:
    """For values up to 0, to within a few parts in 1,000 wherever the result is over 1e-7."""
    small = np.maximum(values, -30) / 64
    result = 1 + small * (1 + small * (1 / 2 + small / 6))
    for _ in range(6):
        result *= result
    return result


class Lots:
    """Random numbers that no release of NumPy will change, as it may those of a `Generator`."""

    def __init__(self, seed: int) -> None:
        self._bits = np.random.PCG64(seed)

    def draw(self, count: int) -> Floats:
        """From 0 up to 1."""
        drawn: Floats = (self._bits.random_raw(count) >> np.uint64(11)) / 2.0**53
        return drawn

    def order(self, count: int) -> Integers:
        """The numbers below `count`, shuffled."""
        return np.argsort(self._bits.random_raw(count), kind="stable")


def draw_for(keys: NDArray[np.uint64]) -> Floats:
    """From 0 up to 1. Each depends on its own key alone, by the mixing of SplitMix64."""
    for shift, factor in (30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB):
        keys = (keys ^ keys >> np.uint64(shift)) * np.uint64(factor)
    drawn: Floats = (keys >> np.uint64(11)) / 2.0**53
    return drawn


def ranges(starts: Integers, lengths: Integers) -> Integers:
    """The numbers in each range, end to end."""
    shifts: Integers = (starts - (lengths.cumsum() - lengths)).repeat(lengths)
    return shifts + np.arange(len(shifts))


def places_among(keys: Integers) -> Integers:
    """For each key, how many equal ones come before it."""
    order = np.argsort(keys, kind="stable")
    places = np.empty(len(keys), np.int64)
    places[order] = np.arange(len(keys)) - keys[order].searchsorted(keys[order])
    return places


def total(values: Floats) -> float:
    """Their sum, in whatever order a processor would add them."""
    return math.fsum(values.tolist())


def length(values: Floats, pivot: float) -> float:
    """A vector's length, as if it had one more entry whose square is `pivot`."""
    return math.sqrt(total(values * values) + pivot)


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
