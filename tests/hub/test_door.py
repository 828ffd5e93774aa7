"""New connections at a hub whose loop turns slowly, on a simulated clock."""

import asyncio
import random
import socket
from collections import deque
from dataclasses import dataclass
from unittest import mock

import pytest

from concordance.client.errors import Overloaded
from concordance.client.transport import Request, Transport, body_of
from concordance.hub.http.door import Door
from concordance.hub.http.queue import FairQueue
from concordance.hub.http.server import _plain_refusal
from concordance.hub.listening import Acceptor
from concordance.wire.api import TURNED_AWAY
from tests.epoch.clock import SimulatedLoop


@dataclass(eq=False)
class Caller:
    """Stands for its socket."""

    host: str
    came_s: float
    outcome: bytes | None = None
    wait_s: float | None = None
    cost_s: float = 0  # of the hub's time

    def send(self, outcome, _flags=0):
        loop = asyncio.get_running_loop()
        loop._clock.now_s += self.cost_s
        self.outcome, self.wait_s = outcome, loop.time() - self.came_s

    def shutdown(self, _):
        pass

    def recv(self, _):
        raise BlockingIOError

    def __enter__(self):
        return self

    def __exit__(self, *_):
        pass


def served(callers, turn_s, most_waiting=2_048, seconds=30, core=1.0, turned=lambda now_s: None):
    """Every turn of the loop takes `turn_s`, besides the door's own work."""
    coming = deque(sorted(callers, key=lambda each: each.came_s))

    def accept(most):
        for _ in range(most):
            if coming and coming[0].came_s <= loop.time():
                yield coming[0], coming.popleft().host

    async def run():
        acceptor = mock.Mock(accept=accept, wait=lambda: asyncio.sleep(0))
        door = Door(acceptor, FairQueue(), most_waiting, lambda: b"refused")
        running = asyncio.create_task(door.run(lambda caller, _: caller.send(b"let in")))
        while loop.time() < seconds:
            loop._clock.now_s += turn_s
            await asyncio.sleep(0)
            turned(loop.time())
        running.cancel()

    loop = SimulatedLoop(random.Random(0))
    with (
        mock.patch("time.monotonic", loop.time),
        mock.patch("time.thread_time", lambda: core * loop.time()),
        asyncio.Runner(loop_factory=lambda: loop) as r,
    ):
        r.run(run())
    return callers


def stream(host, rate_per_s, cost_s=0):
    return [Caller(host, number / rate_per_s, cost_s=cost_s) for number in range(10 * rate_per_s)]


@pytest.mark.parametrize("turn_s", [0.05, 0.2])
def test_a_flood_is_turned_away_promptly_and_another_address_is_let_in(turn_s):
    flood, ward = stream("10.0.0.1", 1_000), stream("10.0.0.2", 3)
    served(flood + ward, turn_s)
    assert {each.outcome for each in ward} == {b"let in"}
    assert max(each.wait_s for each in ward) <= 2.01 * turn_s
    assert sorted(each.wait_s for each in flood)[len(flood) * 99 // 100] < 1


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
    assert 0 < outcomes.count(b"refused") <= 20 - 8  # the last turn had just let some in


@pytest.mark.parametrize(
    ("rate_per_s", "cost_s", "turn_s", "longest_s"),
    [(1_000, 0, 0.3, 1), (500, 0.0016, 0.2, 1.2), (500, 0.00005, 0.2, 1)],
)
def test_a_starved_hub_lets_in_little_of_a_flood_and_all_of_another_address(
    rate_per_s, cost_s, turn_s, longest_s
):
    flood, ward = stream("10.0.0.1", rate_per_s, cost_s), [Caller("10.0.0.2", 5, cost_s=cost_s)]
    served(flood + ward, turn_s, core=1 / 20)
    assert ward[0].outcome == b"let in" and ward[0].wait_s < 1
    assert sum(each.outcome == b"let in" for each in flood) < 3 * 10 / turn_s
    assert sorted(each.wait_s for each in flood)[len(flood) * 99 // 100] < longest_s


@pytest.mark.parametrize("size", [100, 100_000])
def test_a_caller_that_is_turned_away_gets_the_refusal_even_with_a_request_left_unread(size):
    async def turn_away():
        acceptor.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 20)
        caller.connect(acceptor.socket.getsockname())
        caller.sendall(bytes(size))
        await acceptor.wait()
        [(accepted, _)] = acceptor.accept(1)
        Door(acceptor, FairQueue(), 1, lambda: b"refused")._turn_away(accepted)

    acceptor = Acceptor("127.0.0.1:0")
    with acceptor.socket, socket.socket() as caller:
        caller.settimeout(30)
        asyncio.run(turn_away())
        assert caller.recv(100) == b"refused"


def test_the_client_takes_being_turned_away_for_overload():
    async def ask():
        url, transport = f"http://127.0.0.1:{acceptor.socket.getsockname()[1]}", Transport(None)
        asking = asyncio.create_task(transport.exchange(url, Request("GET", "/v1/status")))
        await acceptor.wait()
        [(accepted, _)] = acceptor.accept(1)
        accepted.setblocking(False)
        await asyncio.get_running_loop().sock_recv(accepted, 1)  # so the request has come
        Door(acceptor, FairQueue(), 1, _plain_refusal)._turn_away(accepted)
        try:
            body_of(url, *await asking)
        finally:
            await transport.close()

    acceptor = Acceptor("127.0.0.1:0")
    with acceptor.socket, pytest.raises(Overloaded, match=TURNED_AWAY):
        asyncio.run(ask())
