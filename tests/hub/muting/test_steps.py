"""Where some scorers are far surer than others, each node gets a step of its own."""

import math
from fractions import Fraction
from functools import cache
from itertools import combinations
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from concordance.epoch.codec import decode_record
from concordance.epoch.record import (
    Calibration,
    CalibrationQuestion,
    ConfirmedCases,
    Member,
    ScoredQuestion,
)
from concordance.epoch.rule import EpochRule, rank_in, terms_of_floors
from concordance.epoch.steps import BREADTHS, CASES_FOR_STEPS, steps_to_try, whole_cases
from concordance.hub.calibration.report import report_on
from concordance.hub.muting import ramps
from concordance.hub.muting.tuning import tuned
from concordance.merge.levels import entries, reply_of, reply_to
from tests.hub.made_up_epochs import record_for

NODES, BUDGET, CHOICES, CASES = 12, 2, 60, 1500
MIXED, ALIKE = (1, 2.5) * 6, (1,) * NODES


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
    calibration = Calibration(tuple(questions), ())
    return record_for(calibration, members=members, budget=budget), calibration


def epoch(questions, budget=BUDGET):
    draft, calibration = outline(questions, budget)
    record, _ = tuned(draft, calibration, (), None, 0)
    return record, EpochRule(record, calibration)


@cache
def mixed():
    return epoch(scored(MIXED))


def changed(questions, reply):
    """`reply` takes a case's number, a node's number and what that node sent."""
    return [
        ScoredQuestion(each.asked, tuple(reply(at, *sent) for sent in enumerate(each.replies)))
        for at, each in enumerate(questions)
    ]


def size_without(rule, missing, nodes=slice(None)):
    later = changed(scored(MIXED, 300, 1), lambda _, n, sent: None if n in missing else sent)
    return np.mean([len(rule.decide(each.replies[nodes], CHOICES)) for each in later])


def test_a_mixed_consortium_does_about_as_well_as_its_better_half():
    half = [ScoredQuestion(each.asked, each.replies[::2]) for each in scored(MIXED)]
    alone = size_without(epoch(half, BUDGET // 2)[1], [0], slice(None, None, 2))
    with mock.patch.object(ramps, "steps_to_try", lambda *_: ()):
        with_one_ramp = size_without(epoch(scored(MIXED))[1], [1, 3])
    assert size_without(mixed()[1], [1, 3]) < 1.25 * alone < 0.9 * with_one_ramp


@pytest.mark.parametrize("liars", [(1, 1), (4, 4), (0.1, 0.1), (0.1, 4)])
def test_liars_cannot_bring_steps_on_hospitals_that_are_alike(liars):
    assert not steps_to_try(*outline(scored(liars + ALIKE[BUDGET:], 135)))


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


def test_p1_a_step_rests_only_on_that_nodes_replies_to_cases_that_are_not_counted():
    honest = scored(MIXED, 3 * CASES_FOR_STEPS)
    others = changed(honest, lambda at, node, sent: b"" if at % 3 or node < BUDGET else sent)
    first, second = (
        {e[BUDGET:] for e in steps_to_try(*outline(each))} for each in (honest, others)
    )
    assert len(first) > 5 and (first <= second or second <= first) and len(second) > 5


@pytest.mark.parametrize("cases", [1000, 2500])
def test_p1_every_ramp_and_breadth_together_risk_at_most_one_in_a_thousand(cases):
    def risk(record, counted):
        ranks = (rank_in(record, cases, muted) for muted in range(BUDGET + 1))
        ways = (sum(math.comb(counted, n) * 19 ** (counted - n) for n in range(r)) for r in ranks)
        groups = (math.comb(NODES - BUDGET, muted) * each for muted, each in enumerate(ways))
        return Fraction(sum(groups), 20**counted)

    stepped = replace(mixed()[0], discounted=())
    plain = [replace(stepped, steps=(), risk_parts=parts) for *_, parts in ramps.choices(cases)]
    of_steps = len(BREADTHS) * risk(stepped, cases - CASES_FOR_STEPS)
    assert of_steps + sum(Fraction(1, 1000 * each.risk_parts) for each in plain) <= 0.001


def test_p1_a_node_that_missed_one_of_those_cases_gets_no_vote_and_that_is_paid_for():
    questions = changed(scored(MIXED), lambda at, node, sent: None if at == node == 0 else sent)
    record, calibration = outline(questions)
    record = replace(record, steps=steps_to_try(record, calibration)[0])
    assert record.steps[0] == 0 < min(record.steps[1:])
    whole = replace(record, steps=(50,) * NODES)
    paid = rank_in(replace(whole, discounted=("0",)), CASES)
    assert rank_in(record, CASES) == paid < rank_in(whole, CASES)
    notes = report_on(record, calibration, EpochRule(record, calibration), None).notes
    assert any(each.startswith("0 missed a case") for each in notes)


def test_steps_are_stored_and_floors_keep_a_ramp_that_is_paid_for():
    record = mixed()[0]
    assert decode_record(record.stored) == record
    terms, _ = terms_of_floors(record, 400)
    assert record.steps and not terms.steps
    assert (terms.cap, terms.slope, terms.risk_parts) in ramps.choices(CASES)


@pytest.mark.parametrize("filed", [0, 100])
def test_p1_cases_that_liars_add_to_a_period_move_no_step(filed):
    def steps(added):
        draft, calibration = outline(cases := scored(MIXED)[300 - added :])
        draft = replace(draft, confirmed=ConfirmedCases(0, 1, False, len(cases) - filed))
        many = replace(draft, members=draft.members * 20)  # so that few cases stay whole
        whole = whole_cases(many, [each.asked for each in cases])
        cutoff = tuple(e if at in whole else e.trimmed() for at, e in enumerate(cases))
        return steps_to_try(draft, replace(calibration, cutoff=cutoff))

    assert steps(0) and steps(0) == steps(1) == steps(300)
