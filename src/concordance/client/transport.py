"""One HTTP exchange with one hub, over pools of connections that close themselves."""

import asyncio
import secrets
import ssl
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from functools import cache, partial
from pathlib import Path
from urllib.parse import quote, urlsplit
from urllib.request import getproxies, proxy_bypass

import msgspec

from concordance.client.connection import ClientConnection, Reply
from concordance.client.errors import NotSent, Unreachable, refusal_for
from concordance.client.pool import Exchange, Pool
from concordance.client.profile import ProfileError
from concordance.wire.api import PREFER_PROCESSING, Problem
from concordance.wire.keepalive import keep_alive
from concordance.wire.sockets import ProxyRefused, open_socket

_CONNECT_LIMIT_S = 60.0  # callers give up sooner, if the hub is silent

# The event loop holds its tasks only weakly.
_keepers: set[asyncio.Task[None]] = set()


@dataclass(slots=True)
class Request:
    """One call, for any hub."""

    method: str
    path: str
    token: str | None = None
    body: bytes | None = None
    is_long: bool = False  # the hub is asked to keep the connection busy until it replies


class Transport:
    """Serves one event loop at a time. The pools close with that loop, or on `close`."""

    def __init__(self, ca_file: Path | None) -> None:
        try:
            self._tls = ssl.create_default_context(cafile=ca_file) if ca_file else None
        except OSError as error:
            raise ProfileError(f"can't use ca_file {ca_file}: {error.strerror}") from None
        self._pools: dict[str, Pool] = {}
        self._keeper: asyncio.Task[None] | None = None

    def start(
        self, url: str, request: Request, done: Callable[[Reply | Unreachable], None]
    ) -> Exchange:
        """Sends the request. It sets no time limit: callers watch the hub instead."""
        may_queue = request.method != "GET" and url.startswith("https:")  # never a probe
        exchange = Exchange(_message(url, request), done, may_queue, request.method != "POST")
        self._pool(url).start(exchange)
        return exchange

    async def exchange(self, url: str, request: Request) -> Reply:
        """The reply's status and body."""
        outcome: asyncio.Future[Reply | Unreachable] = asyncio.Future()
        exchange = self.start(url, request, outcome.set_result)
        try:
            return reply_or_raise(await asyncio.shield(outcome))
        finally:
            exchange.cancel()

    async def close(self) -> None:
        """Closes the connections. A later call opens new ones."""
        if self._keeper and self._keeper.cancel():
            await asyncio.wait([self._keeper])

    def close_soon(self) -> None:
        """For a finalizer: safe from any thread, and after the loop has closed."""
        if self._keeper:
            with suppress(RuntimeError):
                self._keeper.get_loop().call_soon_threadsafe(self._keeper.cancel)

    def _pool(self, url: str) -> Pool:
        if self._keeper is None or self._keeper.cancelling():
            self._pools = {}
            self._keeper = asyncio.create_task(_keep(self._pools))
            _keepers.add(self._keeper)
            self._keeper.add_done_callback(_keepers.discard)
        if url not in self._pools:
            tls = (self._tls or _systems_authorities()) if url.startswith("https:") else None
            self._pools[url] = Pool(url, partial(_connect, url, tls, _proxy_for(url)))
        return self._pools[url]


def reply_or_raise(outcome: Reply | Unreachable) -> Reply:
    """Raises an exchange's failure."""
    if isinstance(outcome, Unreachable):
        raise outcome
    return outcome


def body_of(url: str, status: int, body: bytes) -> bytes:
    """The body of a successful reply. Any other raises its refusal."""
    if 200 <= status < 300:
        return body
    try:
        problem = msgspec.json.decode(body, type=Problem)
    except (msgspec.DecodeError, UnicodeDecodeError):
        raise Unreachable(f"{url}: HTTP status {status}, with no problem document") from None
    raise refusal_for(problem)


def _message(url: str, request: Request) -> bytes:
    host, prefix = _host_and_prefix(url)
    body = request.body or b""
    head = (
        f"{request.method} {prefix}{request.path} HTTP/1.1\r\nHost: {host}\r\n"
        f"Content-Type: application/json\r\nContent-Length: {len(body)}\r\n"
    )
    if request.token:
        head += f"Authorization: Bearer {request.token}\r\n"
    if request.method in ("PUT", "DELETE"):  # if it is sent again, this gets the first one's reply
        head += f"Idempotency-Key: {secrets.token_hex(16)}\r\n"
    if request.is_long:
        head += f"Prefer: {PREFER_PROCESSING}\r\n"
    return f"{head}\r\n".encode() + body


@cache
def _host_and_prefix(url: str) -> tuple[str, str]:
    parts = urlsplit(url)
    return parts.netloc.encode("idna").decode(), quote(parts.path, safe="/%")


@cache
def _systems_authorities() -> ssl.SSLContext:
    return ssl.create_default_context()


def _proxy_for(url: str) -> str | None:
    """As HTTPS_PROXY and NO_PROXY say. Plain HTTP would show a proxy the token, so goes direct."""
    parts, proxy = urlsplit(url), getproxies().get("https")
    if not proxy or parts.scheme != "https" or proxy_bypass(parts.netloc):
        return None
    proxy = proxy if "://" in proxy else f"http://{proxy}"
    with suppress(ValueError):
        if (via := urlsplit(proxy)).scheme == "http" and via.hostname and via.port != 0:
            return proxy
    raise ProfileError("HTTPS_PROXY is not a URL such as http://proxy.example.org:3128")


async def _connect(
    url: str, tls: ssl.SSLContext | None, proxy: str | None, connection: ClientConnection
) -> None:
    parts, host = urlsplit(url), _host_and_prefix(url)[0]
    address = host if parts.port else f"{host}:{443 if tls else 80}"
    try:
        sock = await open_socket(address, proxy, _CONNECT_LIMIT_S)
        keep_alive(sock)
        name = (parts.hostname or "").rstrip(".") if tls else None
        create = asyncio.get_running_loop().create_connection
        await create(lambda: connection, sock=sock, ssl=tls, server_hostname=name)
    except ProxyRefused as error:
        raise NotSent(f"{url}: HTTPS_PROXY refused it with status {error.status}") from None
    except Exception as error:  # not only OSError, and no other task would ever see it
        way = " through HTTPS_PROXY" if proxy else ""
        raise NotSent(f"{url}{way}: {_cause(error)}") from error


async def _keep(pools: dict[str, Pool]) -> None:
    """`asyncio.run` cancels every task as it ends, which closes the pools that a user forgot."""
    try:
        await asyncio.Event().wait()
    finally:
        await asyncio.gather(*(pool.close() for pool in pools.values()))


def _cause(error: Exception) -> str:
    if isinstance(error, ssl.SSLCertVerificationError):
        return f"its certificate is not trusted ({error.verify_message}); check ca_file"
    if isinstance(error, ConnectionRefusedError):
        return "connection refused"
    return getattr(error, "strerror", None) or str(error) or "no connection"
