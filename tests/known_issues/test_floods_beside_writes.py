"""A flooded hub should answer nearly as many as it does at its best."""

from tests.hub.test_queue import serve, served, stream
from tests.known_issues.showing import known, the_fault


@known("the flood gets less until turns are short, whatever makes them long")
def test_other_work_that_lengthens_each_turn_costs_a_flood_little():
    def answered_per_s(rate_per_s):
        calls = serve(stream("flood", rate_per_s, 0.0005, seconds=4), turn_s=0.01, on_arrival=True)
        return served([each for each in calls if 2 <= each.came_s < 4]) / 2

    assert answered_per_s(700) == 700
    with the_fault():
        assert answered_per_s(2_100) >= 0.9 * 700
