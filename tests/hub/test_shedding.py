"""A hub's door and real batches, in front of simulated nodes on a simulated clock."""

import heapq
import itertools
import math
from collections import Counter
from types import SimpleNamespace

import msgspec
import pytest

from concordance.hub.nodes import fanout
from concordance.hub.nodes.name_keys import NameKeys
from concordance.hub.nodes.outcome import NodeState, Panel
from concordance.hub.nodes.relief import Relief
from concordance.hub.refusal import HubRefusal
from concordance.wire.messages import Capacity, LoadReport, Question, Reply
from tests.wire.no_pump import NoPump

NAMES = [f"node-{number:02}" for number in range(40)]
LONG = "\u75c5" * 20_000


class World:
    """Stands for the loop, the clock and the links. Each hub has its own real `Fanout`.

    `finish_s(seat, question)` says when a node's reply reaches the hub, or None for never.
    """

    def __init__(self, monkeypatch, finish_s, hubs=1):
        self.now_s, self.finish_s, self.outcomes = 0.0, finish_s, {}
        self.panel = Panel(1, NAMES, [""] * 40, 8, 400, slack=3)
        self.distance_s = self.capacity = lambda seat: None
        self.closed = []
        self._events, self._order = [], itertools.count()
        clocks = SimpleNamespace(monotonic=lambda: self.now_s, time=lambda: self.now_s)
        monkeypatch.setattr(fanout, "time", clocks)
        monkeypatch.setattr(fanout, "asyncio", SimpleNamespace(get_running_loop=lambda: self))
        self._hubs = itertools.cycle([self._hub() for _ in range(hubs)])

    def call_later(self, delay_s, call, *arguments):
        event = [self.now_s + delay_s, next(self._order), lambda: call(*arguments)]
        heapq.heappush(self._events, event)
        return SimpleNamespace(
            cancel=lambda: event.__setitem__(2, lambda: None), when=lambda: event[0]
        )

    def time(self):
        return self.now_s

    def call_soon(self, call, *arguments):
        return self.call_later(0, call, *arguments)

    def create_future(self):
        return SimpleNamespace(cancelled=lambda: True)

    def offer(self, token, question, rate_per_s, seconds=10):
        self.outcomes[token] = Counter()
        for number in range(rate_per_s * seconds):
            self.call_later(number / rate_per_s, self._ask, token, question)

    def run(self):
        while self._events:
            self.now_s, _, call = heapq.heappop(self._events)
            call()
        return self.outcomes

    def _ask(self, token, question):
        hub, counts = next(self._hubs), self.outcomes[token]
        try:
            stay = hub.admission.enter(token, self.now_s, self.panel, question)
        except HubRefusal:
            counts["shed"] += 1
            return

        def count(outcome):
            kind = "short" if None in outcome.counted else "whole"
            self.closed.append(outcome)
            counts[kind if outcome.answerable else "refused"] += 1

        hub.ask(self.panel, question, ["x"], stay, count)

    def _hub(self):
        links = SimpleNamespace(quarantined=frozenset(), name_keys=NameKeys())
        by_name = links.by_name = {name: self._link(links, seat) for seat, name in enumerate(NAMES)}
        links.present = lambda panel: by_name
        return fanout.Fanout(links, NoPump(self))

    def _link(self, links, seat):
        def say(delay_s, message):
            self.call_later(delay_s, links.on_messages, NAMES[seat], [message])

        def send_now(message):
            distance_s = self.distance_s(seat) or 0
            if message.report:
                say(distance_s, LoadReport(message.report, capacity=self.capacity(seat)))
            for each in msgspec.msgpack.decode(message.questions, type=list[Question]):
                if (finish_s := self.finish_s(seat, each.text)) is not None:
                    say(finish_s - self.now_s + distance_s, Reply(each.id, True, bytes(3)))

        channel = SimpleNamespace(send_now=send_now, send=id, allow=lambda *_: None)
        return SimpleNamespace(channel=channel, runs_plugin=True)


def queueing_world(monkeypatch, long_s):
    """Three hubs, and nodes that score one question at a time, and drop what would be late."""
    free_s = [0.0] * 40

    def finish_s(seat, question):
        if long_s(seat) is None or free_s[seat] > world.now_s + 0.4:
            return None
        cost_s = long_s(seat) if question == LONG else 0.0002
        free_s[seat] = max(free_s[seat], world.now_s) + cost_s
        return free_s[seat]

    world = World(monkeypatch, finish_s, hubs=3)
    return world


@pytest.mark.parametrize("slower", [1, 3, 10])
def test_long_questions_leave_no_slower_node_out_of_anyones_answers(monkeypatch, slower):
    world = queueing_world(monkeypatch, lambda seat: 0.023 if seat < slower else 0.018)
    world.offer("greedy", LONG, 167)
    world.offer("ward", "why", 30)
    outcomes = world.run()
    assert outcomes["ward"] == {"whole": 300}
    assert outcomes["greedy"].keys() == {"whole", "shed"}
    assert outcomes["greedy"]["whole"] > 0.9 * 10 / 0.023


def test_liars_that_never_reply_get_no_ordinary_question_shed_and_leave_room_for_long_ones(
    monkeypatch,
):
    world = queueing_world(monkeypatch, lambda seat: None if seat < 8 else 0.018)
    world.offer("greedy", LONG, 167)
    world.offer("ward", "why " * 100, 300)
    outcomes = world.run()
    assert outcomes["ward"] == {"short": 3000}
    assert outcomes["greedy"]["short"] > 0.4 * 10 / 0.018


def test_a_cached_question_does_not_make_the_others_look_queued(monkeypatch):
    world = World(monkeypatch, lambda seat, text: world.now_s + (0.2 if text == "new" else 0.001))
    world.capacity = lambda seat: Capacity(16, 32, 200_000)
    world.offer("ward", "new", 80)
    world.offer("clinic", "cached", 1)
    assert world.run()["ward"] == {"whole": 800}


@pytest.mark.parametrize("slow", [4, 8, 11])
@pytest.mark.parametrize("is_far", [True, False])
def test_liars_that_dawdle_and_then_hurry_do_not_make_slow_nodes_look_queued(
    monkeypatch, slow, is_far
):
    """Liars choose whether the 29th reply is a quick node's or a slow one's."""

    def finish_s(seat, text):
        if seat >= 32:
            return world.now_s + (0.001 if world.now_s % 1 < 0.03 else 0.2)
        return world.now_s + (0.2 if seat < slow and not is_far else 0.001)

    world = World(monkeypatch, finish_s)
    if is_far:
        world.distance_s = lambda seat: 0.2 * (seat < slow)
    else:
        world.capacity = lambda seat: Capacity(0, 64, 200_000 if seat < slow else 1_000)
    world.offer("ward", "why", 80)
    assert "shed" not in world.run()["ward"]


def test_a_muted_nodes_last_report_does_not_shut_the_door(monkeypatch):
    """Eight slow nodes are muted, and so send no more reports. Four others then claim no room."""
    world = World(monkeypatch, lambda seat, text: world.now_s + 0.001)
    slow, quick = Capacity(0, 1, 100_000), Capacity(0, 8, 1_000)
    world.capacity = lambda seat: slow if seat < 8 else quick
    world.offer("ward", "why", 5, seconds=1)
    world.run()
    world.panel = Panel(2, NAMES, [""] * 40, 8, 400, frozenset(NAMES[:8]), slack=3)
    world.capacity = lambda seat: Capacity(10**6, 1, 10**6) if seat < 12 else quick
    for token in ("ward", "clinic"):
        world.offer(token, "why", 100, seconds=2)
    world.offer("burst", "why", 2_000, seconds=1)
    assert not any("shed" in counts for counts in world.run().values())


def beside_a_flood_of_plug_ins(monkeypatch, slower, token="ward"):
    """A token's outcomes, when every question takes a plug-in 18 ms, or on some nodes 23."""
    free_s, costs_s = [0.0] * 40, [0.023] * slower + [0.018] * (40 - slower)

    def finish_s(seat, question):
        if free_s[seat] + costs_s[seat] > world.now_s + 0.3:
            return None
        free_s[seat] = max(free_s[seat], world.now_s) + costs_s[seat]
        return free_s[seat]

    def capacity(seat):
        held = math.ceil(max(free_s[seat] - world.now_s, 0) / costs_s[seat])
        return Capacity(held, 1, int(costs_s[seat] * 1e6))

    world = World(monkeypatch, finish_s, hubs=3)
    world.capacity = capacity
    world.offer("greedy", "why", 167)
    world.offer("ward", "why", 3)
    return world.run()[token]


@pytest.mark.parametrize("slower", [9, 11])
def test_hubs_keep_the_pace_of_slower_plug_ins_that_every_answer_needs(monkeypatch, slower):
    assert beside_a_flood_of_plug_ins(monkeypatch, slower) == {"whole": 30}


@pytest.mark.parametrize("slower", [1, 3, 8])
def test_a_flood_leaves_no_slower_plug_in_out_of_another_tokens_answers(monkeypatch, slower):
    assert beside_a_flood_of_plug_ins(monkeypatch, slower) == {"whole": 30}
    greedy = beside_a_flood_of_plug_ins(monkeypatch, slower, "greedy")
    assert "refused" not in greedy
    assert greedy["whole"] + greedy["short"] > 0.85 * 10 / 0.018  # so liars can't slow the others


@pytest.mark.parametrize("stalled", [1, 3])
def test_relief_leaves_room_for_nodes_that_stall(monkeypatch, stalled):
    world = World(
        monkeypatch, lambda seat, text: None if seat >= 40 - stalled else world.now_s + 0.001
    )
    monkeypatch.setattr(Relief, "nodes_for", lambda *terms: tuple(NAMES[:8]))
    world.offer("greedy", "why", 5, seconds=1)
    assert world.run()["greedy"] == {"short": 5}


def test_p2_relieved_nodes_are_asked_after_all_if_the_answer_needs_them(monkeypatch):
    world = World(monkeypatch, lambda seat, text: None if seat >= 36 else world.now_s + 0.001)
    monkeypatch.setattr(Relief, "nodes_for", lambda *terms: tuple(NAMES[:5]))
    world.offer("greedy", "why", 1, seconds=1)
    assert world.run()["greedy"] == {"short": 1}
    assert world.closed[0].without_reply() == NAMES[36:]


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
    assert any(each.named(NodeState.RELIEVED) for each in world.closed)
