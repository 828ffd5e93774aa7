"""One HTTP exchange with one hub, on an aiohttp session that closes itself."""

import asyncio
import secrets
import socket
import ssl
import sys
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar, cast
from urllib.parse import unquote, urlsplit
from urllib.request import getproxies, proxy_bypass

import aiohttp
import msgspec
from aiohttp import ClientResponseError
from aiohttp.connector import Connection

from concordance.client.errors import ConnectionBroke, NotSent, Unreachable, refusal_for
from concordance.client.pacing import KEEP_ALIVE_S, Pacer
from concordance.client.profile import ProfileError
from concordance.wire.api import PREFER_PROCESSING, Answer, AnswerOrLeads, Leads, Problem
from concordance.wire.calls import BUSY_HEADER, CALL_HEADER, QUESTION_HEADER, UNSENT_HEADER
from concordance.wire.keepalive import keep_alive

Body = TypeVar("Body")
Reply = tuple[int, bytes]  # the status and the body

_STRAY = f"a proxy sent another request's reply, or dropped the header {CALL_HEADER}"
_PERCENTAGES = {str(each): each / 100 for each in range(101)}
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
    reply: type | None = None  # a success of any other kind is not a hub's, and another is asked
    question_id: str = ""
    unsent: Sequence[str] = ()  # see restraint.py


class Transport:
    """Serves one event loop at a time. The connections close with that loop, or on `close`."""

    def __init__(self, ca_file: Path | None) -> None:
        try:
            self._tls = ssl.create_default_context(cafile=ca_file) if ca_file else True
        except OSError as error:
            raise ProfileError(f"can't use ca_file {ca_file}: {error.strerror}") from None
        self._keeper: asyncio.Task[None] | None = None
        self._routes: dict[str, tuple[dict[str, Any], Pacer]] = {}
        self.busy: dict[str, float | None] = {}  # by URL, as each hub's last reply said

    def is_backed_up(self, url: str) -> bool:
        """Whether calls have long waited for connections to a hub that is refusing for load."""
        return url in self._routes and self._routes[url][1].is_backed_up

    async def exchange(self, url: str, request: Request) -> Reply:
        """The reply's status and body. It sets no time limit: callers watch the hub instead."""
        # A program that has not loaded OpenTelemetry has no trace, and is spared loading it.
        # A probe has no token, and serves every call that waits.
        if "opentelemetry.trace" not in sys.modules or not request.token:
            return await self._exchange(url, request, {})
        from concordance.wire import spans

        with spans.calling(request.method, url, trace := dict[str, str]()) as span:
            status, body = await self._exchange(url, request, trace)
            spans.note_status(span, status, fails_from=400)
            return status, body

    async def _exchange(self, url: str, request: Request, trace: dict[str, str]) -> Reply:
        session = self._session()
        if url not in self._routes:
            self._routes[url] = _proxy_options(url), Pacer()
        proxy, pacer = self._routes[url]
        is_paced = request.method != "GET" and url.startswith("https:")  # never a probe
        if is_paced:
            await pacer.enter()
        status, call = None, secrets.token_hex(8)
        try:
            if session.closed:
                raise NotSent
            async with session.request(
                request.method,
                url + request.path,
                data=request.body,
                headers=_headers(request) | {CALL_HEADER: call, **trace},
                allow_redirects=False,
                **proxy,
            ) as response:
                echo = response.headers.get(CALL_HEADER)
                # A load balancer's own errors have no echo, nor has a refusal at a hub's door.
                if echo != call and (echo or response.status < 300):
                    cast(_Response, response).disown()
                    raise ConnectionBroke(f"{url}: the connection broke ({_STRAY})")
                body = await response.read()
                status = response.status
                self.busy[url] = _PERCENTAGES.get(response.headers.get(BUSY_HEADER, ""))
                return status, body
        except NotSent as error:
            if session.closed:  # which says nothing of the hub
                raise Unreachable(f"{url}: the client has closed") from None
            raise NotSent(f"{url}{' through HTTPS_PROXY' if proxy else ''}: {error}") from None
        except aiohttp.ClientError as error:
            cause = "the reply is not HTTP" if isinstance(error, ClientResponseError) else error
            raise ConnectionBroke(f"{url}: the connection broke ({cause})") from None
        finally:
            if is_paced:
                pacer.leave(status)

    async def close(self) -> None:
        """Closes the connections. A later call opens new ones."""
        self._leave_other_loop()
        if self._keeper and self._keeper.cancel():
            await asyncio.wait([self._keeper])

    def close_soon(self) -> None:
        """For a finalizer: safe from any thread, and after the loop has closed."""
        if self._keeper:
            with suppress(RuntimeError):
                self._keeper.get_loop().call_soon_threadsafe(self._keeper.cancel)

    def _leave_other_loop(self) -> None:
        """Connections serve only the loop that made them, which may never run again."""
        if self._keeper and self._keeper.get_loop() is not asyncio.get_running_loop():
            self.close_soon()
            _keepers.discard(self._keeper)
            self._keeper = None

    def _session(self) -> aiohttp.ClientSession:
        self._leave_other_loop()
        if self._keeper is None or self._keeper.cancelling():
            self._routes = {}
            self._open = aiohttp.ClientSession(
                connector=_Connector(
                    limit=0, ssl=self._tls, keepalive_timeout=KEEP_ALIVE_S, socket_factory=_socket
                ),
                timeout=aiohttp.ClientTimeout(),
                cookie_jar=aiohttp.DummyCookieJar(),
                response_class=_Response,
            )
            self._keeper = asyncio.create_task(_keep(self._open))
            _keepers.add(self._keeper)
            self._keeper.add_done_callback(_keepers.discard)
        return self._open


class _Response(aiohttp.ClientResponse):
    async def start(self, connection: Connection) -> aiohttp.ClientResponse:
        self._transport = connection.transport
        return await super().start(connection)

    def disown(self) -> None:
        """The request's own reply is still to come, so no other request may use the connection."""
        if self._transport:
            self._transport.abort()


class _Connector(aiohttp.TCPConnector):
    async def connect(self, *arguments: Any, **options: Any) -> Connection:
        """Passes over a connection on which something came unasked: it would pass for the reply."""
        while True:
            try:
                connection = await super().connect(*arguments, **options)
            except Exception as error:  # not only ClientError: a look-up may find no thread
                raise NotSent(_cause(error)) from None
            if not (connection.protocol and connection.protocol.should_close):
                return connection
            connection.close()


class _Leads(msgspec.Struct):
    leads: msgspec.Raw = msgspec.Raw()


def decode(body: bytes, kind: type[Body]) -> Body:
    """Raises `Unreachable` if the body is of any other kind."""
    try:
        if cast(object, kind) is AnswerOrLeads:  # no tag tells them apart
            has_leads = msgspec.json.decode(body, type=_Leads).leads
            kind = cast(type[Body], Leads if has_leads else Answer)
        return msgspec.json.decode(body, type=kind)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise Unreachable(f"the reply is not a Concordance hub's: {error}") from None


def body_of(url: str, status: int, body: bytes, kind: type | None = None) -> tuple[bytes, Any]:
    """The body of a successful reply, and its value if it has a kind. Any other reply raises."""
    if 200 <= status < 300:
        try:
            return body, kind and decode(body, kind)
        except Unreachable as error:
            raise Unreachable(f"{url}: {error}") from None
    try:
        problem = decode(body, Problem)
    except Unreachable:
        raise Unreachable(f"{url}: HTTP status {status}, with no problem document") from None
    if problem.code == Unreachable.code:  # from a load balancer
        raise Unreachable(f"{url}: {problem.detail}")
    raise refusal_for(problem)


def _headers(request: Request) -> dict[str, str]:
    headers = {"Content-Type": "application/json"}
    if request.token:
        headers["Authorization"] = f"Bearer {request.token}"
    if request.method in ("PUT", "DELETE"):  # aiohttp sends these again if the connection breaks
        headers["Idempotency-Key"] = secrets.token_hex(16)
    if request.unsent:
        headers[UNSENT_HEADER] = ",".join(request.unsent)
    if request.question_id:
        headers[QUESTION_HEADER] = request.question_id
    if request.is_long:
        headers["Prefer"] = PREFER_PROCESSING
    return headers


def _proxy_options(url: str) -> dict[str, Any]:
    """As HTTPS_PROXY and NO_PROXY say. Plain HTTP would show a proxy the token, so goes direct."""
    parts, proxy = urlsplit(url), getproxies().get("https")
    if not proxy or parts.scheme != "https" or proxy_bypass(parts.netloc):
        return {}
    with suppress(ValueError):
        via = urlsplit(proxy if "://" in proxy else f"http://{proxy}")
        if via.scheme == "http" and via.hostname and via.port != 0:
            user, password = unquote(via.username or ""), unquote(via.password or "")
            login = {"Proxy-Authorization": aiohttp.encode_basic_auth(user, password)}
            address = via.netloc.rpartition("@")[2]  # so that no message can show the password
            return {"proxy": f"http://{address}", "proxy_headers": login if user else None}
    raise ProfileError("HTTPS_PROXY is not a URL such as http://proxy.example.org:3128")


def _socket(address: aiohttp.AddrInfoType) -> socket.socket:
    keep_alive(connection := socket.socket(*address[:3]))
    return connection


async def _keep(session: aiohttp.ClientSession) -> None:
    """`asyncio.run` cancels every task as it ends, which closes a session that a user forgot."""
    try:
        await asyncio.Event().wait()
    except asyncio.CancelledError:  # and not when it is collected, with no loop left to wait on
        await session.close()
        raise


def _cause(error: BaseException) -> str:
    if isinstance(error, aiohttp.ClientHttpProxyError):
        return f"HTTPS_PROXY refused it with status {error.status}"
    if isinstance(error, aiohttp.ClientConnectorError):
        error = error.os_error
    if isinstance(error, ssl.SSLCertVerificationError):
        return f"its certificate is not trusted ({error.verify_message}); check ca_file"
    if isinstance(error, ConnectionRefusedError):
        return "connection refused"
    return getattr(error, "strerror", None) or str(error) or "no connection"
