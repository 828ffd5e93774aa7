"""The far ends of a pump's lines, which a test plays by hand over real TLS."""

import asyncio
import select
import socket
import ssl
import tempfile
from contextlib import ExitStack, suppress
from functools import cache

import pytest
import uvloop

from concordance.wire import _pump, certificates
from concordance.wire.frames import frame
from concordance.wire.pump import Pump
from concordance.wire.stream import Listener, Session, watch_sessions


@cache
def contexts():
    key = certificates.new_key()
    server, client = map(ssl.SSLContext, (ssl.PROTOCOL_TLS_SERVER, ssl.PROTOCOL_TLS_CLIENT))
    with tempfile.NamedTemporaryFile() as file:
        own = certificates.pem(certificates.new_authority("test", key))
        file.write(own + certificates.key_pem(key))
        file.flush()
        server.load_cert_chain(file.name)
    server.num_tickets, client.check_hostname, client.verify_mode = 0, False, ssl.CERT_NONE
    return server, client


class Peer:
    """It also stands for its channel."""

    def __init__(self, pump):
        if not watch_sessions():
            pytest.skip("this Python hides its OpenSSL, so links stay on the loop")
        near, self.far = socket.socketpair()
        near.setblocking(False)
        self.descriptor = near.fileno()
        self.far.setblocking(False)
        self.heard, self.got, self.endings, self.has_hung_up = bytearray(), bytearray(), 0, False
        self.unsent, self.overhead_bytes, self.hear = bytearray(), 0, self.heard.extend
        listener = Listener(self._hear, self.end)
        self.line = pump.line_on(self, near, self._shake_hands(), listener)

    def _shake_hands(self):
        (server, client), (up, down) = contexts(), (ssl.MemoryBIO(), ssl.MemoryBIO())
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._tls = client.wrap_bio(self._incoming, self._outgoing)
        near = server.wrap_bio(up, down, server_side=True)
        session = Session(_pump.session(), near)
        while not near.version():
            for tls, made, to in (self._tls, self._outgoing, up), (near, down, self._incoming):
                with suppress(ssl.SSLWantReadError):
                    tls.do_handshake()
                to.write(made.read())
        return session

    def _hear(self, data, overhead_bytes):
        self.overhead_bytes += overhead_bytes
        if data:
            self.hear(data)

    def end(self):
        self.endings += 1
        self.line.close()

    def sealed(self, data):
        while data:
            data = data[self._tls.write(data) :]
        return self._outgoing.read()

    def write(self, data=b""):
        """What the socket won't take waits for the next call. Returns whether all has left."""
        self.unsent += self.sealed(data)
        with suppress(BlockingIOError):
            while self.unsent:
                del self.unsent[: self.far.send(self.unsent)]
        return not self.unsent

    def say(self, payload):
        return self.write(frame(payload))

    def read(self):
        with suppress(BlockingIOError):
            with suppress(ConnectionResetError):
                while more := self.far.recv(1 << 20):
                    self._incoming.write(more)
            self.has_hung_up = True
        with suppress(ssl.SSLWantReadError):
            while more := self._tls.read(1 << 20):
                self.got += more
        return self.got


async def turn_of(pump):
    pump.when_read((done := asyncio.Event()).set)
    await asyncio.wait_for(done.wait(), 30)


def stay_busy_until_told(pump, spare):
    """Keeps the loop busy until all that has come by now waits for it. `spare` is an idle peer."""
    (arrivals := select.poll()).register(spare.far, select.POLLIN)
    for _ in range(2):  # the thread begins the second turn only once it has ended the first
        spare.line.send(b"?")
        pump.when_read(tuple)
        assert arrivals.poll(30_000) and spare.read().pop()


def run(test):
    async def main(stack):
        def connect():
            stack.enter_context((peer := Peer(pump)).far)
            return peer

        with Pump(cores=4) as pump:
            await test(pump, connect)

    with ExitStack() as stack:
        uvloop.run(main(stack))
