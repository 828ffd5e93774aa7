"""Plug-ins that become slow just as a flood begins, on a simulated clock."""

import statistics

from concordance.wire.messages import Capacity
from tests.hub.test_shedding import NAMES, World
from tests.known_issues.showing import known, the_fault


def beside_a_flood(monkeypatch, earlier_s):
    """A light token's outcomes. Like a real node, each reports the median of its last 15 calls."""
    call_s, ends_s = 0.05, [[0.0] for _ in NAMES]

    def finish_s(seat, question):
        if (end_s := max(ends_s[seat][-1], world.now_s) + call_s) > world.now_s + 0.4:
            return None
        ends_s[seat].append(end_s)
        return end_s

    def capacity(seat):
        held = sum(each > world.now_s for each in ends_s[seat])
        times_s = [earlier_s] * 15 + [call_s] * (len(ends_s[seat]) - held - 1)
        return Capacity(held, 1, int(statistics.median(times_s[-15:]) * 1e6))

    world = World(monkeypatch, finish_s, hubs=3)
    world.capacity = capacity
    world.offer("greedy", "why", 80, seconds=3)
    world.offer("ward", "why", 3, seconds=3)
    return world.run()["ward"]


@known("hubs let questions in by the plug-ins' earlier speed")
def test_another_token_loses_no_answer(monkeypatch):
    assert beside_a_flood(monkeypatch, 0.05) == {"whole": 9}
    outcomes = beside_a_flood(monkeypatch, 0.001)
    with the_fault():
        assert outcomes == {"whole": 9}
