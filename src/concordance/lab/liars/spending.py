"""Turns prices into replies: buys the most candidates that a unit of support can pay for."""

import numpy as np
from numpy.typing import NDArray

from concordance.lab.liars.target import Floats
from concordance.lab.scored import Support
from concordance.merge.scaling import UNIT


def cheapest_first(prices: Floats, funds: NDArray[np.floating] | float) -> Floats:
    """Keeps the cheapest prices of each question that `funds` can pay, and zeroes the rest."""
    order = np.argsort(prices, axis=1, kind="stable")
    running = np.take_along_axis(prices, order, axis=1).cumsum(axis=1)
    bought = np.empty(prices.shape, np.bool_)
    np.put_along_axis(bought, order, running <= np.reshape(funds, (-1, 1)), axis=1)
    return np.where(bought, prices, 0)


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
