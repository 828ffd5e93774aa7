"""A link's TLS, against the event loop's own at the far end."""

import asyncio
import gc
import random
import socket
import ssl
import weakref

import pytest
import uvloop

from concordance.wire import _pump
from concordance.wire.pump import Pump
from concordance.wire.stream import TlsStream
from tests.hub.benches import until
from tests.wire.far_ends import turn_of
from tests.wire.no_pump import NoPump

MUCH = random.Random(0).randbytes(5 << 20)


def context(side):
    """With no certificates, which only TLS 1.2 allows."""
    made = ssl.SSLContext(side)
    made.check_hostname, made.verify_mode = False, ssl.CERT_NONE
    made.maximum_version = ssl.TLSVersion.TLSv1_2
    made.set_ciphers("AECDH-AES128-SHA:@SECLEVEL=0")
    return made


class Near(asyncio.Protocol):
    def __init__(self, pump):
        self.pump = pump
        self.socket, self.far = socket.socketpair()
        self.socket.setblocking(False)
        self.stream = TlsStream(self.socket, context(ssl.PROTOCOL_TLS_SERVER))
        self.heard, self.endings = bytearray(), []
        self.data_received, self.connection_lost = self.heard.extend, self.endings.append

    async def link(self):
        terms = {"ssl": context(ssl.PROTOCOL_TLS_CLIENT), "server_hostname": "hub"}
        dialling = asyncio.open_connection(sock=self.far.dup(), **terms)
        far, _ = await asyncio.gather(dialling, self.stream.open(self, 30))
        self.pump.carry(self.stream, self)
        return far


@pytest.fixture(params=["no pump", "pump", "hidden OpenSSL"])
def run(request, monkeypatch):
    if request.param == "hidden OpenSSL":
        monkeypatch.setattr(_pump, "session", lambda: None)

    async def main(test):
        kind = NoPump if request.param == "no pump" else Pump
        with kind() as pump, (near := Near(pump)).far:
            await test(near)
            assert near.socket.fileno() == -1
            await until(lambda: has_closed(near.far))

    return lambda test: uvloop.run(main(test))


def has_closed(far):
    try:
        return not far.recv(1 << 20, socket.MSG_DONTWAIT)
    except OSError as error:
        return not isinstance(error, BlockingIOError)


def test_more_than_the_sockets_hold_arrives_whole_and_in_order_both_ways(run):
    async def test(near):
        reader, writer = await near.link()
        for start in range(0, len(MUCH), 700_001):
            near.stream.write(MUCH[start : start + 700_001])
        await turn_of(near.pump)
        assert near.stream.get_write_buffer_size() > len(MUCH) / 2
        assert await reader.readexactly(len(MUCH)) == MUCH
        await turn_of(near.pump)
        assert near.stream.get_write_buffer_size() == 0
        writer.write(MUCH)
        writer.close()
        await until(lambda: near.endings)
        assert near.heard == MUCH

    run(test)


@pytest.mark.parametrize("fault", ["forged record", "hang-up", "abort", "handler's error"])
def test_any_ending_closes_the_socket_and_is_told_once(run, fault):
    async def test(near):
        _, writer = await near.link()
        if fault == "forged record":
            near.far.send(b"\x17\x03\x03\x00\x40" + bytes(64))
        elif fault == "hang-up":
            near.far.shutdown(socket.SHUT_RDWR)
            near.stream.write(b"too late")
        elif fault == "abort":
            near.stream.abort()
        else:
            near.data_received = lambda data: 1 / 0
            writer.write(b"news")
        await until(lambda: near.endings)
        near.stream.write(b"later still")
        near.stream.abort()
        writer.transport.abort()
        await asyncio.sleep(0)
        assert (near.endings, near.heard) == ([None], b"")

    run(test)


class Metered(asyncio.Protocol):
    """Like a channel, it holds its stream, and hears of the overhead."""

    def __init__(self, stream, charges):
        self.stream, self.charges = stream, charges
        stream.on_overhead = self.charge

    def charge(self, size_bytes):
        self.charges.append(size_bytes)

    def data_received(self, data):
        self.charges.clear()
        self.stream.abort()


def test_an_ended_link_pays_for_its_last_read_and_is_freed_without_the_collector(run):
    """A hub collects seldom, and a node that keeps dialling would fill it with TLS's buffers."""

    async def test(near):
        _, writer = await near.link()
        near.stream._protocol = Metered(near.stream, charges := [])
        stream = weakref.ref(vars(near).pop("stream"))
        writer.write(b"nonsense")
        await until(lambda: stream() is None)
        assert len(charges) == 1
        writer.transport.abort()

    gc.disable()
    try:
        run(test)
    finally:
        gc.enable()


@pytest.mark.parametrize("sent", [b"", b"\x16\x03\x01", b"GET / HTTP/1.1\r\n\r\n"])
def test_a_handshake_that_fails_or_stalls_closes_the_socket(run, sent):
    async def test(near):
        near.far.send(sent)
        with pytest.raises((ssl.SSLError, TimeoutError)):
            await near.stream.open(near, 0.05)

    run(test)
