"""The served rule, in which every missing node casts a whole vote."""

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from hypothesis.extra.numpy import arrays

from concordance import Merger
from concordance.merge.errors import OverBudget
from concordance.merge.limits import slack_of
from concordance.merge.rule import Rule
from tests.merge import specification
from tests.merge.cases import KINDS, some_nodes, support_of

NODES, BUDGET, QUESTIONS, RANK = 13, 4, 120, 30


def case(kind, seed=0):
    dice = np.random.default_rng([KINDS.index(kind), seed])
    calibration = support_of(kind, dice, NODES, QUESTIONS).astype(np.uint16)
    return dice, calibration, (calibration * dice.random(QUESTIONS) ** 2).astype(np.uint16)


def silence(dice):
    return some_nodes(dice, NODES, BUDGET)


def decide(rule, support, missing=()):
    return rule.judge(support, missing)[0]


@pytest.mark.parametrize("kind", KINDS)
def test_p6_the_rule_equals_brute_force_and_adds_only_precautions_to_the_plain_set(kind):
    dice, calibration, support = case(kind)
    rule, terms = Rule(calibration, budget=BUDGET, rank=RANK), (calibration, support, BUDGET, RANK)
    for _ in range(12):
        judged = rule.judge(support, missing := silence(dice))
        kept, plain = specification.served(*terms, missing), specification.keep(*terms, missing)
        assert np.array_equal(judged, (kept, plain))
        assert rule.exact
        assert kept[plain].all()


@settings(deadline=None, max_examples=200)
@given(st.data())
def test_p6_any_small_case_equals_brute_force(data):
    budget = data.draw(st.integers(0, 2))
    nodes, cap = data.draw(st.integers(3 * budget + 1, 9)), data.draw(st.integers(1, 1024))
    values = st.sampled_from([0, 1, cap - 1, cap, 1024]) | st.integers(0, 1024)
    calibration = data.draw(arrays(np.uint16, (nodes, 8), elements=values))
    support = np.hstack([calibration, data.draw(arrays(np.uint16, (nodes, 6), elements=values))])
    missing = data.draw(st.lists(st.integers(0, nodes - 1), max_size=budget, unique=True))
    rank = data.draw(st.integers(1, 8))
    rule = Rule(calibration, budget=budget, rank=rank, threads=1)
    expected = specification.served(calibration, support, budget, rank, missing)
    assert decide(rule, support, missing).tolist() == expected.tolist()


@pytest.mark.parametrize("kind", KINDS)
def test_p6_floors_contain_the_exact_set_and_claim_no_exactness(kind):
    dice, calibration, support = case(kind)
    rule = Rule(calibration, budget=BUDGET, rank=RANK, table=False)
    for _ in range(8):
        missing = silence(dice)
        exact = specification.served(calibration, support, BUDGET, RANK, missing)
        assert decide(rule, support, missing)[exact].all()
    assert not rule.exact


@pytest.mark.parametrize("cap", [1, 1 / 16])
@pytest.mark.parametrize("table", [False, True])
@pytest.mark.parametrize("kind", KINDS)
def test_p6_a_set_contains_the_honest_groups_whoever_is_missing(kind, table, cap):
    """That group is every honest node, with the replies that the missing ones would have sent."""
    dice, calibration, truth = case(kind)
    calibration, truth = (each.clip(max=int(1024 * cap)) for each in (calibration, truth))
    rule = Rule(calibration, budget=BUDGET, rank=RANK, table=table)
    for _ in range(30):
        honest = dice.permutation(NODES)[BUDGET:]
        sent = np.zeros_like(truth)
        sent[honest] = truth[honest]
        own, known = (e[honest].sum(axis=0) for e in (truth, calibration))
        assert (decide(rule, sent, silence(dice)))[own >= np.sort(known)[RANK - 1]].all()


def test_a_muted_node_that_is_missing_casts_no_vote():
    _, calibration, support = case("realistic")
    support //= 32
    rule = Rule(calibration // 32, budget=BUDGET, rank=RANK, muted=[0, 1])
    kept = specification.served(calibration[2:] // 32, support[2:], BUDGET, RANK)
    assert 0 < kept.sum() < QUESTIONS
    assert (decide(rule, support, [0, 1])).tolist() == kept.tolist()
    assert (decide(rule, support, [5])).all()


def test_p5_replicas_agree_on_any_threads():
    _, calibration, _ = case("realistic")
    one, many = (
        Rule(calibration, budget=BUDGET, rank=RANK, table=False, threads=each) for each in (1, 4)
    )
    plain = Merger(calibration, BUDGET, rank=RANK, table=False)
    assert one.checksum == many.checksum == plain.checksum


def test_p2_whole_votes_never_let_more_nodes_be_missing():
    _, calibration, support = case("uniform")
    with pytest.raises(OverBudget):
        decide(Rule(calibration, budget=BUDGET, rank=RANK), support, range(BUDGET + 1))


def test_the_slack_is_three_eighths_of_the_budget():
    assert [slack_of(budget) for budget in (0, 1, 2, 3, 4, 8, 12)] == [0, 0, 1, 1, 2, 3, 5]
