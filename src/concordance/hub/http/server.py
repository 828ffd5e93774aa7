"""Listens for callers of the API."""

import asyncio
import ipaddress
import resource
import socket
from collections.abc import Callable
from contextlib import suppress
from itertools import islice

from concordance.hub.http.connection import Application, Connection, Shared
from concordance.hub.http.sharing import ConnectionBudget
from concordance.hub.http.tls import HttpsCertificate
from concordance.hub.listening import Acceptor
from concordance.wire.consortium import split_address
from concordance.wire.keepalive import keep_alive

ANONYMOUS_BYTES = 64 << 20
ANONYMOUS_CONNECTIONS = 4_096
WITH_TOKEN_BYTES = 256 << 20
WITH_TOKEN_CONNECTIONS = 16_384
DRAIN_S = 10

_ACCEPTED_IN_A_TURN = 64  # about 5 ms of work
_UNSENT_IN_KERNEL_BYTES = 64 << 10
# Linux's number, for a Python that was built with old headers, as conda-forge's is.
_TCP_NOTSENT_LOWAT = getattr(socket, "TCP_NOTSENT_LOWAT", 25)

# Gives a connection and its caller's address to another process, and says whether it has.
HandOver = Callable[[socket.socket, str], bool]


class Connections:
    """The callers' connections that one process serves, within one of `shares` of the limits.

    With no certificate, they speak plain HTTP.
    """

    def __init__(
        self, certificate: HttpsCertificate | None, application: Application, shares: int = 1
    ) -> None:
        def budget(size_bytes: int, most: int, descriptors: int) -> ConnectionBudget:
            return ConnectionBudget(size_bytes // shares, min(most // shares, descriptors))

        self._certificate = certificate
        # A quarter of the descriptors stay free for links and files.
        descriptors, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
        self._shared = Shared(
            application,
            budget(WITH_TOKEN_BYTES, WITH_TOKEN_CONNECTIONS, descriptors // 2),
            budget(ANONYMOUS_BYTES, ANONYMOUS_CONNECTIONS, descriptors // 4),
        )
        self.open: set[Connection] = set()
        self._opening: set[asyncio.Task[None]] = set()

    def take(self, accepted: socket.socket, host: str) -> None:
        """Starts to serve a connection from this address."""
        # Cancelled, uvloop would close the connection without telling its protocol.
        opening = asyncio.create_task(self._open(accepted, host))
        self._opening.add(opening)
        opening.add_done_callback(self._opening.discard)

    def thin_out(self, count: int) -> None:
        """Has up to this many more connections close after their next reply."""
        for connection in islice((each for each in self.open if each.is_kept), count):
            connection.is_kept = False

    async def drain(self) -> None:
        """Finishes the requests in progress, and closes every connection."""
        await asyncio.gather(*self._opening)
        for connection in list(self.open):
            connection.stop()
        if waiting := [*(each.closed for each in self.open), *self._shared.replies]:
            await asyncio.wait(waiting, timeout=DRAIN_S)
        for reply in self._shared.replies:
            reply.cancel()
        for connection in list(self.open):
            connection.abort()

    async def _open(self, accepted: socket.socket, host: str) -> None:
        context = self._certificate.context if self._certificate else None
        connection = Connection(self._shared, _network_of(host), context)
        with suppress(OSError):  # the caller has already left
            await asyncio.get_running_loop().connect_accepted_socket(lambda: connection, accepted)
            self.open.add(connection)
            connection.closed.add_done_callback(lambda _: self.open.discard(connection))


class Server:
    """Takes callers' connections and, when the hub stops, lets their requests finish."""

    def __init__(
        self, address: str, certificate: HttpsCertificate | None, application: Application
    ) -> None:
        self._acceptor = Acceptor(address, _ACCEPTED_IN_A_TURN)
        listening = self._acceptor.socket  # connections inherit its options
        keep_alive(listening)
        # Or the kernel would hold megabytes for each caller that reads no replies.
        listening.setsockopt(socket.IPPROTO_TCP, _TCP_NOTSENT_LOWAT, _UNSENT_IN_KERNEL_BYTES)
        self.address: tuple[str, int] = listening.getsockname()[:2]
        self.application = application
        self.connections = Connections(certificate, application)

    async def serve_until(self, stopping: asyncio.Event, hand_over: HandOver | None = None) -> None:
        """Then stop listening, and finish the requests in progress."""

        async def take(accepted: socket.socket, host: str) -> None:
            if not (hand_over and hand_over(accepted, host)):
                self.connections.take(accepted, host)

        async with asyncio.TaskGroup() as tasks:
            accepting = tasks.create_task(self._acceptor.run(take))
            await stopping.wait()
            accepting.cancel()
        await self.connections.drain()


def is_loopback(address: str) -> bool:
    """Whether only this machine can reach the address, so that it needs no TLS."""
    host, _ = split_address(address)
    return ipaddress.ip_address(host if ":" in host else socket.gethostbyname(host)).is_loopback


def _network_of(host: str) -> str:
    """One IPv6 machine can use any address in its /64, so those count as one caller."""
    return str(ipaddress.ip_network((host.partition("%")[0], 64), False)) if ":" in host else host
