"""A starved hub refuses all that are due in one turn, and its answers wait for that turn."""

from itertools import pairwise

from tests.hub.test_door import served, stream
from tests.known_issues.showing import known, the_fault


@known("refusing this flood takes four fifths of the hub's time")
def test_turning_a_flood_away_leaves_a_starved_hub_short_turns_for_its_answers():
    turns_s = []
    served(stream("10.0.0.1", 500, 0.0016), 0.2, turned=turns_s.append)
    longest_s = max(later - earlier for earlier, later in pairwise(turns_s))
    assert longest_s < 1  # which is what keeping up with it takes
    with the_fault():
        assert longest_s < 0.35
