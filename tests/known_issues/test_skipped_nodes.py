"""Where a node that a hub skips for a busy token takes a place of the budget."""

import math

import pytest

from concordance.hub.nodes.outcome import NodeState
from concordance.wire.messages import Capacity
from tests.hub.test_shedding import World


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the skipped node is a ninth")
def test_p1_a_budget_of_liars_gets_no_admitted_question_refused(monkeypatch):
    """One honest plug-in is slower than the rest. The liars withhold replies to one question."""
    free_s, costs_s = [0.0] * 40, [0.03] + [0.018] * 39

    def finish_s(seat, question):
        free_s[seat] = max(free_s[seat], world.now_s) + costs_s[seat]
        return None if seat >= 32 and question == "chosen" else free_s[seat]

    def capacity(seat):
        held = math.ceil(max(free_s[seat] - world.now_s, 0) / costs_s[seat])
        return Capacity(held, 1, int(costs_s[seat] * 1e6))

    world = World(monkeypatch, finish_s)
    world.capacity = capacity
    world.offer("busy", "other", 36)
    world.offer("busy", "chosen", 3)
    world.run()
    refused = [each for each in world.closed if not each.answerable]
    assert [each.named(NodeState.RELIEVED) for each in refused] == []
