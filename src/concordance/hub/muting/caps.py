"""Chooses a calibration's cap. The rank pays for every choice, so a poor one costs only size."""

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from concordance.epoch.labelled_sample import LabelledSample
from concordance.epoch.record import Calibration, EpochRecord
from concordance.epoch.rule import questions_for_table, rank_in, support_for_answers
from concordance.epoch.size_bound import mean_votes_near_cutoff
from concordance.hub.muting.estimate import Estimate
from concordance.merge.rank import fewest_questions
from concordance.merge.scaling import UNIT
from concordance.merge.votes import NO_CAP, votes

CAPS = (0.25, 0.125, 0.09, 0.0625, 0.045, 0.0315, 0.0225, 0.016, 0.012, 0.01, 0.008, 0.004, 0.002)
# Having no cap gets half of the risk, and the caps share the other half.
_PARTS = {NO_CAP: 2} | dict.fromkeys(CAPS, 2 * len(CAPS))
_MOST_COST = 1.28  # times the size with no cap and no attack. An estimate is good to about 2%.
# The numbers of bad nodes by which a cap is judged. The last allows for floors being loose.
_SHARES_OF_BUDGET = (0, 0.25, 0.5, 1, 1.25)
_STANDS_OUT = 4  # robust standard deviations
_QUESTIONS = 1000


def fewest_to_choose(alpha: float) -> int:
    """The fewest questions that can pay for a choice of cap."""
    return fewest_questions(alpha, max(_PARTS.values()))


def costliest(outline: EpochRecord, questions: int) -> EpochRecord:
    """The outline with the least share of the risk that a choice of cap could leave it."""
    can_choose = questions >= fewest_to_choose(outline.alpha)
    return replace(outline, risk_parts=max(_PARTS.values())) if can_choose else outline


class Forecast:
    """Estimates the mean set size of drafts on one calibration, with no table.

    A node is a row here, and the nodes that `draft` mutes have none.
    """

    def __init__(self, draft: EpochRecord, calibration: Calibration, times: int = 1) -> None:
        """The sizes are for a calibration with `times` as many questions of the same kind."""
        muted = {mute.name for mute in draft.muted}
        heard = [member.name not in muted for member in draft.members]
        sample = LabelledSample(calibration, draft.power, _QUESTIONS)
        self._questions = times * questions_for_table(draft, calibration)
        self._answers = np.tile(support_for_answers(calibration.cutoff, draft.power)[heard], times)
        self._candidates, self._weights = sample.support[heard], sample.weights

    def suspicion(self, draft: EpochRecord) -> NDArray[np.float64]:
        """How much more each node votes for near misses than for hard answers."""
        rank = rank_in(draft, self._questions)
        held, lifted = mean_votes_near_cutoff(self._answers, self._candidates, draft.cap, rank)
        return lifted - held

    def size(
        self,
        draft: EpochRecord,
        nodes: NDArray[np.intp] | None = None,
        *,
        liars: int = 0,
        spare_used: int = 0,
    ) -> float:
        """With all nodes or only these, of which the first `liars` vote for everything.

        The rank pays for muting the others.
        """
        nodes = np.arange(len(self._answers)) if nodes is None else nodes
        muted = len(self._answers) - len(nodes) + sum(m.cause != "down" for m in draft.muted)
        rank = max(rank_in(draft, self._questions, muted), 1)
        depth = min(draft.budget + spare_used, len(nodes) - 1)
        estimate = Estimate(votes(self._answers[nodes], draft.cap), frozenset(), depth, rank)
        candidates = self._candidates[nodes]
        candidates[:liars] = UNIT
        return float(self._weights @ estimate.keeps(votes(candidates, draft.cap).T))


def expected_sizes(
    draft: EpochRecord, calibration: Calibration, muted: int, times: int = 1
) -> tuple[float, float]:
    """Mean sizes as it is, and once liars are muted up to `muted`. They may be any nodes."""
    forecast = Forecast(draft, calibration, times)
    nodes = _with_standouts_replaced(forecast.suspicion(draft), draft.budget)
    more = muted - sum(mute.cause != "down" for mute in draft.muted)
    liars = np.linspace(0, len(nodes), more + 2)[1:-1].astype(int)
    return forecast.size(draft), forecast.size(draft, np.delete(nodes, liars))


def with_chosen_cap(draft: EpochRecord, calibration: Calibration) -> EpochRecord:
    """Of the caps that cost little with no attack, the one with the smallest sets under attacks."""
    if questions_for_table(draft, calibration) < fewest_to_choose(draft.alpha):
        return draft
    forecast = Forecast(draft, calibration)
    harms: dict[EpochRecord, float] = {}
    for cap, parts in _PARTS.items():
        capped = replace(draft, cap=cap, risk_parts=parts)
        suspicion = forecast.suspicion(capped)
        usual = _with_standouts_replaced(suspicion, draft.budget)
        if harms and forecast.size(capped, usual) > _MOST_COST * max(
            forecast.size(draft, usual), 1
        ):
            break  # a lower cap costs still more
        suspects, spare = np.argsort(-suspicion), draft.spare
        attacks = {round(share * draft.budget) for share in _SHARES_OF_BUDGET}
        harms[capped] = sum(
            forecast.size(capped, suspects, liars=n, spare_used=spare) for n in attacks
        )
    return min(harms, key=harms.__getitem__)


def _with_standouts_replaced(suspicion: NDArray[np.float64], budget: int) -> NDArray[np.intp]:
    """Liars can calibrate so that a cap seems costly. Ordinary nodes then stand in for them."""
    excess = suspicion - np.median(suspicion)
    standouts = min(int(np.sum(excess > _STANDS_OUT * 1.48 * np.median(abs(excess)))), budget)
    return np.concatenate([np.argsort(abs(excess))[:standouts], np.argsort(-excess)[standouts:]])
