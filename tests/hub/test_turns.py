"""Who waits for the event loop, and who doesn't."""

import asyncio
import time
from types import SimpleNamespace

import pytest

from concordance.hub.http.routes import Routes
from concordance.hub.http.turns import CostlyTurns
from concordance.hub.refusal import HubRefusal


async def compute(seconds):
    until_s = time.thread_time() + seconds
    while time.thread_time() < until_s:
        pass


def test_a_costly_caller_is_refused_what_exceeds_half_the_hub_and_nobody_else_waits():
    async def run():
        turns, order = CostlyTurns(), []

        async def call(caller, cost_s):
            await turns.wait(caller)
            await turns.run(caller, compute(cost_s))
            order.append(caller)

        calls = [*(call("greedy", 0.1) for _ in range(100)), call("plain", 0)]
        outcomes = await asyncio.gather(*calls, return_exceptions=True)
        assert {each.problem.code for each in outcomes if each} == {"rate_limited"}
        assert order.count("greedy") <= 8
        assert order.index("plain") <= 2

    asyncio.run(run())


@pytest.mark.parametrize(
    ("path", "length", "code"),
    [
        ("/v1/answers", 2_000, "overloaded"),
        ("/v1/answers", 20_000, "rate_limited"),
        ("/v1/answers", None, "rate_limited"),
        ("/metrics", 0, "rate_limited"),
    ],
)
def test_only_an_ordinary_question_that_gets_no_turn_is_put_down_to_load(path, length, code):
    async def run():
        routes = SimpleNamespace(_turns=CostlyTurns())
        routes._turns._charge("ward", False, 60)
        request = SimpleNamespace(head=SimpleNamespace(path=path, length=length))
        with pytest.raises(HubRefusal) as refusal:
            await Routes._in_turn(routes, None, request, SimpleNamespace(name="ward", role="ask"))
        assert refusal.value.problem.code == code

    asyncio.run(run())


def test_a_costly_caller_that_is_alone_gets_most_of_the_hub(monkeypatch):
    clock = SimpleNamespace(now_s=100.0)
    clock.monotonic = clock.thread_time = lambda: clock.now_s
    monkeypatch.setattr("concordance.hub.http.turns.time", clock)

    async def work():
        clock.now_s += 0.9

    async def pause_after(callers):
        turns = CostlyTurns()
        for caller in callers:
            clock.now_s += 10
            await turns.wait(caller)
        await turns.run(callers[-1], work())
        return turns._pause_s()

    assert asyncio.run(pause_after("aa")) == pytest.approx(0.1, abs=0.01)
    assert asyncio.run(pause_after("ba")) == pytest.approx(0.9, abs=0.01)


def test_timed_work_gets_its_results_errors_and_cancellation():
    async def refuse():
        await asyncio.sleep(0)
        raise HubRefusal("not_found", "nothing")

    async def run():
        turns = CostlyTurns()
        assert await turns.run("a", asyncio.sleep(0.001, "result")) == "result"
        with pytest.raises(HubRefusal):
            await turns.run("a", refuse())
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(turns.run("a", asyncio.sleep(60)), 0.01)

    asyncio.run(run())
