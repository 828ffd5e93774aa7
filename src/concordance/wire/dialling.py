"""The dialling end of a link to a hub, direct or through an HTTP CONNECT proxy."""

import asyncio
import base64
import logging
import random
import socket
from urllib.parse import unquote, urlsplit

from concordance.wire.channel import HUNG_UP, Channel, Handler
from concordance.wire.consortium import HubEntry, split_address
from concordance.wire.frames import Violation
from concordance.wire.tls import Credentials, Identity

log = logging.getLogger(__name__)

# TCP's own retries back off, so a fresh attempt each second finds a healed network sooner.
_CONNECT_TIMEOUT_S = 1.0
_HANDSHAKE_TIMEOUT_S = 10.0
_RETRY_S = (0.1, 0.5)
_MAX_PROXY_REPLY_BYTES = 16 << 10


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
        server_hostname="",
        ssl_handshake_timeout=_HANDSHAKE_TIMEOUT_S,
    )
    return channel


async def keep_linked(
    hub: HubEntry, credentials: Credentials, handler: Handler, proxy: str | None = None
) -> None:
    """Keep one link up until cancelled. A cause of failure is logged once, not at each retry."""
    logged = None
    while True:
        try:
            channel = await dial(hub, credentials, handler, proxy)
        except OSError as error:
            problem = f"cannot be reached: {str(error) or 'timed out'}"
        else:
            try:
                await channel.ended.wait()
            finally:
                channel.close("is no longer dialled, as this process is stopping")
            problem = str(channel.close_reason)
            if channel.version is not None:
                logged = None  # the link was up, so its loss is news whatever the cause
            elif problem == HUNG_UP:
                problem = "hung up before its hello: is this certificate revoked or expired?"
        if problem != logged:
            log.warning("%s at %s %s", hub.name, hub.link_address, problem)
            logged = problem
        await asyncio.sleep(random.uniform(*_RETRY_S))


async def open_socket(address: str, proxy: str | None) -> socket.socket:
    return await (_tunnel(proxy, address) if proxy else _connect(address))


async def _connect(address: str) -> socket.socket:
    loop = asyncio.get_running_loop()
    found = await loop.getaddrinfo(*split_address(address), type=socket.SOCK_STREAM)
    family, kind, protocol, _, target = random.choice(found)  # retries reach the others
    connection = socket.socket(family, kind, protocol)
    try:
        connection.setblocking(False)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        async with asyncio.timeout(_CONNECT_TIMEOUT_S):
            await loop.sock_connect(connection, target)
    except BaseException:
        connection.close()
        raise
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
    if not status_line.partition(b" ")[2].startswith(b"2"):
        raise ConnectionError(f"the proxy refused: {status_line[:100]!r}")
