"""A listening socket that takes every waiting connection in each turn of the loop.

The event loop's own servers take one a turn. Turns grow long under load, just when callers open
more connections, and those would then wait for seconds without even a refusal.
"""

import asyncio
import logging
import socket
from collections.abc import Callable, Coroutine
from typing import Any

from concordance.wire.consortium import split_address

log = logging.getLogger(__name__)

_BACKLOG = 4_096
_MOST_IN_A_TURN = 256
_REST_S = 0.5

Take = Callable[[socket.socket, str], Coroutine[Any, Any, None]]


def listen_on(address: str) -> socket.socket:
    host, port = split_address(address)
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    return socket.create_server((host, port), family=family, backlog=_BACKLOG)


class Acceptor:
    def __init__(self, address: str) -> None:
        self.socket = listen_on(address)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)  # connections inherit it
        self.socket.setblocking(False)

    async def run(self, take: Take) -> None:
        """Give each connection and its peer's address to `take`, until cancelled."""
        loop = asyncio.get_running_loop()
        waiting = asyncio.Event()
        async with asyncio.TaskGroup() as tasks:
            with self.socket:
                while True:
                    loop.add_reader(self.socket.fileno(), waiting.set)
                    try:
                        await waiting.wait()
                    finally:
                        loop.remove_reader(self.socket.fileno())
                    waiting.clear()
                    await self._accept_all(take, tasks)

    async def _accept_all(self, take: Take, tasks: asyncio.TaskGroup) -> None:
        try:
            for _ in range(_MOST_IN_A_TURN):
                connection, (host, *_) = self.socket.accept()
                connection.setblocking(False)
                tasks.create_task(_take_alone(take, connection, host))
        except (BlockingIOError, ConnectionAbortedError):
            pass
        except OSError as error:  # out of descriptors or memory
            log.error("cannot accept connections: %s", error)
            await asyncio.sleep(_REST_S)


async def _take_alone(take: Take, connection: socket.socket, host: str) -> None:
    try:
        await take(connection, host)
    except Exception:  # in the task group, it would end the hub
        log.exception("cannot take a connection from %s", host)
