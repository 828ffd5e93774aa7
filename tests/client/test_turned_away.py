"""Over TLS, a hub with no time for a connection can only close it."""

import asyncio
import time

import msgspec
import pytest

from concordance.client import liveness
from concordance.client.errors import NotSent, Overloaded
from concordance.client.hubs import Hubs
from concordance.client.profile import Profile
from concordance.client.transport import Request
from concordance.wire.api import TURNED_AWAY, Answer
from tests.client.scripted_hub import problem


def test_a_full_hub_that_closes_a_new_connection_is_overloaded_until_it_falls_silent(monkeypatch):
    monkeypatch.setattr(liveness, "_FULL_FOR_S", 600)
    hubs, told = Hubs(Profile(hubs=("https://127.0.0.1:1",), token="t")), []

    async def refusing(url, request):
        told.extend(request.unsent)
        return 503, msgspec.json.encode(problem("overloaded"))

    async def closing(url, request):
        raise NotSent("reset")

    async def ask(exchange, id="a"):
        hubs.transport.exchange, hubs._hubs[0]._not_sent = exchange, ("", 0)
        await hubs.ask(Request("POST", "/v1/answers", "t", question_id=id), Answer, 60)

    async def run():
        with pytest.raises(NotSent):
            await ask(closing)
        for _ in range(8):
            with pytest.raises(Overloaded, match="why"):
                await ask(refusing)
        with pytest.raises(Overloaded, match=TURNED_AWAY):
            await ask(closing, "lost")
        with pytest.raises(Overloaded, match="why"):
            await ask(refusing)
        assert told == ["lost"]
        hubs._hubs[0]._replied_s = time.monotonic() - 601
        with pytest.raises(NotSent):
            await ask(closing)
        await hubs.close()

    asyncio.run(run())
