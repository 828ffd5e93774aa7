"""Chooses a calibration's ramp. The rank pays for every choice, so a poor one costs only size.

A ramp is judged by four mean sizes: with nobody missing, with the whole votes of an ordinary day's
stalled nodes, with those of a budget of liars as well, and with those liars muted. Liars have three
ways to steer that.

- They can flood the labelled questions, so that a ramp looks costly. So the oddest nodes'
  replies are left out of the sizes. Ordinary nodes' replies, or whole votes, stand in for them.
- They can hush, so that a ramp looks cheap until they flood. So the attack is the worst of several,
  and in one of them the quietest nodes lie.
- They can hide a low cutoff from an estimate, so that a ramp looks cheap. So an estimate only says
  which table to build next, and the choice is among the tables that were built.
"""

import math
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from concordance.epoch.record import Calibration, EpochRecord, RampChoice
from concordance.epoch.rule import questions_for_table, rank_in, terms_of_floors
from concordance.hub.muting.discount import with_discount
from concordance.hub.muting.estimate import Estimate
from concordance.hub.muting.forecast import Forecast, Keeps, Part, Suspects, harm_of_stalls
from concordance.merge.cutoffs import DEFAULT_THREADS
from concordance.merge.limits import slack_of, table_entries
from concordance.merge.ramps import NO_CAP, short_capped, sloped
from concordance.merge.rank import fewest_questions
from concordance.merge.scaling import UNIT
from concordance.merge.votes import Votes

MOST_PARTS = 26  # of the risk, of which a ramp has one
_ALL_CHOICES: tuple[RampChoice, ...] = (
    (NO_CAP, (), 4),
    *((1 / 2**bits, (), MOST_PARTS) for bits in range(3, 10)),
    *((NO_CAP, sloped(level, 8), MOST_PARTS) for level in (*range(60, 100, 4), 104, 116)),
)
# With few questions, a higher rank is worth more than a finer choice.
_FEW_QUESTIONS = 1000
_MANY_CONDITIONS = 750  # whose chances are smaller, and need a longer step
# Replies name all that gets a vote, and a low cap's slightest votes are most of that. Those count
# for something only with few cases, few members or a high cap. See journal/reply-bytes.md.
_MANY_MEMBERS, _LOW_CAP = 64, 1 / 64
_ATTACK_COUNTS = 4  # times, where each other size counts once
_WORTH_A_BUILD = 1.15  # times less harm by its estimate, which is 2% in each of seven factors
_MOST_BUILDS_OF_FLOORS = 3  # they are looser than any estimate, so every ramp would seem worth one
_NOBODY = np.empty(0, np.intp)

Rows = NDArray[np.intp]


class _Sizes(NamedTuple):
    calm: float
    stalled: float
    attacked: float
    stalls: int
    muted: float = 1.0  # and stalled. It is worked out only for the table.

    def harm(self, candidates: float) -> float:
        """Under attack, sets of over half of the candidates are all equally useless."""
        half = candidates / 2
        attacks = (min(each, half) for each in (self.muted, *[self.attacked] * _ATTACK_COUNTS))
        stalled = harm_of_stalls(self.stalled, half, self.stalls)
        return math.prod(max(each, 1) for each in (self.calm, stalled, *attacks))

    def overflow(self, candidates: float) -> float:
        """What `harm` leaves out of an attack. It doubles, as hubs then await the slowest node."""
        halves = 2 * self.attacked / candidates
        return (2 * halves) ** _ATTACK_COUNTS if halves > 1 else 1

    def is_near(self, other: "_Sizes") -> bool:
        """Whether an ordinary day's sets are not much larger than the other's."""
        return self.calm <= 2 * other.calm or self.stalled <= 1.5 * other.stalled


def choices(questions: int, conditions: int = 0, members: int = 0) -> tuple[RampChoice, ...]:
    """The ramps that a table of so many questions may have. Their parts add up to at most 1."""
    if questions >= _FEW_QUESTIONS:
        low = _LOW_CAP if members >= _MANY_MEMBERS else 0
        return tuple(
            (NO_CAP, short_capped(cap), parts) if cap <= low else (cap, slope, parts)
            for cap, slope, parts in _ALL_CHOICES
        )
    steps = (92, 104) if conditions >= _MANY_CONDITIONS else (64, 92)
    return (
        *((cap, (), 5) for cap in (NO_CAP, 1 / 8, 1 / 256)),
        *((NO_CAP, sloped(level, 8), 5) for level in steps),
    )


def fewest_to_choose(alpha: float) -> int:
    """The fewest questions with which a ramp is chosen."""
    return fewest_questions(alpha, MOST_PARTS)


def costliest(outline: EpochRecord, questions: int) -> EpochRecord:
    """The outline with the least share of the risk that a choice of ramp could leave it."""
    if outline.cap_is_fixed or questions < fewest_to_choose(outline.alpha):
        return outline
    return replace(outline, risk_parts=max(parts for *_, parts in choices(questions)))


def with_chosen_ramp(
    draft: EpochRecord, calibration: Calibration, threads: int = DEFAULT_THREADS
) -> EpochRecord:
    """The draft with the ramp of least harm for each cohort."""
    others = [replace(draft, cohorts=(each,)) for each in draft.cohorts[1:]]
    ramps = tuple(_choice_for(each, calibration, threads) for each in others)
    return _with_main_ramp(replace(draft, ramps=ramps), calibration, threads)


def _choice_for(draft: EpochRecord, calibration: Calibration, threads: int) -> RampChoice:
    """For a further cohort. To save time, a table is built only if a cutoff may be zero."""
    forecast = Forecast(draft, calibration)
    if not (options := _options(forecast, draft, calibration)):
        return choices(forecast.questions)[0]
    built: list[_Option] = []
    while (best := min(options, key=_Option.harm)) not in built and best.may_keep_all():
        if len(built) == _MOST_BUILDS_OF_FLOORS:
            best = min((e for e in options if e in built or not e.may_keep_all()), key=_Option.harm)
            break
        best.build(threads)
        built.append(best)
    return best.draft.cap, best.draft.slope, best.draft.risk_parts


def _options(forecast: Forecast, draft: EpochRecord, calibration: Calibration) -> list["_Option"]:
    """There are none if no rule can be built, as the caller will find."""
    offered = choices(forecast.questions, len(calibration.catalogue or ()), len(draft.members))
    drafts = [
        replace(draft, cap=cap, slope=slope, risk_parts=parts) for cap, slope, parts in offered
    ]
    drafts = [each for each in drafts if rank_in(each, forecast.questions)]
    if not drafts or len(forecast.candidates) <= draft.budget:
        return []
    return list(map(partial(_Option, forecast), drafts, forecast.suspects(drafts)))


def _with_main_ramp(draft: EpochRecord, calibration: Calibration, threads: int) -> EpochRecord:
    """It builds one table, or several if liars hid."""
    if questions_for_table(draft, calibration) < fewest_to_choose(draft.alpha):
        return draft
    forecast = Forecast(draft, calibration)
    if not (options := _options(forecast, draft, calibration)):
        return draft
    entries = draft.has_table and table_entries(len(forecast.candidates), draft.budget)
    harm, candidates = _Option.harm, forecast.table.weights.sum()
    of_floors = {each.draft: harm(each) / each.sizes[0].harm(candidates) for each in options}
    builds = None if entries else _MOST_BUILDS_OF_FLOORS
    best, *others = sorted(options, key=harm)
    built = best.build(threads)

    def with_overflow(option: _Option) -> float:
        return harm(option) * option.sizes[0].overflow(candidates)

    # Liars who bring every attack near half would otherwise have a ramp with no bound chosen.
    for measure in harm, with_overflow:
        for option in sorted(others, key=measure)[: builds and builds - 1]:
            if measure(option) * _WORTH_A_BUILD >= measure(best):
                break
            keeps = option.build(threads)
            if measure(option) < measure(best):
                best, built = option, keeps
            del keeps  # or three tables would be held at once
        if best.sizes[0].overflow(candidates) == 1:
            break
        others = [each for each in options if each.sizes[0].is_near(best.sizes[0])]
    return with_discount(forecast, best.draft, built, of_floors, threads)


class _Option:
    """One ramp, and its sizes for the table and then for each part with floors of its own."""

    def __init__(self, forecast: Forecast, draft: EpochRecord, suspects: Suspects) -> None:
        self.draft, self._forecast = draft, forecast
        self._rank, self._suspects = rank_in(draft, forecast.questions), suspects
        self.sizes = [self._of_table(partial(forecast.estimate, draft))[0]]
        for part in forecast.floors:
            terms, rank = terms_of_floors(replace(draft, floor=0), part.answers.shape[1])
            answers, candidates = forecast.cast(terms, part)
            keeps = Estimate(answers, terms.budget, rank).keeps if rank else _all
            self.sizes.append(self._sizes(part, candidates, keeps))

    def harm(self) -> float:
        """A stratum counts by its share of all the candidates."""
        parts = [each.weights.sum() for each in (self._forecast.table, *self._forecast.floors)]
        by_part = zip(self.sizes, parts, strict=True)
        return float(math.prod(sizes.harm(part) ** (part / parts[0]) for sizes, part in by_part))

    def may_keep_all(self) -> bool:
        """Whether some group may give nothing to as many answers as the rank."""
        answers, _ = self._forecast.cast(self.draft, self._forecast.table)
        supporters = np.count_nonzero(answers, axis=0)
        return bool(np.count_nonzero(supporters <= self.draft.budget) >= self._rank)

    def build(self, threads: int) -> Keeps:
        """Puts the real rule's sizes in place of their estimates."""
        self.sizes[0], keeps = self._of_table(partial(self._rule, threads))
        return keeps

    def _of_table(self, make: Callable[[int, list[int]], Keeps]) -> tuple[_Sizes, Keeps]:
        """`make` gives a rule from its rank and its muted nodes."""
        draft, table = self.draft, self._forecast.table
        answers, candidates = self._forecast.cast(draft, table)
        sizes = self._sizes(table, candidates, unmuted := make(self._rank, []))
        rank = rank_in(draft, self._forecast.questions, draft.budget)
        can_mute = rank and len(answers) > 2 * draft.budget
        # Liars that give nothing at calibration support answers least.
        liars, others = np.split(np.argsort(answers.sum(axis=1), kind="stable"), [draft.budget])
        keeps = make(rank, liars.tolist()) if can_mute else _all
        stalled = others[: slack_of(draft.budget)]
        return sizes._replace(muted=self._size(table, candidates, keeps, stalled)), unmuted

    def _rule(self, threads: int, rank: int, muted: list[int]) -> Keeps:
        built = self._forecast.rule(self.draft, rank, muted, threads)
        if muted and built.rule.votes_that_fill <= slack_of(self.draft.budget):
            return _all  # the stalled nodes that are tried may not be those that fill the sets
        return built.keeps

    def _sizes(self, part: Part, candidates: Votes, keeps: Keeps) -> _Sizes:
        size, suspects = partial(self._size, part, candidates, keeps), self._suspects
        attacked = max(map(size, suspects.attacks))
        return _Sizes(size(_NOBODY), size(suspects.stalled), attacked, len(suspects.stalled))

    def _size(self, part: Part, candidates: Votes, keeps: Keeps, whole: Rows) -> float:
        votes = candidates.compress(counts := part.weights > 0, axis=1)
        odd, ordinary, shares, *_ = self._suspects
        votes[odd] = votes[ordinary] * shares[:, None]
        votes[whole] = UNIT
        return float(part.weights[counts] @ keeps(votes))


def _all(votes: Votes) -> NDArray[np.bool_]:
    """The rule of too few questions."""
    return np.ones(votes.shape[1], np.bool_)
