"""The rule on raw replies, as a hub and an epoch use it."""

import numpy as np
import pytest

from concordance import ConcordanceError
from concordance.epoch.labelled_sample import levels_for_answers
from concordance.epoch.record import (
    Calibration,
    CalibrationQuestion,
    EpochRecord,
    Member,
    Mute,
    ScoredQuestion,
)
from concordance.epoch.rule import EpochRule
from concordance.measure.support_table import levels_of
from concordance.merge.errors import OverBudget
from concordance.merge.levels import chance_of, reply_of
from concordance.merge.ramps import capped, sloped
from concordance.merge.rule import Rule
from concordance.merge.votes import CERTAIN, votes
from tests.merge import specification
from tests.merge.cases import some_nodes

NODES, BUDGET, CANDIDATES, RANK = 10, 3, 8, 12


def scores(dice, questions):
    """(questions, nodes, candidates), where candidate 0 is the answer."""
    shares = dice.dirichlet([1.0] + [0.5] * (CANDIDATES - 1), (questions, NODES))
    return levels_of((16 * shares).astype(np.uint16) * 64)


def replies_of(support, missing=()):
    return tuple(
        None if node in missing else reply_of(enumerate(row)) for node, row in enumerate(support)
    )


def epoch_of(calibration, muted, slope):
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
        slope=slope,
        muted=tuple(Mute(f"node-{node}", "down", "", 0, None) for node in muted),
        calibration_digest=b"",
    )
    return record, Calibration(cutoff)


@pytest.mark.parametrize("slope", [(), sloped(20, 8), sloped(24, 32)])
@pytest.mark.parametrize("muted", [[], [2], [0, 1, 4, 5, 8, 9]])
def test_p5_an_epochs_rule_equals_brute_force_on_the_unmuted_nodes(muted, slope):
    dice = np.random.default_rng([len(muted), len(slope)])
    calibration = scores(dice, 100)
    rule = EpochRule(*epoch_of(calibration, muted, slope))
    unmuted = [node for node in range(NODES) if node not in muted]
    table = [*(slope or capped(1)), 0]
    answers = np.take(table, calibration, mode="clip")[:, unmuted, 0].T
    for support in scores(dice, 20):
        missing = some_nodes(dice, len(unmuted), BUDGET)
        live = np.take(table, support, mode="clip")[unmuted]
        kept = specification.served(answers, live, BUDGET, RANK, missing)
        plain = specification.keep(answers, live, BUDGET, RANK, missing)
        live = np.array([[chance_of(e, CERTAIN) for e in row] for row in support[unmuted].tolist()])
        live[missing] = 0
        assured = np.sort(live, axis=0)[: len(unmuted) - BUDGET].sum(axis=0).tolist()
        order = sorted(
            np.flatnonzero(kept).tolist(), key=lambda at: (not plain[at], -assured[at], at)
        )
        replies = replies_of(support, [unmuted[node] for node in missing] + muted[:2])
        assert rule.decide(replies, CANDIDATES) == [(index, assured[index]) for index in order]


def test_silence_at_calibration_is_zero_support():
    asked, reply = CalibrationQuestion("", tuple("ab"), 1), reply_of([(0, 16), (1, 8)])
    whole = [ScoredQuestion(asked, each) for each in ((reply, None), (b"", reply))]
    for cases in (whole, [each.trimmed() for each in whole]):
        cast = votes(levels_for_answers([*cases, cases[0].without([0])]), capped(1))
        assert cast.tolist() == [[512, 0, 0], [0, 512, 0]]


@pytest.fixture(scope="module")
def rule():
    return Rule(np.full((NODES, 20), 100, np.uint16), budget=BUDGET, rank=1)


def test_p2_more_missing_than_the_budget_is_refused(rule):
    with pytest.raises(OverBudget):
        rule.judge(np.zeros((NODES, 2), np.uint16), range(4))


def test_the_set_may_be_empty(rule):
    assert not np.any(rule.judge(np.zeros((NODES, 2), np.uint16)))


@pytest.mark.parametrize("reply", [bytes(2), b"\xff" * 4, "text"])
def test_an_unchecked_reply_is_an_error_and_never_a_set(reply):
    rule = EpochRule(*epoch_of(scores(np.random.default_rng(0), 20), (), ()))
    with pytest.raises(ValueError, match="not replies"):
        rule.decide([reply] + [b""] * 9, 2)


def test_muting_must_leave_more_nodes_than_the_budget():
    with pytest.raises(ConcordanceError, match="at least 4 unmuted"):
        Rule(np.ones((NODES, 20), np.uint16), budget=BUDGET, rank=1, muted=range(7))
