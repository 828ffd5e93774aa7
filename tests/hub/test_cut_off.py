"""Coverage through a hub's wait and rule, when the nodes that know each answer are cut off."""

import numpy as np
import pytest

from concordance.epoch.record import Calibration, CalibrationQuestion, ScoredQuestion
from concordance.epoch.rule import EpochRule
from concordance.hub.epochs.prepared import PreparedEpoch
from concordance.hub.nodes.batch import Batch, Moment, Receipted, Responded
from concordance.hub.nodes.doubts import Doubts
from concordance.hub.nodes.outcome import Panel
from concordance.hub.nodes.receipt_timers import ReceiptTimers
from concordance.lab.first_epoch import first_epoch
from concordance.merge.scaling import pack
from concordance.wire.messages import Reply

CANDIDATES = tuple(f"condition {number:02}" for number in range(20))


def question(dice, nodes, knowing):
    """A few hospitals know the answer, some better than others. Returns all, the best first."""
    weights, answer = dice.random((nodes, len(CANDIDATES))), int(dice.integers(len(CANDIDATES)))
    informed = dice.choice(nodes, knowing, replace=False)
    weights[informed, answer] += dice.uniform(0.2, 1, knowing) ** 3 * 10
    asked = CalibrationQuestion(question="why", candidates=CANDIDATES, answer=answer)
    best = np.argsort(-weights[:, answer] / weights.sum(axis=1)).tolist()
    return ScoredQuestion(asked, tuple(pack(row.tolist()) for row in weights)), best


def coverage_when_cut_off(dice, cut, liars, nodes=16, budget=5, knowing=6):
    """At 100 questions a second. The first nodes are the liars, and support nothing."""
    names = [f"node-{number:02}" for number in range(nodes)]
    calibration = Calibration(tuple(question(dice, nodes, knowing)[0] for _ in range(2_000)), ())
    record = first_epoch(calibration, budget)
    rule, doubts, covered = EpochRule(record, calibration), Doubts(lambda _: None), 0
    panel = Panel(1, names, [""] * nodes, budget, 400, spare=record.spare)
    for number in range(2_000):
        (scored, best), now_s = question(dice, nodes, knowing), number / 100
        gone = [seat for seat in best if seat >= liars][:cut]
        seats = {name: seat for seat, name in enumerate(names) if seat not in gone}
        terms = {1: len(CANDIDATES)}, ReceiptTimers(), seats
        batch = Batch(1, panel, *terms, long_away=doubts.long_away(now_s))
        batch.handle(Moment.DUE, now_s)
        for name, seat in seats.items():
            support = scored.replies[seat] if seat >= liars else bytes(2 * len(CANDIDATES))
            batch.handle(Receipted(name), now_s)
            step = batch.handle(Responded(name, [Reply(1, True, support)]), now_s)
        [(_, outcome)] = step.settled
        doubts.observe(outcome, now_s, now_s)
        assert not doubts.since_s  # they held no question
        kept = rule.decision(outcome.responses, len(CANDIDATES)).kept
        covered += scored.asked.answer in dict(kept)
    return covered / 2_000


@pytest.mark.parametrize(("cut", "liars"), [(5, 0), (3, 2)])
def test_p1_sets_cover_when_the_best_informed_nodes_are_cut_off_for_each_question(cut, liars):
    assert coverage_when_cut_off(np.random.default_rng(0), cut, liars) >= 0.95


def test_p1_sets_cover_when_a_small_consortiums_whole_budget_is_cut_off_for_each_question():
    dice = np.random.default_rng(0)
    assert coverage_when_cut_off(dice, cut=3, liars=0, nodes=13, budget=3, knowing=7) >= 0.95


@pytest.mark.parametrize("flickering", [[0], [3], [0, 1]])
def test_p7_liars_that_go_with_stalled_nodes_stay_within_the_size_bound(flickering):
    """Of 20 nodes, the first 4 lie and the last 2 stall. The cutoffs are between 4 and 6 votes."""
    dice, questions = np.random.default_rng(0), []
    for answer in dice.integers(len(CANDIDATES), size=1_000).tolist():
        support = np.zeros((20, len(CANDIDATES)), "<u2")
        support[:, answer] = dice.integers(10, 14, 20)  # a vote is 32
        asked = CalibrationQuestion(question="why", candidates=CANDIDATES, answer=answer)
        questions.append(ScoredQuestion(asked, tuple(row.tobytes() for row in support)))
    calibration = Calibration(tuple(questions), ())
    record = first_epoch(calibration, budget=4, cap=1 / 32)
    epoch = PreparedEpoch(record, calibration, EpochRule(record, calibration))
    replies = [pack([1.0] * len(CANDIDATES))] * 4 + list(questions[0].replies[4:])
    seats = {epoch.panel.names[seat]: seat for seat in range(18) if seat not in flickering}
    batch = Batch(1, epoch.panel, {1: len(CANDIDATES)}, ReceiptTimers(), seats)
    settled = [*batch.handle(Moment.DUE, 0).settled]
    for name, seat in seats.items():
        batch.handle(Receipted(name), 0)
        settled += batch.handle(Responded(name, [Reply(1, True, replies[seat])]), 0).settled
    [(_, outcome)] = settled
    kept = epoch.rule.decision(outcome.responses, len(CANDIDATES)).kept
    assert [at for at, _ in kept] == [questions[0].asked.answer]
    assert (epoch.rule.size_bound, len(outcome.responses.unfinished)) == (1, len(flickering))
