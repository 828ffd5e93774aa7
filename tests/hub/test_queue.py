"""Who gets the event loop's time, and who is refused, on a simulated clock."""

import asyncio
import json
import math
import random
from collections import deque
from dataclasses import dataclass
from http.client import HTTPResponse
from unittest import mock

import pytest

from concordance.hub.config import TokenEntry
from concordance.hub.http import queue
from concordance.hub.http.bodies import as_problem
from concordance.hub.http.parsing import Head
from concordance.hub.http.queue import FairQueue
from concordance.hub.http.routes import Routes
from concordance.hub.nodes.batching import Batching
from concordance.hub.refusal import HubRefusal, overloaded
from tests.epoch.clock import SimulatedLoop
from tests.hub.http_stage import serving

REFUSAL_S = 0.00003


@dataclass(eq=False)
class Call:
    caller: str
    came_s: float
    cost_s: float
    is_served: bool | None = None
    wait_s: float | None = None


def stream(caller, rate_per_s, cost_s, seconds=10):
    return [Call(caller, at / rate_per_s, cost_s) for at in range(int(seconds * rate_per_s))]


def serve(
    calls, core=1.0, later_s=(), send_s=0, turn_s=0.0005, running_s=math.inf, on_arrival=False
):
    """Each call's cost comes in a callback that its step schedules, as a request's does.

    It then costs each of `later_s` in a further turn. With `send_s`, it first waits for a send
    to 40 nodes, which costs that much. Each turn of the loop costs `turn_s` besides.
    After each `running_s`, the hub is paused for half a second.
    With `on_arrival`, a call that the queue turns away is refused at once, as a connection does.
    """
    coming = deque(sorted(calls, key=lambda each: each.came_s))
    loop, left = SimulatedLoop(random.Random(0)), set(calls)
    ran, batching, unsent = mock.Mock(seconds=0.0), Batching(), []

    def compute(seconds):
        ran.seconds += seconds
        loop._clock.now_s += seconds / core

    def end(call, is_served):
        compute(0 if is_served else REFUSAL_S)
        left.remove(call)
        call.is_served, call.wait_s = is_served, loop.time() - call.came_s

    def send():
        since_s = loop.time()
        batching.note_sent(since_s, 40)
        compute(send_s)
        loop.call_soon(lambda: batching.note_turn(loop.time() - since_s, 40))
        while unsent:
            loop.call_soon(work, unsent.pop(), *later_s)

    def begin(call):
        if not send_s:
            return work(call, call.cost_s, *later_s)
        compute(call.cost_s)
        wait_s = batching.wait_s(loop.time())
        if not unsent:
            loop.call_later(wait_s, send)
        return unsent.append(call)

    def work(call, cost_s, *rest_s):
        compute(cost_s)
        loop.call_soon(work, call, *rest_s) if rest_s else end(call, True)

    async def run():
        waiting = FairQueue()
        while left:
            compute(turn_s)
            if loop.time() % (running_s + 0.5) > running_s:
                loop._clock.now_s += 0.5
            while coming and coming[0].came_s <= loop.time():
                call = coming.popleft()
                if on_arrival and waiting.turns_away(("asking", call.caller)):
                    end(call, False)
                    continue
                waiting.add(
                    ("asking", call.caller),
                    lambda call=call: loop.call_soon(begin, call),
                    lambda call=call: end(call, False),
                )
            await asyncio.sleep(0)

    clock = mock.Mock(monotonic=loop.time, thread_time=lambda: ran.seconds)
    with mock.patch.object(queue, "time", clock), asyncio.Runner(loop_factory=lambda: loop) as r:
        r.run(run())
    return calls


def served(calls):
    return sum(each.is_served for each in calls)


def test_at_twice_the_highest_rate_most_of_it_is_served_and_the_rest_refused_promptly():
    calls = serve(stream("ward", 4_000, 0.0005, seconds=3))
    steady = [each for each in calls if each.came_s >= 1]
    assert served(steady) >= 0.75 * 2 * 2_000
    assert max(each.wait_s for each in steady) < 0.05


def test_most_of_a_floods_excess_is_refused_on_arrival_and_a_modest_caller_loses_nothing():
    flood, ward = stream("greedy", 6_000, 0.0005, 3), stream("ward", 50, 0.0003, 3)
    serve(flood + ward, on_arrival=True)
    steady = [each for each in flood if each.came_s >= 1]
    waits_s = sorted(each.wait_s for each in steady if not each.is_served)
    assert served(steady) >= 0.7 * 2 * 2_000 and served(ward) == len(ward)
    assert waits_s[len(waits_s) // 2] < 0.005


def test_questions_whose_cost_comes_in_later_turns_are_shed_as_promptly():
    calls = serve(stream("ward", 1_000, 0.0001, seconds=4), later_s=[0.00019] * 10)
    steady = [each for each in calls if 1.5 <= each.came_s < 3.5]
    assert served(steady) >= 0.8 * 2 * 500
    assert max(each.wait_s for each in steady if not each.is_served) < 0.05
    assert max(each.wait_s for each in steady) < 0.15


@pytest.mark.parametrize("slowness", [4, 8])
def test_a_hub_on_a_slow_host_does_not_spend_itself_on_sends(slowness):
    """With no sends and no refusals, it could answer half of these."""
    flood = stream("ward", 4_000 / slowness, 0.0001 * slowness, seconds=8)
    serve(flood, later_s=[0.0004 * slowness], send_s=0.003 * slowness)
    steady = [each for each in flood if 3 <= each.came_s < 7]
    print("served:", served(steady) / len(steady))
    assert served(steady) >= len(steady) / 4


@pytest.mark.parametrize(("rate_per_s", "cost_s"), [(3_000, 0.0005), (900, 0.003), (40, 0.1)])
def test_a_flood_costs_a_modest_caller_nothing_but_a_step_or_two(rate_per_s, cost_s):
    flood, ward = stream("greedy", rate_per_s, cost_s, 4), stream("ward", 50, 0.0003, 4)
    serve(flood + ward)
    assert served(flood) < len(flood) and served(ward) == len(ward)
    assert max(each.wait_s for each in ward if each.came_s > 1) < 2 * max(cost_s, 0.01)


@pytest.mark.parametrize("cost_s", [0.002, 0.005])
def test_catching_up_with_costly_bursts_does_not_hold_a_modest_caller_up(cost_s):
    bursts = [Call("greedy", at // 40 / 2, cost_s) for at in range(320)]
    ward = stream("ward", 50, 0.0003, 4)
    serve(bursts + ward, later_s=[0] * 3)
    assert served(bursts + ward) == len(bursts + ward)
    assert max(each.wait_s for each in ward if each.came_s > 1) < 0.07


def test_two_floods_get_equal_time_and_not_equal_calls():
    cheap, dear = stream("cheap", 4_000, 0.0002, 3), stream("dear", 1_000, 0.002, 3)
    serve(cheap + dear)
    assert served(cheap) / served(dear) == pytest.approx(10, rel=0.1)


def test_costly_callers_get_half_the_hub_between_them_and_one_alone_gets_most():
    two = stream("a", 40, 0.1) + stream("b", 40, 0.1)
    serve(two + stream("ward", 5, 0.0003))
    alone = serve(stream("a", 40, 0.1))
    two_s, alone_s = (
        sum(0.1 for each in calls if each.is_served and each.came_s + each.wait_s <= 10)
        for calls in (two, alone)
    )
    assert 4 < two_s < 5.5 and alone_s > 8.5


@pytest.mark.parametrize(("count", "cost_s"), [(8, 3), (60, 0.005), (1_000, 0.0002)])
def test_a_burst_is_served_whole(count, cost_s):
    assert served(serve([Call("ward", 0, cost_s) for _ in range(count)])) == count


def test_a_burst_is_served_whole_again_once_a_flood_has_passed():
    burst = [Call("ward", 2, 0.0005) for _ in range(300)]
    serve(stream("ward", 8_000, 0.0005, 1) + burst)
    assert served(burst) == len(burst)


def test_a_hub_with_a_twentieth_of_a_core_keeps_its_turns_short():
    calls = serve(stream("ward", 300, 0.0003), core=1 / 20)
    assert served(calls) > 100
    assert max(each.wait_s for each in calls if 2 < each.came_s < 9) < 0.08


@pytest.mark.parametrize("core", [1 / 4, 1 / 6, 1 / 8])
def test_a_hub_on_busy_cores_refuses_nothing_of_a_load_that_it_can_carry(core):
    """These questions take under half of its time, but one a turn would not keep up with them."""
    after_a_stall = [Call("ward", 1, 0.0008) for _ in range(20)]
    calls = serve(stream("ward", 500 * core, 0.0008) + after_a_stall, core=core, turn_s=0.003)
    assert served(calls) == len(calls)
    assert max(each.wait_s for each in calls if each.came_s > 3) < 0.25


@pytest.mark.parametrize(("core", "least"), [(1, 0.95), (0.45, 0.55)])
def test_a_hub_that_is_paused_again_and_again_answers_while_it_runs(core, least):
    """With 0.45 of a core, it has time for 70% of these."""
    calls = stream("ward", 300, 0.0004)
    serve(calls, core=core, later_s=[0.0004], running_s=0.3)
    print("served:", served(calls) / len(calls))
    assert served(calls) >= least * len(calls)


def test_the_last_few_of_a_flood_do_not_wait_for_long_either():
    calls = serve(stream("greedy", 900, 0.025, 5), core=1 / 8)
    assert max(each.wait_s for each in calls if each.came_s > 2) < 1


def routes_knowing(token):
    routes = mock.Mock(_metrics=mock.MagicMock())
    routes._hub.epochs.served = ["default", "drugs"]
    routes._hub.tokens.peek.return_value = routes._hub.tokens.check.return_value = token
    if token is None:
        routes._hub.tokens.check.side_effect = HubRefusal("unauthorized", "no")
    return routes


def head(path, length=0):
    return Head("POST", path, "", {"authorization": "Bearer x"}, length, True, True)


@pytest.mark.parametrize(
    ("path", "length", "code"),
    [
        ("/v1/answers", 2_000, "overloaded"),
        ("/v1/answers", 20_000, "rate_limited"),
        ("/v1/answers", None, "rate_limited"),
        ("/metrics", 0, "rate_limited"),
    ],
)
@pytest.mark.parametrize("token", [TokenEntry("ward", "ask", ""), None])
def test_only_an_ordinary_question_that_gets_no_turn_is_put_down_to_load(path, length, code, token):
    routes = routes_knowing(token)
    assert json.loads(Routes.shed(routes, head(path, length), mock.Mock()).body)["code"] == code
    assert routes._asking.note_unread.called == bool(token and path == "/v1/answers")


@pytest.mark.parametrize(
    ("token", "path", "payer"),
    [
        (TokenEntry("ward", "ask", ""), "/metrics", "ward"),
        (TokenEntry("admin", "admin", ""), "/v1/answers", "admin"),
        (TokenEntry("north/ann", "ask", ""), "/v1/answers", "north/"),
        (TokenEntry("north/bob", "ask", ""), "/v1/status", "north/"),
        (TokenEntry("north/ann", "ask", ""), "/v1/services/drugs/answers", "north/ in drugs"),
        (TokenEntry("north/ann", "ask", ""), "/v1/services/made-up/answers", "north/"),
        (TokenEntry("admin", "admin", ""), "/v1/services/drugs/answers", "admin in drugs"),
        (TokenEntry("ward", "ask", ""), "/v1/services/made-up/answers", "ward"),
        (TokenEntry("admin", "admin", ""), "/v1/tokens", None),
        (None, "/v1/tokens", "10.0.0.1"),
    ],
)
def test_a_strangers_address_pays_and_an_operators_action_never_waits(token, path, payer):
    assert Routes.payer(routes_knowing(token), head(path), "10.0.0.1") == payer


def test_a_request_that_is_shed_leaves_its_connection_fit_for_the_next(monkeypatch):
    reception = mock.Mock(shed=lambda *_: as_problem(overloaded()))
    reception.payer = lambda head, _: "greedy" if head.path == "/late" else None
    ready = FairQueue._ready

    def never_greedy(self, now_s):
        return [each for each in ready(self, now_s) if each.name[1] != "greedy"]

    monkeypatch.setattr(FairQueue, "_ready", never_greedy)
    monkeypatch.setattr(queue, "_FEW", 0)
    monkeypatch.setattr(queue, "_MOST_PATIENCE_S", 0)
    with serving(reception=reception) as stage, stage.connect() as connection:
        for path, status in (b"/late", 503), (b"/next", 200):
            connection.sendall(b"POST %s HTTP/1.1\r\nHost: h\r\nContent-Length: 4\r\n\r\nGE" % path)
            (response := HTTPResponse(connection)).begin()
            assert (response.status, response.will_close) == (status, False) and response.read()
            connection.sendall(b"T ")
