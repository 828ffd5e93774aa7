"""The confirmed cases of a calibration ought not to depend on what liars say of their notes."""

import pytest

from concordance.epoch.rule import rank_in
from concordance.hub.cases.indexed import Indexed
from tests.hub.test_indexed import planned
from tests.known_issues.showing import known, the_fault


@known("the rank does not pay for a start that liars pick between honest nodes' times")
def test_a_liar_cannot_pick_where_the_confirmed_cases_begin():
    honest = {"a": 1_000, "b": 1_000, "c": 9_000}
    starts = {Indexed(honest | {"liar": said}, 1).since_ms for said in range(0, 10_000, 500)}
    with the_fault():
        assert len(starts) == 1


@known("a later start drops cases, and their charges too")
@pytest.mark.parametrize("newest", [None, 1_000, 1_450])
def test_a_liars_time_only_adds_cases_and_never_raises_the_rank(newest):
    fixed, record = planned(0, newest)
    for said in 150, 400, 699, 9_000:
        plan, moved = planned(said, newest)
        with the_fault():
            assert set(plan.cutoff) >= set(fixed.cutoff)
            assert 0 < rank_in(moved, len(plan.cutoff)) <= rank_in(record, len(fixed.cutoff))
