"""The choice of ramp, its price in the rank, and the bound on sizes that it gives."""

import math
from fractions import Fraction
from functools import cache

import numpy as np
import pytest
from msgspec.structs import replace

from concordance.epoch.record import Calibration, CalibrationQuestion, Member, ScoredQuestion
from concordance.epoch.rule import EpochRule, rank_in
from concordance.epoch.suspension import with_suspended
from concordance.hub.muting import forecast, ramps
from concordance.hub.muting.estimate import Estimate
from concordance.hub.muting.ramps import fewest_to_choose
from concordance.hub.muting.tuning import tuned
from concordance.lab.first_epoch import first_epoch
from concordance.lab.liars.band import Band
from concordance.lab.liars.calibrating import Cliff, Steer
from concordance.measure.support_table import SupportTable, levels_of
from concordance.wire.catalogue import Catalogue
from tests.hub.made_up_epochs import CATALOGUE, COMMON, open_question, record_for
from tests.lab.made_up_scores import CATALOGUE as OPEN_CATALOGUE
from tests.lab.made_up_scores import made_up_open
from tests.replies import giving, pack, support_in

NODES, BUDGET, CHOICES, LIARS = 20, 4, 60, [2, 7, 11, 16]


@cache
def scored(count=2000, seed=0, noise=0.5, choices=CHOICES):
    """Hospitals that mostly agree on each candidate's chance, which the answer is drawn from."""
    dice, questions = np.random.default_rng(seed), []
    for number in range(count):
        levels = dice.normal(0, 3.5, choices)
        answer = int(np.argmax(levels + dice.gumbel(size=choices)))
        asked = CalibrationQuestion(f"case {number}", tuple(map(str, range(choices))), answer)
        weights = np.exp(levels + dice.normal(0, noise, (NODES, choices)))
        questions.append(ScoredQuestion(asked, tuple(map(pack, weights))))
    return tuple(questions)


def epoch(questions, **changes):
    calibration = Calibration(questions)
    members = tuple(Member(str(node), "") for node in range(NODES))
    outline = record_for(calibration, members=members, budget=BUDGET, **changes)
    record, _ = tuned(outline, calibration, (), None, 0)
    return record, EpochRule(record, calibration)


def mean_size(rule, liars=(), absent=(), noise=0.5):
    everything = giving([1024] * CHOICES)

    def size(each):
        replies = [everything if node in liars else sent for node, sent in enumerate(each.replies)]
        return len(
            rule.decide([None if n in absent else e for n, e in enumerate(replies)], CHOICES)
        )

    return np.mean([size(each) for each in scored(600, seed=1, noise=noise)])


def test_p7_the_chosen_ramp_costs_little_and_keeps_liars_under_the_bound():
    (record, capped), (_, plain) = epoch(scored()), epoch(scored(), cap_is_fixed=True)
    assert record.whole_from < 1
    assert mean_size(capped) <= 1.3 * mean_size(plain)
    assert mean_size(plain, LIARS) == plain.size_bound == CHOICES
    assert 0.85 * capped.size_bound < mean_size(capped, LIARS, [0]) < 1.05 * capped.size_bound
    assert capped.size_bound < 2 * mean_size(capped)


def test_a_calibration_during_a_suspension_costs_nothing_once_the_members_are_back():
    usual, _ = epoch(cases := scored(900))
    meanwhile, _ = epoch(cases, suspended=tuple("0123456"))
    assert 0 < meanwhile.rank < usual.rank
    assert with_suspended(meanwhile, (), len(cases)) == replace(usual, parent=0)


@pytest.mark.parametrize("given", [0, 8, 16, 64])
def test_liars_that_make_low_caps_look_costly_do_not_escape_them(given):
    def lie(each):
        honest = np.array([support_in(reply, CHOICES) for reply in each.replies])
        reach = honest.clip(max=given).sum(axis=0, dtype=int)
        reach[reach > 0.7 * NODES * given] = reach[each.asked.answer] = -1
        sent = np.zeros(CHOICES, "<u2")
        sent[np.argsort(-reach)[:16]] = given
        replies = [giving(sent) if n in LIARS else e for n, e in enumerate(each.replies)]
        return ScoredQuestion(each.asked, tuple(replies))

    _, rule = epoch(tuple(map(lie, scored())))
    assert mean_size(rule, LIARS, [0]) < 3 * mean_size(epoch(scored())[1])


@pytest.mark.parametrize("way", [Steer(24, 0.6), Steer(16, 1, Cliff())], ids=["steer", "cliff"])
def test_p7_liars_that_do_not_stand_out_escape_neither_the_cap_nor_its_bound(way):
    questions = scored(noise=1.8)
    known, (_, usual) = SupportTable.from_records(questions, NODES), epoch(questions)
    band = Band("flood", LIARS, known, calibration=way)
    _, rule = epoch(band.calibrate(known).as_records())
    assert mean_size(rule, LIARS, [0], noise=1.8) < 1.05 * min(usual.size_bound, rule.size_bound)


@pytest.mark.parametrize("way", ["brink", "scapegoat"])
def test_p7_liars_that_take_every_bound_past_half_of_a_list_do_not_get_it_all(way):
    known = SupportTable.from_records(scored(noise=2.6, choices=20), NODES)
    _, rule = epoch(Band(f"flood:{way}", LIARS, known).calibrate(known).as_records())
    everything, later = giving([1024] * 20), scored(600, seed=1, noise=2.6, choices=20)
    sent = ([everything if n in LIARS else e for n, e in enumerate(q.replies)] for q in later)
    assert np.mean([len(rule.decide([None, *each[1:]], 20)) for each in sent]) < 14


def test_p7_a_cutoff_that_hides_from_every_estimate_does_not_steer_the_choice(monkeypatch):
    """Each estimate is as if the liars were not there, and smaller still."""
    known = SupportTable.from_records(scored(), NODES)
    questions = Band("flood:zero", LIARS, known).calibrate(known).as_records()
    _, usual = epoch(questions)
    keeps = Estimate.keeps

    def fooled(estimate, support):
        return keeps(estimate, support * (support < 1024))

    monkeypatch.setattr(Estimate, "keeps", fooled)
    assert epoch(questions)[1].size_bound <= 1.05 * usual.size_bound < CHOICES / 2


def test_where_one_whole_vote_fills_every_set_the_calm_size_decides():
    """Each hospital knows of about a third of the questions."""
    table = SupportTable.from_records(scored(), NODES)
    knows = np.random.default_rng(0).random(table.support.shape[:2]) < 0.36
    questions = SupportTable(
        table.questions, levels_of(table.support * knows[:, :, None])
    ).as_records()
    (_, chosen), (_, plain) = epoch(questions), epoch(questions, cap_is_fixed=True)
    sizes = [sum(len(r.decide(e.replies, CHOICES)) for e in questions) for r in (chosen, plain)]
    assert chosen.size_bound == CHOICES
    assert sizes[0] <= 1.1 * sizes[1]


def test_a_stratum_whose_answers_get_little_support_lowers_the_cap():
    easy = made_up_open(1000, ease=6).as_records()
    rare = tuple(
        e for e in made_up_open(1200, seed=1, ease=3).as_records() if not e.asked.answer % 4
    )

    def chosen(catalogue):
        calibration = Calibration(easy, catalogue=catalogue, extra=rare)
        record = first_epoch(calibration, 3)
        rule = EpochRule(record, replace(calibration, catalogue=OPEN_CATALOGUE))
        replies = [(None,) * 3 + each.replies[3:] for each in calibration.cutoff[:100]]
        return np.mean([len(rule.not_excluded(each, [])) for each in replies])

    unmarked = Catalogue(replace(each, stratum=None) for each in OPEN_CATALOGUE.conditions)
    assert chosen(OPEN_CATALOGUE) < chosen(unmarked)


def test_a_cap_is_chosen_although_nodes_were_down():
    calibration = Calibration(scored())
    members = tuple(Member(str(node), "") for node in range(NODES))
    outline = record_for(calibration, members=members, budget=6)
    assert tuned(outline, calibration, range(3), None, 0)[0].whole_from < 1


@pytest.mark.parametrize("questions", [999, 2000])
def test_p1_the_risks_of_every_ramp_and_every_muting_add_up_to_one_in_a_thousand(questions):
    record = epoch(scored()[:questions])[0]
    assert (record.cap, record.slope, record.risk_parts) in ramps.choices(questions)

    @cache
    def risk(parts):
        def chance(muted):
            below = range(rank_in(replace(record, risk_parts=parts), questions, muted))
            return sum(math.comb(questions, n) * 19 ** (questions - n) for n in below)

        groups = (math.comb(NODES - BUDGET, k) * chance(k) for k in range(BUDGET + 1))
        return Fraction(sum(groups), 20**questions)

    for conditions in (0, 5000):
        assert 0.0003 < sum(risk(e) for *_, e in ramps.choices(questions, conditions)) <= 0.001


def test_questions_that_cannot_pay_for_a_choice_get_no_cap_and_pay_nothing():
    fewest = fewest_to_choose(0.05)
    few, enough = (epoch(scored()[:count])[0] for count in (fewest - 1, fewest))
    assert (few.cap, few.risk_parts, enough.risk_parts > 1, enough.rank > 0) == (1, 1, True, True)


def test_p1_a_stratum_too_small_to_pay_for_the_choice_keeps_its_uncapped_floors():
    dice = np.random.default_rng(0)
    answers = [*dice.integers(COMMON, size=400), *dice.integers(COMMON, len(CATALOGUE), size=150)]
    questions = tuple(open_question(dice, int(answer)) for answer in answers)
    calibration = Calibration(questions, catalogue=CATALOGUE)

    def not_excluded(**cap):
        rule = EpochRule(record_for(calibration, **cap), calibration)
        unfinished = ((None, *each.replies[1:]) for each in questions)
        return [rule.not_excluded(responses, []) for responses in unfinished]

    assert not_excluded(cap=0.002, risk_parts=26) == not_excluded() != not_excluded(cap=0.002)


def test_the_size_after_muting_is_forecast_without_liars_that_gave_nothing(monkeypatch):
    """They vote for no near miss either, so they are not the most suspect."""
    known, muted, rule = SupportTable.from_records(scored(), NODES), [], forecast.Rule
    monkeypatch.setattr(ramps, "with_discount", lambda _, chosen, *rest: chosen)
    monkeypatch.setattr(forecast, "Rule", lambda *a, **k: muted.append(k["muted"]) or rule(*a, **k))
    epoch(known.with_rows(LIARS, 255).as_records())
    assert {frozenset(each) for each in muted if each} == {frozenset(LIARS)}


@pytest.mark.parametrize("way", ["ledge", "shelf"])
def test_p7_liars_that_flood_only_the_longer_ramps_are_left_out_of_every_forecast(way):
    known = SupportTable.from_records(scored(noise=1.8), NODES)
    calibration = Band(f"flood:{way}", LIARS, known).calibrate(known).as_calibration()
    record = first_epoch(calibration, BUDGET, cap=1)
    drafts = [replace(record, cap=cap, slope=slope) for cap, slope, _ in ramps.choices(2000)]
    for suspects in ramps.Forecast(record, calibration).suspects(drafts):
        assert sorted(suspects.odd) == LIARS
