"""One HTTP/1.1 connection, with a bound on everything that its caller can make the hub do.

A connection has one request at a time. It reads a head, and hands it to the application, which
checks the token and only then asks for the body. The reply is written piece by piece, as the caller
reads it. Only then is the next head parsed, so pipelined requests wait in the caller's own socket.

Whenever the hub waits for the caller, a deadline runs. A request waits its turn in queue.py. So
does reading a large body, and all but the first reading unless the last request showed a token. A
TLS handshake waits for a thread, and a budget may close a connection: sharing.py has those.
"""

import asyncio
import math
import ssl
import time
from collections.abc import Awaitable, Callable, Mapping
from contextlib import closing
from dataclasses import dataclass, field
from email.utils import formatdate
from functools import lru_cache, partial
from http import HTTPStatus
from typing import Protocol, cast

from concordance.hub.http.bodies import ORDINARY_BODY_BYTES, Caller, Response, as_problem
from concordance.hub.http.parsing import BodyParser, Head, HeadParser, take_usual_head
from concordance.hub.http.queue import FairQueue
from concordance.hub.http.sharing import ConnectionBudget, HandshakeQueue
from concordance.hub.http.tls import TlsSession
from concordance.hub.refusal import HubRefusal, too_costly
from concordance.wire.api import MAX_REQUEST_BYTES, PREFER_PROCESSING
from concordance.wire.calls import BUSY_HEADER, CALL_HEADER, echo_of

PATIENCE_S = 10.0  # for a head, and for the next piece of a body
# Between requests, and for each piece of a reply. Clients and load balancers close sooner.
IDLE_S = 120.0
SLOWEST_BODY_BYTES_PER_S = 16 << 10
PROCESSING_EVERY_S = 1.0
LONGEST_HANDSHAKE_WAIT_S = 1.0

_READ_AHEAD_BYTES = 16 << 10
_REPLY_PIECE_BYTES = 64 << 10
_TLS_SESSION_BYTES = 48 << 10
# Enough for a handshake and a request. Those steps go ahead of connections that have not begun,
# or an overloaded hub would begin every handshake and finish none.
_OPENING_STEPS = 4
_PAID_SLICES = 8  # what a connection has sent by then is read as part of letting it in

# One buffer serves every read, as each is copied out of it at once.
_READ_BUFFER = memoryview(bytearray(256 << 10))
_SHORT_READ_BUFFER = _READ_BUFFER[:_READ_AHEAD_BYTES]

Application = Callable[[Head, Caller], Awaitable[Response]]  # it raises nothing


class Reception(Protocol):
    """What the application makes of a request at a glance, before it has had its turn."""

    def payer(self, head: Head, address: str) -> str | None:
        """In whose line the request waits, or None if it need not wait."""

    def shed(self, head: Head, caller: Caller) -> Response:
        """The refusal of a request that got no turn."""


@dataclass(frozen=True)
class Shared:
    """What all of a server's connections have in common."""

    application: Application
    with_token: ConnectionBudget
    anonymous: ConnectionBudget
    queue: FairQueue
    reception: Reception | None
    handshakes: HandshakeQueue = field(default_factory=HandshakeQueue)
    replies: set[asyncio.Task[None]] = field(default_factory=set)  # in progress


class Connection(asyncio.BufferedProtocol):
    """Serves one caller's requests in order. `context` is None for plain HTTP."""

    def __init__(self, shared: Shared, address: str, context: ssl.SSLContext | None) -> None:
        self._shared = shared
        self.address = address
        self._context = context
        self._loop = asyncio.get_running_loop()
        self._token_name: str | None = None
        self._owner, self._budget = address, shared.anonymous
        self._replies = 0
        self._token_shown_at = 0  # of those. Only requests with a token count against its rate.
        self._steps = 0
        self._paid_until = shared.queue.slices + _PAID_SLICES
        self._queued_s = 0.0  # for the handshake
        self._tls: TlsSession | None = None
        self._received = b""  # as it came from the socket
        self._buffer = bytearray()  # decrypted, and not yet parsed
        self._head_parser: HeadParser | None = None
        self._head: Head | None = None  # of the request that is being served
        self._body: tuple[BodyParser, asyncio.Future[None]] | None = None
        self._unread: int | None = 0  # bytes of a body that nobody has asked for; None: chunks
        self._is_reading = True
        self._response: Response | None = None  # that is being written
        self._backed_up: asyncio.Future[None] | None = None  # until the caller has read enough
        self._is_last_request = False
        self._has_hung_up = False  # nothing more will be received
        self._is_ending = False  # nothing more will be sent
        self._deadline_s = time.monotonic() + PATIENCE_S
        self.closed: asyncio.Future[None] = self._loop.create_future()

    # What the server and the application call.

    def stop(self) -> None:
        """Close the connection once it has sent the reply that it owes, if any."""
        self._is_last_request = True
        if self._head is None:
            self._is_ending = True
            self._transport.close()

    def abort(self) -> None:
        """Drops the connection at once, with whatever is still unsent."""
        self._is_ending = True
        self._transport.abort()

    def has_left(self) -> bool:
        """Whether either end has hung up, so that nobody may be waiting for the reply."""
        return self._is_ending or self._has_hung_up

    def identified(self, token_name: str | None) -> None:
        """Charges the connection to this token from now on or, with None, to its address."""
        self._token_shown_at = self._replies
        if token_name != self._token_name:
            self._release()
            self._token_name, self._owner = token_name, token_name or self.address
            self._budget = self._shared.with_token if token_name else self._shared.anonymous
            self._step_soon()

    async def read_body(self, limit_bytes: int) -> bytearray:
        """Waits for the whole body. Refuses one that is over the limit or too slow."""
        assert self._head is not None
        length = self._head.length
        if length == len(self._buffer) <= limit_bytes:  # as it usually is
            content, self._buffer = self._buffer, bytearray()
        else:
            with closing(BodyParser(length, limit_bytes)) as parser:
                self._unread = None
                if not parser.feed(self._buffer):
                    await self._read_rest_of_body(parser, self._head)
                content = parser.content
        self._unread = 0
        if not self._is_reading:
            self._step_soon()
        return content

    # What the event loop calls.

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        """Starts the deadline for the first request, and charges the caller's address."""
        self._transport = cast(asyncio.Transport, transport)
        self._timer = self._loop.call_later(PATIENCE_S, self._check_deadline)
        self._account()

    def get_buffer(self, sizehint: int) -> memoryview:
        """Lends the shared read buffer: all of it only while a large body is arriving."""
        return _READ_BUFFER if self._body and self._has_large_body() else _SHORT_READ_BUFFER

    def buffer_updated(self, nbytes: int) -> None:
        """Keeps the bytes for the next step, or queues for a TLS handshake."""
        self._received += _READ_BUFFER[:nbytes]
        if self._context and not self._tls:
            self._queued_s = time.monotonic()
            self._set_reading(False)
            self._account()
            self._shared.handshakes.add(self.address, self._begin_tls)
        else:
            self._step_soon()

    def eof_received(self) -> bool:
        """Stays open for the replies that it owes, as callers may close their end and then read."""
        self._has_hung_up = True
        self._step_soon()
        return not self._is_ending

    def pause_writing(self) -> None:
        """Holds back the rest of the reply, and the next request, while the caller is behind."""
        self._backed_up = self._loop.create_future()

    def resume_writing(self) -> None:
        """Goes on, now that the caller reads again."""
        backed_up, self._backed_up = self._backed_up, None
        if backed_up and not backed_up.done():
            backed_up.set_result(None)

    def connection_lost(self, exc: Exception | None) -> None:
        """Frees all that the connection held, and fails any wait for its body."""
        self._is_ending = True
        self._timer.cancel()
        self._release()
        self._fail_body(_left())
        self.resume_writing()
        self._received, self._buffer, self._tls = b"", bytearray(), None
        self._drop_head_parser()
        self.closed.set_result(None)

    # Reading.

    def _begin_tls(self) -> None:
        # Serving a long queue in order would serve only callers who have given up.
        if self._is_ending or time.monotonic() - self._queued_s > LONGEST_HANDSHAKE_WAIT_S:
            self.abort()
            return
        assert self._context is not None
        tls, hello, self._received = TlsSession(self._context), self._received, b""
        begun = self._shared.handshakes.in_thread(partial(tls.decrypt, hello))
        begun.add_done_callback(partial(self._continue_tls, tls))

    def _continue_tls(self, tls: TlsSession, begun: asyncio.Future[object]) -> None:
        has_failed = begun.exception() is not None
        if not self._is_ending:
            self._tls = tls
            self._step()
            if has_failed:
                self._transport.close()

    def _step_soon(self) -> None:
        if self._transport.is_closing():
            return
        has_token = self._token_name and self._replies <= self._token_shown_at + 1
        is_paid = has_token or (not self._steps and self._shared.queue.slices <= self._paid_until)
        if is_paid and not (self._is_ending or self._has_large_body()):
            self._step()
        else:
            self._set_reading(False)
            queue, owner = self._shared.queue, self._owner
            if self._body and self._token_name:  # whose last piece sets off all that it costs
                size_bytes = self._body[0].size + len(self._received)
                queue.add(("reading", owner), self._step, self._shed_body, size_bytes)
            else:
                queue.add(("reading", owner), self._step, first=0 < self._steps < _OPENING_STEPS)

    def _shed_body(self) -> None:
        self._fail_body(too_costly())
        self._step()

    def _has_large_body(self) -> bool:
        return self._body is not None and self._body[0].may_exceed(ORDINARY_BODY_BYTES)

    def _step(self) -> None:
        """Do all that the bytes at hand allow."""
        self._steps += 1
        received, self._received = self._received, b""
        if not self._is_ending:
            try:
                self._buffer += self._decrypt(self._tls, received) if self._tls else received
                if self._body:
                    self._feed_body(*self._body, len(received))
                elif self._head is None:
                    self._feed_head()
                if self._has_hung_up:
                    self._fail_body(_left())
                    if self._head is None:
                        self._end()
            except HubRefusal as refusal:
                self._refuse(refusal)
            except ssl.SSLError:
                self._end()
                self._transport.close()
        self._set_reading(len(self._buffer) < _READ_AHEAD_BYTES)
        self._account()

    def _decrypt(self, tls: TlsSession, received: bytes) -> bytes:
        plain = tls.decrypt(received)
        if tls.has_hung_up:
            self._set_reading(False)
            self._has_hung_up = True
        if handshake := tls.unsent():
            self._write_raw(handshake)
        return plain

    def _skip_unread(self) -> None:
        if self._unread:
            skipped = min(self._unread, len(self._buffer))
            del self._buffer[:skipped]
            self._unread -= skipped

    def _feed_head(self) -> None:
        self._skip_unread()
        if self._head_parser is None:
            if known := take_usual_head(self._buffer):
                self._take(*known)
                return
            # Some callers end a body with a line end of their own. That begins no request.
            del self._buffer[: len(self._buffer) - len(self._buffer.lstrip(b"\r\n"))]
            if not self._buffer:
                return
            self._head_parser = HeadParser()
            self._deadline_s = time.monotonic() + PATIENCE_S
        if head := self._head_parser.feed(self._buffer):
            self._take(head, self._head_parser.size)
            self._drop_head_parser()

    def _take(self, head: Head, size_bytes: int) -> None:
        self._head, self._unread, self._deadline_s = head, head.length, math.inf
        reception, queue = self._shared.reception, self._shared.queue
        if not (reception and (payer := reception.payer(head, self.address))):
            self._begin()
        # With another request behind it, a caller could get many refusals in one turn.
        elif len(self._buffer) == head.length and queue.turns_away(("asking", payer)):
            self._shed()
        else:
            queue.add(("asking", payer), self._begin, self._shed, size_bytes + len(self._buffer))

    def _begin(self) -> None:
        assert self._head is not None
        if not self._is_ending:
            reply = self._loop.create_task(self._reply(self._head))
            self._shared.replies.add(reply)
            reply.add_done_callback(self._shared.replies.discard)

    def _shed(self) -> None:
        assert self._head is not None and self._shared.reception is not None
        response = self._shared.reception.shed(self._head, self)
        self._end_reply(self._begin_reply(self._head, response) and not self._backed_up)

    async def _read_rest_of_body(self, parser: BodyParser, head: Head) -> None:
        if self.has_left():
            raise _left()
        if head.is_http_1_1 and head.headers.get("expect", "").lower() == "100-continue":
            self._write(b"HTTP/1.1 100 Continue\r\n\r\n")
        whole: asyncio.Future[None] = self._loop.create_future()
        self._body = parser, whole
        self._deadline_s = time.monotonic() + PATIENCE_S
        self._step_soon()
        try:
            await whole
        finally:
            self._body, self._deadline_s = None, math.inf

    def _feed_body(self, parser: BodyParser, whole: asyncio.Future[None], size: int) -> None:
        earned_s = self._deadline_s + size / SLOWEST_BODY_BYTES_PER_S
        self._deadline_s = min(earned_s, time.monotonic() + PATIENCE_S)
        if not whole.done() and parser.feed(self._buffer):
            whole.set_result(None)

    def _fail_body(self, refusal: HubRefusal) -> None:
        if self._body and not self._body[1].done():
            self._body[1].set_exception(refusal)

    def _set_reading(self, wanted: bool) -> None:
        if wanted != self._is_reading and not (self._has_hung_up or self._transport.is_closing()):
            self._is_reading = wanted
            (self._transport.resume_reading if wanted else self._transport.pause_reading)()

    # Writing.

    async def _reply(self, head: Head) -> None:
        if head.is_http_1_1 and head.headers.get("prefer") == PREFER_PROCESSING:
            self._loop.call_later(PROCESSING_EVERY_S, self._say_processing, self._replies)
        response = await self._shared.application(head, self)
        keep_alive = self._begin_reply(head, response)
        body = b"" if head.method == "HEAD" else response.body
        if len(body) > _REPLY_PIECE_BYTES or self._backed_up:
            await self._write_rest(response, memoryview(body)[_REPLY_PIECE_BYTES:])
        self._end_reply(keep_alive)

    def _begin_reply(self, head: Head, response: Response) -> bool:
        """Writes the first piece, and says whether another request may follow."""
        # A small body that was not wanted is skipped. Closing instead would make a refused
        # caller shake hands again, just when the hub is overloaded.
        can_skip_body = self._unread == 0 or (
            self._unread is not None
            and self._unread <= MAX_REQUEST_BYTES
            and "expect" not in head.headers
        )
        keep_alive = head.keep_alive and can_skip_body and not self._is_last_request
        piece = b"" if head.method == "HEAD" else response.body[:_REPLY_PIECE_BYTES]
        busy = self._shared.queue.busy_percent() if self._token_name else None
        self._write(_encode_head(response, keep_alive, head.headers, busy) + piece)
        return keep_alive

    def _end_reply(self, keep_alive: bool) -> None:
        self._head, self._deadline_s = None, time.monotonic() + IDLE_S
        self._replies += 1
        if not keep_alive or self._is_last_request:
            self._end()
        self._skip_unread()
        if self._buffer or self._has_hung_up or not self._is_reading:
            self._step_soon()
        else:
            self._account()

    async def _write_rest(self, response: Response, rest: memoryview) -> None:
        """Returns once the caller has read nearly all of it, or has been dropped."""
        self._response = response
        while (rest or self._backed_up) and not self._transport.is_closing():
            if backed_up := self._backed_up:
                self._deadline_s = time.monotonic() + IDLE_S
                self._account()
                await backed_up
            else:
                self._write(rest[:_REPLY_PIECE_BYTES])
                rest = rest[_REPLY_PIECE_BYTES:]
        self._response = None

    def _say_processing(self, replies: int) -> None:
        """Keeps a long request's connection from looking idle to firewalls and proxies."""
        if self._replies == replies and not (self._response or self._is_ending):
            self._write(b"HTTP/1.1 102 Processing\r\n\r\n")
            self._loop.call_later(PROCESSING_EVERY_S, self._say_processing, replies)

    def _refuse(self, refusal: HubRefusal) -> None:
        """The request is broken or late, so nothing after it can be read either."""
        if self._body:
            self._fail_body(refusal)
        else:
            problem = as_problem(refusal)
            self._write(_encode_head(problem, keep_alive=False, asked={}) + problem.body)
            self._end()

    def _write(self, plain: bytes | memoryview) -> None:
        if not self._is_ending:
            self._write_raw(self._tls.encrypt(plain) if self._tls else plain)

    def _write_raw(self, data: bytes | memoryview) -> None:
        if not self._transport.is_closing():
            self._transport.write(data)

    def _end(self) -> None:
        """Send no more, but go on reading for a while.

        Closing at once would reset a caller that is still sending, before it read the reply.
        """
        if self._is_ending or self._transport.is_closing():
            return
        if self._tls:
            self._tls.end()
            self._write_raw(self._tls.unsent())
        self._is_ending = True
        self._drop_head_parser()
        self._buffer.clear()
        self._deadline_s = time.monotonic() + PATIENCE_S
        if self._is_last_request or self._has_hung_up:
            self._transport.close()
        elif not self._transport.is_closing():
            self._transport.write_eof()
            self._step_soon()

    # Limits.

    def _check_deadline(self) -> None:
        """No deadline is ever set less than PATIENCE_S ahead, so one timer serves them all."""
        if time.monotonic() >= self._deadline_s:
            self._deadline_s = time.monotonic() + PATIENCE_S
            if self._body or self._head_parser:
                self._refuse(HubRefusal("request_timeout", "the request was sent too slowly"))
            else:
                self.abort()
        wait_s = min(self._deadline_s - time.monotonic(), PATIENCE_S)
        self._timer = self._loop.call_later(wait_s, self._check_deadline)

    def _account(self) -> None:
        if self.closed.done():
            return
        size = len(self._received) + len(self._buffer) + self._transport.get_write_buffer_size()
        size += self._head_parser.size if self._head_parser else 0
        # Only an operator's calibration is larger, and must not be closed for that.
        size += min(self._body[0].size, MAX_REQUEST_BYTES) if self._body else 0
        size += len(self._response.body) if self._response and not self._response.is_shared else 0
        size += _TLS_SESSION_BYTES if self._tls else 0
        self._budget.hold(self._owner, self.abort, size)

    def _release(self) -> None:
        self._budget.release(self._owner, self.abort)
        self._shared.queue.discard(("reading", self._owner), self._step)
        self._shared.handshakes.discard(self._owner, self._begin_tls)

    def _drop_head_parser(self) -> None:
        if self._head_parser:
            self._head_parser.close()
            self._head_parser = None


def only_reply(problem: Response) -> bytes:
    """The refusal of all that a connection sends, unread. An echo would make it another call's."""
    return _encode_head(problem, keep_alive=False, asked=None) + problem.body


def _left() -> HubRefusal:
    return HubRefusal("bad_request", "the caller left before sending the body")


def _encode_head(
    response: Response, keep_alive: bool, asked: Mapping[str, str] | None, busy: int | None = None
) -> bytes:
    headers = tuple(response.headers.items()) if response.headers else ()
    start = _start_of_head(response.status, response.media_type, headers, int(time.time()))
    end = b"" if asked is None else f"{CALL_HEADER}: {echo_of(asked)}\r\n".encode()
    end += b"" if busy is None else f"{BUSY_HEADER}: {busy}\r\n".encode()
    end += b"" if keep_alive else b"connection: close\r\n"
    return b"%scontent-length: %d\r\n%s\r\n" % (start, len(response.body), end)


@lru_cache(maxsize=16)
def _start_of_head(
    status: int, media_type: str, headers: tuple[tuple[str, str], ...], now_s: int
) -> bytes:
    fields = ("date", formatdate(now_s, usegmt=True)), ("content-type", media_type), *headers
    lines = "".join(f"{name}: {value}\r\n" for name, value in fields)
    return f"HTTP/1.1 {status} {HTTPStatus(status).phrase}\r\n{lines}".encode()
