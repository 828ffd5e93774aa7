"""Whom hubs suspend, and what the rank pays for that."""

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from concordance.epoch import suspension
from concordance.epoch.codec import decode_record
from concordance.epoch.record import Mute
from concordance.epoch.rule import rank_in
from concordance.lab.liars.suspending import steered_coverage
from tests.epoch.builders import make_calibration, make_draft

NAMES = [f"h{seat:02}" for seat in range(40)]
FORTY = replace(make_draft(make_calibration("cases"), NAMES, 8), number=1, alpha=0.05)


def due(dark_since_s, record=FORTY, back=(), overdue_s=0.0):
    return suspension.next_due(
        record, dict(zip(NAMES, dark_since_s, strict=False)), back, overdue_s
    )


def test_an_ordinary_days_absences_are_left_alone():
    assert due([0, 0, 0], overdue_s=1e6) is None
    assert due([0, 0, 0, 50]) == (frozenset(NAMES[:4]), 50, False)


def test_a_region_goes_together_though_its_links_end_one_by_one():
    region = [100 + at / 10 for at in range(13)]
    assert due([0, *region, 130]) == (frozenset(NAMES[:14]), region[-1], True)


def test_it_waits_for_so_many_that_answers_come_back():
    assert due([0] * 4 + [100] * 9) == (frozenset(NAMES[:13]), 100, True)


@given(st.lists(st.floats(0, 100), max_size=40), st.integers(0, 15), st.integers(0, 15))
def test_p2_3a_and_one_are_left_and_can_answer(dark_since_s, suspended, returning):
    record = replace(FORTY, suspended=tuple(NAMES[40 - suspended :]))
    back = [name for name in record.suspended[:returning] if name not in NAMES[: len(dark_since_s)]]
    if found := due(dark_since_s, record, back):
        after = replace(record, suspended=(*found.names.union(record.suspended) - {*back},))
        assert len(after.serving) >= 25
        assert not suspension.stops(after, NAMES[: len(dark_since_s)])


def test_a_later_epoch_keeps_as_many_suspended_as_it_has_room_for():
    record = replace(FORTY, suspended=tuple(NAMES[:13]))
    assert suspension.carried(record, NAMES[5:], 8) == tuple(NAMES[5:13])
    assert len(suspension.carried(record, NAMES, 10)) == 9
    assert suspension.carried(record, NAMES, 13) == ()


def test_no_rule_is_saved_that_would_count_no_more_than_the_liars():
    muted = tuple(Mute(name, "down", "", 0, None) for name in NAMES[24:])
    before = replace(FORTY, muted=muted, discounted=(NAMES[20],))
    after = suspension.with_suspended(before, NAMES[:15], 10_000)
    assert after.rank == 0
    assert "muted" in suspension.objection([before], [after], ends_outage=True)


def test_only_the_newest_format_holds_a_suspension_or_a_reserve():
    for change in {"suspended": ("h00",)}, {"reserve": 0.025}:
        record = replace(FORTY, format_version=5, **change)
        assert record.format_needed > 5
        assert decode_record(record.stored) == replace(record, format_version=6)


@pytest.mark.parametrize("seed", range(3))
def test_p1_liars_who_know_every_score_cannot_steer_a_suspension_under_95(seed):
    """Nodes that vote independently give them the most to choose from."""
    names, dice = [f"h{seat:03}" for seat in range(100)], np.random.default_rng(seed)
    record = replace(make_draft(make_calibration("cases"), names, 20), alpha=0.05)
    cases, questions = (dice.integers(1024, size=(80, n), dtype=np.uint16) for n in (2_000, 20_000))
    paid = suspension.with_suspended(record, names[:33], 2_000).rank
    assert steered_coverage(cases, questions, rank_in(record, 2_000), 33) < 0.95
    assert steered_coverage(cases, questions, paid, 33) >= 0.95
