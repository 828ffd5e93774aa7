"""Sound plug-ins whose cores are busy for a moment, on a simulated clock."""

from concordance.wire.messages import Capacity
from tests.hub.test_shedding import NAMES, World
from tests.known_issues.showing import known, the_fault


def burst(monkeypatch, slower):
    ends_s = [0.0] * len(NAMES)

    def finish_s(seat, question):
        ends_s[seat] = max(ends_s[seat], world.now_s) + 0.02 * (slower if world.now_s else 1)
        return ends_s[seat]

    world = World(monkeypatch, finish_s)
    world.capacity = lambda seat: Capacity(0, 1, 20_000)
    world.offer("ward", "why", 1, seconds=1)
    for _ in range(20):
        world.call_later(1, world._ask, "ward", "why")
    return world.run()["ward"]


@known("hubs let a burst in by the plug-ins' usual speed")
def test_each_question_of_a_burst_is_answered_or_shed_before_nodes_see_it(monkeypatch):
    assert burst(monkeypatch, 1).keys() == {"whole", "shed"}
    outcomes = burst(monkeypatch, 3)
    with the_fault():
        assert "refused" not in outcomes
