"""Callers and liars that try to turn the muting policy against honest nodes, or to slip past it."""

import math

import numpy as np
import pytest
from msgspec.structs import replace

from concordance.hub.muting.evidence import REVIEWS_REMEMBERED, Weighing
from concordance.hub.muting.proposal import Proposal
from concordance.hub.muting.stalling import Holdups
from concordance.lab.liars.band import Band
from concordance.lab.liars.flooding import Flood
from concordance.measure.support_table import SupportTable, levels_of
from concordance.merge.binomial import binomial_at_most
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
)
from tests.lab.made_up_scores import BUDGET, LIARS, NODES


def reworded(table, round_number):
    """The same scores, under texts that were never asked before."""
    questions = [
        replace(asked, question=f"{asked.question} ({round_number}.{at})")
        for at, asked in enumerate(table.questions)
    ]
    return SupportTable(tuple(questions), table.levels)


def unlucky_for(stage, victims, asked):
    """Questions on which these honest nodes happen to back many runners-up."""
    return asked.with_rows(victims, stage.band("flood", victims).reply(asked).levels[:, victims])


@pytest.mark.parametrize("after_others", [False, True])
@pytest.mark.parametrize("distinct", [1, 30])
def test_one_reworded_question_or_a_burst_about_one_condition_mutes_nobody(distinct, after_others):
    stage = Stage()
    on_one_topic = heldout().take(np.flatnonzero(heldout().support.sum(axis=1).argmax(axis=1) == 0))
    easiest = np.argsort(-on_one_topic.answer_support.sum(axis=0))[:distinct]
    burst = unlucky_for(stage, HONEST[:BUDGET], on_one_topic.take(np.resize(easiest, 120)))
    if after_others:
        stage.review()
    for number in range(8):
        stage.review(reworded(burst, number))
    assert stage.epochs_s == []


def test_one_caller_among_several_mutes_nobody_however_much_it_asks():
    stage = Stage()
    for _ in range(8):
        hostile = unlucky_for(stage, HONEST[:BUDGET], stage.fresh(120))
        batch = stage.observe(hostile, slow={HONEST[0]: 390}, caller="hostile")
        for caller in ("ward", "clinic"):
            batch += stage.observe(stage.fresh(70), caller=caller)
        stage.review_all(batch)
    assert stage.epochs_s == []


def test_a_caller_who_asks_most_of_the_questions_mutes_nobody_if_another_disagrees():
    stage = Stage()
    stage.review(stage.fresh(70))
    for _ in range(8):
        stage.review(unlucky_for(stage, HONEST[:BUDGET], stage.fresh(110)), caller="hostile")
    assert stage.epochs_s == []


def test_a_staller_takes_a_place_from_honest_nodes_that_fill_them_all():
    stage = Stage()
    stage.mute(HONEST_NAMES[:BUDGET], "stalling")
    for _ in range(6):
        stage.review(slow={LIARS[0]: math.inf})
    assert LIAR_NAMES[0] in stage.muted


def test_no_muting_takes_the_smallest_cutoff_to_zero():
    """Some answers are known to only five nodes, three of which then fall silent."""
    support = labelled().support.copy()
    few = np.arange(0, len(support), 22)
    support[few[:, None], HONEST[2:], labelled().answers[few, None]] = 0
    support[few[:, None], [*LIARS, *HONEST[:2]], labelled().answers[few, None]] = 1000
    # The first fifth has no such answer, so an estimate made from that part alone is fooled.
    support[:400] = labelled().support[:400]
    stage = Stage(calibrated_on(SupportTable(labelled().questions, levels_of(support))))
    assert stage.consortium.rule(frozenset(LIARS)).smallest_cutoff == 0
    for _ in range(8):
        stage.review(slow=STALLING)
    assert stage.consortium.rule(stage.consortium.muted_in(stage.record)).smallest_cutoff > 0
    # Not even in a release, where sets are full already.
    draft, full = (
        stage.consortium.muting(frozenset(LIARS)),
        stage.rule(stage.consortium.muting(frozenset(LIARS))),
    )
    proposal = Proposal(draft, "", None, [stage.observe()[0].question], Weighing(np.ones(1)), 0)
    assert not proposal.is_borne_out(full, full)


@pytest.mark.parametrize("strength", [0.15, 1])
def test_liars_gain_nothing_by_knowing_which_questions_are_replayed(strength):
    """They behave on a fifth of the labelled questions, and hide the answer on the rest."""
    calibrated = Band("flood:zero", LIARS, labelled()).calibrate(labelled())
    calibrated.levels[:400] = labelled().levels[:400]
    stage = Stage(calibrated_on(calibrated))
    band = stage.band("flood")
    band.strategy = Flood(strength)
    for _ in range(5):
        stage.review(band=band)
    assert stage.muted == LIAR_NAMES or (strength < 1 and not stage.muted)
    assert stage.holds_to_a_third_more(band)


@pytest.mark.usefixtures("any_saving")
def test_a_staller_that_drops_out_for_a_tenth_of_each_second_is_muted():
    stage = Stage()
    for _ in range(6):
        stage.review(slow={LIARS[0]: np.where(np.arange(100) % 10, math.inf, NOT_ASKED)})
    assert stage.muted == LIAR_NAMES[:1]


def test_p1_the_rank_holds_for_every_group_that_a_muting_could_leave():
    stage = Stage()
    stage.review(band=stage.band("flood"))
    assert stage.muted == LIAR_NAMES
    questions = len(stage.consortium.calibration.cutoff)
    groups = sum(math.comb(NODES - BUDGET, muted) for muted in range(BUDGET + 1))
    assert groups * binomial_at_most(stage.record.rank - 1, questions, 0.05) <= 0.001


@pytest.mark.parametrize("share", [1, 0.01])
@pytest.mark.usefixtures("any_saving")
def test_liars_that_leave_questions_unfinished_are_muted(share):
    stage = Stage()
    for _ in range(12):
        waits_ms = np.where(np.arange(100) < 100 * share, math.inf, 3)
        stage.review(reworded(stage.fresh(100), stage.now_s), slow=dict.fromkeys(LIARS, waits_ms))
        stage.fresh(1)
        if stage.muted:
            break
    assert stage.muted == LIAR_NAMES


def test_a_node_that_stalls_little_more_than_its_peers_is_no_staller():
    stage = Stage()
    holdups, turn = Holdups(stage.record), np.arange(100)
    slow = {node: np.where(turn == node, np.inf, 3) for node in range(NODES)}
    slow |= {0: np.where(turn < 2, np.inf, 3), LIARS[0]: np.where(turn > 90, np.inf, 3)}
    for _ in range(10):
        holdups.add(stage.observe(slow=slow))
    assert holdups.silent() == LIARS[:1]


@pytest.mark.usefixtures("any_saving")
def test_liars_that_leave_only_one_topic_unfinished_are_muted():
    stage = Stage()
    for _ in range(6):
        asked = stage.fresh(100)
        waits_ms = np.where(asked.support.sum(axis=1).argmax(axis=1) == 0, math.inf, 3)
        stage.review(asked, slow=dict.fromkeys(LIARS, waits_ms))
    assert stage.muted == LIAR_NAMES


@pytest.mark.usefixtures("any_saving")
def test_slow_traffic_hides_no_liars_that_leave_one_question_in_twenty_unfinished():
    stage = Stage()
    for number in range(200):
        stage.review(stage.fresh(1), slow=None if number % 20 else STALLING)
    assert stage.muted == LIAR_NAMES


def test_one_poison_question_mutes_nobody_however_it_is_worded():
    stage = Stage()
    for number in range(10):
        poison = reworded(heldout().take([0] * 30), number)
        stage.review_all(stage.observe() + stage.observe(poison, slow=STALLING))
    assert stage.epochs_s == []


def test_a_hub_under_load_mutes_nobody_although_the_same_nodes_miss_the_deadline():
    stage = Stage()
    for _ in range(10):
        stage.review(slow=dict.fromkeys(HONEST, 300) | STALLING)
    assert stage.epochs_s == []


@pytest.mark.usefixtures("any_saving")
def test_short_pulses_of_stalling_add_up_however_far_apart_they_are():
    stage = Stage()
    for _ in range(3):
        for _ in range(2):
            stage.review(slow=STALLING)
        for _ in range(REVIEWS_REMEMBERED * (not stage.muted)):
            stage.review(stage.fresh(10))
    assert stage.muted == LIAR_NAMES


@pytest.mark.parametrize("after_others", [False, True])
def test_a_burst_on_one_topic_does_not_mute_its_slow_specialists(after_others):
    stage, topics = Stage(), heldout().support.sum(axis=1).argmax(axis=1)
    for _ in range(5 * after_others):
        stage.review()
    for _ in range(20):
        drawn = np.concatenate([np.flatnonzero(topics == 0), np.arange(20) + int(stage.now_s) * 20])
        waits_ms = np.where(topics[drawn] == 0, 300, 3)
        stage.review(heldout().take(drawn), slow=dict.fromkeys(HONEST[:3], waits_ms))
    assert stage.epochs_s == []


def test_a_refused_muting_is_tried_again_only_later_or_once_sets_have_grown():
    stage, proposed_s = Stage(), []
    band = stage.band("flood")
    for now_s in range(0, 1000, 20):
        band.strategy = Flood(0.45 if now_s < 800 else 1)
        batch = [
            each.decided_by(stage.rule(stage.record))
            for each in stage.observe(stage.fresh(512), band)
        ]
        if stage.policy.review(stage.record, batch, now_s):
            proposed_s.append(now_s)
            stage.policy.withdraw(True, now_s)
    assert proposed_s[:3] == [0, 300, 600]
    assert 800 <= proposed_s[3] < 900


def test_z4_a_node_that_is_often_paused_is_not_muted():
    stage = Stage()
    paused = np.array([300] + [NOT_ASKED] * 59 + [3] * 40)  # it holds a question, and is then away
    for _ in range(30):
        stage.review(reworded(stage.fresh(100), stage.now_s), slow={HONEST[0]: paused})
        stage.fresh(1)
    assert stage.muted == []


def test_liars_that_keep_coming_and_going_together_are_muted():
    stage = Stage()
    for _ in range(15):
        stage.review(slow=dict.fromkeys(LIARS, np.where(np.arange(100) % 2, 3, NOT_ASKED)))
    assert stage.muted == LIAR_NAMES


def test_a_flood_and_a_silent_liar_do_not_shield_each_other(monkeypatch):
    """The labelled questions were flooded, so no whole vote seems to cost anything on them."""
    stage = Stage(calibrated_on(Band("flood:zero", LIARS, labelled()).calibrate(labelled())))
    monkeypatch.setattr(stage.policy, "_setting_aside", lambda *_: ())
    stage.away = LIARS[:1]
    for _ in range(10):
        stage.review(band=stage.band("flood", LIARS[1:]), slow={LIARS[0]: NOT_ASKED})
    assert stage.muted == LIAR_NAMES
