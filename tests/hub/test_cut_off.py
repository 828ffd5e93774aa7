"""Coverage through a hub's wait and rule, when the nodes that know each answer are cut off."""

from itertools import combinations

import numpy as np
import pytest

from concordance.epoch.record import Calibration, CalibrationQuestion, ScoredQuestion
from concordance.epoch.rule import EpochRule
from concordance.hub.epochs.prepared import PreparedEpoch
from concordance.hub.nodes.batch import Batch, Moment, Responded
from concordance.hub.nodes.outcome import Panel
from concordance.hub.nodes.reply_timers import ReplyTimers
from concordance.lab.first_epoch import first_epoch
from concordance.wire.messages import Replies
from tests.hub.test_batch import asking
from tests.replies import giving, pack

CANDIDATES = tuple(f"condition {number:02}" for number in range(20))


def question(dice, nodes, knowing):
    """A few hospitals know the answer, some better than others. Returns all, the best first."""
    weights, answer = dice.random((nodes, len(CANDIDATES))), int(dice.integers(len(CANDIDATES)))
    informed = dice.choice(nodes, knowing, replace=False)
    weights[informed, answer] += dice.uniform(0.2, 1, knowing) ** 3 * 10
    asked = CalibrationQuestion(question="why", candidates=CANDIDATES, answer=answer)
    best = np.argsort(-weights[:, answer] / weights.sum(axis=1)).tolist()
    return ScoredQuestion(asked, tuple(pack(row.tolist()) for row in weights)), best


def through_the_wait(panel, responses):
    """The outcome, when only the seats in `responses` are asked."""
    asked = [panel.names[seat] for seat in responses]
    batch = Batch(panel, {1: len(CANDIDATES)}, asking(panel, asked), ReplyTimers())
    settled = [*batch.handle(Moment.DUE, 0).settled]
    for seat, each in responses.items():
        response = Replies(1, True, [each]) if isinstance(each, bytes) else each
        settled += batch.handle(Responded(panel.names[seat], response), 0).settled
    [(_, outcome)] = settled
    return outcome


def sets_when_cut_off(dice, cut, liars, nodes=16, budget=5, knowing=6):
    """Each question's answer and set. The first nodes are the liars, and support nothing."""
    names = [f"node-{number:02}" for number in range(nodes)]
    calibration = Calibration(tuple(question(dice, nodes, knowing)[0] for _ in range(2_000)))
    rule = EpochRule(first_epoch(calibration, budget), calibration)
    panel = Panel(1, names, [""] * nodes, budget, 400)
    for _ in range(2_000):
        scored, best = question(dice, nodes, knowing)
        gone = [seat for seat in best if seat >= liars][:cut]
        sent = [b""] * liars + list(scored.replies[liars:])
        outcome = through_the_wait(panel, {s: e for s, e in enumerate(sent) if s not in gone})
        yield scored.asked.answer, dict(rule.decide(outcome.counted, len(CANDIDATES)))


def coverage_when_cut_off(*terms, **consortium):
    return np.mean([answer in kept for answer, kept in sets_when_cut_off(*terms, **consortium)])


def test_p1_small_sets_cover_too_where_many_hospitals_know_the_answer():
    """In the other cases here, whole votes fill most sets."""
    consortium = {"nodes": 20, "budget": 4, "knowing": 12}
    sets = list(sets_when_cut_off(np.random.default_rng(0), cut=2, liars=4, **consortium))
    assert np.mean([answer in kept for answer, kept in sets]) >= 0.95
    assert np.mean([len(kept) for _, kept in sets]) < 2


@pytest.mark.parametrize(("cut", "liars"), [(5, 0), (3, 2), (2, 3), (2, 5), (5, 5)])
def test_p1_sets_cover_when_the_best_informed_nodes_are_cut_off_for_each_question(cut, liars):
    assert coverage_when_cut_off(np.random.default_rng(0), cut, liars) >= 0.95


def test_p1_sets_cover_when_a_small_consortiums_whole_budget_is_cut_off_for_each_question():
    dice = np.random.default_rng(0)
    assert coverage_when_cut_off(dice, cut=3, liars=0, nodes=13, budget=3, knowing=7) >= 0.95


@pytest.mark.parametrize("flickering", [[0], [3], [0, 1]])
def test_p7_liars_that_go_with_stalled_nodes_stay_within_the_size_bound(flickering):
    """Of 20 nodes, the first 4 lie and the last 2 stall. The cutoffs are between 6 and 8 votes."""
    dice, questions = np.random.default_rng(0), []
    for answer in dice.integers(len(CANDIDATES), size=1_000).tolist():
        support = np.zeros((20, len(CANDIDATES)), "<u2")
        support[:, answer] = dice.integers(13, 16, 20)  # a vote is 32
        asked = CalibrationQuestion(question="why", candidates=CANDIDATES, answer=answer)
        questions.append(ScoredQuestion(asked, tuple(giving(row) for row in support)))
    calibration = Calibration(tuple(questions))
    record = first_epoch(calibration, budget=4, cap=1 / 32)
    epoch = PreparedEpoch(record, calibration, EpochRule(record, calibration))
    replies = [pack([1.0] * len(CANDIDATES))] * 4 + list(questions[0].replies[4:])
    heard = {seat: replies[seat] for seat in range(18) if seat not in flickering}
    kept = epoch.rule.decide(through_the_wait(epoch.panel, heard).counted, len(CANDIDATES))
    assert ([at for at, _ in kept], epoch.rule.size_bound) == ([questions[0].asked.answer], 1)


def test_p7_the_size_bound_is_near_the_worst_liars_with_the_worst_cut_for_each_question():
    """By brute force, on 7 nodes with a budget of 2. All agree, with noise, on some near misses."""
    dice, questions = np.random.default_rng(0), []
    for answer in dice.integers(len(CANDIDATES), size=300).tolist():
        merit = dice.exponential(1, len(CANDIDATES)) ** 2
        merit[answer] += 12
        weights = merit * dice.lognormal(0, 0.7, (7, len(CANDIDATES)))
        asked = CalibrationQuestion(question="why", candidates=CANDIDATES, answer=answer)
        questions.append(ScoredQuestion(asked, tuple(pack(row.tolist()) for row in weights)))
    calibration = Calibration(tuple(questions))
    rule = EpochRule(first_epoch(calibration, budget=2, cap=1 / 8), calibration)
    flood = giving([1024] * len(CANDIDATES))

    def size(scored, liars, cut):
        sent = [flood if seat in liars else each for seat, each in enumerate(scored.replies)]
        return len(rule.decide([*sent[:cut], None, *sent[cut + 1 :]], len(CANDIDATES)))

    worst = max(
        np.mean([max(size(each, liars, cut) for cut in range(7)) for each in questions])
        for liars in combinations(range(7), 2)
    )
    assert 0.9 * worst <= rule.size_bound <= worst + 0.01 < len(CANDIDATES)
