"""A proxy that hands out an earlier reply, once the next request has come, before a real hub."""

import asyncio
import re
from urllib.parse import urlsplit

import pytest

from concordance import AsyncClient
from concordance.client.profile import Profile, read_profile
from tests.clusters import labelled


async def message(reader):
    head = await reader.readuntil(b"\r\n\r\n")
    length = re.search(rb"(?i)content-length: (\d+)", head)
    return head + await reader.readexactly(int(length[1]) if length else 0)


@pytest.mark.parametrize("first_caller", ["the same client", "one that sends no id"])
def test_p1_another_questions_set_is_never_returned(shared_cluster, first_caller):
    hub, strays = urlsplit(shared_cluster.urls["hub-0"]), []

    token = read_profile(shared_cluster.profile).admin_token

    async def forward(request):
        reader, writer = await asyncio.open_connection(hub.hostname, hub.port)
        writer.write(request)
        reply = await message(reader)
        writer.close()
        return reply

    async def relay(reader, writer):
        try:
            while request := await message(reader):
                if not request.startswith(b"POST"):
                    writer.write(await forward(request))
                elif strays:
                    writer.write(strays.pop())
                else:
                    reply = stray = await forward(request)
                    if first_caller != "the same client":
                        stray = await forward(re.sub(rb"(?i)concordance-call.*\n", b"", request))
                    strays.append(stray)
                    writer.write(reply)
        except (asyncio.IncompleteReadError, OSError):
            writer.close()

    async def run():
        server = await asyncio.start_server(relay, "127.0.0.1")
        url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        async with server, AsyncClient(Profile([url], admin_token=token)) as client:
            for at, case in enumerate(labelled(shared_cluster)[:5]):
                answer = await client.ask(case.question, case.candidates[at:], trace=True)
                assert {*answer.trace.candidates} == {*case.candidates[at:]}

    asyncio.run(run())
