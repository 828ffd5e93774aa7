"""Which hubs a client asks, when they are in several regions, on a simulated clock."""

import asyncio
import random
from collections import Counter
from unittest import mock

import msgspec
import pytest

from concordance.client.errors import NotSent
from concordance.client.hubs import Hubs
from concordance.client.profile import Profile
from concordance.client.transport import Request
from concordance.wire.api import Answer
from tests.client.scripted_hub import answer
from tests.epoch.clock import SimulatedLoop

WAITS_S = {"near-1": 0.07, "near-2": 0.075, "middle": 0.115, "far": 0.16}


def shares(busy, is_down=lambda name: False, waits_s=WAITS_S):
    """Each hub's share of the last 20 of 30 seconds' questions, at 200 a second."""
    loop, dice, asked = SimulatedLoop(random.Random(0)), random.Random(1), []

    async def main():
        hubs = Hubs(Profile([f"http://127.0.0.1/{name}" for name in waits_s], "ask"))

        async def exchange(url, request):
            if is_down(name := url.rpartition("/")[2]):
                raise NotSent(url)
            if request.method == "POST" and loop.time() > 10:
                asked.append(name)
            await asyncio.sleep(waits_s[name] + dice.expovariate(100))
            hubs.transport.busy[url] = busy(name)
            return 200, msgspec.json.encode(answer())

        hubs.transport.exchange = exchange
        async with asyncio.TaskGroup() as tasks:
            for _ in range(6_000):
                await asyncio.sleep(0.005)
                tasks.create_task(hubs.ask(Request("POST", "/v1/answers"), Answer, 5))
        await hubs.close()

    with mock.patch("time.monotonic", loop.time), asyncio.Runner(loop_factory=lambda: loop) as r:
        r.run(main())
    return Counter({name: count / len(asked) for name, count in Counter(asked).items()})


def test_the_nearest_hubs_take_turns_while_they_have_room_and_the_others_are_still_timed():
    got = shares(lambda name: 0.2)
    assert got["near-1"] == pytest.approx(got["near-2"], abs=0.02)
    assert got["middle"] > 0 and got["far"] > 0 and got["middle"] + got["far"] < 0.01


def test_the_next_nearest_shares_the_load_of_those_that_are_busy():
    half = shares(lambda name: 0.475 if "near" in name else 0.1)
    whole = shares(lambda name: 0.9 if "near" in name else 0.1)
    assert 0.1 < half["middle"] < 0.25 < whole["middle"] < 0.4
    assert half["far"] < 0.01 and whole["far"] < 0.01


@pytest.mark.parametrize("busy", [0.7, None])
def test_all_take_turns_if_none_has_room_or_says_so(busy):
    assert min(shares(lambda name: busy)[name] for name in WAITS_S) > 0.15


def test_hubs_of_one_site_take_turns():
    got = shares(lambda name: 0.1, waits_s={"a": 0.004, "b": 0.006, "c": 0.012})
    assert min(got[name] for name in "abc") > 0.3


def test_the_next_nearest_takes_over_from_hubs_that_are_lost():
    got = shares(
        lambda name: 0.2, lambda name: "near" in name and asyncio.get_running_loop().time() > 8
    )
    assert got["middle"] > 0.9
