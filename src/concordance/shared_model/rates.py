"""Estimates the share of each condition's patients that have each feature.

- **Hidden cells.** A hospital shows only counts that pass its privacy tests. So each row's patients
  count only as far as a cell at that rate would have been shown. That is its *exposure*.
- **Borrowing.** A condition with few patients leans on its *family*, which is those that look like
  it by their findings and their names.
"""

from typing import NamedTuple

import numpy as np

from concordance.shared_model.features import IS_DENIED, Floats, Integers
from concordance.shared_model.pool import Pool, share_shown
from concordance.shared_model.synonyms import unit

_F = np.float32
_LENDERS, _LIKENESS_POWER, _NAME_SHARE, _ORDINARY, _ENOUGH = 16, 6, 0.4, 4, 15
_LIFT, _SURE_FLOORS, _SURPRISE = 1.5, 3, 2.3  # about the test that a small cell must pass
_LEAST_RATE, _RATE_STEPS = 1e-5, 48
_RATES = np.geomspace(_LEAST_RATE, 1, _RATE_STEPS, dtype=_F)
_USUALS = np.geomspace(0.001, 0.3, 7, dtype=_F)
_TURNS = 4


class Rates(NamedTuple):
    """By row of the vocabulary, and then by condition."""

    own: Floats
    family: Floats
    background: Floats  # in the conditions that a feature doesn't mark out
    usual: Floats
    having: Floats
    exposure: Floats  # with the borrowed patients
    counted: Floats  # by condition only
    prevalences: Floats  # logarithms


class Exposure:
    """How many of some nodes' patients could have shown in each cell."""

    def __init__(self, pool: Pool, nodes: Integers, usual: Floats) -> None:
        self._pool, self._size = pool, pool.shape[1]
        gaps = np.abs(np.log((usual * pool.focus)[:, None] / _USUALS))
        self._kinds = gaps.argmin(axis=1).astype(np.int32)
        self._totals = np.zeros((self._size, len(_USUALS) * _RATE_STEPS), _F)
        for node in nodes:
            sizes, rows = np.unique(pool.claimed[node], return_inverse=True)
            self._totals += pool.counted[node, :, None] * _seen(sizes, pool.floors[node])[rows]

    def of_all(self, rates: Floats) -> Floats:
        """For every cell."""
        places = self._places(rates, np.s_[:, None])
        found: Floats = self._totals.take(places + np.arange(self._size) * self._totals.shape[1])
        return found

    def of(self, rates: Floats, cells: Integers) -> Floats:
        """For these cells."""
        rows, conditions = np.divmod(cells, self._size)
        found: Floats = self._totals[conditions, self._places(rates, rows)]
        return found

    def _places(self, rates: Floats, rows: Integers | tuple[slice, None]) -> np.ndarray:
        steps = np.log(rates * (self._pool.focus[rows] / _F(_LEAST_RATE)) + _F(1))
        steps *= _F((_RATE_STEPS - 1) / -np.log(_LEAST_RATE))
        places: np.ndarray = (steps + _F(0.5)).astype(np.int32).clip(max=_RATE_STEPS - 1)
        places += self._kinds[rows] * _RATE_STEPS
        return places


def _seen(sizes: Floats, floor: float) -> Floats:
    """For rows of these sizes, the share of the count that shows, by usual share and then rate."""
    sizes = sizes[:, None, None]
    by_chance = _LIFT * sizes * _USUALS[:, None]
    least = (by_chance + _SURPRISE * np.sqrt(by_chance) + 2) * (by_chance < _LIFT * _LIFT * floor)
    bars = least.clip(floor // 2 + 1, _SURE_FLOORS * floor)
    return share_shown(sizes * _RATES, bars, floor).reshape(len(sizes), -1)


def rates_of(pool: Pool, nodes: Integers, name_likeness: Floats) -> Rates:
    """From these nodes' tables."""
    having, counted = pool.sums(nodes), pool.counted[nodes].sum(axis=0)
    usual = np.maximum(pool.usual, having.sum(axis=1) / (counted.sum() + 1)).clip(1e-6)[:, None]
    exposure = Exposure(pool, nodes, usual[:, 0])

    shown = np.flatnonzero(having)

    def given(prior: Floats, worth: float) -> tuple[Floats, Floats]:
        """A cell's exposure depends on its rate, so those that have a count take a few turns."""
        total, exposed = having + _F(worth) * prior, exposure.of_all(prior * _F(0.5)) + _F(worth)
        counts = total.take(shown)
        rates = counts / (counted[shown % len(counted)] + _F(worth))
        for _ in range(_TURNS):
            rates = np.sqrt(rates * counts / (exposure.of(rates, shown) + _F(worth)))
        exposed.put(shown, counts / rates)
        return total / exposed, exposed

    own, _ = given(_F(0.3) * usual, 3)
    is_marked = (own > 2 * usual) & (having > 0)
    elsewhere = usual[:, 0] * counted.sum() - (own * is_marked) @ counted
    elsewhere /= counted.sum() - is_marked @ counted + 1
    background = elsewhere[:, None].clip(_F(0.1) * usual, usual)
    own, _ = given(background, 1)

    is_said = pool.vocabulary.kinds & IS_DENIED == 0
    marks = unit((np.log(own / usual).clip(0) * np.sqrt(own) * is_marked)[is_said].T)
    lent = _lent(marks @ marks.T + _F(_NAME_SHARE) * name_likeness, counted)
    family = (own @ lent.T + _ORDINARY * background) / (lent.sum(axis=1) + _ORDINARY)
    own, exposed = given(family, pool.borrowed)
    prevalences = pool.prevalences[nodes].mean(axis=0)
    return Rates(own, family, background, usual, having, exposed, counted, prevalences)


def _lent(likeness: Floats, counted: Floats) -> Floats:
    """For each condition, how many patients each other one lends it."""
    likeness /= likeness.diagonal()[:, None] + _F(1e-9)
    np.fill_diagonal(likeness, 0)
    likeness *= counted > 0
    last = -min(_LENDERS, len(counted))
    likeness *= likeness >= np.partition(likeness, last)[:, [last]]
    best = likeness.max(axis=1, keepdims=True) + _F(1e-4)
    lent: Floats = (likeness / best) ** _LIKENESS_POWER * best**2
    return lent * (_ENOUGH * counted / (_ENOUGH + counted))
