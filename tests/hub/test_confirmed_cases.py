"""Calibrating on confirmed cases, when the answers that nobody confirms are the misses."""

from pathlib import Path
from statistics import fmean

import numpy as np
import pytest
from msgspec.structs import replace

from concordance.epoch.codec import decode_record
from concordance.epoch.labelled_sample import levels_for_answers
from concordance.epoch.record import Calibration, ConfirmedCases, digest
from concordance.epoch.rule import EpochRule, rank_in
from concordance.hub.cases.confirmed_cases import joined
from concordance.hub.cases.indexed import Indexed
from concordance.hub.cases.plan import CalibrationPlan
from concordance.hub.ledger.confirmations import Confirmation, Drawn
from concordance.hub.muting.terms import Mutes
from concordance.merge.rank import paid_rank
from concordance.merge.votes import support_of
from concordance.wire.api import Candidate
from concordance.wire.catalogue import Catalogue, Condition
from tests.hub.made_up_epochs import (
    BUDGET,
    CATALOGUE,
    COMMON,
    holds,
    open_question,
    record_for,
)


def coverage(calibration, unconfirmed, muted, live):
    """The last nodes lie, and give the right answer nothing. The first may be muted."""
    confirmed = ConfirmedCases(0, 1, False, len(calibration.cutoff), unconfirmed)
    record = record_for(calibration, confirmed=confirmed)
    mutes = Mutes().muting(["node-0"] * muted, "swelling", "", 0)
    rule = EpochRule(mutes.applied_to(record, len(calibration.cutoff)), calibration)
    return fmean(
        holds(rule.decide([*each.replies[:-BUDGET], *[b""] * BUDGET], len(CATALOGUE)), answer)
        for each in live
        for answer in [each.asked.answer]
    )


@pytest.mark.parametrize("muted", [0, 1])
def test_coverage_holds_when_the_worst_cases_go_unconfirmed_and_only_if_they_are_paid_for(muted):
    dice = np.random.default_rng(0)
    sampled, live = ([open_question(dice, at % COMMON) for at in range(n)] for n in (6_000, 4_000))
    honest = support_of(levels_for_answers(sampled))[muted:-BUDGET].sum(axis=0)
    unconfirmed = set(np.argsort(honest)[:200])
    cases = tuple(each for at, each in enumerate(sampled) if at not in unconfirmed)
    calibration = Calibration(cases, (), CATALOGUE)
    paid, unpaid = (coverage(calibration, u, muted, live) for u in (len(unconfirmed), 0))
    assert unpaid < 0.95 <= paid


@pytest.mark.parametrize(("muted", "parts"), [(0, 1), (1, 2), (8, 2), (8, 26)])
def test_one_more_question_earns_at_most_one_rank(muted, parts):
    """So an unconfirmed answer that would not have been a case is safe to count as one."""
    sizes = {"nodes": 40, "budget": 8, "muted": muted, "parts": parts}
    assert np.diff([paid_rank(n, 0.05, **sizes) for n in range(135, 1_500)]).max() == 1


def test_a_confirmation_that_came_before_its_draw_has_no_question_and_is_paid_for():
    plan = CalibrationPlan([], [], (), CATALOGUE, 0, [])
    diagnosis = Candidate(CATALOGUE.texts[0])
    sampled = [
        Drawn(0, Confirmation("ward", diagnosis, False, text, False)) for text in ("why", None)
    ]
    _, period = joined(plan, ConfirmedCases(0, 1, False), sampled, None, Indexed(), 1)
    assert (period.cases, period.unconfirmed) == (1, 1)


def test_a_record_of_format_4_opens_and_its_mutings_pay_for_the_unconfirmed():
    (path,) = (Path(__file__).parents[1] / "samples/epochs-4").glob("record-*")
    record = decode_record(path.read_bytes())
    assert path.name.endswith(digest(record).hex())
    assert record.confirmed.unconfirmed == 2
    for muted in 0, 1:
        all_known = rank_in(replace(record, confirmed=None), 1_002, muted)
        assert rank_in(record, 1_000, muted) == all_known - 2


def test_a_diagnosis_that_was_stored_as_a_lists_id_is_no_miss_and_as_a_number_no_case():
    catalogue = Catalogue([Condition("flu", "7"), Condition("gout", "M10")])
    plan = CalibrationPlan([], [], (), catalogue, 0, [])

    def period_of(name):
        stored = (Confirmation("a", Candidate(name), False, f"toe {n}", False) for n in range(300))
        sampled = [Drawn(0, each) for each in stored]
        return joined(plan, ConfirmedCases(0, 1, True), sampled, None, Indexed(), 0)[1]

    found = [period_of(name) for name in ("gout", "M10", "7")]
    assert [each.arrive_regardless for each in found] == [True, False, False]
    assert [(each.cases, each.unconfirmed) for each in found] == [(300, 0), (300, 0), (0, 300)]
