"""Chooses a calibration's cap. The rank pays for every choice, so a poor one costs only size."""

from itertools import takewhile

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from concordance.epoch.labelled_sample import LabelledSample
from concordance.epoch.record import Calibration, EpochRecord
from concordance.epoch.rule import questions_for_table, rank_in, support_for_answers
from concordance.epoch.size_bound import NEAR_MISSES, mean_votes_near_cutoff
from concordance.hub.muting.estimate import Estimate
from concordance.hub.muting.plain_sum import PlainSum, least_cost
from concordance.merge.rank import fewest_questions
from concordance.merge.scaling import UNIT
from concordance.merge.votes import NO_CAP, votes

CAPS = (0.25, 0.125, 0.09, 0.0625, 0.045, 0.0315, 0.0225, 0.016, 0.012, 0.01, 0.008, 0.004, 0.002)
# Having no cap gets half of the risk, and the caps share the other half.
_PARTS = {NO_CAP: 2} | dict.fromkeys(CAPS, 2 * len(CAPS))
_MOST_COST = 1.28  # times the size with no cap and no attack. An estimate is good to about 2%.
_MOST_LEAST_COST = 1.2  # the same, in the group where it is least. Chance lowers that by a tenth.
_LARGE_GAIN = 2  # times smaller sets, with one liar more than the budget
# The numbers of bad nodes by which a cap is judged. The last allows for floors being loose.
_SHARES_OF_BUDGET = (0, 0.25, 0.5, 1, 1.25)
_STANDS_OUT = 4  # robust standard deviations
_QUESTIONS = 1000
_STRONGEST_CANDIDATES, _OTHER_CANDIDATES = 30_000, 20_000  # of those questions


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
        self._candidates, self._weights = _thinned(sample.support[heard], sample.weights)

    def suspicion(self, draft: EpochRecord) -> NDArray[np.float64]:
        """How much more each node votes for near misses than for hard answers."""
        rank = rank_in(draft, self._questions)
        tables = self._answers, self._candidates
        held, lifted = mean_votes_near_cutoff(*tables, draft.cap, rank, NEAR_MISSES)
        return lifted - held

    def plain_sum(self, draft: EpochRecord) -> PlainSum:
        """Rougher and quicker sizes, for a search over groups."""
        tables, rank = (self._answers, self._candidates), rank_in(draft, self._questions)
        return PlainSum(*tables, self._weights, draft.cap, rank, draft.budget)

    def size(
        self,
        draft: EpochRecord,
        nodes: NDArray[np.intp] | None = None,
        *,
        liars: int = 0,
    ) -> float:
        """With all nodes or only these, of which the first `liars` vote for everything.

        The rank pays for muting the others.
        """
        nodes = np.arange(len(self._answers)) if nodes is None else nodes
        muted = len(self._answers) - len(nodes) + sum(m.cause != "down" for m in draft.muted)
        rank = max(rank_in(draft, self._questions, muted), 1)
        depth = min(draft.budget, len(nodes) - 1)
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
    drafts = [replace(draft, cap=cap, risk_parts=parts) for cap, parts in _PARTS.items()]
    suspicion = {capped: forecast.suspicion(capped) for capped in drafts}

    def seems_cheap(capped: EpochRecord) -> bool:
        usual = _with_standouts_replaced(suspicion[capped], draft.budget)
        return forecast.size(capped, usual) <= _MOST_COST * max(forecast.size(draft, usual), 1)

    def attacked(capped: EpochRecord, liars: int) -> float:
        suspects = np.argsort(-suspicion[capped])
        return forecast.size(capped, suspects, liars=liars)

    def harm(capped: EpochRecord) -> float:
        attacks = {round(share * draft.budget) for share in _SHARES_OF_BUDGET}
        return sum(attacked(capped, liars) for liars in attacks)

    cheap = [drafts[0], *takewhile(seems_cheap, drafts[1:])]
    best = min(cheap, key=harm)
    # Liars can make any cap seem costly. So the rest get a second opinion, if they gain much.
    uncapped, worth_it = forecast.plain_sum(draft), attacked(best, draft.budget + 1) / _LARGE_GAIN
    cleared = [
        capped
        for capped in drafts[len(cheap) :]
        if attacked(capped, draft.budget + 1) <= worth_it
        and least_cost(forecast.plain_sum(capped), uncapped, draft.budget) <= _MOST_LEAST_COST
    ]
    return min(cleared, key=harm, default=best)


def _thinned(
    support: NDArray[np.uint16], weights: NDArray[np.float64]
) -> tuple[NDArray[np.uint16], NDArray[np.float64]]:
    """Weak candidates are many, so each of a few stands for those of about its strength."""
    order = np.argsort(-np.sqrt(support).sum(axis=0), kind="stable")
    strong = min(len(order), _STRONGEST_CANDIDATES)
    step = (len(order) - strong - 1) // _OTHER_CANDIDATES + 1
    firsts = np.r_[:strong, strong : len(order) : max(step, 1)]
    return support[:, order[firsts]], np.add.reduceat(weights[order], firsts)


def _with_standouts_replaced(suspicion: NDArray[np.float64], budget: int) -> NDArray[np.intp]:
    """Liars can calibrate so that a cap seems costly. Ordinary nodes then stand in for them."""
    excess = suspicion - np.median(suspicion)
    standouts = min(int(np.sum(excess > _STANDS_OUT * 1.48 * np.median(abs(excess)))), budget)
    return np.concatenate([np.argsort(abs(excess))[:standouts], np.argsort(-excess)[standouts:]])
