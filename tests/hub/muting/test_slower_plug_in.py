"""A slower node that one token floods is not muted, and counts again once the flood ends."""

import math
from dataclasses import replace
from types import SimpleNamespace

import pytest

from concordance.hub.muting.driver import _Closed, _observation
from concordance.hub.muting.stalling import Holdups
from concordance.hub.nodes.outcome import Asked, Panel
from concordance.hub.nodes.relief import Relief, Report, leeway
from concordance.wire.messages import Capacity
from tests.hub.test_shedding import NAMES, World

A_HABIT = 8  # answers held up, of some hundreds


def beside_a_busy_token(monkeypatch, hubs, usual_s, slower_s, slower, rate_per_s, has_bound=True):
    """The nodes that a hub would act on, and how many answers had every node, or were held up."""
    free_s, costs_s = [0.0] * 40, [slower_s] * slower + [usual_s] * (40 - slower)

    def finish_s(seat, question):
        free_s[seat] = max(free_s[seat], world.now_s) + costs_s[seat]
        return free_s[seat]

    def capacity(seat):
        held = math.ceil(max(free_s[seat] - world.now_s, 0) / costs_s[seat])
        return Capacity(held, 1, int(costs_s[seat] * 1e6))

    world = World(monkeypatch, finish_s, hubs)
    world.capacity, world.panel = capacity, replace(world.panel, has_useful_bound=has_bound)
    world.offer("busy", "why", rate_per_s)
    counts = world.run()["busy"]
    seen = []
    for number, outcome in enumerate(world.closed):
        each = _observation(_Closed(1, Asked("busy", str(number), ["x"]), outcome))
        replies = [reply and number.to_bytes(2) for reply in each.question.replies]  # all distinct
        seen.append(each._replace(question=each.question._replace(replies=replies)))
    holdups = Holdups(SimpleNamespace(members=NAMES, deadline_ms=400, budget=8))
    for start in range(0, len(seen), 40):
        holdups.add(seen[start : start + 40])
    world.offer("ward", "why", 5, seconds=2)
    assert world.run()["ward"] == {"whole": 10}
    return holdups.silent(), counts["whole"], sum(map(was_held_up, world.closed))


def was_held_up(outcome):
    usual_ms = outcome.waits_ms[-1]
    return outcome.answer_ms > usual_ms + leeway(usual_ms, 400)


@pytest.mark.parametrize("hubs", [1, 3])
@pytest.mark.parametrize(
    ("usual_s", "slower_s", "slower", "rate_per_s"),
    [(0.018, 0.03, 1, 40), (0.018, 0.03, 3, 50), (0.018, 0.03, 1, 167), (0.004, 0.008, 1, 200)],
)
def test_a_busy_token_does_not_make_a_hub_stop_waiting_for_a_slower_plug_in(
    monkeypatch, hubs, usual_s, slower_s, slower, rate_per_s
):
    load = usual_s, slower_s, slower, rate_per_s
    stallers, whole, held_up = beside_a_busy_token(monkeypatch, hubs, *load)
    assert stallers == []
    assert held_up < A_HABIT
    assert whole > 0.75 * 10 / slower_s  # it still scores most of what it can


def test_a_token_at_three_hubs_does_not_make_a_staller_of_a_much_slower_plug_in(monkeypatch):
    assert beside_a_busy_token(monkeypatch, 3, 0.018, 0.06, 1, 30)[0] == []


@pytest.mark.parametrize("hubs", [1, 3])
def test_with_no_useful_bound_a_heavy_flood_makes_no_staller_either(monkeypatch, hubs):
    silent, whole, _ = beside_a_busy_token(monkeypatch, hubs, 0.018, 0.03, 1, 167, has_bound=False)
    assert silent == []
    assert whole > 0.75 * 10 / 0.03


@pytest.mark.parametrize(("has_useful_bound", "skipped"), [(True, (NAMES[0],)), (False, ())])
def test_a_short_queue_is_skipped_only_if_that_cannot_fill_the_set(has_useful_bound, skipped):
    panel = Panel(1, NAMES, [""] * 40, 8, 1200, slack=3, has_useful_bound=has_useful_bound)
    reports = {name: Report(Capacity(0, 1, 45_000), 0, 0) for name in NAMES}
    reports[NAMES[0]] = Report(Capacity(1, 1, 105_000), 0, 0)
    relief = Relief()
    relief.follow(reports, 22, panel, 0)
    assert [relief.nodes_for("busy", 0, panel.deadline_s) for _ in range(5)][-1] == skipped


@pytest.mark.parametrize("hubs", [1, 3])
@pytest.mark.parametrize(
    "load", [(0.018, 0.03, 1, 40), (0.018, 0.03, 3, 50), (0.004, 0.008, 1, 200)]
)
def test_with_no_useful_bound_a_busy_token_gets_no_node_muted(monkeypatch, hubs, load):
    assert beside_a_busy_token(monkeypatch, hubs, *load, has_bound=False)[0] == []
