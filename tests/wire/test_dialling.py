"""How a hub is dialled, when it is dialled again, and what the log is told."""

import asyncio
import socket
import ssl
import time
from types import SimpleNamespace

import pytest

from concordance.wire import dialling, sockets
from concordance.wire.consortium import HubEntry

HUBS = {"hub-0": HubEntry("hub-0", "place:1", "", "")}


def test_each_lost_link_is_logged_and_a_repeated_failure_to_dial_only_once(monkeypatch, caplog):
    ended = asyncio.Event()
    ended.set()
    peer = SimpleNamespace(expires_s=time.time())
    lost = SimpleNamespace(
        ended=ended, peer=peer, version="1", close_reason="fell silent", close=str
    )
    outcomes = [lost, lost, OSError("refused"), OSError("refused"), asyncio.CancelledError()]

    async def dial(*_):
        if isinstance(outcome := outcomes.pop(0), BaseException):
            raise outcome
        return outcome

    monkeypatch.setattr(dialling, "dial", dial)
    monkeypatch.setattr(dialling, "_RETRY_S", (0, 0))
    with pytest.raises(asyncio.CancelledError):
        asyncio.run(dialling.keep_linked("hub-0", HUBS, None, None))
    assert [message.removeprefix("hub-0 at place:1 ") for message in caplog.messages] == [
        "fell silent",
        "fell silent",
        "cannot be reached: refused",
    ]


def waits_between_attempts(monkeypatch, status):
    """How long a dialler sleeps after each of seven such replies from its proxy."""
    waits = []

    async def sleep(wait_s):
        waits.append(wait_s)
        if len(waits) == 7:
            raise asyncio.CancelledError

    async def refuse(reader, writer):
        await reader.readuntil(b"\r\n\r\n")
        writer.write(b"HTTP/1.1 %d No\r\n\r\n" % status)
        writer.close()

    async def run():
        async with await asyncio.start_server(refuse, "127.0.0.1", 0) as server:
            proxy = f"http://site:wrong@127.0.0.1:{server.sockets[0].getsockname()[1]}"
            monkeypatch.setattr(asyncio, "sleep", sleep)
            await dialling.keep_linked("hub-0", HUBS, None, None, proxy)

    with pytest.raises(asyncio.CancelledError):
        asyncio.run(run())
    return waits


@pytest.mark.parametrize(("status", "advice"), [(407, "password"), (403, "port 443")])
def test_a_proxy_that_denies_the_tunnel_is_asked_less_and_less(monkeypatch, caplog, status, advice):
    assert waits_between_attempts(monkeypatch, status) == [30, 60, 120, 240, 480, 900, 900]
    assert advice in caplog.text
    assert "wrong" not in caplog.text


def test_a_proxy_that_cannot_reach_the_hub_is_soon_asked_again(monkeypatch):
    assert max(waits_between_attempts(monkeypatch, 503)) <= 0.5


def test_a_name_is_reached_though_only_one_of_its_addresses_answers(monkeypatch):
    with socket.create_server(("127.0.0.1", 0)) as hub, socket.socket() as deaf:
        deaf.bind(("127.0.0.1", 0))
        places = [*[deaf.getsockname()] * 3, hub.getsockname()]
        found = [(socket.AF_INET, socket.SOCK_STREAM, 6, "", place) for place in places]
        monkeypatch.setattr(socket, "getaddrinfo", lambda *_: found)
        for _ in range(10):
            with asyncio.run(sockets.open_socket("hub.example.org:7400", None)) as connection:
                assert connection.getpeername() == hub.getsockname()


def test_the_handshake_names_the_hubs_host():
    async def run():
        first_bytes = asyncio.Future()

        async def listen(reader, writer):
            first_bytes.set_result(await reader.read(4096))
            writer.close()

        async with await asyncio.start_server(listen, "127.0.0.1", 0) as server:
            hub = HubEntry("hub-0", f"localhost:{server.sockets[0].getsockname()[1]}", "", "")
            credentials = SimpleNamespace(client=ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT))
            credentials.client.check_hostname, credentials.introduction = False, None
            with pytest.raises(OSError):
                await dialling.dial(hub, credentials, None)
        return await first_bytes

    assert b"localhost" in asyncio.run(run())


@pytest.mark.parametrize(("left_s", "ending"), [(10.01, "soon expire"), (5, "stopping")])
def test_a_hub_is_dialled_again_once_before_its_certificate_expires(monkeypatch, left_s, ending):
    monkeypatch.setattr(dialling, "_BEFORE_EXPIRY_S", (9.99, 10))
    monkeypatch.setattr(dialling, "time", SimpleNamespace(time=lambda: 0))
    reasons = []

    async def dial(*_):
        peer, ended = SimpleNamespace(expires_s=left_s), asyncio.Event()
        return SimpleNamespace(
            peer=peer, ended=ended, close=reasons.append, close_reason="", version="1"
        )

    monkeypatch.setattr(dialling, "dial", dial)
    linking = dialling.keep_linked("hub-0", HUBS, None, None)
    with pytest.raises(TimeoutError):
        asyncio.run(asyncio.wait_for(linking, 0.2))
    assert ending in reasons[0]
