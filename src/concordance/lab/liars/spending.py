"""Turns prices into replies: buys the most candidates that a unit of support can pay for."""

import numpy as np
from numpy.typing import NDArray

from concordance.lab.liars.pricing import cast, cost
from concordance.measure.support_table import Support
from concordance.merge.ramps import Ramp
from concordance.merge.scaling import UNIT

Funds = float | NDArray[np.floating]  # one amount, or an array of them with a row for each question


def cheapest_first(prices: Support, order: NDArray[np.float64], funds: Funds, most: int) -> Support:
    """Keeps each question's cheapest prices that `funds` can pay, and zeroes the rest.

    It pays for `most` at most. Ties go by `order`, so a flood doesn't always favour the same texts.
    """
    places = np.arange(len(prices))[:, None], _by_price(prices, order)
    rising = prices[places]
    affordable = (rising.cumsum(axis=1) <= funds) & ((rising > 0).cumsum(axis=1) <= most)
    paid = np.empty_like(prices)
    paid[places] = np.where(affordable, rising, 0)
    return paid


def in_turns(
    prices: Support, order: NDArray[np.float64], payers: int, funds: Funds, most: int, ramp: Ramp
) -> Support:
    """As `cheapest_first`, but as few payers as can give all that `payers` would share.

    The result is (questions, payers, candidates).
    """
    places = _by_price(prices, order)
    rising = np.take_along_axis(prices, places, axis=1)
    totals = np.where(np.isinf(rising), 0, payers * cast(rising, ramp).astype(int))
    names = np.ceil(totals / UNIT)
    turns = (np.arange(payers)[:, None, None] - (names.cumsum(axis=1) - names)) % payers
    given = np.where(turns < names, cost(totals / names.clip(1), ramp), 0)
    affordable = (given.cumsum(axis=2) <= funds) & ((given > 0).cumsum(axis=2) <= most)
    paid = np.empty(given.shape, np.float32)
    np.put_along_axis(paid, places[None], given * affordable.all(axis=0), axis=2)
    return paid.transpose(1, 0, 2)


def with_cover(paid: Support, cover: NDArray[np.floating], most: int) -> NDArray[np.float64]:
    """Adds `cover` to the purchases, without its smallest parts if that names over `most`."""
    whole: NDArray[np.float64] = np.add(paid, cover, dtype=np.float64)
    if most < whole.shape[-1]:
        by_need = np.argsort(np.where(paid > 0, -np.inf, -cover), axis=-1, kind="stable")
        np.put_along_axis(whole, by_need[..., most:], 0, axis=-1)
    return whole


def whole_unit(wanted: NDArray[np.floating]) -> Support:
    """Scales each reply so that it spends its whole unit."""
    totals = np.maximum(wanted.sum(axis=-1, keepdims=True), 1e-9)
    scaled: Support = wanted * (UNIT / totals)
    return scaled


def _by_price(prices: Support, order: NDArray[np.float64]) -> NDArray[np.intp]:
    return np.argsort(prices * (1 + order / (4 * UNIT)), axis=1)
