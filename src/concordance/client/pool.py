"""The connections to one hub, and the exchanges that wait for one.

A TLS handshake can cost a hub as much as ten answers. If every exchange that found the pool busy
opened a connection, a brief delay would cause handshakes, and they more delay, until the hub did
nothing else. So past its first connections the pool grows at a steady pace, and exchanges wait for
whichever comes first: a free connection, or their turn to open one.
"""

import asyncio
import time
from collections import deque
from collections.abc import Awaitable, Callable
from dataclasses import dataclass

from concordance.client.connection import ClientConnection, Reply
from concordance.client.errors import ConnectionBroke, Unreachable
from concordance.wire.api import STATUSES

# Under the 5 s after which many servers close an idle connection.
KEEP_ALIVE_S = 4
FIRST_CONNECTIONS = 24
NEW_CONNECTION_EVERY_S = 0.015
PAUSE_AFTER_OVERLOAD_S = 1.0


@dataclass(slots=True, eq=False)
class Exchange:
    """One request on its way. `done` gets its reply or its failure, unless it is cancelled."""

    message: bytes
    done: Callable[[Reply | Unreachable], None]
    may_queue: bool
    resends: int  # how often it may be sent again, if its connection breaks
    held: ClientConnection | asyncio.Task[None] | None = (
        None  # its connection, or the task opening one
    )
    is_over: bool = False

    def cancel(self) -> None:
        """Closes its connection, since the reply could pass for the next exchange's."""
        if not self.is_over:
            self.is_over = True
            if isinstance(self.held, ClientConnection):
                self.held.close()
            elif self.held:
                self.held.cancel()

    def finish(self, outcome: Reply | Unreachable) -> None:
        """Hands over the outcome, once."""
        if not self.is_over:
            self.is_over = True
            self.done(outcome)


class Pool:
    """Owns one hub's connections, on one event loop. It never calls `done` from inside `start`."""

    def __init__(self, url: str, connect: Callable[[ClientConnection], Awaitable[None]]) -> None:
        """`connect` raises `Unreachable` if it can't."""
        self._url = url
        self._connect = connect
        self._loop = asyncio.get_running_loop()
        self._idle: dict[ClientConnection, None] = {}  # the last to be used comes last
        self._busy: dict[ClientConnection, Exchange] = {}
        self._opening: dict[asyncio.Task[None], Exchange] = {}
        self._waiting: deque[Exchange] = deque()
        self._growth: asyncio.TimerHandle | None = None
        self._paused_until_s = 0.0

    def start(self, exchange: Exchange) -> None:
        """Sends it on a free connection, opens one for it, or queues it."""
        exchange.held = None
        while self._idle:
            connection, _ = self._idle.popitem()
            if time.monotonic() - connection.idle_since_s < KEEP_ALIVE_S:
                return self._send(connection, exchange)
            connection.close()
        if not exchange.may_queue:
            return self._open(exchange)
        self._waiting.append(exchange)
        return self._open_for_waiting()

    async def close(self) -> None:
        """Fails every exchange in progress, and closes the connections."""
        exchanges = [*self._waiting, *self._opening.values(), *self._busy.values()]
        self._waiting.clear()
        for exchange in exchanges:
            exchange.finish(Unreachable(f"{self._url}: the client has closed"))
        for task in self._opening:
            task.cancel()
        connections = [*self._idle, *self._busy]
        self._busy.clear()
        for connection in connections:
            connection.close()
        await asyncio.gather(*self._opening, asyncio.sleep(0), return_exceptions=True)

    def _send(self, connection: ClientConnection, exchange: Exchange) -> None:
        exchange.held, self._busy[connection] = connection, exchange
        connection.send(exchange.message)

    def _next_waiting(self) -> Exchange | None:
        while self._waiting:
            if not (exchange := self._waiting.popleft()).is_over:
                return exchange
        return None

    def _open_for_waiting(self, beyond_the_first: int = 0) -> None:
        room = max(FIRST_CONNECTIONS - len(self._busy) - len(self._opening), beyond_the_first)
        for _ in range(room):
            if exchange := self._next_waiting():
                self._open(exchange)
        if self._waiting and not self._growth:
            self._growth = self._loop.call_later(NEW_CONNECTION_EVERY_S, self._grow)

    def _grow(self) -> None:
        self._growth = None
        self._open_for_waiting(time.monotonic() >= self._paused_until_s)

    def _open(self, exchange: Exchange) -> None:
        async def open_and_send() -> None:
            connection = ClientConnection(self._replied, self._lost)
            try:
                await self._connect(connection)
            except Unreachable as failure:
                exchange.finish(failure)
            else:
                self._send(connection, exchange)

        def opened(task: asyncio.Task[None]) -> None:
            del self._opening[task]
            self._open_for_waiting()

        exchange.held = task = self._loop.create_task(open_and_send())
        self._opening[task] = exchange
        task.add_done_callback(opened)

    def _replied(self, connection: ClientConnection, reply: Reply, is_reusable: bool) -> None:
        exchange = self._busy.pop(connection)
        connection.idle_since_s = now_s = time.monotonic()
        if reply[0] == STATUSES["overloaded"]:  # handshakes would only take more of the hub's time
            self._paused_until_s = now_s + PAUSE_AFTER_OVERLOAD_S
        if not is_reusable:
            connection.close()
        elif following := self._next_waiting():
            self._send(connection, following)
        else:
            self._idle[connection] = None
        exchange.finish(reply)

    def _lost(self, connection: ClientConnection, cause: str) -> None:
        self._idle.pop(connection, None)
        exchange = self._busy.pop(connection, None)
        if exchange and exchange.resends and not exchange.is_over:
            exchange.resends -= 1
            self.start(exchange)
        elif exchange:
            exchange.finish(ConnectionBroke(f"{self._url}: the connection broke ({cause})"))
        self._open_for_waiting()
