"""The rule with spare places, and with absent, unfinished and quarantined nodes."""

import numpy as np
import pytest

from concordance import ConcordanceError, Merger
from concordance.merge.errors import OverBudget
from concordance.merge.limits import default_spare
from concordance.merge.rule import Rule
from concordance.merge.sharpening import sharpen
from tests.merge import specification
from tests.merge.cases import KINDS, some_nodes, support_of

NODES, BUDGET, QUESTIONS, RANK = 13, 4, 120, 30


def case(kind, seed=0):
    dice = np.random.default_rng([KINDS.index(kind), seed])
    calibration = support_of(kind, dice, NODES, QUESTIONS).astype(np.uint16)
    return dice, calibration, (calibration * dice.random(QUESTIONS) ** 2).astype(np.uint16)


def silence(dice):
    """Some absent, unfinished and quarantined nodes, at most the budget in all."""
    missing = np.array(some_nodes(dice, NODES, BUDGET), int)
    kinds = dice.choice(3, len(missing), p=[0.65, 0.2, 0.15])
    return [missing[kinds == kind].tolist() for kind in range(3)]


def decide(rule, support, absent=(), unfinished=(), quarantined=()):
    missing = [*absent, *unfinished, *quarantined]
    replies = [None if node in missing else row.tobytes() for node, row in enumerate(support)]
    return rule.decision(replies, support.shape[1], unfinished, quarantined)


def mask(decision):
    return np.isin(np.arange(QUESTIONS), [index for index, _ in decision.kept])


@pytest.mark.parametrize("spare", [1, 2, 4])  # with 4, one depth also serves the one before it
@pytest.mark.parametrize("kind", KINDS)
def test_p6_the_rule_equals_brute_force_and_contains_the_plain_set(kind, spare):
    dice, calibration, support = case(kind, spare)
    rule = Rule(calibration, budget=BUDGET, rank=RANK, spare=spare)
    plain, given = Merger(calibration, BUDGET, rank=RANK), (calibration, support, BUDGET, RANK)
    for _ in range(8):
        absent, unfinished, quarantined = silence(dice)
        decision = decide(rule, support, absent, unfinished, quarantined)
        kept = specification.keep_with_spare(*given, spare, absent, unfinished, quarantined)
        without = specification.keep_with_spare(*given, spare, absent, [], unfinished + quarantined)
        assert mask(decision).tolist() == kept.tolist()
        assert decision.exact
        assert decision.precautions == set(np.flatnonzero(kept & ~without))
        assert without[plain.keep(support, absent + unfinished + quarantined)].all()
        assert kept[without].all()


@pytest.mark.parametrize("kind", KINDS)
def test_p6_floors_contain_the_exact_set_and_claim_exactness_only_where_it_holds(kind):
    dice, calibration, support = case(kind)
    rule = Rule(calibration, budget=BUDGET, rank=RANK, spare=2, table=False)
    equal = proved = 0
    for _ in range(8):
        statuses = silence(dice)
        exact = specification.keep_with_spare(calibration, support, BUDGET, RANK, 2, *statuses)
        for column, truly_kept in enumerate(exact):
            decision = decide(rule, support[:, [column]], *statuses)
            assert bool(decision.kept) >= truly_kept
            assert not decision.exact or bool(decision.kept) == truly_kept
            equal += truly_kept
            proved += truly_kept and decision.exact
    assert proved >= 0.9 * equal > 0


@pytest.mark.parametrize("strict", [False, True])
@pytest.mark.parametrize("table", [False, True])
@pytest.mark.parametrize("kind", KINDS)
def test_p6_a_set_contains_the_honest_groups_whatever_the_tolerated_liars_send(kind, table, strict):
    dice, calibration, truth = case(kind)
    rule = Rule(calibration, budget=BUDGET, rank=RANK, spare=2, table=table, strict=strict)
    for _ in range(30):
        absent, unfinished, quarantined = silence(dice)
        tolerated = decide(rule, truth, absent, unfinished, quarantined).liars_tolerated
        left_out = quarantined + ([] if strict else absent)
        assert tolerated == BUDGET + min(2, len(left_out) - len(quarantined)) - len(left_out)
        honest = dice.permutation(np.delete(np.arange(NODES), left_out))[tolerated:]
        sent = np.zeros_like(truth)
        sent[honest] = truth[honest]
        own = truth[honest].sum(axis=0) >= np.sort(calibration[honest].sum(axis=0))[RANK - 1]
        assert mask(decide(rule, sent, absent, unfinished, quarantined))[own].all()


@pytest.mark.parametrize("strict", [False, True])
def test_without_spare_places_every_kind_of_silence_is_the_plain_rules(strict):
    dice, calibration, support = case("realistic")
    rule = Rule(calibration, budget=BUDGET, rank=RANK, strict=strict)
    for _ in range(10):
        statuses = silence(dice)
        missing = [node for nodes in statuses for node in nodes]
        decision = decide(rule, support, *statuses)
        kept = specification.keep(calibration, support, BUDGET, RANK, missing, strict)
        assert mask(decision).tolist() == kept.tolist()
        assert decision.liars_tolerated == BUDGET - len(missing)


def test_the_unit_is_added_after_sharpening_and_muted_nodes_take_no_place():
    _, calibration, support = case("realistic")
    support //= 8
    rule = Rule(calibration // 32, budget=BUDGET, rank=RANK, spare=2, power=2, muted=[0, 1])
    given = (calibration[2:] // 32, sharpen(support, 2)[2:], BUDGET, RANK, 2)
    kept = specification.keep_with_spare(*given, [3], [], [])
    assert 0 < kept.sum() < QUESTIONS
    assert mask(decide(rule, support, [0, 5], [1])).tolist() == kept.tolist()
    assert mask(decide(rule, support, [], [5])).all()  # a sharpened unit would be 8, and not 1024


def test_p5_replicas_agree_on_any_threads_and_spare_places_change_the_checksum():
    _, calibration, _ = case("realistic")
    one, many, plain = (
        Rule(calibration, budget=BUDGET, rank=RANK, spare=spare, table=False, threads=threads)
        for spare, threads in ((3, 1), (3, 4), (0, 1))
    )
    assert one.checksum == many.checksum != plain.checksum
    assert plain.checksum == Merger(calibration, BUDGET, rank=RANK, table=False).checksum


def test_p2_spare_places_never_let_more_nodes_be_missing():
    _, calibration, support = case("uniform")
    with pytest.raises(OverBudget):
        decide(Rule(calibration, budget=BUDGET, rank=RANK, spare=2), support, [0, 1, 2], [3, 4])


@pytest.mark.parametrize(
    ("settings", "reason"),
    [
        ({"spare": -1}, "from 0"),
        ({"spare": 5}, "from 0"),
        ({"spare": 2, "muted": range(7)}, "7 un"),
    ],
)
def test_impossible_spare_places_are_refused(settings, reason):
    with pytest.raises(ConcordanceError, match=reason):
        Rule(case("uniform")[1], budget=BUDGET, rank=RANK, **settings)


def test_the_default_is_three_eighths_of_the_budget():
    assert [default_spare(budget) for budget in (0, 1, 2, 3, 4, 8, 12)] == [0, 0, 1, 1, 2, 3, 5]
