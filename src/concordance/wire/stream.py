"""TLS on a bare socket, for links.

A question is a write and a read for every node. Through the event loop's own TLS transports, those
cost half as much again: see journal/way-to-the-nodes.md.
"""

from __future__ import annotations

import _ssl
import asyncio
import socket
import ssl
from collections.abc import Callable, Sized
from contextlib import suppress
from typing import Any, NamedTuple

from concordance.wire import _pump
from concordance.wire._pump import READ_BYTES  # which is small, as a read is paid for afterwards

SSL_MODULE: str | None = getattr(_ssl, "__file__", None)  # where native code finds OpenSSL
_READS_IN_A_TURN = 100
_HANDSHAKE_READ_BYTES = 4 << 10
_RECORD_BYTES = 16 << 10  # TLS's largest, so a read leaves no part of one behind


class Listener(NamedTuple):
    """Who is told of a line's reads, and of its end."""

    hear: Callable[[bytearray, int], None]  # the data, and the overhead
    end: Callable[[], None]  # closes the line


class Session(NamedTuple):
    """A TLS session for native code, and the object that keeps it alive."""

    native: _pump.Session
    owner: ssl.SSLObject


class Line(NamedTuple):
    """What carries a stream: its socket on the event loop, or else a pump, which also seals."""

    send: Callable[[bytes | bytearray | memoryview], object]
    unsent_bytes: Callable[[], int]  # that wait for the peer to read
    close: Callable[[], None]  # drops those


class Bare(NamedTuple):
    """What native code needs to read and write a stream on the loop, by turns with Python."""

    socket: int
    session: Session
    buffers: tuple[Sized, ...]  # lists and bytearrays. Unless all are empty, it must only `read`.
    read: Callable[[], None]  # Python's own way
    hear: Callable[[bytes, int], None]  # as in `Listener`
    send: Callable[[bytes], None]  # sealed bytes
    end: Callable[[], None]


def watch_sessions() -> bool:
    """Lets native code have the sessions of later streams, unless Python hides its OpenSSL."""
    return _pump.watch(SSL_MODULE)


class TlsStream(asyncio.Transport):
    """It owns the socket, which must not block. With a `server_name`, this end has dialled."""

    def __init__(
        self, connection: socket.socket, context: ssl.SSLContext, server_name: str | None = None
    ) -> None:
        self._extra: dict[str, Any] = {}  # for `get_extra_info`
        self._loop = asyncio.get_running_loop()
        self._socket = connection
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._tls = context.wrap_bio(self._incoming, self._outgoing, not server_name, server_name)
        self._session = _pump.session()
        self._is_closed = self._is_moved = False
        # Hears, after each read, how many more bytes it took than it gave.
        self.on_overhead: Callable[[int], None] = lambda size_bytes: None

    async def open(self, protocol: asyncio.Protocol, timeout_s: float) -> None:
        """Shakes hands and starts the protocol, or closes the socket and raises OSError."""
        try:
            async with asyncio.timeout(timeout_s):
                await self._shake_hands()
        except BaseException:
            self._is_closed = True
            self._loop.remove_writer(self._socket.fileno())
            self._socket.close()
            raise
        self._protocol = protocol
        self._direct = _OnTheLoop(self._socket, self._hear, self.abort)
        self._line = Line(self._direct.send, self._direct.unsent.__len__, self._direct.close)
        try:
            self._extra.update(ssl_object=self._tls, peercert=self._tls.getpeercert())
            protocol.connection_made(self)
        except BaseException:
            self._close()
            raise
        self._loop.call_soon(self._hear, b"")  # some may have come with the handshake

    def move(self, line_on: Callable[[socket.socket, Session, Listener], Line]) -> None:
        """Goes on over a line that gets the socket and the session, if native code can have it."""
        if self._session is not None and not (self._is_closed or self._direct.unsent):
            self._direct.let_go()
            session, self._is_moved = Session(self._session, self._tls), True
            del self._tls, self._incoming, self._outgoing, self._extra["ssl_object"]
            self._line = line_on(self._socket, session, Listener(self._hand_on, self.abort))

    def bare(self, *buffers: Sized) -> Bare | None:
        """None unless native code can have the session. Give the protocol's own buffers."""
        if self._session is None or self._is_closed or self._is_moved:
            return None
        direct, session = self._direct, Session(self._session, self._tls)
        calls = direct.read, self._hand_on, direct.send, self.abort
        return Bare(self._socket.fileno(), session, (*buffers, direct.unsent), *calls)

    def write(self, data: bytes | bytearray | memoryview) -> None:
        """Sends at once, and keeps what the socket won't take."""
        if self._is_closed:
            return
        if self._is_moved:
            self._line.send(data)
            return
        try:
            done = self._tls.write(data)
            while done < len(data):
                done += self._tls.write(memoryview(data)[done:])
        except OSError:
            self.abort()
        else:
            self._line.send(self._outgoing.read())

    def get_write_buffer_size(self) -> int:
        """The bytes that wait for the peer to read."""
        return 0 if self._is_closed else self._line.unsent_bytes()

    def abort(self) -> None:
        """Drops the connection and all that is unsent. The protocol hears in the next turn."""
        if not self._is_closed:
            self._close()
            self._loop.call_soon(self._protocol.connection_lost, None)
            del self._protocol  # or only the garbage collector could free the two

    async def _shake_hands(self) -> None:
        while True:
            try:
                self._tls.do_handshake()
                break
            except ssl.SSLWantReadError:
                pass
            except ssl.SSLError:
                with suppress(OSError):
                    self._socket.send(self._outgoing.read())  # the alert tells the peer why
                raise
            await self._loop.sock_sendall(self._socket, self._outgoing.read())
            await readable(self._socket)
            with suppress(BlockingIOError):
                if not self._incoming.write(self._socket.recv(_HANDSHAKE_READ_BYTES)):
                    raise ConnectionResetError("it hung up during the handshake")
        await self._loop.sock_sendall(self._socket, self._outgoing.read())

    def _hear(self, sealed: bytes) -> None:
        if self._is_closed or self._is_moved:
            return
        incoming, data, has_ended = self._incoming, b"", False
        incoming.write(sealed)
        sealed_bytes = incoming.pending
        try:
            while incoming.pending:
                if not (record := self._tls.read(_RECORD_BYTES)):
                    raise ConnectionResetError
                data += record
        except OSError as error:
            has_ended = not isinstance(error, ssl.SSLWantReadError)
        self._hand_on(data, sealed_bytes - len(data))
        if has_ended:
            self.abort()

    def _hand_on(self, data: Any, overhead_bytes: int) -> None:
        if self._is_closed:
            return
        on_overhead = self.on_overhead  # which hears of this read even if that ends the link
        try:
            if data:
                self._protocol.data_received(data)
            on_overhead(overhead_bytes)
        except Exception:
            self.abort()
            raise

    def _close(self) -> None:
        if not self._is_closed:
            self._is_closed = True
            self._line.close()
            del self._line, self._direct, self.on_overhead  # which refer to this


class _OnTheLoop:
    """A socket that the event loop reads and writes."""

    def __init__(
        self, connection: socket.socket, hear: Callable[[bytes], None], end: Callable[[], None]
    ) -> None:
        self._loop, self._socket = asyncio.get_running_loop(), connection
        self._hear, self._end = hear, end
        self.unsent = bytearray()
        self._loop.add_reader(connection.fileno(), self.read)

    def send(self, sealed: bytes | bytearray | memoryview) -> None:
        try:
            sent = 0 if self.unsent else self._socket.send(sealed)
        except BlockingIOError:
            sent = 0
        except OSError:
            self._end()
            return
        if sent < len(sealed):
            if not self.unsent:
                self._loop.add_writer(self._socket.fileno(), self._send_more)
            self.unsent += memoryview(sealed)[sent:]

    def let_go(self) -> None:
        self._loop.remove_reader(self._socket.fileno())
        self._loop.remove_writer(self._socket.fileno())

    def close(self) -> None:
        self.let_go()
        self._socket.close()

    def read(self, reads_left: int = _READS_IN_A_TURN) -> None:
        try:
            sealed = self._socket.recv(READ_BYTES)
        except BlockingIOError:
            return
        except OSError:
            sealed = b""
        if not sealed:
            self._end()
            return
        self._hear(sealed)
        if len(sealed) == READ_BYTES and reads_left and self._socket.fileno() >= 0:
            self.read(reads_left - 1)

    def _send_more(self) -> None:
        try:
            del self.unsent[: self._socket.send(self.unsent)]
            if not self.unsent:
                self._loop.remove_writer(self._socket.fileno())
        except BlockingIOError:
            pass
        except OSError:
            self._end()


async def readable(connection: socket.socket) -> None:
    """Waits until there is something to read, or to accept."""
    loop, ready = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(connection.fileno(), ready.set)
    try:
        await ready.wait()
    finally:
        loop.remove_reader(connection.fileno())
