"""Opens a TCP connection to a hub, direct or through an HTTP CONNECT proxy."""

import asyncio
import base64
import socket
from urllib.parse import unquote, urlsplit

from aiohappyeyeballs import start_connection

from concordance.wire.consortium import split_address

# TCP's own retries back off, so a fresh attempt each second finds a healed network sooner.
_CONNECT_TIMEOUT_S = 1.0
_NEXT_ADDRESS_AFTER_S = 0.25
_TUNNEL_TIMEOUT_S = 10.0
_MAX_PROXY_REPLY_BYTES = 16 << 10
_PROXY_DENIALS = {
    "401": "check the user and password in `proxy`",
    "407": "check the user and password in `proxy`",
    "403": "its rules forbid this address; many proxies allow CONNECT only to port 443",
}


class ProxyRefused(ConnectionError):
    """The proxy opened no tunnel. A denial will stand until someone changes a setting."""

    def __init__(self, status_line: bytes) -> None:
        self.status = _status(status_line)
        self.is_denial = self.status in _PROXY_DENIALS
        advice = f": {_PROXY_DENIALS[self.status]}" if self.is_denial else ""
        super().__init__(f"the proxy refused: {status_line[:100]!r}{advice}")


async def open_socket(
    address: str, proxy: str | None, timeout_s: float = _CONNECT_TIMEOUT_S
) -> socket.socket:
    """A TCP connection to `HOST:PORT`, through the proxy if there is one."""
    return await (_tunnel(proxy, address, timeout_s) if proxy else _connect(address, timeout_s))


async def _connect(address: str, timeout_s: float) -> socket.socket:
    """Takes the first of the name's addresses to answer, as RFC 8305 describes."""
    host, port = split_address(address)
    try:  # a look-up waits for one of the loop's threads, which the program may be using
        found = socket.getaddrinfo(host, port, 0, socket.SOCK_STREAM, 0, socket.AI_NUMERICHOST)
    except socket.gaierror:
        found = await asyncio.get_running_loop().getaddrinfo(host, port, type=socket.SOCK_STREAM)
    async with asyncio.timeout(timeout_s + _NEXT_ADDRESS_AFTER_S * (len(found) - 1)):
        connection = await start_connection(found, happy_eyeballs_delay=_NEXT_ADDRESS_AFTER_S)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return connection


async def _tunnel(proxy: str, address: str, timeout_s: float) -> socket.socket:
    url = urlsplit(proxy)
    lines = [f"CONNECT {address} HTTP/1.1", f"Host: {address}"]
    if url.username:
        login = f"{unquote(url.username)}:{unquote(url.password or '')}"
        lines.append(f"Proxy-Authorization: Basic {base64.b64encode(login.encode()).decode()}")
    connection = await _connect(f"{url.hostname}:{url.port or 80}", timeout_s)
    try:
        async with asyncio.timeout(_TUNNEL_TIMEOUT_S):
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
    if not _status(status_line).startswith("2"):
        raise ProxyRefused(status_line)


def _status(status_line: bytes) -> str:
    return status_line.partition(b" ")[2][:3].decode("ascii", "replace")
