"""New connections at a hub whose loop turns slowly, on a simulated clock."""

import asyncio
import random
from collections import deque
from dataclasses import dataclass
from unittest import mock

import pytest

from concordance.hub.http.door import Door
from tests.epoch.clock import SimulatedLoop


@dataclass
class Caller:
    """Stands for its socket."""

    host: str
    came_s: float
    outcome: bytes | None = None
    wait_s: float | None = None

    def send(self, outcome):
        self.outcome, self.wait_s = outcome, asyncio.get_running_loop().time() - self.came_s

    def recv(self, _):
        raise BlockingIOError

    def __enter__(self):
        return self

    def __exit__(self, *_):
        pass


def served(callers, turn_s, most_waiting=2_048, seconds=30):
    """Every turn of the loop takes `turn_s`."""
    coming = deque(sorted(callers, key=lambda each: each.came_s))

    def accept(most):
        for _ in range(most):
            if coming and coming[0].came_s <= loop.time():
                yield coming[0], coming.popleft().host

    async def run():
        acceptor = mock.Mock(accept=accept, wait=lambda: asyncio.sleep(0))
        door = Door(acceptor, most_waiting, lambda: b"refused")
        serving = asyncio.create_task(door.run(lambda caller, _: caller.send(b"let in")))
        while loop.time() < seconds:
            loop._clock.now_s += turn_s
            await asyncio.sleep(0)
        serving.cancel()

    loop = SimulatedLoop(random.Random(0))
    with mock.patch("time.monotonic", loop.time), asyncio.Runner(loop_factory=lambda: loop) as r:
        r.run(run())
    return callers


def stream(host, rate_per_s):
    return [Caller(host, number / rate_per_s) for number in range(10 * rate_per_s)]


@pytest.mark.parametrize("turn_s", [0.05, 0.2])
def test_a_flood_is_turned_away_promptly_and_another_address_is_let_in(turn_s):
    flood, ward = stream("10.0.0.1", 1_000), stream("10.0.0.2", 3)
    served(flood + ward, turn_s)
    assert {each.outcome for each in ward} == {b"let in"}
    assert max(each.wait_s for each in ward) <= 2.01 * turn_s
    assert sorted(each.wait_s for each in flood)[len(flood) * 99 // 100] < 1


def test_a_hub_that_is_behind_lets_in_none_of_a_flood():
    flood = served(stream("10.0.0.1", 1_000), 0.3)
    assert {each.outcome for each in flood if 1 < each.came_s < 9} == {b"refused"}


def test_the_addresses_of_one_ipv6_network_share_a_line():
    flood = [Caller(f"2001:db8::{number:x}", number / 1_000) for number in range(10_000)]
    ward = stream("10.0.0.2", 3)
    served(flood + ward, 0.05)
    assert max(each.wait_s for each in ward) < 0.11


@pytest.mark.parametrize(("count", "turn_s"), [(8, 3), (100, 0.05), (500, 0.005)])
def test_a_burst_is_let_in_whole(count, turn_s):
    burst = served([Caller("10.0.0.1", 0) for _ in range(count)], turn_s)
    assert {each.outcome for each in burst} == {b"let in"}


def test_a_stop_turns_away_those_that_wait_and_no_more_wait_than_there_is_room_for():
    burst = served([Caller("10.0.0.1", 0) for _ in range(100)], 0.01, 20, seconds=0.025)
    outcomes = [each.outcome for each in burst]
    assert outcomes.count(b"let in") > 0
    assert outcomes.count(b"refused") == 20 - 8  # the last turn had just let some in
