"""New connections in a flood, on a simulated clock."""

from tests.hub.test_door import served, stream
from tests.known_issues.showing import known, the_fault


@known("it is turned away before its token is read")
def test_a_light_caller_that_shares_a_floods_address_is_let_in():
    flood, ward = stream("10.0.0.1", 1_000), stream("10.0.0.1", 3)
    served(flood + ward, 0.05)
    with the_fault():
        assert {each.outcome for each in ward} == {b"let in"}
