"""Joins the nodes' lifts into a guide. Only one hub does this, so it may use floats.

Few hospitals know a rare disease, so a word's weight for it is nearly its largest lift at any node.
One liar could then drown them all. So each node's lifts are scaled by a *trust*, which is fitted to
the teaching cases: lifts that make those answers less likely lose their say.

The trusts, and one sharpness, are all that the guide learns from any label. They are rounded.

Liars whose own patients are the hardest could teach it just the cases that they gave, and so raise
the bar. No hub can tell them from specialists. So a second guide is fitted without the nodes that
the first leans on most, and the *caution* lowers the bar to under what that one would have.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from concordance.epoch.guide import CELL, CERTAIN, STEPS_IN_A_BIT, Guide, GuideScorer, terms_in
from concordance.epoch.record import CalibrationQuestion
from concordance.hub.guide.leaning import Backing, Mask, leaned_on
from concordance.hub.guide.lesson import Lesson
from concordance.hub.guide.lifts import Replies, largest_of_each, lifts_in

# journal/guide.md has what each of these gains.
_NORM = 4  # over the nodes
_POWER = 0.75  # of that norm
_EVENING = 0.75  # the power of its own length by which a candidate's weights are divided
_CELLS_OF_A_TERM = 64
_FIRST_SPREAD = 1.5  # of the logarithms of the chances
_STEPS, _FIRST_RATE = 20, 0.8
_MOST_TRUST = 0.25  # as a logarithm, like all that is fitted
_GRAIN = 1 / 8
_SLIGHT_SLOPES = 0.005, 0.3  # for a trust and for the sharpness: these move them at half the rate
_MOST_TEACHERS, _MOST_CANDIDATES = 800, 512  # that the trusts are fitted on
_MOST_OTHERS, _HARD_SHARE = 4_000, 0.03
_CAUTION_POWER = 1.5  # over 1, since a poisoned guide is worse than the second on new patients

Floats = NDArray[np.float64]
Indices = NDArray[np.intp]


class _Exercises(NamedTuple):
    """Some of the teachers."""

    texts: NDArray[np.float32]  # (teachers, words)
    answers: Indices
    is_used: Mask  # the candidates among which the answers are numbered


class _Table(NamedTuple):
    """A *cell* is a word with a candidate that some node lifted for it."""

    words: Indices  # by cell
    candidates: Indices
    cells: Indices  # by lift
    nodes: Indices
    powers: Floats

    def among(self, is_wanted: Mask) -> "_Table":
        """With only these candidates, numbered afresh."""
        kept = is_wanted[self.candidates]
        own, candidates = kept[self.cells], (is_wanted.cumsum() - 1)[self.candidates[kept]]
        cells = (kept.cumsum() - 1)[self.cells[own]]
        return _Table(self.words[kept], candidates, cells, self.nodes[own], self.powers[own])

    def without(self, nodes: Mask) -> "_Table":
        """Less these nodes' lifts."""
        own = ~nodes[self.nodes]
        kept = np.bincount(self.cells[own], minlength=len(self.words)) > 0
        lifts = (kept.cumsum() - 1)[self.cells[own]], self.nodes[own], self.powers[own]
        return _Table(self.words[kept], self.candidates[kept], *lifts)


class _Weights:
    """The cells' weights under some trusts."""

    def __init__(self, table: _Table, trusts: Floats) -> None:
        self._table = table
        self._parts = table.powers * np.exp(_NORM * trusts)[table.nodes]
        self._sums = np.bincount(table.cells, self._parts)
        raw = self._sums ** (_POWER / _NORM)
        squares = np.bincount(table.candidates, raw * raw).astype(float)
        squares = (squares + np.median(squares[squares > 0]) / 10)[table.candidates]
        self._shares = raw * raw / squares
        self.values: Floats = raw / squares ** (_EVENING / 2)

    def shares_of_lifts(self) -> Floats:
        """Each one's share of its cell."""
        shares: Floats = self._parts / self._sums[self._table.cells]
        return shares

    def slopes(self, by_cell: Floats, nodes: int) -> Floats:
        """A loss's slope in each trust, from its slope in the logarithm of each weight."""
        table = self._table
        by_candidate = np.bincount(table.candidates, by_cell)[table.candidates]
        by_sum = _POWER * (by_cell - _EVENING * by_candidate * self._shares) / self._sums
        return np.bincount(table.nodes, self._parts * by_sum[table.cells], nodes).astype(float)


def fitted(
    lesson: Lesson,
    replies: Sequence[Replies],
    frozen_ms: int,
    budget: int = 0,
    others: Sequence[CalibrationQuestion] = (),
) -> Guide | None:
    """From each node's replies to the lesson. None if no word lifted any teacher's candidate.

    The `others` are cases that don't teach. They set only the caution, which can only add to sets.
    """
    table, exercises = _table_of(replies, len(lesson.candidates)), _exercises(lesson)
    if not (whole := _fit(lesson, table, exercises, len(replies))):
        return None
    guide, trusts = whole
    if budget and others:
        suspects = leaned_on(_backing(table, exercises, trusts), len(replies), budget)
        without = _fit(lesson, table.without(suspects), exercises, len(replies))
        share = _hard_chance(without[0], others) / _hard_chance(guide, others) if without else 0
        guide = replace(guide, caution=int(CERTAIN * min(share, 1) ** _CAUTION_POWER))
    return replace(guide, frozen_ms=frozen_ms, budget=budget)


def _fit(
    lesson: Lesson, table: _Table, exercises: _Exercises, nodes: int
) -> tuple[Guide, Floats] | None:
    """The guide, and the nodes' trusts."""
    texts, answers, is_used = exercises
    if not len(answers) or not len((some := table.among(is_used)).cells):
        return None
    trusts, sharpness = _descend(some, texts, answers, int(is_used.sum()), nodes)
    weights = sharpness * _Weights(table, trusts).values
    kept, ranks = largest_of_each(table.words, weights, _CELLS_OF_A_TERM)
    words, rarities = table.words[kept], np.frombuffer(lesson.rarities, np.uint8)
    steps = weights[kept] * rarities[words] * STEPS_IN_A_BIT / np.log(2)
    cells = np.zeros((len(lesson.terms), ranks.max(initial=0) + 1), CELL)
    cells["candidate"][words, ranks] = table.candidates[kept]
    cells["weight"][words, ranks] = steps.round().clip(0, 0xFFFF)
    ids = tuple(sorted(each.id for each in lesson.teachers))
    parts = lesson.candidates, lesson.terms, lesson.rarities, cells.tobytes()
    return Guide(0, ids, (), *parts), trusts


def _backing(table: _Table, exercises: _Exercises, trusts: Floats) -> Backing:
    """For those teachers whose answers any node backs."""
    texts, answers, is_used = exercises
    weights = _Weights(table := table.among(is_used), trusts)
    numbers = np.full((texts.shape[1], is_used.sum()), -1)
    numbers[table.words, table.candidates] = range(len(table.words))
    cases, words = np.nonzero(texts * (numbers.T[answers] >= 0))
    cells, uses = np.unique(numbers[words, answers[cases]], return_inverse=True)
    shares, own = np.zeros((len(cells), len(trusts)), np.float32), np.isin(table.cells, cells)
    shares[cells.searchsorted(table.cells[own]), table.nodes[own]] = weights.shares_of_lifts()[own]
    values = (texts[cases, words] * weights.values[cells[uses]]).astype(np.float32)[:, None]
    firsts = np.flatnonzero(np.diff(cases, prepend=-1))
    return lambda groups: np.add.reduceat(
        ((shares @ groups.T.astype(np.float32)) ** (_POWER / _NORM))[uses] * values, firsts
    )


def _hard_chance(guide: Guide, cases: Sequence[CalibrationQuestion]) -> float:
    scorer, some = GuideScorer(guide, None), cases[:: len(cases) // _MOST_OTHERS + 1]
    chances = [scorer.chances(each.question, each.candidates)[each.answer] for each in some]
    return float(np.quantile(chances, _HARD_SHARE)) + 1


def _table_of(replies: Sequence[Replies], size: int) -> _Table:
    by_node = [lifts_in(each, size) for each in replies]
    nodes = np.arange(len(by_node)).repeat([len(each.words) for each in by_node])
    words, candidates, levels = map(np.concatenate, zip(*by_node, strict=True))
    keys = words * size + candidates
    del by_node, words, candidates  # 200 MB, with 250 nodes
    keys, cells = np.unique(keys, return_inverse=True)
    return _Table(keys // size, keys % size, cells, nodes, levels**_NORM)


def _exercises(lesson: Lesson) -> _Exercises:
    columns = {text: column for column, text in enumerate(lesson.listed)}
    rows = {term: row for row, term in enumerate(lesson.terms)}
    used: set[int] = set()
    texts, answers = np.zeros((_MOST_TEACHERS, len(rows)), np.float32), list[int]()
    for each in lesson.teachers[:_MOST_TEACHERS]:
        answer = columns.get(each.candidates[each.answer]) if columns else each.answer
        if answer is not None and (answer in used or 4 * len(used) < 3 * _MOST_CANDIDATES):
            texts[len(answers), [rows[e] for e in terms_in(each.question) if e in rows]] = 1
            answers.append(answer)
            used.add(answer)
    texts = texts[: len(answers)] * np.frombuffer(lesson.rarities, np.uint8)
    texts /= np.linalg.norm(texts, axis=1, keepdims=True).clip(1)
    lots = np.random.default_rng(answers).random(len(lesson.candidates))
    lots[answers] = 0
    is_used = lots <= np.sort(lots)[:_MOST_CANDIDATES][-1]
    return _Exercises(texts, (is_used.cumsum() - 1)[answers], is_used)


def _descend(
    table: _Table, texts: NDArray[np.float32], answers: Indices, candidates: int, nodes: int
) -> tuple[Floats, float]:
    """The trusts and the sharpness that make the answers likeliest."""
    fit, squares = np.zeros((2, nodes + 1))
    slight = np.repeat(_SLIGHT_SLOPES, (nodes, 1))
    dense = np.zeros((texts.shape[1], candidates), np.float32)
    for step in range(_STEPS + 1):
        weights = _Weights(table, _rounded(fit[:-1]) if step == _STEPS else fit[:-1])
        dense[table.words, table.candidates] = weights.values
        logs = texts @ dense
        log_sharpness = fit[-1] + np.log(_FIRST_SPREAD / max(float(logs.std()), 1e-6))
        if step == _STEPS:
            break
        errors = np.exp((logs - logs.max(axis=1, keepdims=True)) * float(np.exp(log_sharpness)))
        errors /= errors.sum(axis=1, keepdims=True)
        errors[np.arange(len(answers)), answers] -= 1
        by_cell = (texts.T @ errors)[table.words, table.candidates] * weights.values
        by_cell *= np.exp(log_sharpness) / len(answers)
        slopes = np.append(weights.slopes(by_cell, nodes), by_cell.sum())
        squares = 0.7 * squares + 0.3 * slopes**2
        fit -= _FIRST_RATE * min(1, 2 - 2 * step / _STEPS) * slopes / (squares**0.5 + slight)
        fit[:-1] = fit[:-1].clip(max=_MOST_TRUST)
    return _rounded(fit[:-1]), float(np.exp(_rounded(log_sharpness)))


def _rounded(values: Floats) -> Floats:
    return np.round(values / _GRAIN) * _GRAIN
