"""Mean set sizes of an epoch's drafts, worked out on the calibration's own questions."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import compress
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from concordance.epoch.cohorts import main_cases
from concordance.epoch.labelled_sample import SampleBlock, levels_for_answers, sample_blocks
from concordance.epoch.record import Calibration, EpochRecord
from concordance.epoch.rule import questions_for_table, rank_in
from concordance.epoch.size_bound import NEAR_MISSES, NearCutoff
from concordance.hub.muting.estimate import Estimate, Floats
from concordance.merge.levels import FULL_REACH
from concordance.merge.limits import slack_of
from concordance.merge.rule import Rule
from concordance.merge.votes import Levels, Votes, votes

_QUESTIONS = 1000
_LEAST_ODDNESS = 0.1  # so that a ramp on which all agree makes nobody stand out
_COLUMNS = 20_000  # at most, of which each stands for a run of the sample's

Keeps = Callable[[Votes], NDArray[np.bool_]]  # a rule, on votes with a row for each node


def harm_of_stalls(size: float, half: float, stalls: int) -> float:
    """Past half of the candidates, a size counts up to twice if most questions meet a stall.

    That is so where an ordinary day has several `stalls`. Elsewhere all such sizes are alike.
    """
    return max(size * max(size / half, 1) if stalls > 1 else min(size, half), 1)


class Part(NamedTuple):
    """Some candidates that have cutoffs of their own: all, or a stratum's."""

    answers: Levels  # of the answers that set the cutoffs, by node
    weights: Floats  # what each of `Forecast.candidates` adds to its mean size


class Suspects(NamedTuple):
    """Nodes, by their rows in a forecast."""

    odd: NDArray[np.intp]  # the budget whose votes are least like the others'
    ordinary: NDArray[np.intp]  # as many, whose replies stand in for theirs
    shares: Floats  # of those votes. A node that gives hard answers less would give others less.
    stalled: NDArray[np.intp]  # the few others that vote least, whose whole votes would add most
    attacks: tuple[NDArray[np.intp], ...]  # each has a budget of liars and a few stalled nodes


class Built(NamedTuple):
    """A real rule, which has a row for every member. Those of the muted ones are not read."""

    rule: Rule
    rows: NDArray[np.intp]  # of the forecast

    def keeps(self, cast: Votes) -> NDArray[np.bool_]:
        """Which candidates it keeps."""
        return self.rule.keeps(cast[self.rows])


class Forecast:
    """For the draft's main cohort. A node is a row here, and the nodes left out have none."""

    def __init__(self, draft: EpochRecord, calibration: Calibration) -> None:
        muted, calibration = draft.left_out, main_cases(draft, calibration)
        self.heard = heard = [member.name not in muted for member in draft.members]
        self._names = [member.name for member in draft.members if member.name not in muted]
        sample = _Columns.of(sample_blocks(calibration, _QUESTIONS), heard)
        answers = levels_for_answers(calibration.cutoff + calibration.extra)[heard]
        columns, thin = _thinning(sample.strength)
        self.questions = questions_for_table(draft, calibration)
        self.candidates = _levels_in(sample_blocks(calibration, _QUESTIONS), columns[thin])[heard]
        self.table, *self.floors = (
            Part(answers[:, cases], np.add.reduceat((sample.weights * shares)[columns], thin))
            for cases, shares in _parts(calibration, sample)
        )

    def cast(self, draft: EpochRecord, part: Part) -> tuple[Votes, Votes]:
        """The votes that this draft would count for the part's answers, and for the candidates."""
        return self._votes(part.answers, draft), self._votes(self.candidates, draft)

    def _votes(self, levels: Levels, draft: EpochRecord) -> Votes:
        return votes(levels, draft.ramp, tuple(compress(draft.steps, self.heard)))

    def names(self, rows: Iterable[int]) -> tuple[str, ...]:
        """Those of these nodes."""
        return tuple(self._names[row] for row in rows)

    def estimate(self, draft: EpochRecord, rank: int, out: Sequence[int]) -> Keeps:
        """About the draft's table, at this rank and with these nodes left `out`."""
        rows = np.delete(np.arange(len(self.candidates)), list(out))
        estimate = Estimate(self._votes(self.table.answers, draft)[rows], draft.budget, rank)
        return lambda cast: estimate.keeps(cast[rows])

    def rule(self, draft: EpochRecord, rank: int, out: Sequence[int], threads: int) -> Built:
        """The same, from the real table."""
        heard = np.array(self.heard)
        rows, seats = heard.cumsum() - 1, [*np.flatnonzero(~heard), *heard.nonzero()[0][list(out)]]
        answers = self._votes(self.table.answers, draft)[rows]
        rule = Rule(answers, budget=draft.budget, rank=rank, muted=seats, threads=threads)
        return Built(rule, rows)

    def suspects(self, drafts: Sequence[EpochRecord]) -> Iterator[Suspects]:
        """For each draft. The odd nodes are the same in all, or liars could favour one of them."""
        budget, slack = drafts[0].budget, slack_of(drafts[0].budget)
        means = np.array([(each.held, each.lifted) for each in map(self._near_cutoff, drafts)])
        oddness = abs(means - np.median(means, axis=2, keepdims=True)).sum(axis=1)
        oddness /= np.sort(oddness)[:, [-budget - 1]] + _LEAST_ODDNESS
        odd, others = np.split(np.argsort(-oddness.max(axis=0), kind="stable"), [budget])
        ordinary = np.resize(others[::-1], budget)
        for held, lifted in means:
            weakest, quietest = np.argsort([held + lifted, lifted], kind="stable")
            stalled = weakest[~np.isin(weakest, odd)][:slack]
            attacks = np.append(odd, stalled), weakest[: budget + slack], quietest[: budget + slack]
            yield Suspects(
                odd, ordinary, (held[odd] / held[ordinary]).clip(max=1), stalled, attacks
            )

    def size(self, draft: EpochRecord, more_muted: int = 0, times: int = 1) -> float:
        """With nobody missing, some nodes of any kind muted, and `times` as many questions."""
        nodes = np.arange(len(self.candidates))
        nodes = np.delete(nodes, np.linspace(0, len(nodes), more_muted + 2)[1:-1].astype(int))
        muted = more_muted + sum(mute.cause != "down" for mute in draft.muted)
        rank = max(rank_in(draft, times * self.questions, muted), 1)
        answers, candidates = (each[nodes] for each in self.cast(draft, self.table))
        kept = Estimate(np.tile(answers, times), draft.budget, rank).keeps(candidates)
        return float(self.table.weights @ kept)

    def _near_cutoff(self, draft: EpochRecord) -> NearCutoff:
        answers, candidates = self.cast(draft, self.table)
        return NearCutoff(answers, [candidates], rank_in(draft, self.questions), NEAR_MISSES)


class _Columns(NamedTuple):
    """Those of the whole sample, with their strength in place of their levels."""

    strength: NDArray[np.int32]
    places: NDArray[np.uint16]
    weights: Floats

    @staticmethod
    def of(blocks: Iterable[SampleBlock], heard: list[bool]) -> "_Columns":
        parts = []
        for each in blocks:
            lifts = FULL_REACH - each.levels[heard].clip(max=FULL_REACH)
            strength = lifts.sum(axis=0, dtype=np.int32)
            parts.append((strength, each.places, each.weights))
        return _Columns._make(np.concatenate(each) for each in zip(*parts, strict=True))


def _levels_in(blocks: Iterable[SampleBlock], columns: NDArray[np.intp]) -> Levels:
    rising, taken = np.sort(columns), []
    left = rising
    for each in blocks:
        own, left = np.split(left, [left.searchsorted(len(each.weights))])
        taken.append(each.levels.take(own, axis=1))
        left = left - len(each.weights)
    return np.concatenate(taken, axis=1).take(rising.searchsorted(columns), axis=1)


def _parts(
    calibration: Calibration, sample: _Columns
) -> Iterator[tuple[NDArray[np.intp], NDArray[np.floating | np.bool_]]]:
    """Each part's labelled questions, and its share of each of the sample's columns."""
    yield np.arange(len(calibration.cutoff)), np.ones(len(sample.weights))
    if catalogue := calibration.catalogue:
        answers = [each.asked.answer for each in calibration.cutoff + calibration.extra]
        for places in catalogue.strata.values():
            of_unnamed = (sample.places == len(catalogue)) * len(places) / len(catalogue)
            yield (
                np.flatnonzero(np.isin(answers, places)),
                np.isin(sample.places, places) + of_unnamed,
            )


def _thinning(strength: NDArray[np.int32]) -> tuple[NDArray[np.intp], NDArray[np.intp]]:
    """The columns by strength, and where runs of them begin for which the first can stand.

    Runs grow in proportion, so that small sizes and large ones are equally precise. All that nobody
    named is a run of its own.
    """
    order, named = np.argsort(-strength, kind="stable"), np.count_nonzero(strength)
    starts = np.geomspace(_COLUMNS / 10, _COLUMNS / 10 + named, _COLUMNS) - _COLUMNS / 10
    return order, np.unique(starts.round().astype(np.intp))
