"""One HTTP exchange with one hub, over a pool of connections that closes itself."""

import asyncio
import secrets
import socket
import ssl
import time
from collections import defaultdict, deque
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import urlsplit
from urllib.request import getproxies, proxy_bypass

import aiohttp
import msgspec

from concordance.client.errors import Unreachable, refusal_for
from concordance.client.profile import ProfileError
from concordance.wire.api import PREFER_PROCESSING, STATUSES, Problem
from concordance.wire.keepalive import keep_alive

# Under the 5 s after which many servers close an idle connection.
_KEEP_ALIVE_S = 4
FIRST_CONNECTIONS = 24
NEW_CONNECTION_EVERY_S = 0.015
PAUSE_AFTER_OVERLOAD_S = 1.0

# The event loop holds its tasks only weakly.
_keepers: set[asyncio.Task[None]] = set()


@dataclass(frozen=True, slots=True)
class Request:
    """One call, for any hub."""

    method: str
    path: str
    token: str | None = None
    body: bytes | None = None
    is_long: bool = False  # the hub is asked to keep the connection busy until it replies


class NotSent(Unreachable):
    """No connection was made, so the hub can't have acted."""


class Dropped(Unreachable):
    """The connection broke after the request may have been sent."""


class ConnectionLimit:
    """How many calls may be in flight to one hub over TLS, and so how many connections are open.

    A handshake can cost a hub as much as ten answers. If every call that found the pool busy opened
    a connection, a brief delay would cause handshakes, and they more delay, until the hub did
    nothing else. So a call waits for a connection to come free, and the limit rises at a steady
    pace meanwhile. It falls again by one for each connection that breaks or is closed for idleness.
    """

    def __init__(self) -> None:
        self._free = asyncio.Semaphore(FIRST_CONNECTIONS)
        self._size = FIRST_CONNECTIONS
        self._freed_s = deque([0.0] * FIRST_CONNECTIONS)  # for each free place, oldest first
        self._waiting = 0
        self._growing = False
        self._paused_until_s = 0.0

    def pause_growth(self) -> None:
        """The hub is refusing work, so handshakes would only take more of its time."""
        self._paused_until_s = time.monotonic() + PAUSE_AFTER_OVERLOAD_S

    async def __aenter__(self) -> None:
        closed_s = time.monotonic() - _KEEP_ALIVE_S
        while (
            self._size > FIRST_CONNECTIONS
            and not self._free.locked()
            and self._freed_s[0] < closed_s
        ):
            await self._free.acquire()  # at once
            self._freed_s.popleft()
            self._size -= 1
        if self._free.locked() and not self._growing:
            self._growing = True
            asyncio.get_running_loop().call_later(NEW_CONNECTION_EVERY_S, self._grow)
        self._waiting += 1
        try:
            await self._free.acquire()
        finally:
            self._waiting -= 1
        self._freed_s.pop()

    async def __aexit__(self, failure: object, *_: object) -> None:
        if failure and self._size > FIRST_CONNECTIONS:
            self._size -= 1
        else:
            self._release()

    def _release(self) -> None:
        self._freed_s.append(time.monotonic())
        self._free.release()

    def _grow(self) -> None:
        self._growing = self._waiting > 0
        if self._growing:
            if time.monotonic() >= self._paused_until_s:
                self._size += 1
                self._release()
            asyncio.get_running_loop().call_later(NEW_CONNECTION_EVERY_S, self._grow)


class Transport:
    """Serves one event loop at a time. The pool closes with that loop, or on `close`."""

    def __init__(self, ca_file: Path | None) -> None:
        try:
            self._tls = ssl.create_default_context(cafile=ca_file) if ca_file else True
        except OSError as error:
            raise ProfileError(f"can't use ca_file {ca_file}: {error.strerror}") from None
        self._open: tuple[aiohttp.ClientSession, asyncio.Task[None]] | None = None
        self._limits: dict[str, ConnectionLimit] = defaultdict(ConnectionLimit)
        self._proxies: dict[str, str | None] = {}

    async def exchange(self, url: str, request: Request) -> tuple[int, bytes]:
        """The reply's status and body. It sets no time limit: callers watch the hub instead."""
        session = self._session()
        if request.method == "GET" or not url.startswith("https:"):  # a probe must never queue
            return await self._send(session, url, request)
        async with (limit := self._limits[url]):
            status, body = await self._send(session, url, request)
        if status == STATUSES["overloaded"]:
            limit.pause_growth()
        return status, body

    async def _send(
        self, session: aiohttp.ClientSession, url: str, request: Request
    ) -> tuple[int, bytes]:
        headers = {"Content-Type": "application/json"}
        if request.token:
            headers["Authorization"] = f"Bearer {request.token}"
        if request.method in ("PUT", "DELETE"):
            # aiohttp sends these again if the reply is lost. The key gets the first one's reply.
            headers["Idempotency-Key"] = secrets.token_hex(16)
        if request.is_long:
            headers["Prefer"] = PREFER_PROCESSING
        if url not in self._proxies:
            self._proxies[url] = _proxy_for(url)
        try:
            async with session.request(
                request.method,
                url + request.path,
                data=request.body,
                headers=headers,
                allow_redirects=False,
                proxy=self._proxies[url],
            ) as response:
                return response.status, await response.read()
        except aiohttp.ClientHttpProxyError as error:
            # Not chained, as aiohttp's error quotes the proxy's password.
            raise NotSent(f"{url}: HTTPS_PROXY refused it with status {error.status}") from None
        except aiohttp.ClientProxyConnectionError as error:
            raise NotSent(f"{url}: can't reach HTTPS_PROXY: {_cause(error.os_error)}") from None
        except aiohttp.ClientConnectorError as error:
            raise NotSent(f"{url}: {_cause(error.os_error)}") from error
        except aiohttp.InvalidURL:
            raise ProfileError(f"{url} or HTTPS_PROXY is not a valid URL") from None
        except aiohttp.ClientError as error:
            raise Dropped(f"{url}: the connection broke ({error})") from error

    def _session(self) -> aiohttp.ClientSession:
        if self._open is None or self._open[1].done():
            session = aiohttp.ClientSession(
                # No limit, since a probe must never queue behind the questions that it watches.
                connector=aiohttp.TCPConnector(
                    limit=0,
                    ssl=self._tls,
                    keepalive_timeout=_KEEP_ALIVE_S,
                    socket_factory=_new_socket,
                ),
                timeout=aiohttp.ClientTimeout(),
                cookie_jar=aiohttp.DummyCookieJar(),
            )
            keeper = asyncio.create_task(_keep(session))
            _keepers.add(keeper)
            keeper.add_done_callback(_keepers.discard)
            self._open = session, keeper
            self._limits.clear()
        return self._open[0]

    async def close(self) -> None:
        """Closes the pool's connections, if it has any."""
        if self._open:
            (session, keeper), self._open = self._open, None
            await session.close()
            keeper.cancel()

    def close_soon(self) -> None:
        """For a finalizer: safe from any thread, and after the loop has closed."""
        if self._open:
            keeper = self._open[1]
            with suppress(RuntimeError):
                keeper.get_loop().call_soon_threadsafe(keeper.cancel)


def _proxy_for(url: str) -> str | None:
    """As HTTPS_PROXY and NO_PROXY say. Plain HTTP would show a proxy the token, so it goes direct.

    aiohttp's own `trust_env` reads them and ~/.netrc again for each request, in a thread.
    """
    parts, proxy = urlsplit(url), getproxies().get("https")
    if not proxy or parts.scheme != "https" or proxy_bypass(parts.netloc):
        return None
    return proxy if "://" in proxy else f"http://{proxy}"


def _new_socket(address: aiohttp.AddrInfoType) -> socket.socket:
    connection = socket.socket(*address[:3])
    keep_alive(connection)
    return connection


async def _keep(session: aiohttp.ClientSession) -> None:
    """`asyncio.run` cancels every task as it ends, which closes a pool that its user forgot."""
    async with session:
        await asyncio.Event().wait()


def body_of(url: str, status: int, body: bytes) -> bytes:
    """The body of a successful reply. Any other raises its refusal."""
    if 200 <= status < 300:
        return body
    try:
        problem = msgspec.json.decode(body, type=Problem)
    except (msgspec.DecodeError, UnicodeDecodeError):
        raise Unreachable(f"{url}: HTTP status {status}, with no problem document") from None
    raise refusal_for(problem)


def _cause(error: OSError) -> str:
    if isinstance(error, ssl.SSLCertVerificationError):
        return f"its certificate is not trusted ({error.verify_message}); check ca_file"
    if isinstance(error, ConnectionRefusedError):
        return "connection refused"
    return error.strerror or str(error) or "no connection"
