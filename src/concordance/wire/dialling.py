"""The dialling end of a link to a hub, direct or through an HTTP CONNECT proxy."""

import asyncio
import base64
import logging
import random
import socket
import time
from collections.abc import Mapping
from urllib.parse import unquote, urlsplit

from aiohappyeyeballs import start_connection

from concordance.wire.channel import HUNG_UP, Channel, Handler
from concordance.wire.consortium import HubEntry, split_address
from concordance.wire.frames import Violation
from concordance.wire.tls import Credentials, Identity

log = logging.getLogger(__name__)

# TCP's own retries back off, so a fresh attempt each second finds a healed network sooner.
_CONNECT_TIMEOUT_S = 1.0
_NEXT_ADDRESS_AFTER_S = 0.25
_HANDSHAKE_TIMEOUT_S = 10.0
_RETRY_S = (0.1, 0.5)
# A proxy that refuses a login may lock the account if it is tried often. The wait doubles.
_FIRST_DENIED_WAIT_S = 30.0
_LONGEST_DENIED_WAIT_S = 900.0
_MAX_PROXY_REPLY_BYTES = 16 << 10
_PROXY_DENIALS = {
    b"401": "check the user and password in `proxy`",
    b"407": "check the user and password in `proxy`",
    b"403": "its rules forbid this address; many proxies allow CONNECT only to port 443",
}
# How long before its certificate expires a hub is dialled again, in case it has renewed it. Each
# link draws its own moment, or a node would lose all its hubs at once when their year is up.
_BEFORE_EXPIRY_S = (3_600, 86_400)


class ProxyDenied(ConnectionError):
    """The proxy's own rules refuse the tunnel, and will until someone changes a setting."""


async def dial(
    hub: HubEntry, credentials: Credentials, handler: Handler, proxy: str | None = None
) -> Channel:
    """Connect once. Raises OSError, TimeoutError included."""

    def route(peer: Identity) -> Handler:
        if (peer.role, peer.name) != ("hub", hub.name):
            raise Violation(f"showed the certificate of {peer.role} {peer.name}")
        return handler

    connection = await open_socket(hub.link_address, proxy)
    channel = Channel(route, dialled=True)
    await asyncio.get_running_loop().create_connection(
        lambda: channel,
        sock=connection,
        ssl=credentials.client,
        server_hostname=server_name(hub.link_address),
        ssl_handshake_timeout=_HANDSHAKE_TIMEOUT_S,
    )
    return channel


async def keep_linked(
    name: str,
    hubs: Mapping[str, HubEntry],
    credentials: Credentials,
    handler: Handler,
    proxy: str | None = None,
) -> None:
    """Keep one link up until cancelled. A cause of failure is logged once, not at each retry.

    Each attempt looks the hub up afresh, since it may have moved.
    """
    logged, denied_wait_s = None, _FIRST_DENIED_WAIT_S
    while True:
        hub, wait_s = hubs[name], random.uniform(*_RETRY_S)
        try:
            channel = await dial(hub, credentials, handler, proxy)
        except ProxyDenied as error:
            problem = f"cannot be reached: {error}"
            wait_s, denied_wait_s = denied_wait_s, min(2 * denied_wait_s, _LONGEST_DENIED_WAIT_S)
        except OSError as error:
            problem = f"cannot be reached: {str(error) or 'timed out'}"
        else:
            denied_wait_s = _FIRST_DENIED_WAIT_S
            await _hold(channel)
            problem = str(channel.close_reason)
            if channel.version is not None:
                logged = None  # the link was up, so its loss is news whatever the cause
            elif problem == HUNG_UP:
                problem = "hung up before its hello: is this certificate revoked or expired?"
        if problem != logged:
            log.warning("%s at %s %s", hub.name, hub.link_address, problem)
            logged = problem
        await asyncio.sleep(wait_s)


async def _hold(channel: Channel) -> None:
    """Wait until the link ends."""
    left_s = channel.peer.expires_s - time.time()
    earliest_s, latest_s = left_s - _BEFORE_EXPIRY_S[1], left_s - _BEFORE_EXPIRY_S[0]
    try:
        # A link made within the last day lasts until the expiry itself.
        async with asyncio.timeout(
            random.uniform(earliest_s, latest_s) if earliest_s > 0 else None
        ):
            await channel.ended.wait()
    except TimeoutError:
        channel.close("is being dialled again, as its certificate will soon expire")
    finally:
        channel.close("is no longer dialled, as this process is stopping")


def server_name(address: str) -> str:
    """What the handshake names as its server (SNI), by which firewalls and gateways route."""
    return split_address(address)[0].rstrip(".")


async def open_socket(address: str, proxy: str | None) -> socket.socket:
    """A TCP connection to `HOST:PORT`, through the proxy if there is one."""
    return await (_tunnel(proxy, address) if proxy else _connect(address))


async def _connect(address: str) -> socket.socket:
    """Takes the first of the name's addresses to answer, as RFC 8305 describes."""
    loop = asyncio.get_running_loop()
    found = await loop.getaddrinfo(*split_address(address), type=socket.SOCK_STREAM)
    async with asyncio.timeout(_CONNECT_TIMEOUT_S + _NEXT_ADDRESS_AFTER_S * (len(found) - 1)):
        connection = await start_connection(found, happy_eyeballs_delay=_NEXT_ADDRESS_AFTER_S)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return connection


async def _tunnel(proxy: str, address: str) -> socket.socket:
    url = urlsplit(proxy)
    lines = [f"CONNECT {address} HTTP/1.1", f"Host: {address}"]
    if url.username:
        login = f"{unquote(url.username)}:{unquote(url.password or '')}"
        lines.append(f"Proxy-Authorization: Basic {base64.b64encode(login.encode()).decode()}")
    connection = await _connect(f"{url.hostname}:{url.port or 80}")
    try:
        async with asyncio.timeout(_HANDSHAKE_TIMEOUT_S):
            await _ask_proxy(connection, "\r\n".join([*lines, "", ""]).encode())
    except BaseException:
        connection.close()
        raise
    return connection


async def _ask_proxy(connection: socket.socket, request: bytes) -> None:
    loop = asyncio.get_running_loop()
    await loop.sock_sendall(connection, request)
    reply = b""
    while b"\r\n\r\n" not in reply:  # nothing follows it: in TLS the dialler speaks first
        piece = await loop.sock_recv(connection, 4096)
        if not piece or len(reply) > _MAX_PROXY_REPLY_BYTES:
            raise ConnectionError("the proxy gave no complete reply")
        reply += piece
    status_line = reply.partition(b"\r\n")[0]
    status = status_line.partition(b" ")[2][:3]
    refusal = f"the proxy refused: {status_line[:100]!r}"
    if status in _PROXY_DENIALS:
        raise ProxyDenied(f"{refusal}: {_PROXY_DENIALS[status]}")
    if not status.startswith(b"2"):
        raise ConnectionError(refusal)
