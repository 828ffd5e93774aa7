"""examples/haproxy.cfg, in a real HAProxy with TLS on both sides, before scripted hubs."""

import asyncio
import os
import shutil
import subprocess
from contextlib import asynccontextmanager, suppress

import msgspec
import pytest

from concordance.client.errors import Unreachable
from concordance.client.transport import Request, Transport
from concordance.lab.cluster.ports import claim_port
from concordance.wire.api import KeptCandidate
from tests.client.scripted_hub import answer, problem, scripted, server_tls

HAPROXY = shutil.which("haproxy", path=f"{os.environ['PATH']}:/usr/sbin")
pytestmark = pytest.mark.skipif(not HAPROXY, reason="haproxy is not installed")


@pytest.fixture
def balanced(make_cluster, tmp_path, pytestconfig):
    """Gives the hubs, and a function that sends one request with no retry."""
    files = make_cluster(start=False).config("hub-0").tls
    (tmp_path / "front.pem").write_bytes(files.certificate.read_bytes() + files.key.read_bytes())

    @asynccontextmanager
    async def start():
        async with scripted(server_tls(files)) as (_, hubs), asyncio.timeout(60):
            transport, address = Transport(files.authority), f"127.0.0.1:{port.getsockname()[1]}"
            settings = {f"HUB_{n}": hub.url.removeprefix("https://") for n, hub in enumerate(hubs)}
            settings |= {"LISTEN": address, "CERTIFICATE": "front.pem", "CA_FILE": files.authority}
            configuration = pytestconfig.rootpath / "examples/haproxy.cfg"
            process = await asyncio.create_subprocess_exec(
                HAPROXY, "-f", configuration, cwd=tmp_path, env=settings, stdin=subprocess.DEVNULL
            )

            async def send(question="q", path="/v1/answers"):
                request = Request("POST", path, "token", msgspec.json.encode(question))
                status, body = await transport.exchange(f"https://{address}", request)
                return status, msgspec.json.decode(body) if body.startswith(b"{") else None

            try:
                while process.returncode is None:
                    with suppress(Unreachable):
                        await send()
                        break
                    await asyncio.sleep(0.05)
                yield hubs, send
            finally:
                process.kill()
                await process.wait()

    with claim_port() as port:
        yield start


def test_p4_an_answer_overtaken_by_a_newer_epoch_is_refused(balanced):
    async def run():
        received, release = asyncio.Event(), asyncio.Event()
        large = answer(epoch=10)
        large.answers = [KeptCandidate("x" * 1000, 0.1)] * 500

        async def reply(question):
            if question == "slow":
                received.set()
                await release.wait()
                return answer(epoch=9)
            return large

        async with balanced() as (hubs, send):
            for hub in hubs:
                hub.reply = reply
            slow = asyncio.create_task(send("slow"))
            await received.wait()
            assert (await send())[1]["epoch"] == 10
            release.set()
            status, body = await slow
            assert (status, body["code"]) == (503, "epoch_not_ready")
            assert (await send())[1]["epoch"] == 10

    asyncio.run(run())


def test_it_gets_past_failing_hubs_and_passes_refusals_on(balanced):
    async def run():
        async with balanced() as (hubs, send):
            hubs[0].running.clear()
            await hubs[1].kill()
            assert [(await send())[0] for _ in range(3)] == [200] * 3
            hubs[2].reply = problem("too_many_missing")
            while (await send())[1] is None:  # until the health checks have found the other two
                await asyncio.sleep(0.1)
            assert (await send())[1]["code"] == "too_many_missing"
            assert (await send(path="/v1/calibrations"))[0] == 403

    asyncio.run(run())
