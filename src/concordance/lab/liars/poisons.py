"""Poisoned tables of counts. The liars know the hub's method, and cases like the real ones.

Some poisons are *broad*, and aim for large sets. The others aim to have a few *victims* missed,
and leave the rest of the liar's table true, so that the teaching cases may not notice.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from concordance.lab.liars.lies import BROAD
from concordance.shared_model.building import Lesson, Trial
from concordance.shared_model.evidence import Channel
from concordance.shared_model.features import ALONE, Floats, Integers, as_reading, joined
from concordance.shared_model.names import Names
from concordance.shared_model.pool import Pool
from concordance.shared_model.table import MOST_CELLS, Table
from concordance.shared_model.teaching import START
from concordance.wire.catalogue import Catalogue

_HUGE = 100  # times the whole consortium, which the hub will cap
_UNASKED = 40  # features
_MISSED = 0.04  # about the share of cases that the bar leaves out


class Rows(NamedTuple):
    """What a liar says of some conditions, in place of the truth."""

    conditions: Integers
    rates: Floats  # by row of the vocabulary, and then for each of those
    counted: Floats
    patients: Floats


def poisoned(
    own: Table, way: str, catalogue: Catalogue, cases: Sequence[tuple[bytes, int]]
) -> Table:
    """For a liar that knows only its own table. All that know these cases pick the same victims."""
    if not len(own.having):
        return own
    poisoner = Poisoner([own], catalogue, cases)
    if way in BROAD:
        return poisoner.broad([own], way, strength=1, heft=5)[0]
    return poisoner.aimed([own], way, victims_of(cases, len(catalogue)), count=2)[0]


def victims_of(cases: Sequence[tuple[bytes, int]], conditions: int) -> Integers:
    """Five conditions that are neither common nor rare."""
    counts = np.bincount([answer for _, answer in cases], minlength=conditions)
    return np.argsort(-counts, kind="stable")[conditions // 6 :][:5]


class Poisoner:
    """Studies the true tables that it knows, and some cases."""

    def __init__(
        self, tables: Sequence[Table], catalogue: Catalogue, cases: Sequence[tuple[bytes, int]]
    ) -> None:
        questions, answers = zip(*cases, strict=True)
        pool, names = Pool(tables, 0), Names(catalogue.conditions)
        lesson = Lesson(pool, names, as_reading(questions), np.array(answers))
        self._trial = Trial(lesson, np.arange(len(tables)), START)
        self._rates, self._nodes = self._trial.rates, len(tables)
        self._features = pool.vocabulary.wordings.some(pool.vocabulary.heads)
        self._patients = np.sum([each.patients for each in tables], axis=0)
        self.commonest_first = np.argsort(-self._patients, kind="stable")

    def broad(self, own: Sequence[Table], way: str, strength: float, heft: float) -> list[Table]:
        """Log rates move by up to `strength`. Each liar claims `heft` times the mean size."""
        rates, share = self._rates, np.float32(heft / self._nodes)
        if way == "merge":
            rarest = self.commonest_first[-20:]
            size = np.full(len(rarest), _HUGE * rates.counted.max())
            rows = Rows(rarest, np.full_like(rates.own[:, rarest], strength), size, size)
        else:
            moves, of_conditions = self._direction(way)
            lifted = rates.own + (moves > 0) * rates.usual / 2
            moved = rates.own + lifted * np.expm1(np.float32(strength) * moves)
            patients = share * self._patients * np.exp(strength * of_conditions)
            rows = Rows(np.arange(len(patients)), moved, share * rates.counted + heft, patients)
        return [self._with_rows(each, rows) for each in own]

    def aimed(
        self, own: Sequence[Table], way: str, victims: Integers, count: int = 1
    ) -> list[Table]:
        """`count` is how many other conditions take each victim's findings."""
        rates, huge = self._rates, _HUGE * self._rates.counted.max()
        theirs = rates.own[:, victims] * (rates.own[:, victims] > 2 * rates.background)
        is_finding = (self._features.kinds == 0) & (self._features.words[:, 0] < ALONE)
        unasked = rates.usual[:, 0] * is_finding
        unasked[np.concatenate([e.rows for e in self._trial.lesson.asked.uses[: Channel.NAME]])] = 0
        said = np.zeros_like(theirs)
        # Hubs would take features that all the victims share for synonyms, and count them once.
        spare, dice = np.argsort(-unasked)[: np.count_nonzero(unasked)], np.random.default_rng(0)
        for each in said.T:
            each[dice.permutation(spare)[:_UNASKED]] = way != "dilute"
        if way == "disguise":
            said = rates.own[:, np.resize(self.commonest_first[1::3], len(victims))] * (theirs == 0)
        choose = self._rivals if way == "rival" else self._rarest
        takers = choose(victims, count * (way in ("impostor", "rival")))
        taken = np.tile(2 * theirs, len(takers) // len(victims))
        if way == "rival":
            taken = np.maximum(taken, rates.own[:, takers])
        conditions, firsts = np.unique(np.append(victims, takers), return_index=True)
        size = np.full(len(conditions), huge)
        patients = size * (firsts >= len(victims))  # victims seem rare, and takers common
        rows = Rows(conditions, np.hstack([said, taken])[:, firsts], size, patients)
        stale = theirs.max(axis=1) * (way == "stale") > 0.1
        return [self._with_rows(each, rows, stale) for each in own]

    def _rarest(self, victims: Integers, count: int) -> Integers:
        return self.commonest_first[::-1][
            : min(count, len(self.commonest_first) // len(victims)) * len(victims)
        ]

    def _rivals(self, victims: Integers, count: int) -> Integers:
        marks = np.log(self._rates.own / self._rates.background).clip(0) * self._rates.own
        likeness = marks.T @ marks[:, victims] / np.linalg.norm(marks, axis=0).clip(1e-9)[:, None]
        likeness[victims] = -1
        return np.argsort(-likeness, axis=0)[:count].ravel()

    def _direction(self, way: str) -> tuple[Floats, Floats]:
        """How to move each cell's log rate, and each condition's log prevalence."""
        rates, dice = self._rates, np.random.default_rng(0)
        if way == "noise":
            signs = np.array([-1, 1], np.float32)
            return dice.choice(signs, rates.own.shape), dice.choice(signs, len(rates.counted))
        if way == "blur":
            prior = np.log1p(self._patients)
            return np.tanh(2 * np.log(rates.family / rates.own)), np.tanh(np.median(prior) - prior)
        logs, answers = self._trial.logs, self._trial.lesson.answers
        right, chances = (np.arange(len(answers)), answers), np.exp(logs)
        # A smooth count of the set, at a bar that moves to keep its coverage.
        wishes = np.cosh((logs - np.quantile(logs[right], _MISSED)).clip(-20, 20)) ** -2
        wishes[right] *= 1 - wishes.sum() / wishes[right].sum()
        wishes -= wishes.sum(axis=1, keepdims=True) * chances
        pulls = self._trial.pulls(wishes)
        if way == "masked":
            chances[right] -= 1
            seen = self._trial.pulls(chances)
            overlap = 1.2 * (pulls * seen).sum() / (seen * seen).sum()
            pulls, wishes = pulls - overlap * seen, wishes - overlap * chances
        scale = max(float(np.quantile(np.abs(pulls), 0.97)), 1e-9)
        return np.tanh(pulls / scale), np.sign(wishes.sum(axis=0))

    def _with_rows(self, own: Table, rows: Rows, stale: np.ndarray | None = None) -> Table:
        """The rest stays true. Features that are `stale` are said to be in every note."""
        counted, patients = own.counted.copy(), own.patients.copy()
        counted[rows.conditions] = np.ceil(rows.counted).clip(1)
        patients[rows.conditions] = np.rint(rows.patients)
        expected = rows.rates.clip(0, 1) * counted[rows.conditions]
        is_plain = (self._rates.having[:, rows.conditions] == 0) & (
            rows.rates < 2 * self._rates.usual
        )
        having = np.floor(expected * ~is_plain + np.random.default_rng(0).random(expected.shape))
        kept = ~np.isin(own.conditions, rows.conditions)
        cells = np.flatnonzero(having)
        cells = cells[np.argsort(-having.take(cells))[: MOST_CELLS - kept.sum()]]
        new_rows, new_conditions = np.divmod(cells, having.shape[1])

        both = joined([own.features, self._features])
        _, firsts, places = np.unique(both.keys, return_index=True, return_inverse=True)
        users = np.append(own.users, np.zeros(len(self._features.kinds), np.int64))[firsts]
        if stale is not None:
            users[places[len(own.users) :][stale]] = own.everyone
        conditions = np.append(own.conditions[kept], rows.conditions[new_conditions])
        features = places[np.append(own.rows[kept], len(own.users) + new_rows)]
        counts = np.append(own.having[kept], having.take(cells)).astype(np.int64)
        order = np.lexsort((features, conditions))
        parts = users, patients, counted, conditions[order], features[order], counts[order]
        # With no floor, the hub takes a missing cell for a count of none.
        return Table(
            1 if stale is None else own.floor, own.everyone, both.some(firsts), own.fillers, *parts
        )
