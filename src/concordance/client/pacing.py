"""How many calls may be on their way to one `https` hub.

A TLS handshake can cost a hub as much as ten answers. If every call that found the pool busy opened
a connection, a brief delay would cause handshakes, and they more delay, until the hub did nothing
else. So past the first connections, a call waits for whichever comes first: a free connection, or
its turn to open one.
"""

import asyncio
import time
from collections import deque

from concordance.wire.api import STATUSES

# Under the 5 s after which many servers close an idle connection. It also bounds how long probes
# can keep picking connections that a firewall has forgotten.
KEEP_ALIVE_S = 4
FIRST_CONNECTIONS = 24
NEW_CONNECTION_EVERY_S = 0.015
PAUSE_AFTER_OVERLOAD_S = 1.0
_BACKED_UP_S = 0.1


class Pacer:
    """Has a place for each warm connection in the pool, which uses the longest idle one first."""

    def __init__(self) -> None:
        self._busy = 0
        self._idle_since_s: deque[float] = deque()
        self._waiting: deque[tuple[float, asyncio.Future[None]]] = deque()  # each with its start
        self._growth: asyncio.TimerHandle | None = None
        self._paused_until_s = 0.0

    @property
    def is_backed_up(self) -> bool:
        """Whether calls have waited for long, and no more connections may be opened for them."""
        if not self._waiting:
            return False
        return self._waiting[0][0] + _BACKED_UP_S < time.monotonic() < self._paused_until_s

    async def enter(self) -> None:
        """Waits for a place. The caller must then `leave`."""
        while self._idle_since_s:
            if time.monotonic() - self._idle_since_s.popleft() < KEEP_ALIVE_S:
                self._busy += 1
                return
        if self._busy < FIRST_CONNECTIONS:
            self._busy += 1
            return
        self._waiting.append((time.monotonic(), turn := asyncio.Future[None]()))
        self._grow_later()
        try:
            await turn
        except asyncio.CancelledError:
            if not turn.cancelled():  # it had just been given a place
                self.leave(None)
            raise

    def leave(self, status: int | None) -> None:
        """With no reply's status, the connection is gone, and the idle ones may be too."""
        self._busy -= 1
        if status == STATUSES["overloaded"]:  # handshakes would only take more of the hub's time
            self._paused_until_s = time.monotonic() + PAUSE_AFTER_OVERLOAD_S
        if status is None:
            self._idle_since_s.clear()
            if self._busy < FIRST_CONNECTIONS:
                self._admit()
        elif not self._admit():
            self._idle_since_s.append(time.monotonic())

    def _admit(self) -> bool:
        while self._waiting:
            if not (turn := self._waiting.popleft()[1]).cancelled():
                self._busy += 1
                turn.set_result(None)
                return True
        return False

    def _grow_later(self) -> None:
        if self._waiting and not self._growth:
            self._growth = asyncio.get_running_loop().call_later(NEW_CONNECTION_EVERY_S, self._grow)

    def _grow(self) -> None:
        self._growth = None
        if time.monotonic() >= self._paused_until_s:
            self._admit()
        self._grow_later()
