"""Chooses a calibration's cap. The rank pays for every choice, so a poor one costs only size.

A cap is judged by four mean sizes: with nobody missing, with the whole votes of an ordinary day's
stalled nodes, with those of a budget of liars as well, and with those liars muted. Liars have two
ways to steer that.

- They can flood the labelled questions, so that a cap looks costly. So the most suspect nodes'
  replies are left out of the sizes. Ordinary nodes' replies, or whole votes, stand in for them.
- They can hide a low cutoff from an estimate, so that a cap looks cheap. So an estimate only says
  which table to build next, and the choice is among the tables that were built.
"""

import math
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from concordance.epoch.record import Calibration, EpochRecord
from concordance.epoch.rule import questions_for_table, rank_in, terms_of_floors
from concordance.hub.muting.estimate import Estimate
from concordance.hub.muting.forecast import Forecast, Part
from concordance.merge.cutoffs import DEFAULT_THREADS
from concordance.merge.limits import slack_of, table_entries
from concordance.merge.rank import fewest_questions
from concordance.merge.rule import Rule
from concordance.merge.scaling import UNIT
from concordance.merge.votes import NO_CAP, votes

CAPS = tuple(support / UNIT for support in (256, 128, 64, 32, 24, 16, 12, 8, 6, 4, 3, 2, 1))
# Having no cap gets half of the risk, and the caps share the other half.
_PARTS = {NO_CAP: 2} | dict.fromkeys(CAPS, 2 * len(CAPS))
_MOST_FLOOD = 4  # times the best size with stalled nodes. Muting deals with anything worse.
_WORTH_A_BUILD = 1.15  # times less harm by its estimate, which is 3% in each of five factors
_MOST_BUILDS_OF_FLOORS = 3  # they are looser than any estimate, so every cap would seem worth one
# A cutoff that is this share of the median answer's total leaves a build no question to prune.
_CROWDED = 0.88
_ENTRIES_QUICK_ANYWAY = 1_000_000

Rows = NDArray[np.intp]
Keeps = Callable[[NDArray[np.uint16]], NDArray[np.bool_]]


class _Sizes(NamedTuple):
    calm: float
    stalled: float
    attacked: float
    muted: float = 1.0  # and stalled. It is worked out only for the table.


def fewest_to_choose(alpha: float) -> int:
    """The fewest questions that can pay for a choice of cap."""
    return fewest_questions(alpha, max(_PARTS.values()))


def costliest(outline: EpochRecord, questions: int) -> EpochRecord:
    """The outline with the least share of the risk that a choice of cap could leave it."""
    can_choose = questions >= fewest_to_choose(outline.alpha)
    return replace(outline, risk_parts=max(_PARTS.values())) if can_choose else outline


def with_chosen_cap(
    draft: EpochRecord, calibration: Calibration, threads: int = DEFAULT_THREADS
) -> EpochRecord:
    """The draft with the cap of least harm. It builds one table, or several if liars hid."""
    if questions_for_table(draft, calibration) < fewest_to_choose(draft.alpha):
        return draft
    forecast = Forecast(draft, calibration)
    if len(forecast.candidates) <= draft.budget:  # no rule can be built, as the caller will find
        return draft
    entries = table_entries(len(forecast.candidates), draft.budget)
    may_be_slow = entries is not None and entries > _ENTRIES_QUICK_ANYWAY
    drafts = [replace(draft, cap=cap, risk_parts=parts) for cap, parts in _PARTS.items()]
    options = [_Option(each, forecast) for each in drafts]
    options[1:] = [each for each in options[1:] if not (may_be_slow and each.is_crowded())]
    parts = [each.weights.sum() for each in (forecast.table, *forecast.floors)]
    built: list[_Option] = []

    def harm(option: _Option) -> float:
        """A stratum, or a band of long lists, counts by its share of all the candidates."""
        least = np.min([[e.stalled for e in each.sizes] for each in built or options], axis=0)
        by_part = zip(option.sizes, least, parts, strict=True)
        return math.prod(_harm(*each) ** (each[-1] / parts[0]) for each in by_part)

    while options and (entries or len(built) < _MOST_BUILDS_OF_FLOORS):
        option = min(options, key=harm)
        if built and harm(option) * _WORTH_A_BUILD >= min(map(harm, built)):
            break
        options.remove(option)
        option.build(threads)
        built.append(option)
    return min(built, key=harm).draft


def _harm(sizes: _Sizes, least_stalled: float, candidates: float) -> float:
    """The attack counts twice. Sets of over half of the candidates are all equally useless."""
    attacked = min(sizes.attacked, _MOST_FLOOD * max(least_stalled, 1))
    missing = sizes.stalled, attacked, attacked, sizes.muted
    factors = sizes.calm, *(min(each, candidates / 2) for each in missing)
    return math.prod(max(each, 1) for each in factors)


class _Option:
    """One cap, and its sizes for the table and then for each part with floors of its own."""

    def __init__(self, draft: EpochRecord, forecast: Forecast) -> None:
        self.draft, self._forecast = draft, forecast
        self._rank, self._suspects = rank_in(draft, forecast.questions), forecast.suspects(draft)
        self.sizes = [self._of_table(self._estimate)]
        for part in forecast.floors:
            terms, rank = terms_of_floors(draft, part.answers.shape[1])
            keeps = Estimate(part.answers, terms.budget, rank, terms.cap).keeps if rank else _all
            self.sizes.append(_Sizes(*(self._size(part, keeps, each) for each in self._whole())))

    def is_crowded(self) -> bool:
        """Whether its table would take minutes to build."""
        totals = np.sort(votes(self._forecast.table.answers, self.draft.cap).sum(axis=0))
        return bool(totals[self._rank - 1] > _CROWDED * np.median(totals))

    def build(self, threads: int) -> None:
        """Puts the real rule's sizes in place of their estimates."""
        self.sizes[0] = self._of_table(partial(self._rule, threads))

    def _of_table(self, make: Callable[[int, Rows], Keeps]) -> _Sizes:
        """`make` gives a rule from its rank and its muted nodes."""
        draft, table, (nobody, stalled, attack) = self.draft, self._forecast.table, self._whole()
        keeps = make(self._rank, nobody)
        sizes = _Sizes(*(self._size(table, keeps, each) for each in (nobody, stalled, attack)))
        rank = rank_in(draft, self._forecast.questions, draft.budget)
        can_mute = rank and len(self._suspects) > 2 * draft.budget
        # Liars that give nothing at calibration are no suspects, but they support answers least.
        weakest = np.argsort(votes(table.answers, draft.cap).sum(axis=1), kind="stable")
        liars = weakest[: draft.budget]
        keeps = make(rank, liars) if can_mute else _all
        stalled = self._suspects[~np.isin(self._suspects, liars)][: len(stalled)]
        return sizes._replace(muted=self._size(table, keeps, stalled))

    def _estimate(self, rank: int, muted: Rows) -> Keeps:
        answers = np.delete(self._forecast.table.answers, muted, axis=0)
        estimate = Estimate(answers, self.draft.budget, rank, self.draft.cap)
        return lambda support: estimate.keeps(np.delete(support, muted, axis=0))

    def _rule(self, threads: int, rank: int, muted: Rows) -> Keeps:
        """It has a row for every member. Those of the muted ones are not read."""
        draft, heard = self.draft, np.array(self._forecast.heard)
        rows, seats = heard.cumsum() - 1, [*np.flatnonzero(~heard), *np.flatnonzero(heard)[muted]]
        answers = self._forecast.table.answers[rows]
        rule = Rule(
            answers, budget=draft.budget, rank=rank, cap=draft.cap, muted=seats, threads=threads
        )
        if len(muted) and rule.votes_that_fill <= slack_of(draft.budget):
            return _all  # the stalled nodes that are tried may not be those that fill the sets
        return lambda support: rule.keeps(support[rows])

    def _whole(self) -> tuple[Rows, Rows, Rows]:
        """Who casts whole votes: when calm, on an ordinary day, and under attack."""
        budget = self.draft.budget
        bad = self._suspects[: budget + slack_of(budget)]
        return bad[:0], bad[budget:], bad

    def _size(self, part: Part, keeps: Keeps, whole: Rows) -> float:
        budget, suspects, counts = self.draft.budget, self._suspects, part.weights > 0
        support = self._forecast.candidates[:, counts]
        ordinary = suspects[(len(suspects) - budget) // 2 :][:budget]
        support[suspects[:budget]] = support[ordinary]
        support[whole] = UNIT
        return float(part.weights[counts] @ keeps(support))


def _all(support: NDArray[np.uint16]) -> NDArray[np.bool_]:
    """The rule of too few questions."""
    return np.ones(support.shape[1], np.bool_)
