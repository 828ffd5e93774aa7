"""The muting policy where every hospital knows every question, so that the chosen cap holds."""

import math

import numpy as np
import pytest

from concordance.hub.muting.evidence import Weighing
from concordance.hub.muting.proposal import Proposal
from concordance.lab.liars.band import Band
from concordance.lab.liars.flooding import Flood
from concordance.lab.simulation import SimulatedConsortium
from tests.hub.muting.stage import (
    HONEST,
    LIAR_NAMES,
    Stage,
    labelled,
    large_labelled,
)
from tests.lab.made_up_scores import BUDGET, LIARS


def test_suspects_are_not_muted_for_less_than_a_clear_saving(monkeypatch):
    def muted(strength):
        stage = Stage(SimulatedConsortium(large_labelled(), BUDGET, cap=1), large=True)
        band = stage.band("flood")
        band.strategy = Flood(strength, backs_answer=True, decoys=0.6)
        stage.review(stage.fresh(700), band)
        return stage.muted

    assert (muted(0.36), muted(0.4)) == ([], LIAR_NAMES)  # the second saves 27%
    monkeypatch.setattr("concordance.hub.muting.proposal.CLEAR_SAVING", 0.04)
    assert muted(0.36)  # so the first had a suspect


@pytest.mark.parametrize("wait_ms", [math.inf, 340])
def test_p7_where_the_cap_holds_stallers_cost_no_epoch(wait_ms):
    stage = Stage(large=True)
    assert stage.rule(stage.record).useful_bound < 8
    for _ in range(10):
        stage.review(slow=dict.fromkeys(LIARS[:2], wait_ms))
    assert stage.epochs_s == []


def test_p7_no_muting_raises_the_bound(monkeypatch):
    stage = Stage(large=True)
    framed = stage.consortium.muting(frozenset(HONEST[:BUDGET]))
    before, after = stage.rule(stage.record), stage.rule(framed)
    seen = [each.question.without(HONEST[:BUDGET]) for each in stage.observe()]
    proposal = Proposal(framed, "", "stalling", seen, Weighing(np.ones(len(seen))), 0)
    assert before.size_bound < after.size_bound
    monkeypatch.setattr("concordance.hub.muting.proposal.CLEAR_SAVING", -math.inf)
    assert not proposal.is_borne_out(before, after)
    assert proposal.is_borne_out(after, before)


@pytest.mark.parametrize("large", [False, True])
@pytest.mark.parametrize(
    "lie", ["flood", "flood:zero", "flood:sly", "flood:steer", "back:veil", "solo:cliff", "frame"]
)
def test_p7_cap_and_muting_together_leave_liars_a_quarter_more_than_muting_them(lie, large):
    known = large_labelled() if large else labelled()
    stage = Stage(SimulatedConsortium(Band(lie, LIARS, known).calibrate(known), BUDGET), large)
    for _ in range(5):
        stage.review(band=stage.band(lie))
    rule = stage.rule(stage.record)
    size = stage.heldout.set_sizes(
        stage.band(lie).reply(stage.heldout).kept_by(rule.table, stage.record.ramp)
    ).mean()
    assert stage.muted in ([], LIAR_NAMES)
    assert size <= rule.size_bound
    assert size <= 1.25 * stage.consortium.mean_size(stage.heldout, frozenset(LIARS))


def test_a_node_that_stays_down_is_left_alone_where_its_whole_vote_costs_little():
    stage = Stage(large=True)
    stage.away = HONEST[:1]
    for _ in range(20):
        stage.review_all([])
    assert stage.epochs_s == []
