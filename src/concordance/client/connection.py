"""One HTTP/1.1 connection to a hub, which carries one exchange at a time. httptools parses."""

import asyncio
from collections.abc import Callable
from typing import cast

from httptools import HttpParserError, HttpParserUpgrade, HttpResponseParser

Reply = tuple[int, bytes]  # the status and the body

_HUNG_UP = "the hub hung up"
_FRAMING_HEADERS = (b"content-length", b"transfer-encoding")


class ClientConnection(asyncio.Protocol):
    """Tells `replied` of each final reply, and `lost`, with the cause, when it has closed."""

    def __init__(
        self,
        replied: Callable[["ClientConnection", Reply, bool], None],
        lost: Callable[["ClientConnection", str], None],
    ) -> None:
        """The last argument of `replied` says whether the connection can be used again."""
        self._replied = replied
        self._lost = lost
        self._parser = HttpResponseParser(self)
        self._body: list[bytes] = []
        self._is_framed = False  # the reply's headers say where its body ends
        self._is_awaited = False
        self._is_open = False
        self.idle_since_s = 0.0

    def send(self, message: bytes) -> None:
        """Writes a whole request."""
        if self._transport.is_closing():  # it broke a moment ago
            asyncio.get_running_loop().call_soon(self._lost, self, _HUNG_UP)
        else:
            self._is_awaited = True
            self._transport.write(message)

    def close(self, cause: str = "it was closed") -> None:
        """Closes at once, dropping whatever is unsent."""
        if self._is_open:
            self._is_open = self._is_awaited = False
            self._transport.abort()
            self._lost(self, cause)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        """Called by the event loop."""
        self._transport, self._is_open = cast(asyncio.Transport, transport), True

    def data_received(self, data: bytes) -> None:
        """Called by the event loop."""
        if not self._is_awaited:  # such as the 408 with which a proxy ends an idle connection
            return self.close("the hub spoke out of turn")
        try:
            self._parser.feed_data(data)
        except (HttpParserError, HttpParserUpgrade):
            return self.close("the reply is not HTTP")
        if not self._is_awaited:
            self._replied(self, self._reply, self._is_reusable)
        return None

    def eof_received(self) -> None:
        """Called by the event loop. A proxy may end a body so, which httptools can't be told."""
        if self._is_awaited and self._body and not self._is_framed:
            self.on_message_complete()
            self._replied(self, self._reply, False)
        self.close(_HUNG_UP)

    def connection_lost(self, exc: Exception | None) -> None:
        """Called by the event loop."""
        self.close(str(exc or _HUNG_UP))

    def on_message_begin(self) -> None:
        """Called by the parser. A second reply to one request must not pass for the next one's."""
        if not self._is_awaited:
            raise HttpParserError
        self._is_framed = False

    def on_header(self, name: bytes, value: bytes) -> None:
        """Called by the parser."""
        self._is_framed |= name.lower() in _FRAMING_HEADERS

    def on_body(self, piece: bytes) -> None:
        """Called by the parser."""
        self._body.append(piece)

    def on_message_complete(self) -> None:
        """Called by the parser, also for an interim reply such as `102 Processing`."""
        if (status := self._parser.get_status_code()) >= 200:
            self._reply, self._body = (status, b"".join(self._body)), []
            self._is_awaited, self._is_reusable = False, self._parser.should_keep_alive()
