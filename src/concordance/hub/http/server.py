"""Listens for callers of the API."""

import asyncio
import ipaddress
import resource
import socket
import time
from collections.abc import Callable
from contextlib import suppress
from functools import lru_cache

from concordance.hub.http.bodies import as_problem
from concordance.hub.http.connection import Application, Connection, Reception, Shared, only_reply
from concordance.hub.http.door import Door
from concordance.hub.http.queue import FairQueue
from concordance.hub.http.sharing import ConnectionBudget
from concordance.hub.http.tls import HttpsCertificate
from concordance.hub.listening import Acceptor
from concordance.hub.refusal import HubRefusal
from concordance.wire.api import TURNED_AWAY
from concordance.wire.consortium import split_address
from concordance.wire.keepalive import keep_alive

ANONYMOUS_BYTES = 64 << 20
ANONYMOUS_CONNECTIONS = 4_096
WITH_TOKEN_BYTES = 256 << 20
WITH_TOKEN_CONNECTIONS = 16_384

_DRAIN_S = 10
_MOST_AT_THE_DOOR = 2_048
_UNSENT_IN_KERNEL_BYTES = 64 << 10
# Linux's number, for a Python that was built with old headers, as conda-forge's is.
_TCP_NOTSENT_LOWAT = getattr(socket, "TCP_NOTSENT_LOWAT", 25)


class Server:
    """Takes callers' connections and, when the hub stops, lets their requests finish.

    With no certificate, it speaks plain HTTP. With no reception, every request begins at once.
    """

    def __init__(
        self,
        address: str,
        certificate: HttpsCertificate | None,
        application: Application,
        reception: Reception | None = None,
    ) -> None:
        acceptor = Acceptor(address)
        listening = acceptor.socket  # connections inherit its options
        keep_alive(listening)
        # Or the kernel would hold megabytes for each caller that reads no replies.
        listening.setsockopt(socket.IPPROTO_TCP, _TCP_NOTSENT_LOWAT, _UNSENT_IN_KERNEL_BYTES)
        self.address: tuple[str, int] = listening.getsockname()[:2]
        self._certificate = certificate
        # Nearly a fifth of the descriptors stay free for links and files.
        descriptors, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
        # A refusal over TLS would need the handshake, for which there is no time.
        refusal: Callable[[], bytes] = bytes if certificate else _plain_refusal
        queue = FairQueue()
        self._door = Door(acceptor, queue, min(_MOST_AT_THE_DOOR, descriptors // 16), refusal)
        self._shared = Shared(
            application,
            ConnectionBudget(WITH_TOKEN_BYTES, min(WITH_TOKEN_CONNECTIONS, descriptors // 2)),
            ConnectionBudget(ANONYMOUS_BYTES, min(ANONYMOUS_CONNECTIONS, descriptors // 4)),
            queue,
            reception,
        )
        self._connections: set[Connection] = set()
        self._opening: set[asyncio.Task[None]] = set()

    async def serve_until(self, stopping: asyncio.Event) -> None:
        """Then stop listening, and finish the requests in progress."""
        async with asyncio.TaskGroup() as tasks:
            accepting = tasks.create_task(self._door.run(self._let_in, self._is_serving))
            await stopping.wait()
            accepting.cancel()
        await asyncio.gather(*self._opening)
        for connection in list(self._connections):
            connection.stop()
        if waiting := [*(each.closed for each in self._connections), *self._shared.replies]:
            await asyncio.wait(waiting, timeout=_DRAIN_S)
        for reply in self._shared.replies:
            reply.cancel()
        for connection in list(self._connections):
            connection.abort()

    def _is_serving(self) -> bool:
        return bool(self._opening or self._shared.replies or self._shared.queue.has_requests)

    def _let_in(self, accepted: socket.socket, address: str) -> None:
        # Cancelled, uvloop would close the connection without telling its protocol.
        opening = asyncio.create_task(self._open(accepted, address))
        self._opening.add(opening)
        opening.add_done_callback(self._opening.discard)

    async def _open(self, accepted: socket.socket, address: str) -> None:
        context = self._certificate.context if self._certificate else None
        connection = Connection(self._shared, address, context)
        with suppress(OSError):  # the caller has already left
            await asyncio.get_running_loop().connect_accepted_socket(lambda: connection, accepted)
            self._connections.add(connection)
            connection.closed.add_done_callback(lambda _: self._connections.discard(connection))


def _plain_refusal() -> bytes:
    return _refusal_dated(int(time.time()))


@lru_cache(1)
def _refusal_dated(now_s: int) -> bytes:
    return only_reply(as_problem(HubRefusal("overloaded", TURNED_AWAY)))


def is_loopback(address: str) -> bool:
    """Whether only this machine can reach the address, so that it needs no TLS."""
    host, _ = split_address(address)
    return ipaddress.ip_address(host if ":" in host else socket.gethostbyname(host)).is_loopback
