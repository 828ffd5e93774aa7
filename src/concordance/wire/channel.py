"""One mutual-TLS connection: its handshake, heartbeats, bounds and coalesced writes."""

import asyncio
import math
import random
import time
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager, nullcontext
from dataclasses import dataclass
from itertools import groupby
from typing import Any, Protocol, cast

import msgspec

from concordance.version import __version__
from concordance.wire import messages
from concordance.wire.frames import FrameReader, Violation, frame, frames_of
from concordance.wire.messages import Heartbeat, Hello, Message
from concordance.wire.meter import RESPONSES, UNASKED, Meter
from concordance.wire.stream import Bare, TlsStream
from concordance.wire.tls import Identity, Introduction, identify

# Silence is counted in ticks, not seconds, so that a process that was itself paused does not
# blame its peers.
TICK_S = 0.25
QUIET_TICKS = 4
DEAD_TICKS = 16
_PHASE_S = random.uniform(0, TICK_S)
OTHER_RELEASE = "runs version"  # begins the reason
HUNG_UP = "closed the connection"
_DEAF = "stopped reading"
# A node that was paused for as long as a link can bear then responds to all that it missed.
_OWED_TICKS = DEAD_TICKS + QUIET_TICKS
_BESIDE_A_FRAME_BYTES = 128  # for one that is held, so that tiny ones are few too


@dataclass(frozen=True)
class Terms:
    """What may travel on one kind of link."""

    decoder: msgspec.msgpack.Decoder[Any]
    receive_limit_bytes: int
    send_limit_bytes: int
    backlog_limit_bytes: int
    says_hello: bool = True  # if not, the peer never takes the link for open


_NODE, _HUB = messages.MAX_NODE_FRAME_BYTES, messages.MAX_HUB_FRAME_BYTES
WITH_NODE = Terms(msgspec.msgpack.Decoder(list[messages.FromNode]), _NODE, _HUB, 8 << 20)
WITH_HUB = Terms(msgspec.msgpack.Decoder(list[messages.ToNode]), _HUB, _NODE, 8 << 20)
BETWEEN_HUBS = Terms(msgspec.msgpack.Decoder(list[messages.BetweenHubs]), _HUB, _HUB, 32 << 20)


class Handler(Protocol):
    """The owner of one kind of link. Its methods may raise `Violation`."""

    terms: Terms

    def opened(self, channel: "Channel") -> None:
        """Called once, when the peer's hello has been accepted."""

    def received(self, channel: "Channel", batch: list[Any]) -> None:
        """Called with each frame's messages, in order. Raising `Violation` closes the link."""

    def closed(self, channel: "Channel") -> None:
        """Called for each channel that was routed here, even one that never opened."""


class Board:
    """What some channels note in one place, so that a batch need not look at each."""

    def __init__(self) -> None:
        self.changes = 0  # of any channel's `responsive`
        self.queued: dict[Channel, None] = {}  # those with messages that have yet to leave
        self.holding: dict[Channel, asyncio.Task[None]] = {}  # those whose messages wait their turn
        self._ticks: list[Callable[[], None]] = []

    def at_next_tick(self, tick: Callable[[], None]) -> None:
        """All of a process's links tick together, so that it wakes once for them."""
        if not self._ticks:
            loop = asyncio.get_running_loop()
            next_s = (round((loop.time() - _PHASE_S) / TICK_S) + 1) * TICK_S + _PHASE_S
            loop.call_at(next_s, self._tick)
        self._ticks.append(tick)

    def _tick(self) -> None:
        ticks, self._ticks, loop = self._ticks, [], asyncio.get_running_loop()
        for tick in ticks:
            loop.call_soon(tick)  # so that one's error costs no other its tick

    def flush(self) -> None:
        """Writes all those messages now."""
        for channel in list(self.queued):
            channel.flush()


class Channel(asyncio.Protocol):
    """`route` picks the handler for a verified peer, or raises `Violation` to turn it away.

    `admit` comes before that. It may turn the peer away too, or give the link a meter.

    A metered peer's unasked messages wait once its account is spent. Nothing passes one that waits,
    since a reply may rest on the pin before it. Otherwise no reply ever waits.
    """

    peer: Identity

    def __init__(
        self,
        route: Callable[[Identity], Handler],
        *,
        dialled: bool,
        admit: Callable[["Channel"], None] = lambda channel: None,
        introduction: Introduction | None = None,
    ) -> None:
        self._introduction = introduction or Introduction()
        self._admit = admit
        self._route = route
        self._dialled = dialled
        self._loop = asyncio.get_running_loop()
        self._handler: Handler | None = None
        self._outbox: list[Message] = []
        self._held: deque[bytes | bytearray] = deque()  # payloads
        self._ticks = 0
        self._silent_ticks = 0
        self._wrote = False  # since the last tick
        self._deadlines_s: set[float] = set()  # likewise, of what was asked
        self.meter: Meter | None = None
        self.board = Board()
        # Gives what a pump has asked and heard on this link since the last call, if anything.
        self.tally: Callable[[], tuple[int, int, float, int, int] | None] | None = None
        self.version: str | None = None  # the peer's, once it has said hello
        self.close_reason: str | None = None
        self.ended = asyncio.Event()

    @property
    def responsive(self) -> bool:
        """Whether the link is open, and the peer has been heard lately."""
        return self.close_reason is None and self._silent_ticks <= QUIET_TICKS

    @property
    def runs_0_6(self) -> bool:
        """Whether the peer is of release 0.6, which closes the link on a later kind of message."""
        return (self.version or "").startswith("0.6.")

    @property
    def backlog_bytes(self) -> int:
        """How much has been written that the system has yet to take."""
        return self._transport.get_write_buffer_size()

    def send(self, message: Message) -> None:
        """Queue a message. All that are queued in one turn of the loop leave in one write."""
        if not self._outbox:
            self._loop.call_soon(self.flush)
            self.board.queued[self] = None
        self._outbox.append(message)

    def send_now(self, *batch: Message) -> None:
        """Writes these messages, after any that are queued, without waiting for more."""
        if self._outbox:
            batch = (*self._outbox, *batch)
            self._outbox.clear()
            del self.board.queued[self]
        self.write(frames_of(batch, self._terms.send_limit_bytes))

    def flush(self) -> None:
        """Writes the queued messages now."""
        if self._outbox:
            self.send_now()

    def write(self, data: bytes) -> None:
        """Sends bytes that are already framed. Closes the link if the peer has stopped reading."""
        if self.close_reason is not None:
            return
        self._wrote = True
        self._transport.write(data)
        if self._transport.get_write_buffer_size() > self._terms.backlog_limit_bytes:
            self.close(_DEAF)

    def bare(self) -> Bare | None:
        """For native code that serves some frames itself, if it can."""
        if not isinstance(self._transport, TlsStream):
            return None
        return self._transport.bare(self._reader.buffer, self._outbox)

    def allow(self, responses: int, support_bytes: int, deadline_s: float) -> None:
        """Lets a metered peer send these responses, until a few seconds past their deadline."""
        if self.meter is not None and self.close_reason is None:
            self.meter.expect(responses, support_bytes)
            self._deadlines_s.add(deadline_s)

    def close(self, reason: str) -> None:
        """Drops the link at once. The first reason given is the one that is kept."""
        if self.close_reason is None:
            self.close_reason = reason
            self.board.changes += 1
            self._transport.abort()

    def hold(self, batch: list[Message]) -> None:
        """For responses that came another way while this link is `holding`."""
        with self._closing_on_violation():
            self._hold(msgspec.msgpack.encode(batch))

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        """Picks a handler by the peer's certificate, says hello and starts the heartbeat."""
        self._transport = cast(asyncio.Transport, transport)
        tls = transport.get_extra_info("ssl_object")
        self.peer = identify(transport.get_extra_info("peercert"), tls)
        try:
            self._admit(self)
            self._handler = self._route(self.peer)
        except Violation as violation:
            self.close(str(violation))
            return
        self._terms = self._handler.terms
        self._reader = FrameReader(self._terms.receive_limit_bytes)
        if self._terms.says_hello:
            addresses = self._introduction.show() if self.peer.role == "hub" else ""
            hello = Hello(messages.PROTOCOL, __version__, addresses)
            self.write(frame(msgspec.msgpack.encode(hello)))
        self._tick_later()

    def data_received(self, data: bytes) -> None:
        """Hands on each whole frame. Any violation or malformed message closes the link."""
        if self._handler is None or self.close_reason is not None:
            return
        # On a slow line, a hub's frame may take long to come.
        if self.version and (self._dialled or self.peer.role == "hub"):
            self._note_heard()
        if self.tally:
            self._catch_up(self.tally())
        with self._closing_on_violation():
            for payload in self._reader.feed(data):
                if self.close_reason is not None:
                    return
                if self._silent_ticks:
                    self._note_heard()
                if self.version is None:
                    self._greet(self._handler, payload)
                elif self.meter is not None:
                    self._take_metered(self.meter, self._handler, payload)
                else:
                    batch = self._terms.decoder.decode(payload)
                    if self._dialled and Heartbeat in map(type, batch):
                        self.send(Heartbeat())
                    self._handler.received(self, batch)

    def charge_overhead(self, size_bytes: int) -> None:
        """Has a metered peer pay for what TLS read, and did not hand on."""
        if self.meter is not None:
            try:
                self.meter.charge_overhead(size_bytes, self._loop.time())
            except Violation as violation:
                self.close(str(violation))

    def connection_lost(self, exc: Exception | None) -> None:
        """Marks the link as ended, and tells its handler."""
        self.close_reason = self.close_reason or HUNG_UP
        self.board.changes += 1
        self.ended.set()
        if waiting := self.board.holding.pop(self, None):
            waiting.cancel()
        self._held.clear()
        if self._handler is not None:
            self._handler.closed(self)

    @contextmanager
    def _closing_on_violation(self) -> Iterator[None]:
        try:
            yield
        except Violation as violation:
            self.close(str(violation))
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
            # The decoder's own message can quote the peer's text, which must stay out of logs.
            self.close("sent a malformed message")

    def _take_metered(self, meter: Meter, handler: Handler, payload: bytes | bytearray) -> None:
        meter.note_frame(len(payload))
        if self in self.board.holding:
            self._hold(payload)
        elif next(steps := self._steps(meter, handler, payload), False):
            self.board.holding[self] = self._loop.create_task(self._wait(meter, handler, steps))

    def _steps(self, meter: Meter, handler: Handler, payload: bytes | bytearray) -> Iterator[bool]:
        """Hands on a frame's messages, and yields before each that must wait for a turn."""
        batch = self._terms.decoder.decode(payload)
        if RESPONSES.issuperset(map(type, batch)):
            meter.charge_responses(len(batch) or 1, len(payload), self._loop.time())
            handler.received(self, batch)
            return
        size_bytes = len(payload)
        for are_responses, run in groupby(batch, lambda each: type(each) in RESPONSES):
            if are_responses:
                meter.charge_responses(len(responses := list(run)), 0, self._loop.time())
                handler.received(self, responses)
                continue
            for message in run:
                if meter.messages.is_spent:
                    yield True
                if self.close_reason is not None:
                    return
                with meter.paying_for(type(message), size_bytes):
                    handler.received(self, [message])
                    self.flush()
                size_bytes = 0

    def _hold(self, payload: bytes | bytearray) -> None:
        cast(Meter, self.meter).hold(len(payload) + _BESIDE_A_FRAME_BYTES, self._loop.time())
        self._held.append(payload)

    async def _wait(self, meter: Meter, handler: Handler, steps: Iterator[bool]) -> None:
        try:
            with self._closing_on_violation():
                await meter.messages.turn()
                while self.close_reason is None:
                    if next(steps, False):
                        await meter.messages.turn()
                    elif self._held:
                        meter.release(len(self._held[0]) + _BESIDE_A_FRAME_BYTES)
                        steps = self._steps(meter, handler, self._held.popleft())
                    else:
                        break
        except Exception:
            self.close("sent a message that this hub failed to handle")
            raise
        finally:
            self.board.holding.pop(self, None)
        self._note_heard()

    def _note_heard(self) -> None:
        if self in self.board.holding:
            return  # so a peer whose messages never stop waiting is first missing, and then cut off
        self.board.changes += self._silent_ticks > QUIET_TICKS
        self._silent_ticks = 0

    def _catch_up(self, tally: tuple[int, int, float, int, int] | None) -> None:
        if tally is None:
            return
        responses, support_bytes, deadline_s, blocks, block_bytes = tally
        if responses:
            self._wrote = True
            self.allow(responses, support_bytes, deadline_s)
        if blocks:
            self._note_heard()
        try:
            if self.meter is not None:
                self.meter.charge_responses(blocks, block_bytes, self._loop.time())
        except Violation as violation:
            self.close(str(violation))
        if self.backlog_bytes > self._terms.backlog_limit_bytes:
            self.close(_DEAF)

    def _greet(self, handler: Handler, payload: bytes | bytearray) -> None:
        hello = msgspec.msgpack.decode(payload, type=Hello)
        if not hello.is_compatible:
            step = "; upgrade every process to 0.6.0 first" if hello.is_too_old else ""
            raise Violation(
                f"{OTHER_RELEASE} {hello.version} (protocol {hello.protocol}), which cannot talk "
                f"to version {__version__} (protocol {messages.PROTOCOL}){step}"
            )
        self._introduction.hear(hello.addresses)
        self.version = hello.version
        with self.meter.paying_for(Hello, 0) if self.meter else nullcontext():
            handler.opened(self)

    def _tick_later(self) -> None:
        self.board.at_next_tick(self._tick)

    def _tick(self) -> None:
        if self.tally:
            self._catch_up(self.tally())
        if self.close_reason is not None:
            return
        self._ticks += 1
        self._silent_ticks += 1
        self.board.changes += self._silent_ticks == QUIET_TICKS + 1
        if self.meter is not None and self.version and not self.peer.is_applying:
            owed_ticks = math.ceil(max(self._deadlines_s, default=0) / TICK_S) + _OWED_TICKS
            self.meter.lapse(self._ticks, self._ticks + owed_ticks)
            self._deadlines_s.clear()
        if self._silent_ticks > DEAD_TICKS:
            self.close(UNASKED if self in self.board.holding else "stopped sending heartbeats")
            return
        if time.time() > self.peer.expires_s:  # TLS checks the date only at the handshake
            self.close("has a certificate that has expired")
            return
        busy = self._wrote and self._silent_ticks == 1  # traffic both ways shows both ends alive
        if not self._dialled and not busy and self._terms.says_hello:
            self.send_now(Heartbeat())
        self._wrote = False
        self._tick_later()
