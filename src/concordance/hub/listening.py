"""Listening sockets, and the one that takes links from nodes and other replicas."""

import asyncio
import logging
import resource
import socket
import time
from collections import defaultdict
from collections.abc import Callable, Coroutine, Iterator
from contextlib import suppress
from typing import Any, cast

from concordance.hub.faults import contained
from concordance.wire.bucket import Bucket
from concordance.wire.channel import Channel, Handler
from concordance.wire.consortium import split_address
from concordance.wire.pump import Pump
from concordance.wire.stream import TlsStream, readable
from concordance.wire.tls import Credentials, Identity

log = logging.getLogger(__name__)

_BACKLOG = 4_096
_MOST_IN_A_TURN = 32
_REST_S = 0.5
_HANDSHAKE_TIMEOUT_S = 10.0
# A handshake costs the hub about a millisecond before it knows who is there, so these limits
# are per address. The burst lets a whole consortium behind one address connect at once.
_HANDSHAKES_PER_S = 50
_HANDSHAKE_BURST = 300
_MAX_ADDRESSES = 10_000
# For all addresses together, which take turns. A burst is spread out, and stops no question.
_BEGUN_PER_S = 200
_BEGUN_AT_ONCE = 20
# Connections that are not links yet. They hold descriptors, and their handshakes may end together.
_MOST_UNFINISHED = 256
_SLOW_HANDSHAKE_S = 2.0

Take = Callable[[socket.socket, str], Coroutine[Any, Any, None]]


def listen_on(address: str) -> socket.socket:
    """A listening TCP socket on `HOST:PORT`, in IPv4 or IPv6."""
    host, port = split_address(address)
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    return socket.create_server((host, port), family=family, backlog=_BACKLOG)


async def _speaks(connection: socket.socket) -> bool:
    """A balancer's check, or a stuck gateway, connects and sends nothing."""
    with suppress(OSError):
        async with asyncio.timeout(_HANDSHAKE_TIMEOUT_S):
            await readable(connection)
        return bool(connection.recv(1, socket.MSG_PEEK))
    return False


class Acceptor:
    """A listening socket that takes every waiting connection in each turn of the loop.

    The event loop's own servers take one a turn. Turns grow long under load, just when callers open
    more connections, and those would then wait for seconds without even a refusal.
    """

    def __init__(self, address: str) -> None:
        self.socket = listen_on(address)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)  # connections inherit it
        self.socket.setblocking(False)
        self._rests_until_s = 0.0

    async def run(self, take: Take) -> None:
        """Give each connection and its peer's address to `take`, until cancelled."""
        async with asyncio.TaskGroup() as tasks:
            with self.socket:
                while True:
                    await self.wait()
                    for connection, host in self.accept(_MOST_IN_A_TURN):
                        tasks.create_task(_take_alone(take, connection, host))

    async def wait(self) -> None:
        """Returns once there may be a connection to accept."""
        if (rest_s := self._rests_until_s - time.monotonic()) > 0:
            await asyncio.sleep(rest_s)
        await readable(self.socket)

    def accept(self, most: int) -> Iterator[tuple[socket.socket, str]]:
        """The connections that wait now, each with its peer's address."""
        try:
            for _ in range(most if time.monotonic() >= self._rests_until_s else 0):
                connection, (host, *_) = self.socket.accept()
                connection.setblocking(False)
                yield connection, host
        except (BlockingIOError, ConnectionAbortedError):
            pass
        except OSError as error:  # out of descriptors or memory
            log.error("cannot accept connections: %s", error)
            self._rests_until_s = time.monotonic() + _REST_S


async def _take_alone(take: Take, connection: socket.socket, host: str) -> None:
    with contained("taking a connection"):
        await take(connection, host)


class LinkListener:
    """Rations TLS handshakes by address, and hands each verified peer to `admit` and `route`."""

    def __init__(
        self,
        address: str,
        credentials: Credentials,
        admit: Callable[[Channel], None],
        route: Callable[[Identity], Handler],
        pump: Pump,
    ) -> None:
        self._acceptor = Acceptor(address)
        self._credentials = credentials
        self._admit, self._route, self._pump = admit, route, pump
        self._buckets: dict[str, Bucket] = {}
        self._lines: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)  # by address
        self._turn, self._last_host = asyncio.Lock(), ""
        # By address, oldest first, each with the time until which it is spared.
        self._unfinished: dict[str, dict[asyncio.Task[Any], float]] = {}
        descriptors, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
        self._most_unfinished = min(_MOST_UNFINISHED, descriptors // 16)
        self._begun = Bucket(_BEGUN_PER_S, _BEGUN_AT_ONCE)
        self._complaints = Bucket(rate_per_s=0.2, burst=10)

    async def run(self) -> None:
        """Accepts links and does their TLS handshakes, until cancelled."""
        await self._acceptor.run(self._take)

    def _admits(self, host: str, now_s: float) -> bool:
        if len(self._buckets) >= _MAX_ADDRESSES:
            self._buckets.clear()
            self._lines.clear()
        bucket = self._buckets.setdefault(host, Bucket(_HANDSHAKES_PER_S, _HANDSHAKE_BURST))
        return bucket.take(now_s)

    async def _gets_turn(self, host: str) -> bool:
        now = asyncio.get_running_loop().time
        if not self._admits(host, now()):
            return False
        with suppress(TimeoutError):
            async with asyncio.timeout(_HANDSHAKE_TIMEOUT_S), self._lines[host], self._turn:
                # A starting hub's turns are long, so it spends one only to let other addresses in.
                if (wait_s := self._begun.wait_s(now())) or host == self._last_host:
                    await asyncio.sleep(wait_s)
                self._last_host = host
                self._begun.spend(now())
                return True
        return False

    async def _take(self, connection: socket.socket, host: str) -> None:
        if sum(map(len, self._unfinished.values())) >= self._most_unfinished:
            self._make_room()
        task = cast(asyncio.Task[Any], asyncio.current_task())
        self._unfinished.setdefault(host, {})[task] = 0.0
        try:
            await self._shake_hands(connection, host, task)
        finally:
            self._forget(host, task)

    def _make_room(self) -> None:
        """The address with the most loses one that is silent or slow, or else its newest."""
        host = max(self._unfinished, key=lambda each: len(self._unfinished[each]))
        tasks, now_s = self._unfinished[host], time.monotonic()
        task = next((each for each in tasks if tasks[each] < now_s), next(reversed(tasks)))
        task.cancel()
        self._forget(host, task)

    def _forget(self, host: str, task: asyncio.Task[Any]) -> None:
        self._unfinished.get(host, {}).pop(task, None)
        if not self._unfinished.get(host):
            self._unfinished.pop(host, None)

    async def _shake_hands(
        self, connection: socket.socket, host: str, task: asyncio.Task[Any]
    ) -> None:
        has_turn = False
        try:
            if await _speaks(connection):
                self._unfinished[host][task] = time.monotonic() + _SLOW_HANDSHAKE_S
                has_turn = await self._gets_turn(host)
        finally:
            if not has_turn:
                connection.close()
        if not has_turn:
            return
        introduction = self._credentials.introduction
        channel = Channel(self._route, dialled=False, admit=self._admit, introduction=introduction)
        try:
            stream = TlsStream(connection, self._credentials.server)
            stream.on_overhead = channel.charge_overhead
            await stream.open(channel, _HANDSHAKE_TIMEOUT_S)
        except OSError as error:
            self._complain(f"the TLS handshake with {host} failed: {error!r}")
        else:
            if channel.close_reason is not None:
                self._complain(f"{channel.peer.name} at {host} {channel.close_reason}")
            elif channel.peer.role == "node":  # a hub's link must not queue behind a batch
                self._pump.carry(stream, channel)

    def _complain(self, message: str) -> None:
        if self._complaints.take(asyncio.get_running_loop().time()):
            log.warning("%s", message)
