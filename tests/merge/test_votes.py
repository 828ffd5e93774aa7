"""Ramps, and the rule on the votes that they give."""

import numpy as np
import pytest

from concordance import ConcordanceError
from concordance.hub.muting.ramps import choices
from concordance.merge.levels import FULL_REACH, SILENT, UNNAMED
from concordance.merge.ramps import capped, sloped, whole_from
from concordance.merge.rule import Rule
from concordance.merge.votes import votes
from tests.merge.cases import KINDS
from tests.merge.test_silence import BUDGET, NODES, QUESTIONS, RANK, case


def test_every_ramp_falls_from_a_whole_vote_and_ends_with_its_last():
    for ramp in [capped(1 / 1024), *(slope or capped(cap) for cap, slope, _ in choices(2000))]:
        assert list(ramp) == sorted(ramp, reverse=True)
        assert ramp[0] == 1024 and ramp[-1] > 0 and len(ramp) <= FULL_REACH
        assert not votes(np.array([len(ramp), SILENT, UNNAMED], np.uint8), ramp).any()


def test_a_cap_gives_votes_in_proportion_and_a_slope_by_level():
    assert capped(1 / 4)[:41:8] == (1024, 1024, 1024, 512, 256, 128)
    assert sloped(18, 4)[15:] == (1024, 1024, 768, 512, 256)
    assert whole_from(capped(1 / 4)) == whole_from(sloped(18, 4)) == 1 / 4


@pytest.mark.parametrize("cap", [0, 0.0009, 1.01, float("nan")])
def test_a_cap_that_is_no_share_of_a_unit_is_refused(cap):
    with pytest.raises(ConcordanceError, match="the cap must be"):
        capped(cap)


@pytest.mark.parametrize("table", [False, True])
@pytest.mark.parametrize("kind", KINDS)
def test_p7_no_reply_or_stall_does_more_than_a_vote_for_everything(kind, table):
    dice, calibration, truth = case(kind)
    rule = Rule(calibration, budget=BUDGET, rank=RANK, table=table)
    for _ in range(10):
        *liars, absent = dice.permutation(NODES)[: dice.integers(2, 5)].tolist()
        worst, sent = truth.copy(), truth.copy()
        worst[liars], sent[liars] = 1024, dice.choice([0, 100, 307, 1024], (len(liars), QUESTIONS))
        bound, _ = rule.judge(worst, [absent])
        worst[absent] = 1024
        assert bound.tolist() == rule.keeps(worst).tolist()
        assert bound[rule.judge(sent, [absent, *liars[: dice.integers(len(liars) + 1)]])[0]].all()


def test_p7_any_number_of_candidates_is_decided_as_a_few_are():
    _, calibration, support = case("realistic")
    rule = Rule(calibration, budget=BUDGET, rank=RANK, table=False)
    few = rule.keeps(support)
    assert 0 < few.sum() < len(few)
    assert rule.keeps(np.tile(support, 150)).tolist() == few.tolist() * 150
