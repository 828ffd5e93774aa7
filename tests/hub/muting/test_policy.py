"""What the live policy mutes and releases, and above all what it leaves alone."""

import math
import random
from collections import Counter

import numpy as np
import pytest
from msgspec.structs import replace

from concordance.hub.muting.evidence import BATCH, REVIEWS_REMEMBERED, Sampler
from concordance.hub.muting.policy import BACK_AFTER_S, DOWN_AFTER_S, TABLE_EVERY_S, TABLES_AT_ONCE
from concordance.hub.muting.proposal import CLEAR_SAVING
from concordance.hub.muting.terms import FIRST_TERM_S, Mutes
from concordance.lab.liars.band import Band
from concordance.lab.liars.flooding import Flood
from concordance.measure.support_table import SupportTable, levels_of
from tests.hub.muting.stage import (
    HONEST,
    HONEST_NAMES,
    LIAR_NAMES,
    NOT_ASKED,
    STALLING,
    Stage,
    any_saving,  # noqa: F401
    calibrated_on,
    each_setting,  # noqa: F401
    heldout,
    labelled,
    names,
    small_flood,  # noqa: F401
)
from tests.lab.made_up_scores import BUDGET, LIARS, NODES


@pytest.fixture
def stage():
    return Stage()


def test_a_flood_gets_exactly_the_liars_muted_in_a_derived_epoch(stage):
    parent = stage.record
    proposal = stage.review(band=stage.band("flood"))
    assert stage.muted == LIAR_NAMES
    assert {(each.cause, each.term_s) for each in proposal.draft.muted} == {
        ("swelling", FIRST_TERM_S)
    }
    assert proposal.draft.parent == parent.number
    assert proposal.draft.rank < parent.rank


@pytest.mark.usefixtures("small_flood")
def test_decoys_hide_no_liar_of_a_small_flood(stage):
    band = stage.band("feint")
    band.strategy = Flood(0.4, backs_answer=True, decoys=0.6)
    stage.review(stage.fresh(700), band)
    assert stage.muted == LIAR_NAMES


def test_liars_that_back_the_answer_are_found_by_how_they_aim_the_rest():
    stage = Stage(calibrated_on(Band("flood:zero", LIARS, labelled()).calibrate(labelled())))
    band = stage.band("flood")
    band.strategy = Flood(0.2, backs_answer=True)
    stage.review(stage.fresh(500), band)
    assert stage.muted == LIAR_NAMES


def test_honest_traffic_with_hot_and_hard_questions_mutes_nobody(stage):
    generator = np.random.default_rng(0)
    hardest = np.argsort(heldout().answer_support.sum(axis=0))
    for pool in (hardest, hardest[:20], hardest[:150]):
        for _ in range(8):
            stage.review(heldout().take(generator.choice(pool, 200)))
    assert stage.epochs_s == []


def test_a_handful_of_flooded_questions_mutes_nobody_however_often_they_are_asked(stage):
    band = stage.band("flood")
    for _ in range(10):
        stage.review(heldout().take(np.arange(200) % 8), band)
    assert stage.epochs_s == []


@pytest.mark.usefixtures("small_flood")
def test_a_flood_of_the_hot_questions_alone_is_seen(stage):
    band, hot = stage.band("flood"), heldout().take(np.arange(40) % 20)
    for _ in range(10):
        stage.review_all(stage.observe(stage.fresh(60)) + stage.observe(hot, band))
    assert stage.muted == LIAR_NAMES


def test_slow_traffic_adds_up(stage):
    band = stage.band("flood")
    for _ in range(40):
        stage.review(stage.fresh(2), band)
    assert stage.muted == LIAR_NAMES


def test_liars_that_behave_only_the_first_time_that_a_question_is_asked_are_muted(stage):
    asked = stage.fresh(200)
    assert stage.review(asked) is None
    stage.review(asked, stage.band("flood"))
    assert stage.muted == LIAR_NAMES


def test_callers_who_have_gone_quiet_hide_a_flood_only_for_a_while(stage):
    for caller in "abcde":
        stage.review(caller=caller)
    band = stage.band("flood")
    while not stage.muted and stage.now_s < REVIEWS_REMEMBERED + 10:
        stage.review(stage.fresh(4), band)
    assert stage.muted == LIAR_NAMES


@pytest.mark.parametrize("lie", ["flood:zero", "flood:sly", "back:veil", "solo:cliff"])
def test_liars_that_forecast_the_ramp_are_muted_or_gain_little(lie):
    stage = Stage(calibrated_on(Band(lie, LIARS, labelled()).calibrate(labelled())))
    stage.review(stage.fresh(200), band := stage.band(lie))
    assert stage.muted == LIAR_NAMES or (not stage.muted and stage.holds_to_a_third_more(band))


@pytest.mark.parametrize("lie", ["flood:zero", "flood:sly", "back:veil", "solo:cliff"])
def test_liars_that_prepared_the_calibration_are_muted(lie):
    stage = Stage(calibrated_on(Band(lie, LIARS, labelled(), next_cap=1 / 8).calibrate(labelled())))
    stage.review(stage.fresh(200), stage.band(lie))
    assert stage.muted == LIAR_NAMES


def test_a_node_earns_its_way_back_and_its_next_term_is_twice_as_long(stage):
    flood = stage.band("flood")
    for strikes, term_s in ((1, FIRST_TERM_S), (2, 2 * FIRST_TERM_S), (3, 4 * FIRST_TERM_S)):
        stage.review(band=flood)
        assert {(each.strikes, each.term_s) for each in stage.record.muted} == {(strikes, term_s)}
        stage.wait(term_s - 12)
        assert stage.review() is None
        stage.wait(12)
        stage.review()
        assert (stage.muted, stage.record.rank) == ([], stage.consortium.first.rank)
        assert names(stage.record.released) == LIAR_NAMES


def test_a_node_that_floods_on_while_muted_stays_muted(stage):
    flood = stage.band("flood")
    stage.review(band=flood)
    stage.wait(10 * FIRST_TERM_S)
    for _ in range(3):
        stage.review(band=flood)
    assert stage.muted == LIAR_NAMES
    assert len(stage.epochs_s) == 1


def test_old_evidence_does_not_mute_a_node_that_an_operator_let_back(stage):
    flood = stage.band("flood")
    stage.review(band=flood)
    stage.review(band=flood)
    stage.serve(Mutes.of(stage.record).releasing(LIAR_NAMES).applied_to(stage.record, 2000))
    assert stage.review(stage.fresh(5)) is None


def test_an_operators_muting_is_neither_replaced_nor_released(stage):
    stage.mute(HONEST_NAMES[:BUDGET], "operator")
    stage.review(band=stage.band("flood"))
    stage.wait(100 * FIRST_TERM_S)
    stage.review(stage.fresh(1000))
    assert stage.muted == HONEST_NAMES[:BUDGET]


def test_muted_liars_that_behave_perfectly_do_not_win_their_places_back():
    stage = Stage(calibrated_on(Band("hide", LIARS, labelled()).calibrate(labelled())))
    stage.mute(LIAR_NAMES, "swelling")
    stage.review(stage.fresh(500))
    assert stage.muted == LIAR_NAMES


def test_epochs_are_rationed_and_a_flood_in_between_is_remembered(stage):
    for _ in range(TABLES_AT_ONCE + 1):  # other hubs use up the allowance
        stage.serve(stage.record)
        stage.review(stage.fresh(1))
    spent_s = stage.now_s
    stage.review(band=stage.band("flood"))
    while not stage.muted and stage.now_s < spent_s + 2 * TABLE_EVERY_S:
        stage.review(stage.fresh(200))
    assert stage.muted == LIAR_NAMES
    assert stage.now_s - spent_s >= TABLE_EVERY_S - 1


@pytest.mark.usefixtures("any_saving")
def test_liars_that_take_turns_to_stall_a_few_questions_are_muted(stage):
    turn = np.arange(100) % 50
    slow = {node: np.where(turn == at, math.inf, 3) for at, node in enumerate(LIARS)}
    for _ in range(10):
        stage.review(slow=slow)
    assert stage.muted == LIAR_NAMES


def test_p2_nodes_that_are_paused_for_a_few_seconds_are_missing_and_not_muted(stage):
    for _ in range(2):  # until its heartbeats fail
        stage.review(slow=STALLING)
    stage.away = LIARS
    for _ in range(round(DOWN_AFTER_S)):
        stage.review(slow=dict.fromkeys(LIARS, NOT_ASKED))
    stage.away = ()
    for _ in range(10):
        stage.review()
    assert stage.epochs_s == []


def test_p2_a_few_stalled_questions_or_more_silence_than_the_budget_mute_nobody(stage):
    for _ in range(10):
        stage.review(stage.fresh(1), slow=STALLING)
    refused = Stage()
    for _ in range(10):
        refused.review(slow=dict.fromkeys(range(BUDGET + 1), math.inf))
    assert stage.epochs_s == refused.epochs_s == []


def test_random_stragglers_and_a_slow_network_mute_nobody(stage):
    generator = np.random.default_rng(0)
    for _ in range(10):
        stragglers = generator.integers(NODES, size=100)
        stage.review(
            slow={node: np.where(stragglers == node, 390, 20 + 10 * node) for node in range(NODES)}
        )
    assert stage.epochs_s == []


def test_far_nodes_that_lose_packets_mute_nobody(stage):
    for _ in range(10):
        far_ms = np.where(np.arange(100) % 20, 85, 185)
        stage.review(slow=dict.fromkeys(range(NODES), 48) | dict.fromkeys(LIARS, far_ms))
    assert stage.epochs_s == []


@pytest.mark.usefixtures("any_saving")
def test_epochs_that_only_add_to_a_muting_are_not_rationed(stage):
    for _ in range(TABLES_AT_ONCE - 1):  # other hubs use up all but one
        stage.serve(stage.record)
        stage.review(stage.fresh(1))
    for liar in LIARS:
        for _ in range(6):
            stage.review(slow={liar: math.inf})
    assert stage.muted == LIAR_NAMES


def test_replies_of_all_zeros_and_a_single_candidate_are_no_trouble(stage):
    asked = stage.fresh(100)
    single = [replace(each, candidates=each.candidates[:1]) for each in asked.questions]
    assert stage.review(SupportTable(asked.questions, np.full_like(asked.levels, 255))) is None
    assert stage.review(SupportTable(single, asked.levels[:, :, :1])) is None


def test_the_sample_is_bounded_and_late_questions_have_the_same_chance_as_early_ones():
    sampler, quarters = Sampler(random.Random(0)), Counter()
    for _ in range(20):
        for number in range(4000):
            sampler.offer("ward", number)
        batch = sampler.take()
        assert len(batch) == BATCH
        quarters.update(number // 1000 for number in batch)
    assert max(quarters.values()) < 1.15 * min(quarters.values())


def test_a_busy_caller_does_not_crowd_a_quiet_one_out_of_the_sample():
    sampler = Sampler(random.Random(0))
    for caller in ["busy"] * 10_000 + ["quiet"] * 20:
        sampler.offer(caller, caller)
    assert Counter(sampler.take()) == {"busy": BATCH - 20, "quiet": 20}


def test_nodes_that_keep_failing_questions_are_muted_until_they_stop(stage):
    for _ in range(6):
        stage.review(slow=STALLING)
    assert stage.muted == LIAR_NAMES
    assert {each.cause for each in stage.record.muted} == {"stalling"}
    stage.wait(FIRST_TERM_S)
    assert stage.review(slow=STALLING) is None
    for _ in range(round(BACK_AFTER_S)):
        stage.review(stage.fresh(10))
    assert stage.muted == []


def test_z4_a_node_that_replies_in_time_is_never_muted_for_its_pace(stage):
    for _ in range(20):
        stage.review(slow=dict.fromkeys(LIARS, 390))
    assert stage.epochs_s == []


def test_nodes_that_stay_down_are_set_aside_with_no_traffic_until_they_are_back(stage):
    stage.away = LIARS
    for _ in range(round(DOWN_AFTER_S) + 1):
        stage.review_all([])
    assert stage.muted == LIAR_NAMES
    stage.wait(10 * FIRST_TERM_S)
    assert stage.review_all([]) is None
    stage.away = LIARS[:1]
    stage.review_all([])
    assert stage.muted == LIAR_NAMES[:1]


def test_p2_a_hub_that_has_lost_more_nodes_than_the_budget_sets_none_aside(stage):
    stage.away = range(BUDGET + 1)
    for _ in range(20):
        stage.review_all([])
    stage.away = range(BUDGET)  # as they come back, one after another
    assert stage.review_all([]) is None
    assert stage.epochs_s == []


def test_liars_take_the_places_of_the_nodes_that_they_had_cut_off(stage):
    stage.mute(HONEST_NAMES[:BUDGET], "stalling")
    stage.review(band=stage.band("flood"))
    assert stage.muted == LIAR_NAMES


def test_no_node_that_is_still_silent_gives_up_its_place(stage):
    for _ in range(6):
        stage.review(slow=STALLING)
    for _ in range(5):
        stage.review(band=stage.band("flood", HONEST[:BUDGET]), slow=STALLING)
    assert (stage.muted, len(stage.epochs_s)) == (LIAR_NAMES, 1)


@pytest.mark.parametrize("flooding", [1, 2])
@pytest.mark.parametrize("oddity", ["silent on most", "junk", "flat"])
def test_z4_a_hospital_that_knows_little_is_not_muted_beside_liars(oddity, flooding):
    def with_an_odd_one(table):
        own, dice = table.support[:, HONEST[:1]], np.random.default_rng(0)
        own = {
            "silent on most": own * (dice.random((len(own), 1, 1)) < 0.1),
            "junk": dice.permuted(own, axis=2) * table.is_listed[:, None],
            "flat": table.is_listed[:, None] * 1024 // table.lengths[:, None, None],
        }[oddity]
        return table.with_rows(HONEST[:1], levels_of(own))

    stage = Stage(calibrated_on(with_an_odd_one(labelled())))
    stage.heldout = with_an_odd_one(heldout())
    for _ in range(8):
        stage.review(band=stage.band("flood", LIARS[:flooding]))
        assert set(stage.muted) <= set(LIAR_NAMES[:flooding])
    assert stage.muted or flooding == 1


@pytest.mark.parametrize("is_large", [False, True])
@pytest.mark.parametrize("count", range(1, BUDGET + 1))
def test_nodes_that_are_down_cost_a_table_only_if_muting_them_may_pay(count, is_large):
    stage, down = Stage(large=is_large), frozenset(HONEST[:count])
    reviews = (stage.policy.review(stage.record, [], at_s, down) for at_s in (0, DOWN_AFTER_S))
    proposed = [*reviews][-1]
    wanted = stage.policy._last
    assert stage.consortium.muted_in(wanted.draft) == down
    rules = stage.rule(stage.record), stage.rule(wanted.draft)
    sizes = ([max(len(rule.decide(*e)), 1) for e in wanted.questions] for rule in rules)
    saving, error = wanted.weighing.saving(*map(np.array, sizes))
    if saving - 3 * error > CLEAR_SAVING:
        assert proposed
    elif saving - 3 * error < 0:
        assert not proposed
