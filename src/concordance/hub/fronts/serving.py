"""The hub's end of one front. Each relayed request goes to the application like any other."""

import asyncio
import pickle
import time
from collections.abc import Callable

import msgspec

from concordance.hub.answering.reading import RequestReader
from concordance.hub.fronts.relaying import (
    Body,
    BodyWanted,
    FromFront,
    Identified,
    Left,
    NewReader,
    Relay,
    Relayed,
    Replied,
    Shed,
)
from concordance.hub.http.connection import Application
from concordance.hub.refusal import HubRefusal
from concordance.wire.api import Problem

_FRONT_ENDED = HubRefusal("bad_request", "the caller's connection was lost").problem


class _RelayedCaller:
    """Stands for a connection that a front holds."""

    address = ""  # only the front rations by it
    task: asyncio.Task[None]

    def __init__(self, relay: Relay, request: Relayed) -> None:
        self._relay = relay
        self._request = request
        self._arrived: asyncio.Future[None] | None = None
        self.reading = request.reading
        self.is_gone = False

    async def read_body(self, limit_bytes: int) -> bytearray:
        request = self._request
        if request.content is None:
            self._arrived = asyncio.get_running_loop().create_future()
            self._relay.send(BodyWanted(request.number, limit_bytes))
            await self._arrived
        content, request.content = request.content, None
        if isinstance(content, Problem):
            raise HubRefusal(content.code, content.detail)
        assert content is not None
        return content

    def take_body(self, content: bytearray | Problem) -> None:
        self._request.content = content
        if self._arrived and not self._arrived.done():
            self._arrived.set_result(None)

    def has_left(self) -> bool:
        return self.is_gone

    def identified(self, token_name: str | None) -> None:
        if token_name is None or token_name != self._request.token_name:
            self._relay.send(Identified(self._request.number, token_name))


class Serving:
    """The requests of one front that are in progress. `relay` is to be connected to it."""

    def __init__(self, application: Application, count_shed: Callable[[int], None]) -> None:
        self.relay = Relay(msgspec.msgpack.Decoder(list[FromFront]), self._take)
        self.is_ready = False
        self._application = application
        self._count_shed = count_shed
        self._loop = asyncio.get_running_loop()
        self._callers: dict[int, _RelayedCaller] = {}
        self._reader: RequestReader | None = None

    def use(self, reader: RequestReader | None) -> None:
        """Has the front read questions with this. Until it does, the hub reads them again."""
        if reader is not self._reader:
            self._reader = reader
            self.relay.send(NewReader(pickle.dumps(reader)))

    async def finish(self) -> None:
        """Once the front has ended, lets its requests run out as if their callers had left."""
        for caller in self._callers.values():
            caller.is_gone = True
            caller.take_body(_FRONT_ENDED)
        await asyncio.gather(*(caller.task for caller in self._callers.values()))

    def _take(self, message: FromFront) -> None:
        if type(message) is Relayed:
            caller = self._callers[message.number] = _RelayedCaller(self.relay, message)
            caller.task = self._loop.create_task(self._reply(message, caller))
        elif type(message) is Body:
            self._callers[message.number].take_body(message.content)
        elif type(message) is Left:
            if message.number in self._callers:
                self._callers[message.number].is_gone = True
        elif type(message) is Shed:
            self._count_shed(message.count)
        else:
            self.is_ready = True

    async def _reply(self, request: Relayed, caller: _RelayedCaller) -> None:
        read_s = time.monotonic()
        reply = await self._application(request.head, caller)
        del self._callers[request.number]
        parts = reply.body, reply.media_type, reply.status, reply.headers
        self.relay.send(Replied(request.number, read_s, *parts))
