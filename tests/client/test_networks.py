"""The client behind proxies and firewalls, against the hub's real HTTP server."""

import asyncio
from contextlib import asynccontextmanager, suppress

import pytest

from concordance import AsyncClient, Client
from concordance.client.errors import Unreachable
from concordance.client.profile import Profile
from concordance.hub.config import TokenEntry
from concordance.hub.http import connection
from concordance.hub.http.actions import RepeatedActions
from concordance.hub.http.bodies import ReceivedRequest, as_json, as_problem
from concordance.hub.http.tls import HttpsCertificate
from concordance.hub.refusal import HubRefusal
from concordance.wire import api
from tests.client.scripted_hub import status
from tests.end_to_end.proxy import running_proxy
from tests.hub.http_stage import serving, write_certificate


def hub_that(act):
    actions, token = RepeatedActions(), TokenEntry("admin", "admin", "0" * 64)

    async def application(head, caller):
        if head.method == "GET":
            return as_json(status())
        if head.path.endswith("-revisions"):
            return as_json(api.Revision(18))
        return await actions.run(lambda *_: act(), ReceivedRequest(head, caller, {}), token)

    return application


@asynccontextmanager
async def client_behind(relay, address):
    """`relay(reader, writer)` carries the hub's bytes to the client."""

    async def join(from_client, to_client):
        from_hub, to_hub = await asyncio.open_connection(*address)
        upward = asyncio.create_task(copy(from_client, to_hub))
        with suppress(asyncio.CancelledError):
            await relay(from_hub, to_client)
        upward.cancel()
        to_hub.close()
        to_client.close()

    async def copy(reader, writer):
        while data := await reader.read(1 << 16):
            writer.write(data)

    server = await asyncio.start_server(join, "127.0.0.1", 0)
    profile = Profile([f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"], None, "admin")
    async with AsyncClient(profile) as client, asyncio.timeout(20):
        yield client
    server.close()


def test_a_calibration_outlasts_a_firewall_that_forgets_idle_connections(monkeypatch):
    monkeypatch.setattr(connection, "PROCESSING_EVERY_S", 0.05)
    report = api.CalibrationReport(outcome="acknowledged", epoch=1)

    async def forgetful(reader, writer):
        with suppress(TimeoutError):
            while data := await asyncio.wait_for(reader.read(1 << 16), 1):
                writer.write(data)
        await asyncio.Event().wait()

    async def run(address):
        async with client_behind(forgetful, address) as client:
            return await client.calibrate(api.CalibrationRequest())

    with serving(hub_that(lambda: asyncio.sleep(1.5, as_json(report)))) as stage:
        assert asyncio.run(run(stage.server.address)) == report


def test_a_revocation_whose_reply_is_lost_runs_once_and_reports_success():
    tokens, lost = {"ward"}, []

    async def revoke():
        if not tokens:
            return as_problem(HubRefusal("not_found", "no token has that name"))
        return as_json(api.Done(f"{tokens.pop()} is revoked"))

    async def lossy(reader, writer):
        while data := await reader.read(1 << 16):
            if b"revoked" in data and not lost:
                return lost.append(data)
            writer.write(data)
        return None

    async def run(address):
        async with client_behind(lossy, address) as client:
            return await client.revoke_token("ward")

    with serving(hub_that(revoke)) as stage:
        assert asyncio.run(run(stage.server.address)) == api.Done("ward is revoked")
    assert lost


def test_https_goes_through_the_environments_proxy_unless_it_is_exempt(tmp_path, monkeypatch):
    files = write_certificate(tmp_path)
    for name in ("https_proxy", "no_proxy", "NO_PROXY"):
        monkeypatch.delenv(name, raising=False)
    with serving(hub_that(None), HttpsCertificate(*files)) as stage:
        address = "{}:{}".format(*stage.server.address)

        def call():
            with Client(Profile([f"https://{address}"], "ask", None, files[0])) as client:
                return client.status()

        with running_proxy({address}, "ward:pass word") as proxy:
            monkeypatch.setenv("HTTPS_PROXY", f"http://ward:pass%20word@{proxy.address}")
            assert call() == status() and proxy.tunnels
            monkeypatch.setenv("HTTPS_PROXY", f"ward:mistyped@{proxy.address}")
            with pytest.raises(Unreachable, match="HTTPS_PROXY refused it with status 407") as no:
                call()
            assert "mistyped" not in str(no.value)
            monkeypatch.setenv("NO_PROXY", "example.org, 127.0.0.1")
            assert call() == status()
