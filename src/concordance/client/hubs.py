"""A profile's hubs, and the three ways to reach them: any one, exactly one, or all."""

import asyncio
import random
import time
from collections.abc import Awaitable, Callable, Container, Hashable, Mapping
from dataclasses import replace
from functools import lru_cache
from typing import TypeVar

from concordance.client.errors import NotSent, Overloaded, Refusal, Unreachable
from concordance.client.lagging import Lagging
from concordance.client.liveness import WatchedHub
from concordance.client.nearness import Nearness
from concordance.client.profile import Profile, check_url
from concordance.client.racing import Failure, Race, most_telling
from concordance.client.restraint import Restraint
from concordance.client.transport import Request, Transport, decode

Body = TypeVar("Body")
Send = Callable[[Request], Awaitable[bytes]]  # to one hub
Amend = Callable[[Request, Send], Awaitable[Request]]

_SILENCE_S = 10.0  # how long a call outlasts a hub that answers no probe, with no other to ask
_BRIEF_SILENCE_S = 2.0  # the same, when other hubs have their own replies to give
_HEDGE_AFTER_S = 5.0
_CALL_LIMIT_S = 120.0
_MOST_UNREADY = 3  # hubs that a question asks before it waits for the epoch
_MOST_RESTRAINTS = 256
_NEVER_S = 365 * 86_400.0


class Hubs:
    """Keeps the hubs in order of health. The healthiest, and then the nearest, take turns."""

    def __init__(self, profile: Profile) -> None:
        self.transport = Transport(profile.ca_file)
        self._hubs = [WatchedHub(url, self.transport) for url in dict.fromkeys(profile.hubs)]
        self._by_url = {hub.url: hub for hub in self._hubs}  # and any replica that one has named
        self._lagging = Lagging(self._hubs)
        self._nearness = Nearness(self._hubs)
        self._restraint = lru_cache(_MOST_RESTRAINTS)(lambda token, path: Restraint())
        self._turn = random.randrange(len(self._hubs))  # or short-lived clients share one hub

    async def close(self) -> None:
        """Stops every hub's watch, and then closes the connections."""
        for hub in {*self._hubs, *self._by_url.values()}:
            await hub.close()
        await self.transport.close()

    def _in_order(self, lagging: Mapping[Hashable, float] | None = None) -> list[WatchedHub]:
        standings = [(hub.standing(), lagging[hub] if lagging else 0) for hub in self._hubs]
        ranked, best = self._hubs, standings.count(min(standings))
        if best < len(ranked):
            ranked = [ranked[i] for i in sorted(range(len(ranked)), key=standings.__getitem__)]
        self._turn += 1
        first = self._turn % best
        return ranked[first:best] + ranked[:first] + ranked[best:]

    async def any(
        self,
        request: Request,
        hedge_after_s: float = _HEDGE_AFTER_S,
        doubts: list[str] | None = None,
    ) -> bytes:
        """For a request that is safe to repeat. On failure, `doubts` gains who may have acted."""
        race = Race(self._in_order(), request, _SILENCE_S, hedge_after_s)
        try:
            return await self._run(race, request, _SILENCE_S, _CALL_LIMIT_S)
        except (Refusal, Unreachable):
            if doubts is not None:
                doubts += race.doubts()
            raise

    async def ask(self, request: Request, kind: type[Body], hedge_after_s: float) -> Body:
        """As `any`, for a question. Their waits are alike, so they show which hub lags."""
        failing = [hub for hub in self._hubs if hub.standing()]
        far = self._nearness.too_far(hub for hub in self._hubs if hub not in failing)
        hubs = self._in_order(self._lagging.standings(far, failing))
        self._nearness.note_asked(hubs[0])
        has_others = self._lagging.has_any_out()  # a lone question adds little load
        restraint = self._restraint(request.token, request.path)
        request.unsent = await restraint.let_go(
            request.question_id,
            are_full=has_others and hubs[0].is_full,  # the best of them
            are_backed_up=hubs[0].is_backed_up,
        )
        started_s = time.monotonic()
        hedge_after_s = min(hedge_after_s, self._lagging.note_asked(hubs[0]))
        race = Race(hubs, request, _SILENCE_S, hedge_after_s, _MOST_UNREADY, spares_full=has_others)
        try:
            body = await self._run(race, request, _SILENCE_S, _CALL_LIMIT_S)
        except BaseException as failure:
            if isinstance(failure, Overloaded):
                restraint.note_refusal(failure.problem)
            restraint.note_failure(request.question_id, request.unsent, failure)
            raise
        finally:
            self._lagging.note_ended(hubs[0])
        restraint.note_answer()
        wait_s = time.monotonic() - started_s
        self._lagging.note_wait(hubs[0], wait_s, race.winner is hubs[0])
        if race.winner is hubs[0]:
            self._nearness.note_answer(hubs[0], wait_s, self.transport.busy.get(hubs[0].url))
        return race.value if isinstance(race.value, kind) else decode(body, kind)

    async def choose(
        self, request: Request, lack: Callable[[bytes], int], tried: Container[WatchedHub] = ()
    ) -> WatchedHub:
        """The first hub whose reply to `request` lacks nothing, or else lacks least.

        It is one of those `tried` only if there is no other.
        """
        hubs = [hub for hub in self._in_order() if hub not in tried] or self._in_order()
        fallback = dict[WatchedHub, int]()
        while hubs:
            race = Race(hubs, request, _BRIEF_SILENCE_S if fallback else _SILENCE_S, _HEDGE_AFTER_S)
            try:
                hub, body = await race.run(_CALL_LIMIT_S)
            except (Refusal, Unreachable):
                if not fallback:
                    raise
                break
            if not (lacking := lack(body)):
                return hub
            fallback[hub] = lacking
            hubs.remove(hub)
        return min(fallback, key=fallback.__getitem__)

    async def at(self, hub: WatchedHub, request: Request) -> bytes:
        """For a request to this one hub, which changes nothing if it fails."""
        return await self._at(hub, request, _SILENCE_S, _CALL_LIMIT_S)

    async def once(
        self, hub: WatchedHub, request: Request, limit_s: float = _CALL_LIMIT_S
    ) -> bytes:
        """For a request that must not run twice: it goes to no second hub."""
        request = replace(request, is_long=True)
        try:
            return await self._at(hub, request, _SILENCE_S, limit_s)
        except Unreachable as error:
            if isinstance(error, NotSent) and request.method == "POST":  # others may be resends
                raise
            raise Unreachable(f"{error}; it may still have acted, so check `status`") from error

    async def every(
        self, request: Request, amend: Amend | None = None
    ) -> dict[str, bytes | Failure]:
        """Each hub's reply or failure, by URL. `amend` may first ask each hub something."""
        outcomes = await asyncio.gather(*(self._outcome(hub, request, amend) for hub in self._hubs))
        return {hub.url: outcome for hub, outcome in zip(self._hubs, outcomes, strict=True)}

    async def _outcome(
        self, hub: WatchedHub, request: Request, amend: Amend | None
    ) -> bytes | Failure:
        async def send(each: Request) -> bytes:
            return await self._at(hub, each, _BRIEF_SILENCE_S, _CALL_LIMIT_S)

        try:
            return await send(await amend(request, send) if amend else request)
        except (Refusal, Unreachable) as failure:
            return failure

    async def _at(
        self, hub: WatchedHub, request: Request, silence_s: float, limit_s: float
    ) -> bytes:
        race = Race([hub], request, silence_s, _NEVER_S)
        return await self._run(race, request, silence_s, limit_s)

    async def _run(self, race: Race, request: Request, silence_s: float, limit_s: float) -> bytes:
        """An answering-only hub does nothing with a change, and names the replica to send it to."""
        try:
            return (await race.run(limit_s))[1]
        except Refusal as refusal:
            if (url := refusal.problem.replica) is None:
                raise
        check_url(url)
        replica = self._by_url.setdefault(url, WatchedHub(url, self.transport))
        return (await Race([replica], request, silence_s, _NEVER_S).run(limit_s))[1]


def successes(outcomes: Mapping[str, Body | Failure]) -> dict[str, Body]:
    """What the hubs that succeeded replied. If none did, raises the most telling failure."""
    replies = {url: each for url, each in outcomes.items() if not isinstance(each, Failure)}
    if not replies:
        raise most_telling([each for each in outcomes.values() if isinstance(each, Failure)])
    return replies
