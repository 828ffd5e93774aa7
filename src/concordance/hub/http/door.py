"""Accepts callers' connections, lets them in as the hub has time, and turns away the rest.

Setting up a connection and refusing its request costs several times as much as turning it away
here. A hub that is short of processor time can't afford that for everyone. It would serve only
callers who had given up, and each connection that it let in would make the others wait for longer.

So every connection is accepted at once, and waits in its address's line, where it costs nothing.
Addresses take turns, so only a caller's own address can get it turned away.
"""

import asyncio
import ipaddress
import logging
import socket
import time
from collections import OrderedDict, deque
from collections.abc import Callable
from contextlib import suppress

from concordance.hub.listening import Acceptor
from concordance.wire.bucket import Bucket

log = logging.getLogger(__name__)

_LET_IN_AT_ONCE = 8  # in each turn of the event loop, and an idle loop turns in microseconds
_LONG_TURN_S = 0.1  # after one, the hub is taken to be behind with the connections that it has
_BEHIND_FOR_S = 1.0  # since its work comes in waves, with short turns between them
# A line's first is turned away once its wait, times the line's length, is past this. So a short
# line or a burst waits out a stall. The line is then overlong, and nobody waits in it for long.
_MOST_BACKLOG_S = 64.0
_OVERLONG_FOR_S = 1.0
_SHORTEST_WAIT_S = 0.25
# A hub is starved if turning away one line's connections makes a long turn by itself. It then does
# a few at a time, or its answers would take many seconds, since each needs about ten turns.
_TURNED_AWAY_AT_ONCE = 64
_SWAMPED_AFTER_S = 1.0  # of waiting to be turned away
_READ_BYTES = 64 << 10
_WITH_THE_END = getattr(socket, "MSG_MORE", 0)  # packets are most of the cost, and this saves one

LetIn = Callable[[socket.socket, str], None]  # takes a connection and its caller's address


class _Line(deque[tuple[float, socket.socket]]):
    """One address's connections, each with when it was accepted."""

    overlong_until_s = 0.0
    starved_until_s = 0.0
    is_swamped = False

    def has_waited_too_long(self, now_s: float) -> bool:
        """Whether the first has. A line of a few is never turned away."""
        if len(self) <= _LET_IN_AT_ONCE:
            return False
        longest_s = 0 if now_s < self.overlong_until_s else _MOST_BACKLOG_S / len(self)
        return now_s - self[0][0] > max(longest_s, _SHORTEST_WAIT_S)


class Door:
    """`refusal` gives the bytes for a caller that is turned away."""

    def __init__(self, acceptor: Acceptor, most_waiting: int, refusal: Callable[[], bytes]) -> None:
        self._acceptor = acceptor
        self._room = most_waiting  # further ones wait in the kernel
        self._refusal = refusal
        self._lines: OrderedDict[str, _Line] = OrderedDict()
        self._behind_until_s = 0.0
        self._complaints = Bucket(rate_per_s=0.1, burst=1)

    async def run(self, let_in: LetIn) -> None:
        """Serves the lines in every turn of the loop, until cancelled."""
        try:
            while True:
                if not self._lines:
                    await self._acceptor.wait()
                self._accept(now_s := time.monotonic())
                for address in self._lines:
                    self._shorten(address, now_s)
                self._let_some_in(let_in, now_s)
                began_s = time.monotonic()
                await asyncio.sleep(0)
                if (now_s := time.monotonic()) > began_s + _LONG_TURN_S:
                    self._behind_until_s = now_s + _BEHIND_FOR_S
        finally:
            self._acceptor.socket.close()
            for line in self._lines.values():
                while line:
                    self._turn_away(line, self._refusal())

    def is_swamped_by(self, address: str) -> bool:
        """Whether there is no time even to turn its connections away, so open ones must close."""
        return address in self._lines and self._lines[address].is_swamped

    def _accept(self, now_s: float) -> None:
        for connection, host in self._acceptor.accept(self._room):
            self._lines.setdefault(_network_of(host), _Line()).append((now_s, connection))
            self._room -= 1

    def _shorten(self, address: str, now_s: float) -> None:
        line, refusal = self._lines[address], None
        left = _TURNED_AWAY_AT_ONCE if now_s < line.starved_until_s else len(line)
        began_s = time.monotonic()
        while left and line.has_waited_too_long(now_s):
            line.overlong_until_s = now_s + _OVERLONG_FOR_S
            self._turn_away(line, refusal := refusal or self._refusal())
            left -= 1
            if (done_s := time.monotonic()) > began_s + _LONG_TURN_S:
                line.starved_until_s = self._behind_until_s = done_s + _BEHIND_FOR_S
                break
        line.is_swamped = line.has_waited_too_long(now_s) and now_s > line[0][0] + _SWAMPED_AFTER_S
        if refusal is not None and self._complaints.take(now_s):
            log.warning("turning away connections from %s, for want of time", address)

    def _let_some_in(self, let_in: LetIn, now_s: float) -> None:
        """A hub that is behind takes one from each line, and none from an overlong one."""
        is_behind = now_s < self._behind_until_s
        for _ in range(min(_LET_IN_AT_ONCE, len(self._lines)) if is_behind else _LET_IN_AT_ONCE):
            if self._lines:
                address, line = self._lines.popitem(last=False)
                if not (is_behind and now_s < line.overlong_until_s):
                    self._room += 1
                    let_in(line.popleft()[1], address)
                if line:
                    self._lines[address] = line

    def _turn_away(self, line: _Line, refusal: bytes) -> None:
        self._room += 1
        with line.popleft()[1] as connection, suppress(OSError):
            connection.send(refusal, _WITH_THE_END)
            connection.shutdown(socket.SHUT_WR)
            connection.recv(_READ_BYTES)  # or closing would reset it


def _network_of(host: str) -> str:
    """One IPv6 machine can use any address in its /64, so those count as one caller."""
    return str(ipaddress.ip_network((host.partition("%")[0], 64), False)) if ":" in host else host
