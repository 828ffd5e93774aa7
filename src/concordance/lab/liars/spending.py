"""Turns prices into replies: buys the most candidates that a unit of support can pay for."""

import numpy as np
from numpy.typing import NDArray

from concordance.lab.liars.target import Floats
from concordance.measure.support_table import Integers, Support
from concordance.merge.scaling import UNIT

Funds = float | NDArray[np.float64]  # one amount for all, or a row for each question


def cheapest_first(prices: Floats, keys: Integers, funds: Funds) -> Floats:
    """Keeps each question's cheapest whole prices that `funds` can pay, and zeroes the rest.

    Ties go by the question's key, so that a flood doesn't always favour the same texts.
    """
    questions, candidates = prices.shape
    tiebreak = (np.arange(candidates) + keys[:, None]) % candidates / candidates
    places = np.arange(questions)[:, None], np.argsort(prices + tiebreak, axis=1)
    rising = prices[places]
    paid = np.empty_like(prices)
    paid[places] = np.where(rising.cumsum(axis=1) <= funds, rising, 0)
    return paid


def with_margin(prices: Floats, power: int) -> Floats:
    """Rounds prices up, by enough to survive the rounding in a hub's sharpening."""
    rounded: Floats = np.ceil(prices * np.float32(1 + 0.004 * (power - 1)))
    return rounded


def unsharpen(wanted: NDArray[np.floating], power: int) -> Support:
    """Returns the reply that sharpening turns into `wanted`, scaled up to a whole unit."""
    if power == 1:
        totals = np.maximum(wanted.sum(axis=-1, keepdims=True), 1)
        scaled: Support = (wanted * np.float64(UNIT) // totals).astype(np.uint16)
        return scaled
    roots = wanted.astype(np.float64) ** (1 / power)
    # Half a step is held back for each candidate, so that rounding to nearest can't overspend.
    room = UNIT - np.count_nonzero(roots, axis=-1, keepdims=True) / 2
    totals = np.maximum(roots.sum(axis=-1, keepdims=True), 1e-9)
    rounded: Support = np.round(roots * room / totals).astype(np.uint16)
    return rounded
