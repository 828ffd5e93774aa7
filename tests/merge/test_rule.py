"""The rule on raw replies, as a hub and an epoch use it."""

import numpy as np
import pytest

from concordance import ConcordanceError
from concordance.epoch.record import (
    Calibration,
    CalibrationQuestion,
    EpochRecord,
    Member,
    Mute,
    ScoredQuestion,
)
from concordance.epoch.rule import EpochRule
from concordance.merge.errors import OverBudget
from concordance.merge.rule import Rule, answer_support
from concordance.merge.sharpening import sharpen
from tests.merge import specification
from tests.merge.cases import some_nodes

NODES, BUDGET, CANDIDATES, RANK = 10, 3, 8, 12


def scores(dice, questions):
    """(questions, nodes, candidates), where candidate 0 is the answer."""
    shares = dice.dirichlet([1.0] + [0.5] * (CANDIDATES - 1), (questions, NODES))
    return (16 * shares).astype(np.uint16) * 64


def replies_of(support, missing=()):
    return tuple(None if node in missing else row.tobytes() for node, row in enumerate(support))


def epoch_of(calibration, muted, power):
    asked = CalibrationQuestion("", tuple("abcdefgh"), 0)
    cutoff = tuple(ScoredQuestion(asked, replies_of(support)) for support in calibration)
    record = EpochRecord(
        number=1,
        parent=0,
        members=tuple(Member(f"node-{node}", "") for node in range(NODES)),
        budget=BUDGET,
        alpha=0.05,
        rank=RANK,
        deadline_ms=400,
        power=power,
        muted=tuple(Mute(f"node-{node}", "operator", "", 0, None) for node in muted),
        calibration_digest=b"",
    )
    return record, Calibration(cutoff, ())


@pytest.mark.parametrize("power", [1, 2, 4])
@pytest.mark.parametrize("muted", [[], [2], [0, 1, 4, 5, 8, 9]])
def test_p5_an_epochs_rule_equals_brute_force_on_the_unmuted_nodes(muted, power):
    dice = np.random.default_rng([len(muted), power])
    calibration = scores(dice, 100)
    rule = EpochRule(*epoch_of(calibration, muted, power))
    unmuted = [node for node in range(NODES) if node not in muted]
    answers = sharpen(calibration, power)[:, unmuted, 0].T
    for support in scores(dice, 20):
        missing = some_nodes(dice, len(unmuted), BUDGET)
        live = sharpen(support, power)[unmuted]
        kept = specification.served(answers, live, BUDGET, RANK, missing)
        plain = specification.keep(answers, live, BUDGET, RANK, missing)
        live[missing] = 0
        assured = np.sort(live, axis=0)[: len(unmuted) - BUDGET].sum(axis=0).tolist()
        order = sorted(
            np.flatnonzero(kept).tolist(), key=lambda at: (not plain[at], -assured[at], at)
        )
        replies = replies_of(support, [unmuted[node] for node in missing] + muted[:2])
        assert rule.decide(replies, CANDIDATES) == [(index, assured[index]) for index in order]


def test_silence_at_calibration_is_zero_support():
    three, two = np.array([1, 2, 3], "<u2").tobytes(), np.array([4, 5], "<u2").tobytes()
    support = answer_support([[three, None], [None, None], [None, two]], [2, 0, 0], power=1)
    assert support.tolist() == [[3, 0, 0], [0, 0, 4]]


@pytest.fixture(scope="module")
def rule():
    return Rule(np.full((NODES, 20), 100, np.uint16), budget=BUDGET, rank=1)


def test_p2_more_missing_than_the_budget_is_refused(rule):
    with pytest.raises(OverBudget):
        rule.decide([None] * 4 + [bytes(4)] * 6, 2)


def test_the_set_may_be_empty(rule):
    assert rule.decide([bytes(4)] * NODES, 2) == []


@pytest.mark.parametrize("reply", [bytes(3), bytes(6), b"\xff" * 4, "text"])
def test_an_unchecked_reply_is_an_error_and_never_a_set(rule, reply):
    with pytest.raises(ValueError, match="a reply"):
        rule.decide([reply] + [bytes(4)] * 9, 2)


def test_muting_must_leave_more_nodes_than_the_budget():
    with pytest.raises(ConcordanceError, match="at least 4 unmuted"):
        Rule(np.ones((NODES, 20), np.uint16), budget=BUDGET, rank=1, muted=range(7))
