"""Accepts links from nodes and from other replicas."""

import asyncio
import logging
import socket
from collections.abc import Callable

from concordance.hub.links.accepting import Acceptor
from concordance.wire.bucket import Bucket
from concordance.wire.channel import Channel, Handler
from concordance.wire.tls import Credentials, Identity

log = logging.getLogger(__name__)

_HANDSHAKE_TIMEOUT_S = 10.0
# A handshake costs the hub about a millisecond before it knows who is there, so these limits
# are per address. The burst lets a whole consortium behind one address connect at once.
_HANDSHAKES_PER_S = 50
_HANDSHAKE_BURST = 300
_MAX_ADDRESSES = 10_000


class Listener:
    def __init__(
        self, address: str, credentials: Credentials, route: Callable[[Identity], Handler]
    ) -> None:
        self._acceptor = Acceptor(address)
        self._credentials = credentials
        self._route = route
        self._buckets: dict[str, Bucket] = {}
        self._complaints = Bucket(rate_per_s=0.2, burst=10)

    async def run(self) -> None:
        await self._acceptor.run(self._shake_hands)

    def _admits(self, host: str, now_s: float) -> bool:
        if len(self._buckets) >= _MAX_ADDRESSES:
            self._buckets.clear()
        bucket = self._buckets.setdefault(host, Bucket(_HANDSHAKES_PER_S, _HANDSHAKE_BURST))
        return bucket.take(now_s)

    async def _shake_hands(self, connection: socket.socket, host: str) -> None:
        if not self._admits(host, asyncio.get_running_loop().time()):
            connection.close()
            return
        channel = Channel(self._route, dialled=False)
        try:
            await asyncio.get_running_loop().connect_accepted_socket(
                lambda: channel,
                connection,
                ssl=self._credentials.server,
                ssl_handshake_timeout=_HANDSHAKE_TIMEOUT_S,
            )
        except OSError as error:
            self._complain(f"the TLS handshake with {host} failed: {error!r}")
        else:
            if channel.close_reason is not None:
                self._complain(f"{channel.peer.name} at {host} {channel.close_reason}")

    def _complain(self, message: str) -> None:
        if self._complaints.take(asyncio.get_running_loop().time()):
            log.warning("%s", message)
