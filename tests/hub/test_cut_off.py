"""Coverage through a hub's wait and rule, when the nodes that know each answer are cut off."""

import numpy as np
import pytest

from concordance.epoch.record import Calibration, CalibrationQuestion, ScoredQuestion
from concordance.epoch.rule import EpochRule
from concordance.hub.nodes.batch import Batch, Moment, Receipted, Responded
from concordance.hub.nodes.doubts import Doubts
from concordance.hub.nodes.outcome import Panel
from concordance.hub.nodes.receipt_timers import ReceiptTimers
from concordance.lab.first_epoch import first_epoch
from concordance.merge.scaling import pack
from concordance.wire.messages import Reply

NODES, BUDGET, CANDIDATES = 16, 5, tuple(f"condition {number:02}" for number in range(20))
NAMES = [f"node-{number:02}" for number in range(NODES)]


def question(dice):
    """Six hospitals know the answer, some better than others. Returns all, the best first."""
    weights, answer = dice.random((NODES, len(CANDIDATES))), int(dice.integers(len(CANDIDATES)))
    weights[dice.choice(NODES, 6, replace=False), answer] += dice.uniform(0.2, 1, 6) ** 3 * 10
    asked = CalibrationQuestion(question="why", candidates=CANDIDATES, answer=answer)
    best = np.argsort(-weights[:, answer] / weights.sum(axis=1)).tolist()
    return ScoredQuestion(asked, tuple(pack(row.tolist()) for row in weights)), best


def coverage_when_cut_off(dice, cut, liars):
    """At 100 questions a second. The first nodes are the liars, and support nothing."""
    calibration = Calibration(tuple(question(dice)[0] for _ in range(2_000)), ())
    record = first_epoch(calibration, BUDGET)
    rule, doubts, covered = EpochRule(record, calibration), Doubts(lambda names: None), 0
    panel = Panel(1, NAMES, [""] * NODES, BUDGET, 400, spare=record.spare)
    for number in range(2_000):
        (scored, best), now_s = question(dice), number / 100
        gone = [seat for seat in best if seat >= liars][:cut]
        seats = {name: seat for seat, name in enumerate(NAMES) if seat not in gone}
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
