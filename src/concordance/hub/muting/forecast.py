"""Mean set sizes of an epoch's drafts, worked out on the calibration's own questions."""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from concordance.epoch.labelled_sample import LabelledSample
from concordance.epoch.record import Calibration, EpochRecord
from concordance.epoch.rule import questions_for_table, rank_in, support_for_answers
from concordance.epoch.size_bound import NEAR_MISSES, mean_votes_near_cutoff
from concordance.hub.muting.estimate import Estimate, Floats
from concordance.merge.limits import slack_of

_QUESTIONS = 1000
_STRONGEST_CANDIDATES, _OTHER_CANDIDATES = 30_000, 20_000  # of those questions


class Part(NamedTuple):
    """Some candidates that have cutoffs of their own: all, a stratum's, or those of long lists."""

    answers: NDArray[np.uint16]  # support for the answers that set the cutoffs, by node
    weights: Floats  # what each of `Forecast.candidates` adds to its mean size


class Forecast:
    """A node is a row here, and the nodes that `draft` mutes have none."""

    def __init__(self, draft: EpochRecord, calibration: Calibration) -> None:
        muted = {mute.name for mute in draft.muted}
        self.heard = heard = [member.name not in muted for member in draft.members]
        sample = LabelledSample(calibration, draft.power, _QUESTIONS)
        answers = support_for_answers(calibration.cutoff + calibration.extra, draft.power)[heard]
        columns, thin = _thinning(sample.support[heard])
        self.questions = questions_for_table(draft, calibration)
        self.candidates = sample.support[heard][:, columns[thin]]
        self.table, *self.floors = (
            Part(answers[:, cases], np.add.reduceat((sample.weights * shares)[columns], thin))
            for cases, shares in _parts(draft, calibration, sample)
        )

    def suspects(self, draft: EpochRecord) -> NDArray[np.intp]:
        """The nodes, from the one that votes most for near misses and least for hard answers.

        But after a budget of those come the few that vote least, whose whole votes would add most.
        """
        tables, rank = (self.table.answers, self.candidates), rank_in(draft, self.questions)
        held, lifted = mean_votes_near_cutoff(*tables, draft.cap, rank, NEAR_MISSES)
        liars, others = np.split(np.argsort(held - lifted, kind="stable"), [draft.budget])
        quiet = np.argsort((held + lifted)[others], kind="stable")[: slack_of(draft.budget)]
        return np.concatenate([liars, others[quiet], np.delete(others, quiet)])

    def size(self, draft: EpochRecord, more_muted: int = 0, times: int = 1) -> float:
        """With nobody missing, some nodes of any kind muted, and `times` as many questions."""
        nodes = np.arange(len(self.candidates))
        nodes = np.delete(nodes, np.linspace(0, len(nodes), more_muted + 2)[1:-1].astype(int))
        muted = more_muted + sum(mute.cause != "down" for mute in draft.muted)
        rank = max(rank_in(draft, times * self.questions, muted), 1)
        answers = np.tile(self.table.answers[nodes], times)
        kept = Estimate(answers, draft.budget, rank, draft.cap).keeps(self.candidates[nodes])
        return float(self.table.weights @ kept)


def _parts(
    draft: EpochRecord, calibration: Calibration, sample: LabelledSample
) -> Iterator[tuple[NDArray[np.intp], NDArray[np.floating | np.bool_]]]:
    """Each part's labelled questions, and its share of each of the sample's columns."""
    yield np.arange(len(calibration.cutoff)), np.ones(len(sample.weights))
    lengths, shorter = np.array([len(each.asked.candidates) for each in calibration.cutoff]), 0
    for band in draft.bands:
        if band.own_floors:
            is_in = (shorter < sample.lengths) & (sample.lengths <= band.longest)
            yield np.flatnonzero(lengths >= band.shortest), is_in
        shorter = band.longest
    if catalogue := calibration.catalogue:
        answers = [each.asked.answer for each in calibration.cutoff + calibration.extra]
        for places in catalogue.strata.values():
            of_unnamed = (sample.places == len(catalogue)) * len(places) / len(catalogue)
            yield (
                np.flatnonzero(np.isin(answers, places)),
                np.isin(sample.places, places) + of_unnamed,
            )


def _thinning(support: NDArray[np.uint16]) -> tuple[NDArray[np.intp], NDArray[np.intp]]:
    """The columns by strength, and where runs of them begin for which the first can stand.

    Weak candidates are many. The weakest stands alone, since it may be all that nobody named.
    """
    strength = np.sqrt(support).sum(axis=0)
    order, named = np.argsort(-strength, kind="stable"), np.count_nonzero(strength)
    strong = min(int(named), _STRONGEST_CANDIDATES)
    step = (int(named) - strong) // _OTHER_CANDIDATES + 1
    return order, np.r_[:strong, strong:named:step, named : min(named + 1, len(order))]
