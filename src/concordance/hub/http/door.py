"""Accepts callers' connections, lets them in as the hub has time, and turns away the rest.

Setting up a connection and refusing its request costs several times as much as turning it away
here. So every connection is accepted at once, and waits in the queue, in its address's line.

On a starved hub, each turn of the loop then turns away hundreds, and an answer takes a dozen turns.
Letting in more of that flood would only make every answer too late, and each would cost a hundred
refusals. So while the door is *swamped*, it lets in no more of the flood than one at a time,
and between long turns it gives the requests that are under way some with no newcomers in them.
"""

import asyncio
import ipaddress
import logging
import socket
import time
from collections import Counter
from collections.abc import Callable
from functools import partial

from concordance.hub.http.queue import FairQueue
from concordance.hub.listening import Acceptor
from concordance.wire.bucket import Bucket

log = logging.getLogger(__name__)

_COSTS_AS_BYTES = 4 << 10  # much of a connection's cost comes in later turns, and is not timed
_CROWD, _LONG_TURN_S, _SWAMPED_S = 32, 0.2, 2.0
_TURNS_SPARED, _SHARE_SPARED = 8, 0.25  # after a long one, and of its time
_READ_BYTES = 64 << 10
_WITH_THE_END = getattr(socket, "MSG_MORE", 0)  # packets are most of the cost, and this saves one

LetIn = Callable[[socket.socket, str], None]  # takes a connection and its caller's address


class Door:
    """`refusal` gives the bytes for a caller that is turned away."""

    def __init__(
        self, acceptor: Acceptor, queue: FairQueue, most_waiting: int, refusal: Callable[[], bytes]
    ) -> None:
        self._acceptor = acceptor
        self._queue = queue
        self._most_waiting = most_waiting  # further ones wait in the kernel
        self._refusal = refusal
        self._waiting: dict[socket.socket, str] = {}  # with each caller's address
        self._turned_away = Counter[str]()  # since the last look, by address
        self._swamped = "", 0.0  # by which address, and until when
        self._is_serving: Callable[[], bool] = bool
        self._complaints = Bucket(rate_per_s=0.1, burst=1)

    async def run(self, let_in: LetIn, is_serving: Callable[[], bool] = bool) -> None:
        """Accepts connections until cancelled, and then turns away those that wait."""
        self._is_serving, looked_s = is_serving, time.monotonic()
        try:
            while True:
                await (asyncio.sleep(0) if self._waiting else self._acceptor.wait())
                before_s, looked_s = looked_s, time.monotonic()
                if self._turned_away and looked_s - before_s > _LONG_TURN_S:
                    [(address, count)] = self._turned_away.most_common(1)
                    if count >= _CROWD:
                        self._swamped = address, looked_s + _SWAMPED_S
                        await self._spare_turns(_SHARE_SPARED * (looked_s - before_s))
                self._turned_away.clear()
                accepted = list(self._acceptor.accept(self._most_waiting - len(self._waiting)))
                for each, host in accepted:
                    address = self._waiting[each] = _network_of(host)
                    step, refuse = partial(self._let_in, each, let_in), partial(self._shed, each)
                    self._queue.add(("connecting", address), step, refuse, _COSTS_AS_BYTES)
                if accepted:  # they have already waited in the kernel
                    self._queue.hurry()
        finally:
            self._acceptor.socket.close()
            while self._waiting:
                self._turn_away(self._waiting.popitem()[0])

    async def _spare_turns(self, most_s: float) -> None:
        until_s = time.monotonic() + min(most_s, _SWAMPED_S)
        for _ in range(_TURNS_SPARED):
            if self._is_serving() and time.monotonic() < until_s:
                await asyncio.sleep(0)

    def _let_in(self, connection: socket.socket, let_in: LetIn) -> None:
        flooding, until_s = self._swamped
        is_of_flood = self._waiting.get(connection) == flooding and time.monotonic() < until_s
        if is_of_flood and self._is_serving():
            self._shed(connection)
        elif address := self._waiting.pop(connection, None):
            let_in(connection, address)

    def _shed(self, connection: socket.socket) -> None:
        if address := self._waiting.pop(connection, None):
            self._turn_away(connection)
            self._turned_away[address] += 1
            if self._complaints.take(time.monotonic()):
                log.warning("turning away connections from %s, for want of time", address)

    def _turn_away(self, connection: socket.socket) -> None:
        with connection:
            try:
                connection.send(self._refusal(), _WITH_THE_END)
                connection.shutdown(socket.SHUT_WR)
                connection.recv(_READ_BYTES)  # or closing would reset it
            except OSError:
                pass


def _network_of(host: str) -> str:
    """One IPv6 machine can use any address in its /64, so those count as one caller."""
    return str(ipaddress.ip_network((host.partition("%")[0], 64), False)) if ":" in host else host
