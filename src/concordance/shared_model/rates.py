"""Estimates the share of each condition's patients that have each feature.

- **Hidden cells.** A hospital shows only counts that pass its privacy tests. So each row's patients
  count only as far as a cell at that rate would have been shown. That is its *exposure*.
- **Borrowing.** A condition with few patients leans on its *family*, which is those that look like
  it by their findings and their names.
- **The benefit of the doubt.** Liars could hide a condition by claiming many patients who lack its
  findings. So for each cell, the `budget` nodes that fall furthest short of its rate are not
  believed. They can raise a rate, but that shows in the teaching cases once it matters.
"""

from typing import NamedTuple

import numpy as np

from concordance.shared_model.features import IS_DENIED, Floats, Integers
from concordance.shared_model.pool import Pool
from concordance.shared_model.synonyms import unit

_F = np.float32
_BORROWED = 50  # patients, which a family is worth
_LENDERS, _LIKENESS_POWER, _NAME_SHARE, _ORDINARY, _ENOUGH = 16, 6, 0.4, 4, 15
_LIFT, _SURE_FLOORS, _SURPRISE = 1.5, 3, 2.3  # about the test that a small cell must pass
_LEAST_RATE, _RATE_STEPS = 1e-5, 48
_RATES = np.geomspace(_LEAST_RATE, 1, _RATE_STEPS, dtype=_F)
_USUALS = np.geomspace(0.001, 0.3, 7, dtype=_F)
_DOUBT = 1.0  # standard deviations, by which a node may fall short by chance
_AT_ONCE = 2_000_000


class Rates(NamedTuple):
    """By row of the vocabulary, and then by condition."""

    own: Floats
    family: Floats
    background: Floats  # in the conditions that a feature doesn't mark out
    usual: Floats
    having: Floats
    exposure: Floats  # with the borrowed patients
    counted: Floats  # by condition only
    patients: Floats


class Exposure:
    """How many of some nodes' patients could have shown in each cell."""

    def __init__(self, pool: Pool, nodes: Integers, usual: Floats) -> None:
        self._pool, self._nodes, self._size = pool, nodes, pool.shape[1]
        gaps = np.abs(np.log((usual * pool.focus)[:, None] / _USUALS))
        self._kinds = np.where(pool.vocabulary.is_alone, 0, gaps.argmin(axis=1)).astype(np.int32)
        # By node: where each condition's row of that node starts in `_seen`.
        self._starts = np.empty((len(nodes), self._size), np.int32)
        sizes = np.rint(pool.claimed[nodes]).astype(np.int64)
        keys = sizes << 32 | pool.floors[nodes, None].astype(np.int64)
        # Liars could claim every size, so only the first bits count.
        spare = np.frexp(sizes)[1].clip(4) + 28
        keys, self._starts[:] = np.unique(
            keys >> spare << spare | keys & 2**32 - 1, return_inverse=True
        )
        self._seen = _seen((keys >> 32).astype(_F), (keys & 2**32 - 1).astype(_F))
        self._totals = np.zeros((self._size, self._seen.shape[1]), _F)
        for node, starts in zip(nodes, self._starts, strict=True):
            self._totals += pool.counted[node, :, None] * self._seen[starts]

    def of_all(self, rates: Floats) -> Floats:
        """For every cell."""
        places = self._places(rates, np.s_[:, None])
        places += np.arange(self._size, dtype=np.int32) * self._seen.shape[1]
        return self._totals.take(places)

    def by_node(self, rates: Floats, cells: Integers) -> Floats:
        """For these cells."""
        rows, conditions = np.divmod(cells, self._size)
        seen = self._seen[self._starts[:, conditions], self._places(rates, rows)]
        found: Floats = self._pool.counted[self._nodes][:, conditions] * seen
        return found

    def _places(self, rates: Floats, rows: Integers | tuple[slice, None]) -> np.ndarray:
        steps = np.log(rates * (self._pool.focus[rows] / _F(_LEAST_RATE)) + _F(1))
        steps *= _F((_RATE_STEPS - 1) / -np.log(_LEAST_RATE))
        places: np.ndarray = (steps + _F(0.5)).astype(np.int32).clip(max=_RATE_STEPS - 1)
        places += self._kinds[rows] * _RATE_STEPS
        return places


def _seen(sizes: Floats, floors: Floats) -> Floats:
    """For rows of these sizes, the share of the count that shows, by usual share and then rate."""
    sizes, floors = sizes[:, None, None], floors[:, None, None]
    by_chance = _LIFT * sizes * _USUALS[:, None]
    least = (by_chance + _SURPRISE * np.sqrt(by_chance) + 2) * (by_chance < _LIFT * _LIFT * floors)
    others = (least.clip(floors // 2 + 1, _SURE_FLOORS * floors) - 1).clip(1)
    # The chance that a Poisson count reaches `others`, by Wilson and Hilferty's cube root.
    scores = (np.cbrt(sizes * _RATES / others) - 1 + 1 / (9 * others)) * 3 * np.sqrt(others)
    seen = np.where(floors > 1, 0.5 + 0.5 * np.tanh(0.8 * scores + 0.036 * scores**3), 1)
    return seen.reshape(len(sizes), -1).astype(_F)


def rates_of(
    pool: Pool, nodes: Integers, name_likeness: Floats, *, doubts: bool
) -> tuple[Rates, Exposure]:
    """From these nodes' tables."""
    having, counted = pool.sums(nodes), pool.counted[nodes].sum(axis=0)
    usual = np.maximum(pool.usual, having.sum(axis=1) / (counted.sum() + 1)).clip(1e-6)[:, None]
    exposure = Exposure(pool, nodes, usual[:, 0])

    def given(prior: Floats, worth: float, turns: int) -> tuple[Floats, Floats]:
        total = having + _F(worth) * prior
        rates = np.maximum(total / (counted + _F(worth)), prior / 2)
        for _ in range(turns):
            exposed = exposure.of_all(rates) + _F(worth)
            rates = np.sqrt(rates * total / exposed)
        return rates, exposed

    own, _ = given(_F(0.3) * usual, 3, 3)
    is_marked = (own > 2 * usual) & (having > 0)
    elsewhere = usual[:, 0] * counted.sum() - (own * is_marked) @ counted
    elsewhere /= counted.sum() - is_marked @ counted + 1
    background = elsewhere[:, None].clip(_F(0.1) * usual, usual)
    own, _ = given(background, 1, 3)

    is_said = pool.vocabulary.kinds & IS_DENIED == 0
    marks = unit((np.log(own / usual).clip(0) * np.sqrt(own) * is_marked)[is_said].T)
    lent = _lent(marks @ marks.T + _F(_NAME_SHARE) * name_likeness, counted)
    family = (own @ lent.T + _ORDINARY * background) / (lent.sum(axis=1) + _ORDINARY)
    own, exposed = given(family, _BORROWED, 4)
    if doubts:
        _give_the_benefit(own, having, exposed, pool, nodes, exposure)
    patients = pool.patients[nodes].sum(axis=0)
    return Rates(own, family, background, usual, having, exposed, counted, patients), exposure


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


def _give_the_benefit(
    rates: Floats, having: Floats, exposed: Floats, pool: Pool, nodes: Integers, exposure: Exposure
) -> None:
    shown, doubted = np.flatnonzero(having), min(pool.budget, len(nodes) - 1)
    if not doubted:
        return
    for cells in np.array_split(shown, len(shown) * len(nodes) // _AT_ONCE + 1):
        counts = np.zeros((len(nodes), len(cells)), _F)
        for row, (its_cells, its_having) in zip(
            counts, (pool.parts[e] for e in nodes), strict=True
        ):
            some = slice(*its_cells.searchsorted([cells[0], cells[-1] + 1]))
            row[cells.searchsorted(its_cells[some])] = its_having[some]
        first = rate = rates.ravel()[cells]
        each, whole = exposure.by_node(rate, cells), exposed.ravel()[cells]
        for _ in range(3):
            lacking = (each - (counts + _F(_DOUBT) * np.sqrt(rate * each)) / rate).clip(0)
            unbelieved = np.partition(lacking, -doubted, axis=0)[-doubted:].sum(axis=0)
            rate = first * whole / (whole - unbelieved).clip(_BORROWED)
        rates.ravel()[cells] = np.minimum(rate, np.maximum(first, 1))
