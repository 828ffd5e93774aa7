"""One hub as a client sees it, and the watch that tells a paused hub from a slow answer.

A slow answer says nothing about a hub: one stalling node makes every answer take the deadline.
So while calls wait and the hub says nothing at all, the watch sends it a liveness probe, which a
running hub answers at once. A hub that leaves the probe unanswered is *silent* until it next
replies to anything. Its waiting callers are woken, and decide for themselves what to do.
"""

import asyncio
import time
from collections.abc import Callable
from contextlib import suppress

from concordance.client.connection import Reply
from concordance.client.errors import Unreachable
from concordance.client.pool import Exchange
from concordance.client.transport import Request, Transport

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
        self._timer: asyncio.TimerHandle | None = None  # only while there are callers
        self._probing: asyncio.Task[None] | None = None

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
            if not self._is_watched:  # nothing else would notice its return
                self._probing = asyncio.create_task(self._probe_later())
            return 2
        return time.monotonic() < self._demoted_until_s

    def demote(self) -> None:
        """It failed where another hub succeeded, so it goes last for a while."""
        self._demoted_until_s = time.monotonic() + _DEMOTION_S

    def start(
        self, request: Request, wake: asyncio.Event, done: Callable[[Reply | Unreachable], None]
    ) -> Exchange:
        """Sends one request. Until `leave`, `wake` is set if the hub falls silent."""

        def finish(outcome: Reply | Unreachable) -> None:
            if not isinstance(outcome, Unreachable):
                self._note_reply()
            done(outcome)

        exchange = self._transport.start(self.url, request, finish)
        self._callers.add(wake)
        if not self._is_watched:
            self._look_after(_LONGEST_QUIET_S if self.silent else _FIRST_QUIET_S)
        return exchange

    def leave(self, wake: asyncio.Event) -> None:
        """The caller waits no longer."""
        self._callers.discard(wake)
        if not self._callers:
            self._stop_timer()

    async def close(self) -> None:
        """Cancels the watch, and waits for it to end."""
        self._stop_timer()
        if self._probing and self._probing.cancel():
            await asyncio.wait([self._probing])

    def _note_reply(self) -> None:
        self._replies += 1
        self._silent_since_s = None

    @property
    def _is_watched(self) -> bool:
        return bool(self._timer or (self._probing and not self._probing.done()))

    def _look_after(self, quiet_s: float) -> None:
        later = asyncio.get_running_loop().call_later
        self._timer = later(quiet_s, self._look, quiet_s, self._replies)

    def _stop_timer(self) -> None:
        if self._timer:
            self._timer.cancel()
            self._timer = None

    def _look(self, quiet_s: float, replies: int) -> None:
        self._timer = None
        if self._replies == replies:
            self._probing = asyncio.create_task(self._probe_and_watch(quiet_s))
        else:
            self._look_after(_FIRST_QUIET_S)

    async def _probe_later(self) -> None:
        await asyncio.sleep(_LONGEST_QUIET_S)
        await self._probe_and_watch(_LONGEST_QUIET_S)

    async def _probe_and_watch(self, quiet_s: float) -> None:
        await self._probe()
        if self._callers:
            self._look_after(min(2 * quiet_s, _LONGEST_QUIET_S))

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
                await self._transport.exchange(self.url, _PROBE)
            self._note_reply()
            # It at most doubles, or one probe that sat through a pause would hide the next pause.
            # It falls slowly, so that a hub that is short of CPU isn't often taken for paused.
            sample_s = min(time.monotonic() - started_s, 2 * self._round_trip_s + 0.005)
            self._round_trip_s = max(sample_s, 0.9 * self._round_trip_s)
