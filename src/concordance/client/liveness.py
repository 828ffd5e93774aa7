"""One hub as a client sees it, and the watch that tells a paused hub from a slow answer.

A slow answer says nothing about a hub: one stalling node makes every answer take the deadline.
So while calls wait and the hub says nothing at all, the watch sends it a liveness probe, which a
running hub answers at once. A hub that leaves the probe unanswered is *silent* until it next
replies to anything. Its waiting callers are woken, and decide for themselves what to do.
"""

import asyncio
import time
from contextlib import suppress

from concordance.client.errors import Unreachable
from concordance.client.transport import Request, Transport, body_of

_PROBE = Request("GET", "/health/live")
_FIRST_QUIET_S = 0.02  # how long a hub may say nothing before it is probed
_LONGEST_QUIET_S = 0.25  # the quiet doubles up to this while probes are answered
_PROBE_PATIENCE_S = 0.04  # on top of two round trips
_TICK_S = 0.01
_PROBE_LIMIT_S = 2.0  # a new connection may succeed where an old one is stuck
_DEMOTION_S = 1.0


class WatchedHub:
    """Sends calls to one hub, and probes it while they wait."""

    def __init__(self, url: str, transport: Transport) -> None:
        self.url = url.rstrip("/")
        self._transport = transport
        self._round_trip_s = 0.005
        self._replies = 0
        self._silent_since_s: float | None = None
        self._demoted_until_s = 0.0
        self._callers: set[asyncio.Event] = set()
        self._watch: asyncio.Task[None] | None = None

    @property
    def silent(self) -> bool:
        """Whether the hub has left a probe unanswered, and said nothing since."""
        return self._silent_since_s is not None

    @property
    def silent_for_s(self) -> float:
        """How long the hub has been silent, or 0 if it is not."""
        return 0.0 if self._silent_since_s is None else time.monotonic() - self._silent_since_s

    def standing(self) -> int:
        """Lower is better: answering, then lately failing, then silent."""
        if self.silent:
            self._start_watch()  # nothing else would notice its return
            return 2
        return time.monotonic() < self._demoted_until_s

    def demote(self) -> None:
        """It failed where another hub succeeded, so it goes last for a while."""
        self._demoted_until_s = time.monotonic() + _DEMOTION_S

    async def call(self, request: Request, wake: asyncio.Event) -> bytes:
        """Sends one request. `wake` is set if the hub falls silent meanwhile."""
        self._callers.add(wake)
        self._start_watch()
        try:
            return body_of(self.url, *await self._exchange(request))
        finally:
            self._callers.discard(wake)

    async def close(self) -> None:
        """Cancels the watch, and waits for it to end."""
        if self._watch and self._watch.cancel():
            await asyncio.wait([self._watch])

    async def _exchange(self, request: Request) -> tuple[int, bytes]:
        reply = await self._transport.exchange(self.url, request)
        self._replies += 1
        self._silent_since_s = None
        return reply

    def _start_watch(self) -> None:
        if self._watch is None or self._watch.done():
            self._watch = asyncio.create_task(self._keep_watch())

    async def _keep_watch(self) -> None:
        quiet_s = _LONGEST_QUIET_S if self.silent else _FIRST_QUIET_S
        while True:
            replies = self._replies
            await asyncio.sleep(quiet_s)
            if not (self._callers or self.silent):
                return
            if self._replies > replies:
                quiet_s = _FIRST_QUIET_S
                continue
            await self._probe()
            if not self._callers:
                return
            quiet_s = min(2 * quiet_s, _LONGEST_QUIET_S)

    async def _probe(self) -> None:
        replies = self._replies
        probe = asyncio.create_task(self._time_round_trip())
        try:
            # Counted in ticks and not by the clock, so that a stall of our own blames no hub.
            for _ in range(round((_PROBE_PATIENCE_S + 2 * self._round_trip_s) / _TICK_S)):
                if not probe.done():
                    await asyncio.wait([probe], timeout=_TICK_S)
            if self._replies == replies:
                self._silent_since_s = self._silent_since_s or time.monotonic()
                for caller in self._callers:
                    caller.set()
            await probe
        finally:
            probe.cancel()

    async def _time_round_trip(self) -> None:
        started_s = time.monotonic()
        with suppress(Unreachable, TimeoutError):
            async with asyncio.timeout(_PROBE_LIMIT_S):
                await self._exchange(_PROBE)
            # It at most doubles, or one probe that sat through a pause would hide the next pause.
            # It falls slowly, so that a hub that is short of CPU isn't often taken for paused.
            sample_s = min(time.monotonic() - started_s, 2 * self._round_trip_s + 0.005)
            self._round_trip_s = max(sample_s, 0.9 * self._round_trip_s)
