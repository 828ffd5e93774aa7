"""A client must not answer a busy pool with a storm of TLS handshakes."""

import asyncio
from contextlib import asynccontextmanager
from types import SimpleNamespace

import pytest

from concordance.client import pacing
from concordance.client.pacing import FIRST_CONNECTIONS
from concordance.client.transport import Request, Transport

QUESTION, PROBE = Request("POST", "/v1/answers"), Request("GET", "/health/live")
URL = "https://hub.invalid"
CALLS = 10 * FIRST_CONNECTIONS


class Held(Transport):
    """Opens no socket. A question's reply comes only once it is let go."""

    def __init__(self, monkeypatch):
        super().__init__(None)
        self.inside = self.most = 0
        self.status = 200
        self.let_go, self.all_inside = asyncio.Event(), asyncio.Event()
        monkeypatch.setattr("aiohttp.ClientSession.request", self.request)

    @asynccontextmanager
    async def request(self, method, *_, headers, **__):
        if method == "POST" and self.status == 200:
            self.inside += 1
            self.most = max(self.most, self.inside)
            if self.inside == CALLS:
                self.all_inside.set()
            await self.let_go.wait()
            self.inside -= 1
        yield SimpleNamespace(
            headers=headers, status=self.status, read=lambda: asyncio.sleep(0, b"")
        )

    async def burst(self):
        calls = asyncio.gather(*(self.exchange(URL, QUESTION) for _ in range(CALLS)))
        await asyncio.sleep(0)
        return calls


def test_a_burst_shares_the_first_connections_and_a_probe_passes_it(monkeypatch):
    monkeypatch.setattr(pacing, "NEW_CONNECTION_EVERY_S", 3600)

    async def scenario():
        transport = Held(monkeypatch)
        calls = await transport.burst()
        assert await asyncio.wait_for(transport.exchange(URL, PROBE), 30) == (200, b"")
        assert transport.most == FIRST_CONNECTIONS
        transport.let_go.set()
        assert len(await calls) == CALLS
        assert transport.most == FIRST_CONNECTIONS

    asyncio.run(scenario())


def test_slow_answers_get_a_connection_each_in_time(monkeypatch):
    monkeypatch.setattr(pacing, "NEW_CONNECTION_EVERY_S", 0.001)

    async def scenario():
        transport = Held(monkeypatch)
        calls = await transport.burst()
        await asyncio.wait_for(transport.all_inside.wait(), 30)
        transport.let_go.set()
        await calls

    asyncio.run(scenario())


@pytest.mark.parametrize("ending", ["idle", "broken"])
def test_the_limit_falls_again_when_its_connections_are_gone(monkeypatch, ending):
    async def scenario():
        transport = Held(monkeypatch)
        monkeypatch.setattr(pacing, "NEW_CONNECTION_EVERY_S", 0.001)
        calls = await transport.burst()
        await asyncio.wait_for(transport.all_inside.wait(), 30)
        monkeypatch.setattr(pacing, "NEW_CONNECTION_EVERY_S", 3600)
        if ending == "idle":
            monkeypatch.setattr(pacing, "KEEP_ALIVE_S", 0)
            transport.let_go.set()
        else:
            calls.cancel()
        await asyncio.gather(calls, asyncio.sleep(0.01), return_exceptions=True)
        transport.let_go.clear()
        transport.inside = 0
        await transport.burst()
        assert transport.inside == FIRST_CONNECTIONS

    asyncio.run(scenario())


def test_no_connection_is_added_just_after_a_refusal(monkeypatch):
    monkeypatch.setattr(pacing, "NEW_CONNECTION_EVERY_S", 0.001)
    monkeypatch.setattr(pacing, "PAUSE_AFTER_OVERLOAD_S", 3600)

    async def scenario():
        transport = Held(monkeypatch)
        transport.status = 503
        await transport.exchange(URL, QUESTION)
        transport.status = 200
        calls = await transport.burst()
        await asyncio.sleep(0.05)
        transport.let_go.set()
        await calls
        assert transport.most == FIRST_CONNECTIONS

    asyncio.run(scenario())
