"""A calibration leaves out the nodes that hold its cutoffs down, and pays for that."""

from functools import cache
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from concordance.epoch.codec import decode_record
from concordance.epoch.dragging import Dragging
from concordance.epoch.record import Calibration
from concordance.epoch.rule import EpochRule, rank_in
from concordance.hub.calibration.report import report_on
from concordance.hub.muting import ramps
from concordance.hub.muting.terms import Mutes
from concordance.lab.liars.band import Band
from concordance.lab.simulation import SimulatedConsortium
from concordance.measure.support_table import SupportTable
from concordance.merge.rank import paid_rank
from concordance.merge.votes import votes
from tests.hub.made_up_epochs import CATALOGUE, COMMON, open_question, record_for
from tests.hub.muting import stage
from tests.hub.muting.test_ramps import BUDGET, CHOICES, LIARS, NODES, epoch, mean_size, scored

NOISE = 1.5
HONEST = [node for node in range(NODES) if node not in LIARS]


@cache
def calibrated(way):
    known = SupportTable.from_records(scored(noise=NOISE), NODES)
    return Band(f"flood:{way}", LIARS, known).calibrate(known).as_records()


@cache
def served(way):
    return epoch(calibrated(way))


@cache
def prize():
    """What these liars would get if nobody could be discounted."""
    with mock.patch.object(ramps, "with_discount", lambda _, chosen, *rest: chosen):
        return mean_size(epoch(calibrated("zero"))[1], LIARS, [0, 1], NOISE)


@pytest.mark.parametrize("way", ["zero", "ledge"])
def test_liars_that_lower_the_cutoffs_are_discounted(way):
    record, rule = served(way)
    assert set(map(str, LIARS)) <= set(record.discounted)
    assert mean_size(rule, LIARS, [0, 1], NOISE) < 0.85 * prize()


@pytest.mark.long
@pytest.mark.parametrize("way", ["rota", "scapegoat", "brink"])
def test_liars_that_know_of_the_discount_gain_nothing_by_it(way):
    assert mean_size(served(way)[1], LIARS, [0, 1], NOISE) < prize()


def test_hospitals_that_are_alike_are_not_discounted():
    assert not served("honest")[0].discounted


def test_p1_a_discount_is_paid_for_and_holds_if_the_wrong_nodes_were_left_out():
    """Other nodes lie, and hide every answer. The set contains that of those who remain."""
    record, rule = served("zero")
    sizes = {"nodes": NODES, "budget": BUDGET, "muted": 0, "parts": record.risk_parts}
    assert record.rank == paid_rank(2000, 0.05, discounted=len(record.discounted), **sizes)
    assert record.rank < paid_rank(2000, 0.05, **sizes)
    counted = [node for node in range(NODES) if str(node) not in record.discounted]
    hiding, rest = counted[:BUDGET], counted[BUDGET:]

    def total(each):
        return votes(np.frombuffer(each.answer_levels, np.uint8), record.ramp)[rest].sum()

    cutoff = sorted(map(total, calibrated("zero")))[record.rank - 1]
    owed = [each for each in scored(600, seed=1, noise=NOISE) if total(each) >= cutoff]
    assert len(owed) >= 0.95 * 600
    for each in owed:
        replies = [b"" if node in hiding else sent for node, sent in enumerate(each.replies)]
        assert each.asked.answer in dict(rule.decide(replies, CHOICES))


def test_p7_a_flooded_calibration_leaves_a_bound_that_other_liars_could_reach():
    """The hub can't tell those two cases apart, so no lower bound would hold."""
    rule = served("ledge")[1]
    assert rule.size_bound <= 1.1 * served("zero")[1].size_bound
    reached = mean_size(rule, HONEST[:BUDGET], HONEST[BUDGET:][:2], NOISE)
    assert 0.8 * rule.size_bound < reached < 1.05 * rule.size_bound


def test_a_discount_is_stored_and_reported():
    record, rule = served("zero")
    assert decode_record(record.stored) == record
    notes = report_on(record, Calibration(calibrated("zero")), rule, None).notes
    assert any(f"{', '.join(record.discounted)} are discounted" in each for each in notes)


def test_an_operators_cap_or_a_guide_leaves_every_vote_counted():
    assert not epoch(calibrated("zero"), cap=0.01, cap_is_fixed=True)[0].discounted
    assert not epoch(calibrated("zero"), guide="unused")[0].discounted


def test_a_stratum_still_counts_a_discounted_nodes_votes():
    dice = np.random.default_rng(0)
    answers = [*dice.integers(COMMON, size=400), *dice.integers(COMMON, len(CATALOGUE), size=150)]
    questions = tuple(open_question(dice, int(answer)) for answer in answers)
    calibration = Calibration(questions, catalogue=CATALOGUE)
    whole = record_for(calibration)
    less = replace(whole, discounted=tuple(each.name for each in whole.members[:2]))
    lists = [
        [rule.not_excluded(each.replies, []) for each in questions]
        for rule in (EpochRule(whole, calibration), EpochRule(less, calibration))
    ]
    assert lists[0] == lists[1]


def test_a_discount_takes_no_place_from_muting():
    labelled = stage.of_small_hospitals(stage.large_labelled, seed=0)
    lied = Band("flood:zero", stage.LIARS, labelled).calibrate(labelled)
    hub = stage.Stage(SimulatedConsortium(lied, stage.BUDGET))
    assert list(hub.record.discounted) == stage.LIAR_NAMES
    assert hub.holds_to_a_third_more(hub.band("flood"))
    hub.away = stage.LIARS[:1]
    for _ in range(8):
        hub.review(band=hub.band("flood"))
    assert not hub.muted
    hub.away = stage.HONEST[: stage.BUDGET]
    for _ in range(8):
        hub.review_all([])
    assert hub.muted == stage.HONEST_NAMES[: stage.BUDGET]
    assert 0 < hub.record.rank <= rank_in(hub.consortium.first, 2000)


@pytest.mark.parametrize("seed", range(5))
def test_nodes_that_withhold_least_of_all_are_found_if_they_hold_the_cutoff_down(seed):
    dice = np.random.default_rng(seed)
    answers = (dice.random((NODES, 2000)) > 0.02) * np.uint16(1024)
    answers[:, :40] = 0
    answers[LIARS] = 1024
    answers[np.ix_(LIARS, 40 + dice.permutation(1960)[:40])] = 0
    assert answers[LIARS].mean(axis=1).min() > answers[HONEST].mean(axis=1).max()
    assert Dragging(answers, 70).worst(BUDGET).tolist() == LIARS


def test_muting_a_discounted_node_costs_no_more_rank():
    record = served("zero")[0]
    mutes = Mutes().muting(record.discounted[:BUDGET], "operator", "", 0)
    assert mutes.applied_to(record, 2000).rank == record.rank
