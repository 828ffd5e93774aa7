"""Estimates the share of each condition's patients that have each feature.

- **Hidden cells.** A hospital shows only counts that pass its privacy tests. So each row's patients
  count only as far as a cell at that rate would have been shown. That is its *exposure*.
- **Borrowing.** A condition with few patients leans on its *family*, which is those that look like
  it by their findings and their names. If it has little family, it leans on its name's kinds.
"""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from concordance.shared_model.features import IS_DENIED, Floats, Integers
from concordance.shared_model.names import Names, nearest
from concordance.shared_model.pool import Pool, share_shown

_F = np.float32
_LENDERS, _LIKENESS_POWER, _NAME_SHARE, _ORDINARY, _ENOUGH = 16, 6, 0.4, 4, 15
_LIFT, _SURE_FLOORS, _SURPRISE = 1.5, 3, 2.3  # about the test that a small cell must pass
_LEAST_RATE, _RATE_STEPS = 1e-5, 48
_RATES = np.geomspace(_LEAST_RATE, 1, _RATE_STEPS, dtype=_F)
_USUALS = np.geomspace(0.001, 0.3, 7, dtype=_F)
_TURNS = 4
_LEAST_EFFECT = 0.007  # of a name on a rate. The rest are mostly noise, and would fill a model.
_CELLS_AT_ONCE = 150_000  # so that each step finds them in a core's cache


class Rates(NamedTuple):
    """By row of the vocabulary, and then by condition."""

    own: Floats
    family: Floats
    background: Floats  # in the conditions that a feature doesn't mark out
    usual: Floats
    having: Floats
    borrowed: float
    counted: Floats  # by condition only
    prevalences: Floats  # logarithms

    def worth(self, cells: slice | tuple[Integers, Integers]) -> Floats:
        """The patients who have these cells, with the borrowed ones."""
        return self.having[cells] + _F(self.borrowed) * self.family[cells]


def blocks(rows: int, width: int) -> Iterator[slice]:
    """Of a few rows each."""
    step = max(_CELLS_AT_ONCE // width, 16)
    return (slice(start, start + step) for start in range(0, rows, step))


class Exposure:
    """How many of some nodes' patients could have shown in each cell."""

    def __init__(self, pool: Pool, nodes: Integers, usual: Floats) -> None:
        self._pool, self._size = pool, pool.shape[1]
        gaps = np.abs(np.log((usual * pool.focus)[:, None] / _USUALS))
        self._kinds = gaps.argmin(axis=1).astype(np.int32)
        totals = np.zeros((self._size, len(_USUALS) * _RATE_STEPS), _F)
        for node in nodes:
            sizes, rows = np.unique(pool.claimed[node], return_inverse=True)
            totals += pool.counted[node, :, None] * _seen(sizes, pool.floors[node])[rows]
        self._totals = totals.T.copy()

    def of(self, rates: Floats, rows: Integers, conditions: Integers) -> Floats:
        """For these cells. The three are broadcast together."""
        steps = np.log(rates * (self._pool.focus[rows] / _F(_LEAST_RATE)) + _F(1))
        steps *= _F((_RATE_STEPS - 1) / -np.log(_LEAST_RATE))
        places = (steps + _F(0.5)).astype(np.int32).clip(max=_RATE_STEPS - 1)
        places += self._kinds[rows] * _RATE_STEPS
        found: Floats = self._totals.take(places * self._size + conditions)
        return found


def _seen(sizes: Floats, floor: float) -> Floats:
    """For rows of these sizes, the share of the count that shows, by usual share and then rate."""
    sizes = sizes[:, None, None]
    by_chance = _LIFT * sizes * _USUALS[:, None]
    least = (by_chance + _SURPRISE * np.sqrt(by_chance) + 2) * (by_chance < _LIFT * _LIFT * floor)
    bars = least.clip(floor // 2 + 1, _SURE_FLOORS * floor)
    return share_shown(sizes * _RATES, bars, floor).reshape(len(sizes), -1)


def rates_of(pool: Pool, nodes: Integers, names: Names) -> Rates:
    """From these nodes' tables."""
    having, counted = pool.sums(nodes), pool.counted[nodes].sum(axis=0)
    usual = np.maximum(pool.usual, having.sum(axis=1) / (counted.sum() + 1)).clip(1e-6)[:, None]
    exposure, numbers = Exposure(pool, nodes, usual[:, 0]), np.arange(len(having))
    conditions, parts = np.arange(len(counted)), list(blocks(*having.shape))

    def given(some: slice, prior: Floats, worth: float) -> Floats:
        """A cell's exposure depends on its rate, so those that have a count take a few turns."""
        exposed = exposure.of(prior * _F(0.5), numbers[some, None], conditions)
        total = having[some] + _F(worth) * prior
        shown = np.flatnonzero(having[some] > 0)
        rows, places = np.divmod(shown, len(counted))
        rows += some.start
        counts = total.take(shown)
        rates = counts / (counted[places] + _F(worth))
        for _ in range(_TURNS):
            rates = np.sqrt(rates * counts / (exposure.of(rates, rows, places) + _F(worth)))
        total /= exposed + _F(worth)
        total.put(shown, rates)
        return total

    own, marks, background = np.empty_like(having), np.empty_like(having), np.empty_like(usual)
    is_said = (pool.vocabulary.kinds & IS_DENIED == 0)[:, None]
    for some in parts:
        first, mean = given(some, _F(0.3) * usual[some], 3), usual[some]
        is_marked = (first > 2 * mean) & (having[some] > 0)
        elsewhere = mean[:, 0] * counted.sum() - (first * is_marked) @ counted
        elsewhere /= counted.sum() - is_marked @ counted + 1
        background[some] = elsewhere[:, None].clip(_F(0.1) * mean, mean)
        own[some] = rates = given(some, background[some], 1)
        marks[some] = np.log(rates / mean).clip(0) * np.sqrt(rates) * (is_marked & is_said[some])

    lenders, lent = _lent(marks, names, counted)
    effects = names.effects(counted)
    family = marks
    for some in parts:
        by_name = ((own[some] - background[some]) @ effects) @ names.kinds
        kin = background[some] + (by_name - _F(_LEAST_EFFECT)).clip(0)
        by_condition = own[some].T.copy()
        sums = np.einsum("cl,clr->rc", lent, by_condition[lenders])
        family[some] = (sums + _ORDINARY * kin) / (lent.sum(axis=1) + _ORDINARY)
        own[some] = given(some, family[some], pool.borrowed)
    prevalences = pool.prevalences[nodes].mean(axis=0)
    return Rates(own, family, background, usual, having, pool.borrowed, counted, prevalences)


def _lent(marks: Floats, names: Names, counted: Floats) -> tuple[Integers, Floats]:
    """For each condition, the others that lend it patients, and how many."""
    marks = marks[np.count_nonzero(marks, axis=1) > 0]
    marks /= np.sqrt(np.einsum("fc,fc->c", marks, marks) + _F(1e-12))
    likeness, near = marks.T @ marks, (np.arange(len(counted))[:, None], names.near)
    whole = likeness.diagonal() + _F(_NAME_SHARE)
    likeness[near] += _F(_NAME_SHARE) * names.likeness(likeness[near], counted)
    likeness *= counted > 0
    lenders, likeness = nearest(likeness, _LENDERS)
    likeness /= whole[:, None]
    best = likeness.max(axis=1, keepdims=True) + _F(1e-4)
    lent = (likeness / best) ** _LIKENESS_POWER * best**2
    return lenders, (lent * (_ENOUGH * counted / (_ENOUGH + counted))[lenders]).astype(_F)
