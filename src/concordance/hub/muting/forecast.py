"""Forecasts set sizes for any choice of muted nodes, from the set-aside questions alone.

The exact rule reads the cutoff questions, which no choice of muting may do, and takes seconds to
build. The forecast takes a millisecond. It treats a group's cutoff as the weakest group's, plus
what each node that is swapped in usually gives to a hard answer. A few hundred questions place
the true cutoff only roughly, and a flood that stops just short of the forecast one would go
unseen. So sizes are forecast at several levels. Nothing here decides a set, so floats are safe.
"""

import copy
from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import cached_property
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from concordance.epoch.record import ScoredQuestion
from concordance.epoch.rule import as_listed
from concordance.merge.sharpening import sharpen

Floats = NDArray[np.floating]
Nodes = frozenset[int]

MOST_CELLS = 6_000_000  # questions times candidates times nodes, in one sample
# In multiples of alpha: the quantiles that are averaged for a cutoff.
_CUTOFF_BAND = (0.3, 1.1)
_FEWEST_HARD_QUESTIONS = 8
_MAY_BE_ZERO = 8  # under this forecast, the true cutoff may well keep every candidate
_CUTOFFS_KEPT = 64
_NEVER = -1e6


class Level(NamedTuple):
    """A candidate counts for nothing up to `low` times the cutoff, and in full from `high`."""

    low: float
    high: float

    def weigh(self, reach: Floats) -> Floats:
        return ((reach - self.low) / (self.high - self.low)).clip(0, 1)

    def widened(self) -> "Level":
        """Reaches down to where lifted candidates began, so that each liar's part in it shows."""
        return Level(0.55 * self.high, self.high)


LEVELS = tuple(Level(1.3 ** -(step + 1), 1.3**-step) for step in range(-1, 5))
AT_THE_CUTOFF = Level(0.6, 1.2)


@dataclass(frozen=True, slots=True)
class Reading:
    """One question's replies, sharpened."""

    support: NDArray[np.uint16]  # (candidates, nodes)
    totals: NDArray[np.int32]  # (candidates,)
    missing: NDArray[np.bool_]  # (nodes,)

    @staticmethod
    def of(replies: Sequence[bytes | None], candidates: int, power: int) -> "Reading":
        zeros = bytes(2 * candidates)
        joined = b"".join([reply or zeros for reply in replies])
        support = np.frombuffer(joined, "<u2").reshape(len(replies), candidates)
        by_candidate = np.ascontiguousarray(sharpen(support, power).T)
        missing = np.array([not reply for reply in replies])
        return Reading(by_candidate, by_candidate.sum(axis=1, dtype=np.int32), missing)


class Sample:
    """Many questions' candidates in one table, the best supported first."""

    def __init__(self, readings: Sequence[Reading]) -> None:
        self.lengths = np.array([len(reading.support) for reading in readings])
        self.missing = np.array([reading.missing for reading in readings])
        support = np.concatenate([reading.support for reading in readings])
        totals = np.concatenate([reading.totals for reading in readings])
        order = np.argsort(-totals)[: np.count_nonzero(totals)]
        self._negated_totals = -totals[order]
        self.question = np.repeat(np.arange(len(readings)), self.lengths)[order]
        self.support = support.take(order, axis=0)

    @cached_property
    def is_runner_up(self) -> NDArray[np.bool_]:
        marks = np.ones(len(self.question), np.bool_)
        marks[np.unique(self.question, return_index=True)[1]] = False
        return marks

    @cached_property
    def spent_on_runners_up(self) -> NDArray[np.int64]:
        spent: NDArray[np.int64] = self.support[self.is_runner_up].sum(axis=0, dtype=np.int64)
        return spent

    def __len__(self) -> int:
        return len(self.lengths)

    def reaching(self, total: float) -> slice:
        """The rows whose support, over all nodes, is at least `total`."""
        return slice(int(np.searchsorted(self._negated_totals, -total, side="right")))


class Habits(NamedTuple):
    """How each node spends its support. A muted node has zeros."""

    blame: Floats  # its share, per question, of candidates kept only by their best supporters
    aim: Floats  # of what it gives to runners-up, the share that lands close to the cutoff
    lift: Floats  # how much that is, per question. Decoys dilute the aim, but not this.


@dataclass(frozen=True, slots=True)
class _Cutoffs:
    unmuted: NDArray[np.intp]
    weakest: float  # the cutoff of the group that lacks the strongest nodes
    worth: Floats  # each node's mean support for a hard answer
    weakest_worth: float  # the sum of `worth` over that group


class Forecast:
    def __init__(
        self, set_aside: Sequence[ScoredQuestion], *, budget: int, alpha: float, power: int
    ) -> None:
        readings: list[Reading] = []
        answers, cells = [], 0
        for scored in map(as_listed, set_aside):
            # At calibration silence is zero support, and uses none of the budget.
            candidates = len(scored.asked.candidates)
            replies = [reply or bytes(2 * candidates) for reply in scored.replies]
            reading = Reading.of(replies, candidates, power)
            answers.append(reading.support[scored.asked.answer].astype(np.float32))
            cells += reading.support.size
            if cells <= MOST_CELLS or not readings:
                readings.append(reading)
        self.budget = budget
        self.answers = np.stack(answers)  # (questions, nodes)
        self.set_aside = Sample(readings)
        misses = alpha * len(answers)
        first = int(_CUTOFF_BAND[0] * misses)
        self._band = slice(first, max(first + 1, round(_CUTOFF_BAND[1] * misses)))
        self.hard_questions = max(_FEWEST_HARD_QUESTIONS, round(misses))
        self.distrusted: Nodes = frozenset()  # whom a wary forecast takes for the liars
        self._known: dict[Nodes, _Cutoffs] = {}
        self._assumed: _Cutoffs | None = None

    def wary(self, muted: Nodes) -> "Forecast":
        """A forecast for the case that the unmuted nodes that calibrated best are the liars.

        They can give nearly every answer all their support, and withhold it on just enough of the
        cutoff questions. The set-aside ones are too few to tell whether it was enough. So this
        one takes the cutoff that it would be, whoever is muted, and credits all nodes alike.
        """
        worth = self.worth(muted)
        best = [int(node) for node in np.argsort(-worth) if node not in muted]
        distrusted = frozenset(best[: max(0, self.budget - len(muted))])
        without = self._cutoffs(muted | distrusted)
        wary = copy.copy(self)
        wary._known, wary.distrusted = {}, distrusted
        wary._assumed = replace(without, worth=np.full_like(worth, np.median(without.worth)))
        return wary

    @property
    def is_wary(self) -> bool:
        return self._assumed is not None

    def cutoff(self, muted: Nodes) -> float:
        """The smallest cutoff of any group."""
        return self._cutoffs(muted).weakest

    def usual_size(self, muted: Nodes) -> float:
        return self.mean_size(self.set_aside, muted, AT_THE_CUTOFF)

    def worth(self, muted: Nodes) -> Floats:
        """Each node's mean support for the answers that the unmuted nodes find hardest."""
        return self._cutoffs(muted).worth

    def sizes(self, sample: Sample, muted: Nodes, levels: Sequence[Level]) -> Floats:
        """The size of each question's set, as (levels, questions)."""
        if self.cutoff(muted) < _MAY_BE_ZERO:
            return np.tile(sample.lengths.astype(np.float64), (len(levels), 1))
        rows, reach = self._reach(sample, muted, min(levels).low)
        owners = sample.question[rows]
        sizes = np.array([np.bincount(owners, each.weigh(reach), len(sample)) for each in levels])
        # An empty set is no better than one answer, and must not count as a gain.
        return sizes.clip(1.0)

    def mean_size(self, sample: Sample, muted: Nodes, level: Level) -> float:
        return float(self.sizes(sample, muted, [level]).mean())

    def habits(self, sample: Sample, muted: Nodes, level: Level) -> Habits:
        cutoffs, wide = self._cutoffs(muted), level.widened()
        rows, reach = self._reach(sample, muted, wide.low)
        support = sample.support[rows].astype(np.float32)
        support[:, list(muted)] = 0
        rising = np.sort(support, axis=1)
        without_best = rising[:, : rising.shape[1] - self.budget].sum(axis=1) / cutoffs.weakest
        doubt = (wide.weigh(reach) - wide.weigh(without_best)).clip(0)
        shares = support * (doubt / np.maximum(rising.sum(axis=1), 1))[:, None]
        is_close = sample.is_runner_up[rows] & (level.low < reach) & (reach < 1.4 * level.high)
        close = support[is_close].sum(axis=0)
        aim = close / np.maximum(sample.spent_on_runners_up, 1)
        return Habits(shares.sum(axis=0) / len(sample), aim, close / len(sample))

    def _cutoffs(self, muted: Nodes) -> _Cutoffs:
        if muted not in self._known:
            if len(self._known) >= _CUTOFFS_KEPT:
                del self._known[next(iter(self._known))]
            self._known[muted] = self._find_cutoffs(muted)
        return self._known[muted]

    def _find_cutoffs(self, muted: Nodes) -> _Cutoffs:
        group = unmuted = np.delete(np.arange(self.answers.shape[1]), list(muted))
        size = len(unmuted) - self.budget
        if assumed := self._assumed:
            return _Cutoffs(unmuted, assumed.weakest, assumed.worth, size * float(assumed.worth[0]))
        # The hard questions depend on the group, and the weakest group on the hard questions.
        for _ in range(2):
            hardest = np.argsort(self.answers[:, group].sum(axis=1))[: self.hard_questions]
            worth = self.answers[hardest].mean(axis=0)
            group = unmuted[np.argsort(worth[unmuted])[:size]]
        weakest = np.sort(self.answers[:, group].sum(axis=1))[self._band].mean()
        return _Cutoffs(unmuted, max(float(weakest), 1.0), worth, float(worth[group].sum()))

    def _reach(self, sample: Sample, muted: Nodes, low: float) -> tuple[slice, Floats]:
        """How far its best group lifts each candidate that might pass `low`. The cutoff is 1."""
        cutoffs = self._cutoffs(muted)
        rows = sample.reaching(low * cutoffs.weakest)
        excess = sample.support[rows].take(cutoffs.unmuted, axis=1) - cutoffs.worth[cutoffs.unmuted]
        missing = sample.missing[:, cutoffs.unmuted]
        if missing.any():
            excess[missing[sample.question[rows]]] = _NEVER
        excess.sort(axis=1)
        best = excess[:, self.budget :].sum(axis=1) + excess[:, : self.budget].clip(0).sum(axis=1)
        return rows, (best + cutoffs.weakest_worth) / cutoffs.weakest
