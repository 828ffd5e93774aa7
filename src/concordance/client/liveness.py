"""One hub as a client sees it, and the watch that tells a paused hub from a slow answer.

A slow answer says nothing about a hub: one stalling node makes every answer take the deadline.
So while calls wait and the hub says nothing at all, the watch sends it a liveness probe, which a
running hub answers at once. A hub that leaves the probe unanswered is *silent* until it next
replies to anything. Its waiting callers are woken, and decide for themselves what to do.

In an outage every call comes to every hub, and a connection for each would saturate the caller. So
new calls to a hub that hangs are held back, and a failure to connect stands for a moment.
"""

import asyncio
import time
from contextlib import suppress

from msgspec.structs import replace

from concordance.client.errors import NotSent, Overloaded, Unreachable
from concordance.client.transport import Reply, Request, Transport
from concordance.wire.api import STATUSES, TURNED_AWAY, Problem

_PROBE = Request("GET", "/health/live")
_FIRST_QUIET_S = 0.02  # how long a hub may say nothing before it is probed
_LONGEST_QUIET_S = 0.25  # the quiet doubles up to this while probes are answered
_PROBE_PATIENCE_S = 0.04  # on top of two round trips
_FIRST_ROUND_TRIP_S = 0.15  # until a hub has replied, since it may be far, and needs handshakes
_TICK_S = 0.01
_PROBE_LIMIT_S = 2.0  # a new connection may succeed where an old one is stuck
_DEMOTION_S = 1.0
_RECONNECT_AFTER_S = 0.05
_OUTCOMES_REMEMBERED = 16
_FULL_SHARE = 0.25  # of those. Passing questions on to hubs that refuse less adds at most a third.
_FULL_FOR_S = 0.25
_TURNED_AWAY = Problem(
    "urn:concordance:problem:overloaded",
    "Overloaded",
    STATUSES["overloaded"],
    "overloaded",
    TURNED_AWAY,
    retry_after_s=1,
)


class WatchedHub:
    """Sends calls to one hub, and probes it while they wait."""

    def __init__(self, url: str, transport: Transport) -> None:
        self.url = url.rstrip("/")
        self._transport = transport
        self._round_trip_s = _FIRST_ROUND_TRIP_S
        self._replies, self._replied_s = 0, 0.0
        self._silent_since_s: float | None = None
        self._demoted_until_s = 0.0
        self._refused_share, self._refused_s = 0.0, 0.0  # as `overloaded`, and when it last did
        self._not_sent = "", 0.0  # why no connection could be made, and until when that stands
        self._unblocked: asyncio.Event | None = None  # None unless a probe hangs
        self._callers: set[asyncio.Event] = set()
        self._watching: asyncio.Task[None] | None = None

    @property
    def silent(self) -> bool:
        """Whether the hub has left a probe unanswered, and said nothing since."""
        return self._silent_since_s is not None

    @property
    def silent_for_s(self) -> float:
        """How long the hub has been silent, or 0 if it is not."""
        return 0.0 if self._silent_since_s is None else time.monotonic() - self._silent_since_s

    @property
    def is_full(self) -> bool:
        """Whether it is refusing much of what it is sent, for load."""
        share = self._refused_share
        return share > _FULL_SHARE and time.monotonic() < self._refused_s + _FULL_FOR_S

    @property
    def is_backed_up(self) -> bool:
        """Whether it is refusing for load, and calls have long waited for connections to it."""
        return self._transport.is_backed_up(self.url)

    def note_outcome(self, *, is_overloaded: bool) -> None:
        """It has answered a request, or refused it for load."""
        self._refused_share += (is_overloaded - self._refused_share) / _OUTCOMES_REMEMBERED
        if is_overloaded:
            self._refused_s = time.monotonic()

    def standing(self) -> int:
        """Lower is better: answering, then full or lately failing, then silent."""
        if self.silent:
            self._keep_watch()  # nothing else would notice its return
            return 2
        return self.is_full or self.is_backed_up or time.monotonic() < self._demoted_until_s

    def demote(self) -> None:
        """It failed where another hub succeeded, so it goes last for a while."""
        self._demoted_until_s = time.monotonic() + _DEMOTION_S

    async def exchange(self, request: Request, wake: asyncio.Event) -> Reply:
        """Sends one request. Until it ends, `wake` is set if the hub falls silent."""
        self._keep_watch()
        self._callers.add(wake)
        try:
            if self._unblocked:
                await self._unblocked.wait()
            cause, until_s = self._not_sent
            if time.monotonic() < until_s:
                raise NotSent(cause)
            return await self._send(request)
        except NotSent:
            # Over TLS, a hub with no time for a connection can only close it.
            is_alive = time.monotonic() < self._replied_s + _FULL_FOR_S
            if request.question_id and self.is_full and is_alive:
                raise Overloaded(replace(_TURNED_AWAY)) from None
            raise
        finally:
            self._callers.discard(wake)

    async def close(self) -> None:
        """Cancels the watch, and waits for it to end."""
        self._leave_other_loop()
        if self._watching and self._watching.cancel():
            await asyncio.wait([self._watching])

    async def _send(self, request: Request) -> Reply:
        started_s = time.monotonic()
        try:
            reply = await self._transport.exchange(self.url, request)
        except NotSent as failure:
            self._not_sent = str(failure), time.monotonic() + _RECONNECT_AFTER_S
            self._unblock()
            raise
        if not self._replies:
            self._round_trip_s = min(self._round_trip_s, time.monotonic() - started_s)
        self._replies, self._replied_s = self._replies + 1, time.monotonic()
        self._silent_since_s, self._not_sent = None, ("", 0.0)
        self._unblock()
        return reply

    def _unblock(self) -> None:
        if self._unblocked:
            self._unblocked.set()
            self._unblocked = None

    def _leave_other_loop(self) -> None:
        """Forgets the watch and the callers of a loop that may never run again."""
        if self._watching and (loop := self._watching.get_loop()) is not asyncio.get_running_loop():
            with suppress(RuntimeError):  # it is closed
                loop.call_soon_threadsafe(self._watching.cancel)
            self._watching, self._unblocked, self._callers = None, None, set()

    def _keep_watch(self) -> None:
        self._leave_other_loop()
        if not self._watching or self._watching.done():
            self._watching = asyncio.create_task(self._watch())

    async def _watch(self) -> None:
        """Ends when it finds nobody waiting."""
        quiet_s = _LONGEST_QUIET_S if self.silent else _FIRST_QUIET_S
        try:
            while True:
                replies = self._replies
                await asyncio.sleep(quiet_s)
                if self._replies == replies and (self._callers or self.silent):
                    await self._probe()
                    quiet_s = min(2 * quiet_s, _LONGEST_QUIET_S)
                else:
                    quiet_s = _FIRST_QUIET_S
                if not self._callers:
                    return
        finally:
            self._unblock()  # what it saw goes out of date

    async def _probe(self) -> None:
        probe = asyncio.create_task(self._time_round_trip())
        try:
            while await self._is_heard_beside(probe):  # it may yet stop before it answers the probe
                if probe.done():
                    return
            if not probe.done():
                self._unblocked = self._unblocked or asyncio.Event()
            if not self.silent:
                self._silent_since_s = time.monotonic()
                for caller in self._callers:
                    caller.set()
            await probe
        finally:
            probe.cancel()

    async def _is_heard_beside(self, probe: asyncio.Task[None]) -> bool:
        replies = self._replies
        # Counted in ticks and not by the clock, so that a stall of our own blames no hub.
        for _ in range(round((_PROBE_PATIENCE_S + 2 * self._round_trip_s) / _TICK_S)):
            if not probe.done():
                await asyncio.wait([probe], timeout=_TICK_S)
        return self._replies != replies

    async def _time_round_trip(self) -> None:
        started_s = time.monotonic()
        with suppress(Unreachable, TimeoutError):
            async with asyncio.timeout(_PROBE_LIMIT_S):
                await self._send(_PROBE)
            # It at most doubles, or one probe that sat through a pause would hide the next pause.
            # It falls slowly, so that a hub that is short of CPU isn't often taken for paused.
            sample_s = min(time.monotonic() - started_s, 2 * self._round_trip_s + 0.005)
            self._round_trip_s = max(sample_s, 0.9 * self._round_trip_s)
