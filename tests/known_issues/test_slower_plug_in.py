"""Relief starts only once a slower node's queue is long enough to make it a staller."""

import math
from types import SimpleNamespace

import pytest

from concordance.epoch.rule import Responses
from concordance.hub.muting.driver import _Closed, _observation
from concordance.hub.muting.stalling import Holdups
from concordance.hub.nodes.outcome import Asked
from concordance.wire.messages import Capacity
from tests.hub.test_shedding import NAMES, World


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its queue holds answers up")
def test_a_busy_token_does_not_make_a_hub_stop_waiting_for_a_slower_plug_in(monkeypatch):
    free_s, costs_s = [0.0] * 40, [0.030] + [0.018] * 39

    def finish_s(seat, question):
        free_s[seat] = max(free_s[seat], world.now_s) + costs_s[seat]
        return free_s[seat]

    def capacity(seat):
        held = math.ceil(max(free_s[seat] - world.now_s, 0) / costs_s[seat])
        return Capacity(held, 1, int(costs_s[seat] * 1e6))

    world = World(monkeypatch, finish_s)
    world.capacity = capacity
    world.offer("busy", "why", 40)
    world.run()
    seen = []
    for number, outcome in enumerate(world.closed):
        each = _observation(_Closed(1, Asked("busy", str(number), ["x"]), outcome))
        replies = [reply and number.to_bytes(2) for reply in each.responses.replies]  # all distinct
        seen.append(each._replace(responses=Responses(replies, each.responses.unfinished)))
    holdups = Holdups(SimpleNamespace(members=NAMES, deadline_ms=400, budget=8, spare=3))
    for start in range(0, len(seen), 40):
        holdups.add(seen[start : start + 40])
    assert holdups.stallers(when_asked=True) == []
