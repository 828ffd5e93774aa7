"""The confirmed cases of a calibration ought not to depend on what liars say of their notes."""

from concordance.hub.cases.indexed import Indexed
from tests.known_issues.showing import known, the_fault


@known("the rank does not pay for a start that liars pick between honest nodes' times")
def test_a_liar_cannot_pick_where_the_confirmed_cases_begin():
    honest = {"a": 1_000, "b": 1_000, "c": 9_000}
    starts = {Indexed(honest | {"liar": said}, 1).since_ms for said in range(0, 10_000, 500)}
    with the_fault():
        assert len(starts) == 1
