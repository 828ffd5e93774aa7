"""TLS on a bare socket, for links.

A question is a write and a read for every node. Through the event loop's own TLS transports, those
cost half as much again: see journal/way-to-the-nodes.md.
"""

import asyncio
import socket
import ssl
from collections.abc import Callable
from contextlib import suppress
from typing import Any

_READ_BYTES, _READS_IN_A_TURN = 20 << 10, 100  # a read is small, as it is paid for afterwards
_HANDSHAKE_READ_BYTES = 4 << 10
_RECORD_BYTES = 16 << 10  # TLS's largest, so a read leaves no part of one behind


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
        self._unsent = bytearray()  # encrypted
        self._is_closed = False
        # Hears, after each read, how many more bytes it took than it gave.
        self.on_overhead: Callable[[int], None] = lambda size_bytes: None

    async def open(self, protocol: asyncio.Protocol, timeout_s: float) -> None:
        """Shakes hands and starts the protocol, or closes the socket and raises OSError."""
        try:
            async with asyncio.timeout(timeout_s):
                await self._shake_hands()
            self._protocol = protocol
            self._extra.update(ssl_object=self._tls, peercert=self._tls.getpeercert())
            protocol.connection_made(self)
        except BaseException:
            self._close()
            raise
        if not self._is_closed:
            self._loop.add_reader(self._socket.fileno(), self._read)
            self._loop.call_soon(self._read)  # some may have come with the handshake

    def write(self, data: bytes | bytearray | memoryview) -> None:
        """Sends at once, and keeps what the socket won't take."""
        if self._is_closed:
            return
        try:
            done = self._tls.write(data)
            while done < len(data):
                done += self._tls.write(memoryview(data)[done:])
            sealed = self._outgoing.read()
            sent = 0 if self._unsent else self._socket.send(sealed)
        except BlockingIOError:
            sent = 0
        except OSError:
            self.abort()
            return
        if sent < len(sealed):
            if not self._unsent:
                self._loop.add_writer(self._socket.fileno(), self._send_more)
            self._unsent += memoryview(sealed)[sent:]

    def get_write_buffer_size(self) -> int:
        """The bytes that wait for the peer to read."""
        return len(self._unsent)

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

    def _read(self, reads_left: int = _READS_IN_A_TURN) -> None:
        incoming, data, size = self._incoming, b"", None
        try:
            size = incoming.write(self._socket.recv(_READ_BYTES))
        except OSError as error:
            size = None if isinstance(error, BlockingIOError) else 0
        sealed_bytes = incoming.pending
        try:
            while incoming.pending:
                if not (record := self._tls.read(_RECORD_BYTES)):
                    raise ConnectionResetError
                data += record
        except OSError as error:
            size = size if isinstance(error, ssl.SSLWantReadError) else 0
        try:
            if data and not self._is_closed:
                self._protocol.data_received(data)
            self.on_overhead(sealed_bytes - len(data))
        except Exception:
            self.abort()
            raise
        if size == 0:  # the stream has ended
            self.abort()
        elif size == _READ_BYTES and reads_left:
            self._read(reads_left - 1)

    def _send_more(self) -> None:
        try:
            del self._unsent[: self._socket.send(self._unsent)]
            if not self._unsent:
                self._loop.remove_writer(self._socket.fileno())
        except BlockingIOError:
            pass
        except OSError:
            self.abort()

    def _close(self) -> None:
        if not self._is_closed:
            self._is_closed, self._unsent = True, bytearray()
            self._loop.remove_reader(self._socket.fileno())
            self._loop.remove_writer(self._socket.fileno())
            self._socket.close()


async def readable(connection: socket.socket) -> None:
    """Waits until there is something to read, or to accept."""
    loop, ready = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(connection.fileno(), ready.set)
    try:
        await ready.wait()
    finally:
        loop.remove_reader(connection.fileno())
