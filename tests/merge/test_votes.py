"""The rule with a cap on each node's support."""

import numpy as np
import pytest

from concordance import ConcordanceError, Merger
from concordance.merge.rule import Rule
from tests.merge import specification
from tests.merge.cases import KINDS
from tests.merge.test_silence import BUDGET, NODES, QUESTIONS, RANK, case, decide, mask, silence

CAPS = {0.001: 1, 0.01: 10, 0.1: 102, 0.6: 614}


@pytest.mark.parametrize(("cap", "most"), CAPS.items())
@pytest.mark.parametrize("kind", KINDS)
def test_p1_a_capped_rule_equals_brute_force_and_contains_the_plain_set(kind, cap, most):
    dice, calibration, support = case(kind, most)
    rule = Rule(calibration, budget=BUDGET, rank=RANK, cap=cap)
    plain = Merger(calibration.clip(max=most), BUDGET, rank=RANK)
    assert rule.smallest_cutoff == plain.smallest_cutoff
    for _ in range(4):
        missing = silence(dice)
        kept = specification.served(calibration, support, BUDGET, RANK, missing, most)
        assert mask(decide(rule, support, missing)).tolist() == kept.tolist()
        assert kept[plain.keep(support.clip(max=most), missing)].all()


@pytest.mark.parametrize("table", [False, True])
@pytest.mark.parametrize("kind", KINDS)
def test_p7_no_reply_or_stall_does_more_than_a_vote_for_everything(kind, table):
    dice, calibration, truth = case(kind)
    rule = Rule(calibration, budget=BUDGET, rank=RANK, table=table, cap=0.3)
    for _ in range(10):
        *liars, absent = dice.permutation(NODES)[: dice.integers(2, 5)].tolist()
        worst, sent = truth.copy(), truth.copy()
        worst[liars], sent[liars] = 307, dice.choice([0, 100, 307, 1024], (len(liars), QUESTIONS))
        bound = mask(decide(rule, worst, [absent]))
        worst[absent] = 1024
        assert bound.tolist() == rule.keeps(worst).tolist()
        assert bound[
            mask(decide(rule, sent, [absent, *liars[: dice.integers(len(liars) + 1)]]))
        ].all()


def test_order_uses_the_whole_support_and_margins_the_capped():
    rule = Rule(np.full((4, 10), 500, np.uint16), budget=1, rank=1, cap=0.01)
    replies = [np.array([20, 900, 3], "<u2").tobytes()] * 4
    assert rule.decide(replies, 3) == [(1, 2700), (0, 60)]
    assert rule.margins(replies, 3) == [(40, 0), (40, 0), (12, 21)]


@pytest.mark.parametrize("cap", [0, 0.0009, 1.01, float("nan")])
def test_a_cap_that_is_no_share_of_a_unit_is_refused(cap):
    with pytest.raises(ConcordanceError, match="the cap must be"):
        Rule(np.ones((4, 10), np.uint16), budget=1, rank=1, cap=cap)


def test_p7_any_number_of_candidates_is_decided_as_a_few_are():
    _, calibration, support = case("realistic")
    rule = Rule(calibration, budget=BUDGET, rank=RANK, table=False, cap=0.05)
    support[:2] = 1024
    few = rule.keeps(support)
    assert 0 < few.sum() < len(few)
    assert rule.keeps(np.tile(support, 150)).tolist() == few.tolist() * 150
