"""Limits how fast a client opens TLS connections to one hub.

A handshake can cost a hub as much as ten answers. If every call that found the pool busy opened a
connection, a brief delay would cause handshakes, and they more delay, until the hub did nothing
else. So a call waits for a lane to come free, and lanes are added at a steady pace meanwhile.
"""

import asyncio
import time

FIRST_LANES = 24
NEW_LANE_EVERY_S = 0.015
REST_S = 1.0


class Lanes:
    def __init__(self) -> None:
        self._free = asyncio.Semaphore(FIRST_LANES)
        self._waiting = 0
        self._growing = False
        self._resting_until_s = 0.0

    def rest(self) -> None:
        """The hub is refusing work, so handshakes would only take more of its time."""
        self._resting_until_s = time.monotonic() + REST_S

    async def __aenter__(self) -> None:
        if self._free.locked() and not self._growing:
            self._growing = True
            asyncio.get_running_loop().call_later(NEW_LANE_EVERY_S, self._grow)
        self._waiting += 1
        try:
            await self._free.acquire()
        finally:
            self._waiting -= 1

    async def __aexit__(self, *exception: object) -> None:
        self._free.release()

    def _grow(self) -> None:
        self._growing = self._waiting > 0
        if self._growing:
            if time.monotonic() >= self._resting_until_s:
                self._free.release()
            asyncio.get_running_loop().call_later(NEW_LANE_EVERY_S, self._grow)
