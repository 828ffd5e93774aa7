"""What a hub and one of its fronts say to each other, and the socket that carries it."""

import asyncio
from collections.abc import Callable, Mapping
from typing import Any, cast

import msgspec

from concordance.hub.answering.reading import ReadRequest
from concordance.hub.http.parsing import Head
from concordance.wire.api import MAX_CALIBRATION_BYTES, Problem
from concordance.wire.frames import FrameReader, frames_of

_MAX_FRAME_BYTES = 8 * MAX_CALIBRATION_BYTES

Content = bytearray | Problem  # a request's body, or why it could not be read


class FrontSettings(msgspec.Struct):
    """A front's argument, in JSON."""

    relay: int  # the descriptor for messages
    hand_over: int  # the descriptor on which callers' connections come
    fronts: int  # how many share the limits on connections
    certificate: tuple[str, str] | None  # its file and its key's. None: plain HTTP.


class RelayMessage(msgspec.Struct, array_like=True, gc=False):
    """The base of all messages. Most carry the number that the front gave a request."""


class Ready(RelayMessage, tag=0):
    """Front to hub, once: it can take connections."""


class Relayed(RelayMessage, tag=1):
    """Front to hub: a request. A question comes with its body if its token was good last time."""

    number: int
    head: Head
    token_name: str | None = None  # that the front has charged the connection to
    content: Content | None = None
    reading: ReadRequest | None = None


class Body(RelayMessage, tag=2):
    """Front to hub, after `BodyWanted`."""

    number: int
    content: Content


class Left(RelayMessage, tag=3):
    """Front to hub: the caller of a long request has hung up."""

    number: int


class Shed(RelayMessage, tag=4):
    """Front to hub: it has refused this many more questions as `overloaded`."""

    count: int


class Identified(RelayMessage, tag=5):
    """Hub to front: the request's token is good or, with None, was refused."""

    number: int
    token_name: str | None


class BodyWanted(RelayMessage, tag=6):
    """Hub to front: read the request's body."""

    number: int
    limit_bytes: int


class Replied(RelayMessage, tag=7):
    """Hub to front: the reply to a request, and the last word on it."""

    number: int
    read_s: float  # when the hub began on it, by the clock that both processes share
    body: bytes
    media_type: str
    status: int
    headers: Mapping[str, str] | None


class Stop(RelayMessage, tag=8):
    """Hub to front: finish the requests in progress, and end."""


class NewReader(RelayMessage, tag=9):
    """Hub to front: the `Reader` for the questions from now on, pickled."""

    pickled: bytes


FromFront = Ready | Relayed | Body | Left | Shed
ToFront = Identified | BodyWanted | Replied | Stop | NewReader


class Relay(asyncio.Protocol):
    """One end of the socket. What is sent in one turn of the loop leaves in one write."""

    def __init__(self, decoder: msgspec.msgpack.Decoder[Any], take: Callable[[Any], None]) -> None:
        self._decode = decoder.decode
        self._take = take
        self._loop = asyncio.get_running_loop()
        self._reader = FrameReader(_MAX_FRAME_BYTES)
        self._outbox: list[RelayMessage] = []
        self.ended: asyncio.Future[None] = self._loop.create_future()

    def send(self, message: RelayMessage) -> None:
        """Queues a message. It is dropped if the other process has ended."""
        if not self._outbox:
            self._loop.call_soon(self._flush)
        self._outbox.append(message)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        """Keeps the socket to write on."""
        self._transport = cast(asyncio.Transport, transport)

    def data_received(self, data: bytes) -> None:
        """Hands on each message."""
        for payload in self._reader.feed(data):
            for message in self._decode(payload):
                self._take(message)

    def connection_lost(self, exc: Exception | None) -> None:
        """The other process has ended."""
        if not self.ended.done():
            self.ended.set_result(None)

    def _flush(self) -> None:
        outbox, self._outbox = self._outbox, []
        if not self._transport.is_closing():
            self._transport.write(frames_of(outbox, _MAX_FRAME_BYTES))
