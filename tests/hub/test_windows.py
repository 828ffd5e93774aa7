"""Whichever confirmed cases liars get hubs to take, the chances of too few hits add up to 0.001."""

import random

import pytest
from msgspec.structs import replace
from scipy.stats import binom

from concordance.epoch.rule import rank_in
from concordance.hub.cases.confirmed_cases import is_window
from concordance.hub.cases.windows import SIZES, after_cut, best_windows, parts_for
from concordance.hub.epochs.unproven import why_unproven
from concordance.hub.ledger.confirmations import Drawn
from concordance.hub.refusal import HubRefusal
from concordance.wire.api import ConfirmedRequest
from tests.hub.test_editions import drawn
from tests.hub.test_extra_cases import CATALOGUE, FILE
from tests.hub.test_indexed import planned
from tests.hub.test_planning import then

DRAWN = [replace(each, fewest_words=2) for each in FILE]


def sample(count, unconfirmed=()):
    return [
        Drawn(at, None) if at in unconfirmed else drawn(f"toe {at}", "gout")._replace(time_ms=at)
        for at in range(count)
    ]


def test_p1_all_the_windows_of_a_long_history_share_one_risk():
    assert sum(len(SIZES) / parts_for(place) for place in range(10_000)) < 1
    windows = best_windows(sample(20_000), 0, 0.05, tries=0)
    assert {each.size for each in windows} == set(SIZES)
    assert sum(1 / each.parts for each in windows) < 1


@pytest.mark.parametrize("newest", [None, 1_000, 1_450])
def test_p1_all_the_starts_that_a_liar_can_pick_share_one_risk(newest):
    """The honest nodes' lags differ, and the liar names any time."""
    risks = {}
    for said in [*range(0, 760, 20), 9_000]:
        plan, record = planned(said, newest)
        taken = frozenset(plan.cutoff)
        lost, cases = record.confirmed.unconfirmed, len(plan.cutoff)
        rank = rank_in(record, cases)
        assert rank > 0
        risk = binom.cdf(rank + lost - 1, cases + lost, 0.05)
        risks[taken] = max(risk, risks.get(taken, 0))
    assert len(risks) > 1 and sum(risks.values()) <= 0.001


def test_nodes_whose_notes_end_alike_cost_no_rank():
    kept, parts = after_cut(sample(1_000), 110, [100, 110, 120])
    assert (kept[0].time_ms, parts) == (200, 1)
    assert after_cut(sample(1_000), 0, [0, 0, 120])[1] == 2


def test_p1_the_shares_of_all_the_cuts_add_up_to_one():
    cuts = (after_cut(sample(200), since_ms, [0, 999]) for since_ms in range(201))
    assert sum(1 / parts for parts in {len(kept): parts for kept, parts in cuts}.values()) <= 1.0001


@pytest.mark.parametrize(
    ("count", "unconfirmed", "size"),
    [(299, (), None), (300, (), 300), (300, (7, 8), None), (1_000, range(0, 1_000, 50), 1_000)],
)
def test_a_window_needs_nearly_all_of_its_diagnoses(count, unconfirmed, size):
    found = best_windows(sample(count, unconfirmed), 0, 0.05, tries=1)
    assert (found[0].size if found else None) == size


def test_neither_diagnoses_that_are_still_to_come_nor_a_bad_start_hold_back_a_proof():
    sampled = sample(5_000, {*range(400), *range(2_000, 5_000)})
    assert best_windows(sampled, 0, 0.05, tries=1)[0][:2] == (500, 1_000)
    assert best_windows(sampled, 501, 0.05, tries=1)[0][:2] == (1_000, 1_000)


def test_p1_nothing_is_proven_if_people_confirm_only_what_the_leads_held():
    dice = random.Random(0)
    missed = {at for at in range(30_000) if dice.random() > 0.94}
    assert not best_windows(sample(30_000, missed), 0, 0.05, tries=1)


def test_only_a_promotion_replaces_drawn_cases_and_later_calibrations_move_its_window_on():
    first = then(None, questions=DRAWN, catalogue=CATALOGUE)
    assert why_unproven(*then(first, sample(400), if_changed=True))
    with pytest.raises(HubRefusal, match="no run of confirmed cases"):
        then(first, sample(299), if_changed=True, promotes=True)
    proven = then(first, sample(400), if_changed=True, promotes=True)
    assert not why_unproven(*proven) and is_window(proven.record.confirmed)
    assert (len(proven.calibration.cutoff), proven.record.window_parts) == (300, parts_for(0))
    for terms in {"if_changed": True}, {"questions": DRAWN, "add": True}:
        later = then(proven, sample(1_100, [5]), **terms)
        assert (len(later.calibration.cutoff), later.record.confirmed.unconfirmed) == (999, 1)
    typed = then(proven, sample(400), questions=FILE, add=True)
    assert (len(typed.calibration.cutoff), typed.record.window_parts) == (len(FILE), 1)
    given = then(proven, sample(400), confirmed=ConfirmedRequest())
    assert (given.record.confirmed.cases, is_window(given.record.confirmed)) == (400, False)


def test_a_window_whose_diagnoses_cannot_be_used_gives_way_to_the_next():
    first = then(None, questions=DRAWN, catalogue=CATALOGUE)
    sampled = [drawn(f"knee {at}", "no such thing")._replace(time_ms=at) for at in range(9)]
    proven = then(first, sampled + sample(450)[9:], if_changed=True, promotes=True)
    assert (proven.record.confirmed.since_ms, proven.record.window_parts) == (150, parts_for(1))
