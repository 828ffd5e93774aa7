"""A list's length gets a set that is valid for it, or a refusal."""

from types import SimpleNamespace

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from concordance.epoch.cohorts import cohorts_for
from concordance.epoch.record import Calibration, CalibrationQuestion, LengthBand
from concordance.epoch.rule import EpochRule
from concordance.hub.answering.candidates import choices_in
from concordance.hub.answering.long_lists import within_proof
from concordance.hub.calibration.report import report_on
from concordance.hub.epochs.prepared import PreparedEpoch, summarise
from concordance.hub.muting.terms import Mutes
from concordance.merge.levels import reply_to
from concordance.wire.api import Candidate
from tests.hub.made_up_epochs import holds, listed, record_for


def calibration_with(dice, counts):
    lengths = [length for length, count in counts.items() for _ in range(count)]
    return Calibration(tuple(listed(dice, length) for length in lengths))


def test_p1_a_few_long_lists_do_not_license_long_lists():
    calibration = calibration_with(np.random.default_rng(0), {50: 1000, 800: 20})
    record = record_for(calibration)
    rule = EpochRule(record, calibration)
    assert "weigh at most 50 candidates" in report_on(record, calibration, rule, 0).notes[-1]
    epoch = PreparedEpoch(record, calibration, rule)
    for length in 50, 51, 55, 56, 800:
        names = [f"name {n}" for n in range(length, 0, -1)]
        choices, lack = taken(epoch, names)
        assert choices.asked == sorted(names[:50])
        assert [each.text for each in choices.unweighed] == sorted(names[50:] * (length <= 55))
        assert lack is None if length <= 55 else "too few lists longer than 50" in lack


def test_spellings_of_one_name_are_weighed_together_and_keep_their_ids():
    epoch = epoch_of({3: 300})
    choices, lack = taken(epoch, ["c", "b", "a", Candidate("d", "7"), "B", "D"])
    assert (choices.asked, lack) == (["B", "a", "c"], None)
    assert choices.named[0] == [Candidate("B"), Candidate("b")]
    assert choices.unweighed == [Candidate("D"), Candidate("d", "7")]


@pytest.mark.parametrize(("before", "after"), [(20, 30), (30, 20), (20, 21), (20, 20)])
def test_p6_a_bridge_answers_only_lists_that_each_of_its_rules_would_cut_alike(before, after):
    earlier, later, bridge = epoch_of({before: 300}), epoch_of({after: 300}), epoch_of({after: 300})
    bridge.earlier = [SimpleNamespace(epoch=earlier)]
    for length in range(18, 36):
        names = [f"name {n}" for n in range(length)]
        (first, refused), (second, is_refused) = taken(earlier, names), taken(later, names)
        is_sound = not is_refused and (bool(refused) or first.asked == second.asked)
        assert (taken(bridge, names)[1] is None) == is_sound


def epoch_of(counts):
    calibration = calibration_with(np.random.default_rng(0), counts)
    record = record_for(calibration)
    return PreparedEpoch(record, calibration, EpochRule(record, calibration))


def taken(epoch, given):
    question = epoch.calibration.cutoff[0].asked.question
    return within_proof(epoch, question, given, choices_in(epoch, given))


def set_of(rule, case):
    asked = case.asked
    return rule.at(rule.place_for(asked.question, asked.candidates)).decide(
        case.replies, len(asked.candidates)
    )


def test_p1_a_length_with_135_lists_is_covered_by_itself():
    dice = np.random.default_rng(1)
    calibration = calibration_with(dice, {20: 2000, 400: 135})
    record = record_for(calibration)
    live = [listed(dice, 400) for _ in range(400)]

    def coverage(rule):
        return np.mean([holds(set_of(rule, each), 0) for each in live])

    banded = EpochRule(record, calibration)
    assert coverage(EpochRule(replace(record, cohorts=()), calibration)) < 0.9
    assert coverage(banded) >= 0.95
    assert [banded.place_for("a case", "x" * length) for length in (20, 21)] == [0, 1]


def test_p1_a_length_with_too_few_lists_to_pay_for_a_muting_keeps_every_candidate():
    dice = np.random.default_rng(1)
    calibration = calibration_with(dice, {20: 2000, 400: 135})
    record = Mutes().muting(["node-0"], "operator", "", 0).applied_to(record_for(calibration), 2135)
    rule = EpochRule(record, calibration)
    assert len(set_of(rule, listed(dice, 400))) == 400
    assert len(set_of(rule, listed(dice, 20))) < 5


def longest_answered(counts, **changes):
    scored = {length: listed(np.random.default_rng(0), length) for length in counts}
    questions = tuple(scored[length] for length, count in counts.items() for _ in range(count))
    calibration = Calibration(questions)
    return summarise(record_for(calibration, **changes), calibration).longest_list


@pytest.mark.parametrize(
    ("counts", "longest"),
    [
        ({40: 2499, 50: 1}, 40),
        ({40: 2000, 45: 366, 50: 134}, 45),
        ({40: 1250, 50: 1250}, 50),
        ({40: 14, 50: 2486}, 50),
        ({50: 2500}, 50),
    ],
)
def test_p1_shorter_lists_vouch_for_no_longer_one(counts, longest):
    assert longest_answered(counts) == longest


def test_p1_a_stored_default_list_is_refused_like_any_other_of_its_length():
    calibration = calibration_with(np.random.default_rng(0), {40: 300, 50: 1})
    calibration = replace(calibration, default_candidates=calibration.cutoff[-1].asked.candidates)
    record = record_for(calibration)
    epoch = PreparedEpoch(record, calibration, EpochRule(record, calibration))
    assert "a list of 50 or more" in taken(epoch, None)[1]


@given(st.dictionaries(st.integers(1, 1000), st.integers(1, 300), min_size=1, max_size=12))
def test_p1_each_length_gets_its_rank_from_lists_that_are_at_least_as_long(counts):
    lengths = sorted([length for length, count in counts.items() for _ in range(count)] + [1] * 135)
    cohorts = cohorts_for([CalibrationQuestion("case", ("x",) * each, 0) for each in lengths], 135)
    for cohort in cohorts:
        assert cohort.cases == sum(each >= cohort.longest_list for each in lengths) >= 135
    assert max(each.longest_list for each in cohorts) == lengths[-135]


@pytest.mark.parametrize("is_stored", [False, True])
def test_p1_a_discounted_liar_that_names_other_candidates_gets_long_lists_answered(is_stored):
    """A stored epoch's sets also hold those of its table, which counts other nodes."""
    dice = np.random.default_rng(1)
    calibration = calibration_with(dice, {20: 1200, 40: 150})
    plain = EpochRule(record := record_for(calibration), calibration).at(1)
    table = EpochRule(replace(record, discounted=("node-0",), cohorts=()), calibration)
    if is_stored:
        bands = LengthBand(20, 20, 1350, False), LengthBand(40, 40, 150, True)
        plain = EpochRule(record := replace(record, cohorts=(), bands=bands), calibration).at(1)
    rule = EpochRule(replace(record, discounted=("node-0",)), calibration).at(1)
    for _ in range(200):
        replies = [reply_to(dice.permutation(8)[:2].tolist(), [9, 1]) for _ in record.members]
        replies[0] = reply_to(dice.permutation(40)[:3].tolist(), [9, 1, 1])
        replies[2:] = [replies[2]] * len(replies[2:])
        own, _ = plain._judges[-1].verdict(replies, 40).ranked(0)
        shared, kept = dict(table.decide(replies, 40)), dict(rule.decide(replies, 40))
        assert kept and kept.keys() == dict(own).keys() | (shared.keys() if is_stored else set())
        assert all(kept[at] == shared[at] for at in kept.keys() & shared.keys())
