"""Absence can still follow the question, and a few slower plug-ins can still fall behind."""

import numpy as np
import pytest

from concordance.client.blocking import Client
from concordance.epoch.record import Calibration, CalibrationQuestion, ScoredQuestion
from concordance.epoch.rule import EpochRule
from concordance.lab.first_epoch import first_epoch
from concordance.merge.scaling import pack
from tests.clusters import calibrate, labelled
from tests.faults.scorers import FACTORY, script
from tests.hub.test_shedding import beside_a_flood_of_plug_ins

NODES, BUDGET, CANDIDATES = 13, 3, tuple(f"condition {number:02}" for number in range(20))


def question(dice):
    """Seven hospitals know the answer, some better than others. Returns the best three too."""
    weights, answer = dice.random((NODES, len(CANDIDATES))), int(dice.integers(len(CANDIDATES)))
    weights[dice.choice(NODES, 7, replace=False), answer] += dice.uniform(0.2, 1, 7) ** 3 * 10
    asked = CalibrationQuestion(question="why", candidates=CANDIDATES, answer=answer)
    best = np.argsort(weights[:, answer] / weights.sum(axis=1))[-BUDGET:].tolist()
    return ScoredQuestion(asked, tuple(pack(row.tolist()) for row in weights)), best


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="absent nodes get no vote")
def test_p1_sets_cover_when_the_best_informed_nodes_are_cut_off_for_each_question():
    dice = np.random.default_rng(0)
    calibration = Calibration(tuple(question(dice)[0] for _ in range(2_000)), ())
    rule, covered = EpochRule(first_epoch(calibration, BUDGET), calibration), 0
    for _ in range(2_000):
        scored, best = question(dice)
        replies = [None if seat in best else each for seat, each in enumerate(scored.replies)]
        covered += scored.asked.answer in dict(rule.decide(replies, len(CANDIDATES)))
    assert covered >= 0.95 * 2_000


@pytest.mark.long
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="doubts are kept only in memory")
def test_p6_a_node_that_a_question_crashed_is_unfinished_after_the_hub_restarts(make_cluster):
    cluster = make_cluster(hubs=1, scorer=FACTORY)
    calibrate(cluster, 300)
    name, asked = cluster.nodes[0], labelled(cluster)[0]
    script(cluster, name, only=[asked.question], crashes=True)
    with Client.from_profile(cluster.profile) as client:
        client.ask(asked.question, asked.candidates)
        cluster.restart("hub-0")
        assert name in client.ask(asked.question + ".", asked.candidates).unfinished


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="liars could pose as such nodes")
def test_a_flood_leaves_no_slower_plug_in_out_of_another_tokens_answers(monkeypatch):
    assert beside_a_flood_of_plug_ins(monkeypatch, slower=3) == {"whole": 30}
