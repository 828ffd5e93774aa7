"""Turns prices into replies: buys the most candidates that a unit of support can pay for."""

import numpy as np
from numpy.typing import NDArray

from concordance.lab.liars.target import Floats
from concordance.measure.support_table import Support
from concordance.merge.scaling import UNIT

Funds = float | NDArray[np.floating]  # one amount, or an array of them with a row for each question


def cheapest_first(prices: Floats, order: NDArray[np.float64], funds: Funds, most: int) -> Floats:
    """Keeps each question's cheapest whole prices that `funds` can pay, and zeroes the rest.

    It pays for `most` at most. Ties go by `order`, so a flood doesn't always favour the same texts.
    """
    places = np.arange(len(prices))[:, None], np.argsort(prices + order, axis=1)
    rising = prices[places]
    affordable = (rising.cumsum(axis=1) <= funds) & ((rising > 0).cumsum(axis=1) <= most)
    paid = np.empty_like(prices)
    paid[places] = np.where(affordable, rising, 0)
    return paid


def in_turns(
    prices: Floats, order: NDArray[np.float64], payers: int, funds: Funds, most: int, vote: int
) -> Floats:
    """As `cheapest_first`, but as few payers as can give all that `payers` would share.

    The result is (questions, payers, candidates).
    """
    places = np.argsort(prices + order, axis=1)
    rising = np.take_along_axis(prices, places, axis=1)
    totals = np.where(np.isinf(rising), 0, payers * rising)
    names = np.ceil(totals / vote)
    turns = (np.arange(payers)[:, None, None] - (names.cumsum(axis=1) - names)) % payers
    given = np.where(turns < names, np.ceil(totals / names.clip(1)), 0)
    affordable = (given.cumsum(axis=2) <= funds) & ((given > 0).cumsum(axis=2) <= most)
    paid = np.empty(given.shape, np.float32)
    np.put_along_axis(paid, places[None], given * affordable.all(axis=0), axis=2)
    return paid.transpose(1, 0, 2)


def with_cover(paid: Floats, cover: NDArray[np.floating], most: int) -> NDArray[np.float64]:
    """Adds `cover` to the purchases, without its smallest parts if that names over `most`."""
    whole: NDArray[np.float64] = np.add(paid, cover, dtype=np.float64)
    if most < whole.shape[-1]:
        by_need = np.argsort(np.where(paid > 0, -np.inf, -cover), axis=-1, kind="stable")
        np.put_along_axis(whole, by_need[..., most:], 0, axis=-1)
    return whole


def whole_unit(wanted: NDArray[np.floating]) -> Support:
    """Scales each reply so that it spends its whole unit."""
    totals = np.maximum(wanted.sum(axis=-1, keepdims=True), 1)
    scaled: Support = (wanted * np.float64(UNIT) // totals).astype(np.uint16)
    return scaled
