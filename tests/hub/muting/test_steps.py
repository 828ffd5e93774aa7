"""A stored epoch may give each node a step of its own in place of the ramp."""

import math
from fractions import Fraction
from functools import cache
from itertools import combinations

import numpy as np
import pytest
from msgspec.structs import replace

from concordance.epoch.codec import decode_record
from concordance.epoch.record import (
    Calibration,
    CalibrationQuestion,
    Member,
    ScoredQuestion,
)
from concordance.epoch.rule import EpochRule, rank_in, terms_of_floors
from concordance.hub.muting import ramps
from concordance.merge.levels import entries, reply_of, reply_to
from concordance.merge.ramps import sloped
from tests.hub.made_up_epochs import record_for

NODES, BUDGET, CHOICES, CASES = 12, 2, 60, 1500
MIXED = (1, 2.5) * 6
BREADTHS, CASES_FOR_STEPS = 20, 64


@cache
def scored(powers, count=CASES, seed=0):
    dice, questions = np.random.default_rng(seed), []
    for number in range(count):
        logs = dice.normal(0, 3.5, CHOICES)
        answer = int(np.argmax(logs + dice.gumbel(size=CHOICES)))
        asked = CalibrationQuestion(str(number), tuple(map(str, range(CHOICES))), answer)
        weights = np.exp(logs + dice.normal(0, 0.5, (NODES, CHOICES))) ** np.c_[list(powers)]
        replies = (reply_to(range(CHOICES), each.tolist()) for each in weights)
        questions.append(ScoredQuestion(asked, tuple(replies)))
    return tuple(questions)


def outline(questions, budget=BUDGET):
    members = tuple(Member(str(node), "") for node in range(len(questions[0].replies)))
    calibration = Calibration(tuple(questions))
    return record_for(calibration, members=members, budget=budget), calibration


@cache
def mixed():
    draft, calibration = outline(scored(MIXED))
    draft = replace(draft, steps=(64, 140) * 6, slope=sloped(92, 8), risk_parts=26)
    record = replace(draft, rank=rank_in(draft, CASES))
    return record, EpochRule(record, calibration)


def test_p1_sets_are_those_of_every_group_by_the_documented_votes():
    (record, rule), dice = mixed(), np.random.default_rng(0)
    groups = np.array([np.isin(range(NODES), e) for e in combinations(range(NODES), 10)], int)

    def cast(levels):
        return ((np.c_[list(record.steps)] - levels) * 128).clip(0, 1024)

    answers = np.array([[*each.answer_levels] for each in scored(MIXED)]).T
    cutoffs, covered = np.sort(groups @ cast(answers))[:, [record.rank - 1]], 0
    for each in scored(MIXED, 300, 1):
        named = [{at: e for at, e in entries(sent) if e < rule.reach} for sent in each.replies]
        for liar in range(BUDGET):
            named[liar].pop(each.asked.answer, None)
        live = cast(np.array([[own.get(at, 255) for at in range(CHOICES)] for own in named]))
        replies = [reply_of(own.items()) for own in named]
        for node in dice.integers(NODES, size=dice.integers(2)):
            replies[node], live[node] = None, 1024
        kept = sorted(dict(rule.decide(replies, CHOICES)))
        assert kept == np.flatnonzero((groups @ live >= cutoffs).any(axis=0)).tolist()
        covered += each.asked.answer in kept
    assert covered >= 0.95 * 300


@pytest.mark.parametrize("cases", [1000, 2500])
def test_p1_every_ramp_and_breadth_together_risk_at_most_one_in_a_thousand(cases):
    def risk(record, counted):
        ranks = (rank_in(record, cases, muted) for muted in range(BUDGET + 1))
        ways = (sum(math.comb(counted, n) * 19 ** (counted - n) for n in range(r)) for r in ranks)
        groups = (math.comb(NODES - BUDGET, muted) * each for muted, each in enumerate(ways))
        return Fraction(sum(groups), 20**counted)

    stepped = replace(mixed()[0], discounted=())
    plain = [replace(stepped, steps=(), risk_parts=parts) for *_, parts in ramps.choices(cases)]
    of_steps = BREADTHS * risk(stepped, cases - CASES_FOR_STEPS)
    assert of_steps + sum(Fraction(1, 1000 * each.risk_parts) for each in plain) <= 0.001


def test_p1_a_node_that_missed_one_of_those_cases_gets_no_vote_and_that_is_paid_for():
    record = replace(mixed()[0], steps=(0, *[50] * (NODES - 1)))
    whole = replace(record, steps=(50,) * NODES)
    paid = rank_in(replace(whole, discounted=("0",)), CASES)
    assert rank_in(record, CASES) == paid < rank_in(whole, CASES)


def test_steps_are_stored_and_floors_keep_a_ramp_that_is_paid_for():
    record = mixed()[0]
    assert decode_record(record.stored) == record
    terms, _ = terms_of_floors(record, 400)
    assert record.steps and not terms.steps
    assert (terms.cap, terms.slope, terms.risk_parts) in ramps.choices(CASES)
