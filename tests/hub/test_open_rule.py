"""An open epoch's rule: sparse replies, and the floors of strata."""

import numpy as np
import pytest
from msgspec.structs import replace

from concordance.epoch.codec import decode_calibration, encode_calibration
from concordance.epoch.record import Calibration, ScoredQuestion
from concordance.epoch.rule import EpochRule
from concordance.merge.levels import reply_to
from tests.hub.made_up_epochs import (
    CATALOGUE,
    COMMON,
    RARE,
    holds,
    listed,
    open_question,
    record_for,
)

SIZE = len(CATALOGUE)


def common_cases(dice, count, **options):
    return tuple(open_question(dice, int(dice.integers(COMMON)), **options) for _ in range(count))


def rare_cases(dice, count, knowers=4):
    answers = dice.integers(COMMON, COMMON + RARE, count).tolist()
    return tuple(open_question(dice, answer, knowers) for answer in answers)


def over_the_whole_catalogue(scored):
    asked = replace(scored.asked, candidates=tuple(CATALOGUE.texts))
    return ScoredQuestion(asked, scored.replies)


@pytest.mark.parametrize("cap", [1, 1 / 8])
@pytest.mark.parametrize("knowers", [7, 4, 2])  # with 2, the smallest cutoff is zero
def test_p5_an_open_set_is_the_set_of_a_list_that_holds_the_whole_catalogue(cap, knowers):
    dice = np.random.default_rng(knowers)
    sparse = Calibration(common_cases(dice, 200, knowers=knowers), catalogue=CATALOGUE)
    dense = Calibration(tuple(map(over_the_whole_catalogue, sparse.cutoff)))
    rules = [EpochRule(record_for(each, cap=cap), each) for each in (sparse, dense)]
    for live in common_cases(dice, 50):
        missing = int(dice.integers(3))
        sets = [
            rule.decide([None] * missing + list(scored.replies[missing:]), SIZE)
            for rule, scored in zip(rules, (live, over_the_whole_catalogue(live)), strict=True)
        ]
        assert sets[0] == sets[1]


def test_a_stratum_is_covered_by_the_set_and_what_is_not_excluded_together():
    dice = np.random.default_rng(0)
    cutoff = common_cases(dice, 1500) + rare_cases(dice, 20)
    calibration = Calibration(cutoff, catalogue=CATALOGUE, extra=rare_cases(dice, 400))
    rule = EpochRule(record_for(calibration), calibration)
    in_set, in_either, listed_too = [], [], []
    for live in rare_cases(dice, 1000):
        replies = [b"", b"", *live.replies[2:]]  # two that know the answer hide it
        kept = rule.decide(replies, SIZE)
        others = rule.not_excluded(replies, kept)
        assert all(place >= COMMON and not holds(kept, place) for place, _ in others)
        in_set.append(holds(kept, live.asked.answer))
        in_either.append(in_set[-1] or holds(others, live.asked.answer))
        listed_too.append(len(others))
    assert np.mean(in_set) < 0.6
    assert np.mean(in_either) >= 0.95
    assert np.mean(listed_too) < RARE / 3


def test_extra_cases_do_not_move_the_set():
    dice = np.random.default_rng(1)
    without = Calibration(common_cases(dice, 200), catalogue=CATALOGUE)
    extended = replace(without, extra=rare_cases(dice, 200, knowers=0))
    rules = [EpochRule(record_for(each), each) for each in (without, extended)]
    assert rules[0].checksum == rules[1].checksum


@pytest.mark.parametrize(("cases", "knowers"), [(134, 7), (300, 2)])
def test_with_too_few_cases_or_a_zero_floor_the_whole_stratum_is_not_excluded(cases, knowers):
    dice = np.random.default_rng(2)
    extra = rare_cases(dice, cases, knowers)
    calibration = Calibration(common_cases(dice, 200), catalogue=CATALOGUE, extra=extra)
    rule = EpochRule(record_for(calibration), calibration)
    replies = [reply_to([3], [1])] * 4 + [reply_to([COMMON + 5, COMMON + 6], [6, 5])] * 2
    replies.append(b"")
    others = rule.not_excluded(replies, rule.decide(replies, SIZE))
    assert not rule.can_exclude("rare")
    assert others[0] == (COMMON + 5, True)
    assert others[1:] == [(at, False) for at in range(COMMON, SIZE) if at != COMMON + 5]


def test_a_calibration_comes_back_whole_and_trimmed_cases_take_little_room():
    dice = np.random.default_rng(3)
    silent = replace(open_question(dice, 0), replies=(None, b"", *[None] * 5))
    opened = Calibration((silent, *common_cases(dice, 70)), (), CATALOGUE, rare_cases(dice, 3))
    long_lists = [listed(dice, 800) for _ in range(70)]
    long_lists[0] = replace(long_lists[0], replies=(None, b"", *long_lists[0].replies[2:]))
    lists = Calibration(tuple(long_lists), ("a", "b"))
    trimmed = replace(lists, cutoff=(*long_lists[:2], *(e.trimmed() for e in long_lists[2:])))
    for calibration in (opened, lists, trimmed):
        assert decode_calibration(b"".join(encode_calibration(calibration))) == calibration
    sizes = [sum(map(len, encode_calibration(each))) for each in (lists, trimmed)]
    assert sizes[1] < 0.2 * sizes[0]


@pytest.mark.parametrize("knowers", [7, 4])  # with 4, two units keep what nobody named
def test_p6_an_open_epoch_treats_missing_nodes_as_a_list_does(knowers):
    dice = np.random.default_rng(knowers)
    sparse = Calibration(common_cases(dice, 200, knowers=knowers), catalogue=CATALOGUE)
    dense = Calibration(tuple(map(over_the_whole_catalogue, sparse.cutoff)))
    rules = [EpochRule(record_for(each), each) for each in (sparse, dense)]
    precautions = 0
    for live in common_cases(dice, 30):
        missing = int(dice.integers(3))
        as_open, as_list = (
            rule.decision([*[None] * missing, *scored.replies[missing:]], SIZE)
            for rule, scored in zip(rules, (live, over_the_whole_catalogue(live)), strict=True)
        )
        assert as_open == as_list
        precautions += len(as_open.precautions)
    assert precautions
