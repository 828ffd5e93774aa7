"""examples/haproxy.cfg, in a real HAProxy with TLS on both sides, before scripted hubs."""

import asyncio
import os
import shutil
import subprocess
from contextlib import AsyncExitStack, asynccontextmanager, suppress

import msgspec
import pytest

from concordance.client.errors import Unreachable
from concordance.client.transport import Request, Transport, body_of
from concordance.hub.http.openapi import document
from concordance.hub.http.page.files import PAGE_PATHS
from concordance.lab.cluster.ports import claim_port
from concordance.wire.api import KeptCandidate
from tests.client.scripted_hub import ScriptedHub, answer, problem, server_tls

HAPROXY = shutil.which("haproxy", path=f"{os.environ['PATH']}:/usr/sbin")
pytestmark = pytest.mark.skipif(not HAPROXY, reason="haproxy is not installed")


@pytest.fixture
def balanced(make_cluster, tmp_path, pytestconfig):
    """Gives the hubs, and a function that sends one request with no retry."""
    cluster = make_cluster(start=False)
    files = cluster.config("hub-0").tls
    (tmp_path / "front.pem").write_bytes(files.certificate.read_bytes() + files.key.read_bytes())

    @asynccontextmanager
    async def start(holders=("hub-0", "hub-1", "hub-2"), hosts=("127.0.0.1",) * 3, **names):
        """`holders` says whose certificate each hub shows."""
        async with AsyncExitStack() as stack, asyncio.timeout(60):
            hubs = [ScriptedHub() for _ in holders]
            for hub, holder in zip(hubs, holders, strict=True):
                await hub.start(server_tls(cluster.config(holder).tls))
                stack.push_async_callback(hub.kill)
            transport, address = Transport(files.authority), f"127.0.0.1:{port.getsockname()[1]}"
            settings = {
                f"HUB_{n}": hub.url.replace("https://127.0.0.1", hosts[n])
                for n, hub in enumerate(hubs)
            }
            settings |= {"LISTEN": address, "CERTIFICATE": "front.pem", "CA_FILE": files.authority}
            settings |= names
            configuration = pytestconfig.rootpath / "examples/haproxy.cfg"
            process = await asyncio.create_subprocess_exec(
                HAPROXY, "-f", configuration, cwd=tmp_path, env=settings, stdin=subprocess.DEVNULL
            )

            async def send(question="q", path="/v1/answers", afresh=False):
                request = Request("POST", path, "token", msgspec.json.encode(question))
                through = Transport(files.authority) if afresh else transport
                status, body = await through.exchange(f"https://{address}", request)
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


@pytest.mark.parametrize("path", ["/v1/answers", "/v1/reasons"])
def test_p4_an_answer_overtaken_by_a_newer_epoch_is_refused(balanced, path):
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
            slow = asyncio.create_task(send("slow", path))
            await received.wait()
            assert (await send())[1]["epoch"] == 10
            release.set()
            status, body = await slow
            assert (status, body["code"]) == (503, "epoch_not_ready")
            assert (await send())[1]["epoch"] == 10

    asyncio.run(run())


@pytest.mark.parametrize("named", [{}, {"HUB_1_NAME": "hub-0"}])
def test_a_hub_is_asked_only_if_its_certificate_has_the_expected_name(balanced, named):
    async def run():
        async with balanced(("hub-0", "hub-0", "hub-2"), **named) as (hubs, send):
            while [(await send())[0] for _ in range(6)] != [200] * 6:  # until a health check fails
                await asyncio.sleep(0.1)
            assert [bool(hub.calls) for hub in hubs] == [True, bool(named), True]

    asyncio.run(run())


def test_callers_new_connections_are_not_new_ones_at_the_hubs(balanced):
    """A hub can tell new connections apart only by address, and the balancer has but one."""

    async def run():
        async with balanced() as (hubs, send):
            seen = set()
            for hub in hubs:

                async def reply(_, hub=hub):
                    seen.add((hub.url, hub.last_request.transport.get_extra_info("peername")))
                    return answer()

                hub.reply = reply
            assert [(await send(afresh=True))[0] for _ in range(60)] == [200] * 60
            assert len(seen) <= 20

    asyncio.run(run())


def test_it_starts_although_one_hubs_name_does_not_resolve(balanced):
    async def run():
        # The C library rejects this name at once, with no query to a name server.
        async with balanced(hosts=("gone!.invalid", "127.0.0.1", "127.0.0.1")) as (_, send):
            assert [(await send())[0] for _ in range(3)] == [200] * 3

    asyncio.run(run())


def test_it_gets_past_failing_hubs_and_passes_refusals_on(balanced):
    async def run():
        async with balanced() as (hubs, send):
            hubs[0].running.clear()
            await hubs[1].kill()
            assert [(await send())[0] for _ in range(3)] == [200] * 3
            hubs[2].reply = problem("too_many_missing")
            while (await send())[1]["code"] == "unreachable":  # until checks find the other two
                await asyncio.sleep(0.1)
            assert (await send())[1]["code"] == "too_many_missing"
            assert (await send(path="/v1/calibrations"))[0] == 403

    asyncio.run(run())


def test_it_takes_a_revision_from_another_hub_if_one_refuses(balanced):
    async def run():
        async with balanced() as (hubs, send):
            hubs[0].revision = problem("not_saved")
            assert [(await send(path="/v1/confirmation-revisions"))[0] for _ in range(6)] == [
                200
            ] * 6

    asyncio.run(run())


def test_it_passes_the_page_and_confirmations_but_never_repeats_a_write(balanced):
    async def run():
        async with balanced() as (hubs, send):
            # The operator's screen is for the hubs' own URLs.
            assert (await send(path="/operator.html"))[0] == 403
            assert (await send(path="/v1/reasons"))[0] != 403
            assert (await send(path="/v1/checks"))[0] != 403
            page = [path for path in PAGE_PATHS if not path.startswith("/operator")]
            for path in (*page, "/v1/confirmation-revisions", "/v1/confirmations/hub-0-1-2"):
                assert (await send(path=path))[0] != 403, path
            for hub in hubs:
                hub.reply, hub.calls = problem("not_saved"), []
            assert (await send(path="/v1/confirmations"))[1]["code"] == "not_saved"
            assert sum(len(hub.calls) for hub in hubs) == 1

    asyncio.run(run())


def test_it_tells_the_hub_that_a_writes_caller_has_hung_up(balanced):
    async def run():
        received = asyncio.Queue()

        async def hold(_):
            received.put_nowait(None)
            await asyncio.Event().wait()

        async with balanced() as (hubs, send):
            for hub in hubs:
                hub.reply, hub.calls = hold, []
            write = asyncio.create_task(send(path="/v1/confirmations"))
            await received.get()
            [request] = [hub.last_request for hub in hubs if hub.calls]
            write.cancel()
            async with asyncio.timeout(15):  # the balancer itself gives up after 30 s
                while request.transport and not request.transport.is_closing():
                    await asyncio.sleep(0.02)

    asyncio.run(run())


def test_it_passes_every_call_of_the_ask_role_and_its_own_errors_are_problems(balanced):
    async def run():
        async with balanced() as (hubs, send):
            for path in document(only_asking=True)["paths"].keys() - {"/metrics"}:
                assert (await send(path=path))[0] == 200, path
            # A client then tries its other addresses.
            assert (await send(path="/v1/tokens"))[1]["code"] == "not_a_replica"
            for hub in hubs:
                await hub.kill()
            status, body = await send()
            with pytest.raises(Unreachable, match="load balancer"):
                body_of("front", status, msgspec.json.encode(body))

    asyncio.run(run())


def test_it_waits_as_long_as_the_deadline_asks(balanced):
    async def slowly(_):
        await asyncio.sleep(1.3)
        return answer()

    async def run():
        async with balanced(DEADLINE_MS="20000") as (hubs, send):
            for hub in hubs:
                hub.reply, hub.calls = slowly, []
            assert (await send())[0] == 200
            assert sum(len(hub.calls) for hub in hubs) == 1

    asyncio.run(run())
