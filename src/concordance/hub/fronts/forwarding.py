"""A front's application: it passes each request to the hub, and the hub's reply back.

The front decides nothing about a caller. It remembers the tokens that the hub has accepted only to
read a question's body ahead, and the hub checks the token again for each request.
"""

import asyncio
import itertools
import pickle
import time
from contextlib import suppress
from dataclasses import dataclass
from functools import partial

import msgspec

from concordance.hub.answering.reading import ReadRequest, RequestReader
from concordance.hub.fronts.relaying import (
    Body,
    BodyWanted,
    Content,
    Identified,
    Left,
    NewReader,
    Relay,
    Relayed,
    Replied,
    Shed,
    ToFront,
)
from concordance.hub.fronts.window import RelayWindow
from concordance.hub.http.bodies import Caller, Response, as_problem, decode_body
from concordance.hub.http.parsing import Head
from concordance.hub.http.sharing import PlacesQueue
from concordance.hub.refusal import HubRefusal, overloaded
from concordance.wire.api import STATUSES, AskRequest, Problem

_READ_AHEAD_BYTES = 16 << 10
_MOST_QUESTIONS = 4_096  # with the hub at once. More wait here, which takes a paused hub.
_MOST_UNIDENTIFIED = 16  # so that callers with no token get little of a busy hub's turn
_MOST_TOKENS = 1_000
_LONGEST_AUTHORIZATION = 200
_WATCH_S = 0.25
_OVERLOADED = as_problem(overloaded())
_NOBODY_WAITS = Response(b"", "text/plain", STATUSES["bad_request"])


@dataclass(slots=True)
class _Pending:
    """A request that is with the hub."""

    authorization: str
    caller: Caller
    reply: asyncio.Future[Response]
    read_s: float = 0.0  # by the hub
    holds_place: bool = False  # among the unidentified
    reading: asyncio.Task[None] | None = None


class Forwarding:
    """The requests that this front has with the hub. `relay` is to be connected to it."""

    def __init__(self) -> None:
        self.relay = Relay(msgspec.msgpack.Decoder(list[ToFront]), self._take)
        self.stopping = asyncio.Event()
        self._loop = asyncio.get_running_loop()
        self._numbers = itertools.count()
        self._pending: dict[int, _Pending] = {}
        self._token_names: dict[str, str] = {}  # by Authorization header
        self._questions = asyncio.Semaphore(_MOST_QUESTIONS)
        self._unidentified = PlacesQueue(_MOST_UNIDENTIFIED)
        self._window = RelayWindow()
        self._reader: RequestReader | None = None
        self._shed = 0  # that the hub has not been told of

    async def respond(self, head: Head, caller: Caller) -> Response:
        """The hub's reply to a request."""
        authorization = head.headers.get("authorization", "")
        pending = _Pending(authorization, caller, self._loop.create_future())
        if (token_name := self._token_names.get(authorization)) and _is_plain_question(head):
            return await self._ask(head, pending, token_name)
        return await self._pass_on(head, pending)

    async def _ask(self, head: Head, pending: _Pending, token_name: str) -> Response:
        pending.caller.identified(token_name)
        content = await _content(pending.caller, _READ_AHEAD_BYTES)  # or a slow one takes a place
        if not self._window.admit(sent_s := time.monotonic()):
            return self._refuse()
        async with self._questions:
            self._pending[number := next(self._numbers)] = pending
            self.relay.send(Relayed(number, head, token_name, content, self._read(content)))
            response = await pending.reply
        times_s = sent_s, pending.read_s, time.monotonic()
        self._window.leave(*times_s, overloaded=_is_overloaded(response))
        return response

    def _read(self, content: Content) -> ReadRequest | None:
        """If anything is wrong with the request, it is for the hub to say so."""
        with suppress(HubRefusal):
            if self._reader and not isinstance(content, Problem):
                return self._reader.read_whole(decode_body(content, AskRequest))
        return None

    def _refuse(self) -> Response:
        if not self._shed:
            self._loop.call_later(_WATCH_S, self._report_shed)
        self._shed += 1
        return _OVERLOADED

    def _report_shed(self) -> None:
        self.relay.send(Shed(self._shed))
        self._shed = 0

    async def _pass_on(self, head: Head, pending: _Pending) -> Response:
        """The hub checks the token before any of the body is read."""
        turn: asyncio.Future[None] = self._loop.create_future()
        self._unidentified.add(pending.caller.address, step := partial(self._enter, pending, turn))
        while not turn.done():
            await asyncio.wait([turn], timeout=_WATCH_S)
            if pending.caller.has_left() and not turn.done():
                self._unidentified.discard(pending.caller.address, step)
                return _NOBODY_WAITS
        self._pending[number := next(self._numbers)] = pending
        self.relay.send(Relayed(number, head))
        while not pending.reply.done():
            if pending.caller.has_left():
                self.relay.send(Left(number))
                break
            await asyncio.wait([pending.reply], timeout=_WATCH_S)
        return await pending.reply

    def _enter(self, pending: _Pending, turn: asyncio.Future[None]) -> None:
        self._unidentified.take_place()
        pending.holds_place = True
        turn.set_result(None)

    def _free_place(self, pending: _Pending) -> None:
        if pending.holds_place:
            pending.holds_place = False
            self._unidentified.free_place()

    def _take(self, message: ToFront) -> None:
        if type(message) is Replied:
            pending = self._pending.pop(message.number)
            pending.read_s = message.read_s
            self._free_place(pending)
            if not pending.reply.done():
                reply = Response(message.body, message.media_type, message.status, message.headers)
                pending.reply.set_result(reply)
        elif type(message) is Identified:
            self._identify(self._pending[message.number], message.token_name)
        elif type(message) is BodyWanted:
            pending = self._pending[message.number]
            pending.reading = self._loop.create_task(self._send_body(pending.caller, message))
        elif type(message) is NewReader:
            self._reader = pickle.loads(message.pickled)
        else:
            self.stopping.set()

    def _identify(self, pending: _Pending, token_name: str | None) -> None:
        pending.caller.identified(token_name)
        if token_name is None:
            self._token_names.pop(pending.authorization, None)
            return
        self._free_place(pending)
        if len(self._token_names) >= _MOST_TOKENS:
            self._token_names.clear()
        if len(pending.authorization) <= _LONGEST_AUTHORIZATION:
            self._token_names[pending.authorization] = token_name

    async def _send_body(self, caller: Caller, wanted: BodyWanted) -> None:
        self.relay.send(Body(wanted.number, await _content(caller, wanted.limit_bytes)))


def _is_plain_question(head: Head) -> bool:
    """Whether it is small, and needs nothing from the hub but the usual reply."""
    return (
        (head.method, head.path) == ("POST", "/v1/answers")
        and head.length is not None
        and head.length <= _READ_AHEAD_BYTES
        and "expect" not in head.headers
        and "origin" not in head.headers
    )


def _is_overloaded(response: Response) -> bool:
    return (
        response.status == STATUSES["overloaded"]
        and msgspec.json.decode(response.body, type=Problem).code == "overloaded"
    )


async def _content(caller: Caller, limit_bytes: int) -> Content:
    try:
        return await caller.read_body(limit_bytes)
    except HubRefusal as refusal:
        return refusal.problem
