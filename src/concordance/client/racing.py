"""Gets one reply out of several hubs: failing over at once, and hedging past a silent hub."""

import asyncio
import math
import time
from collections.abc import Sequence
from typing import Any

from msgspec.structs import replace

from concordance.client.errors import (
    ConnectionBroke,
    EpochNotReady,
    NotSent,
    Overloaded,
    RateLimited,
    Refusal,
    Unreachable,
    refusal_for,
)
from concordance.client.liveness import WatchedHub
from concordance.client.pacing import KEEP_ALIVE_S
from concordance.client.transport import Request, body_of
from concordance.wire.api import LACKS_RECORD, UNCHANGED

Failure = Refusal | Unreachable
_Outcome = tuple[bytes, Any] | Exception

# Refusals that depend on the hub, most telling first. Any other would be the same everywhere.
_LOCAL_CODES = (
    "unauthorized",  # a hub says so only when it knows
    "too_many_missing",
    "overloaded",
    "rate_limited",
    "epoch_not_ready",
    "not_calibrated",
    "not_found",
    "request_timeout",
    "not_a_replica",
)
# With another hub's refusal in hand, a silent hub is not worth a long wait.
_SILENCE_AFTER_REFUSAL_S = 1.0
_COPY_AFTER_S = KEEP_ALIVE_S + 1.0  # by then, no idle connection from before a loss is left
# One address may be a load balancer, which finds another hub. Each refusal takes a hub about 2 s.
_TRIES_FOR_A_RECORD = 5


class Race:
    """One request, sent to `hubs` in order until one replies. It must be safe to repeat.

    The next hub is tried when those tried have failed or are silent, and every `hedge_after_s`
    besides: a connection can be lost without a word while its hub answers probes on another.
    With no hub left to try, one that has yet to reply is sent a copy, at intervals that double.
    Only a request that `is_long` gets none, since it must not run twice.

    A refusal that depends on the hub stands only once every hub has been tried, or `most_unready`
    of them lack the epoch. But with `spares_full`, one hub's `overloaded` is not passed on to
    others that are full too, which would multiply their load.
    """

    def __init__(
        self,
        hubs: Sequence[WatchedHub],
        request: Request,
        silence_s: float,
        hedge_after_s: float,
        most_unready: float = math.inf,
        *,
        spares_full: bool = False,
    ) -> None:
        self._started_s = time.monotonic()
        self.winner: WatchedHub | None = None
        self.value: Any = None  # the winner's reply, if the request names its kind
        self._untried = list(hubs)
        self._spare_tries = _TRIES_FOR_A_RECORD - 1 if len(hubs) == 1 else 0
        self._request = request
        self._silence_s = silence_s
        self._hedge_after_s = hedge_after_s
        self._most_unready = most_unready
        self._spares_full = spares_full
        self._running: dict[WatchedHub, asyncio.Task[_Outcome]] = {}
        self._copy: tuple[WatchedHub, asyncio.Task[_Outcome]] | None = None
        self._copies = 0
        self._copied: set[WatchedHub] = set()
        self._failures: dict[WatchedHub, Failure] = {}
        self._wake = asyncio.Event()

    async def run(self, limit_s: float) -> tuple[WatchedHub, bytes]:
        """The first hub to reply, and its body. Raises the most telling failure if none does."""
        end_s, hedge_s, copy_s = self._started_s + limit_s, math.inf, math.inf
        try:
            while (now_s := time.monotonic()) < end_s:
                while self._untried and (now_s >= hedge_s or self._all_silent()):
                    hub = self._untried.pop(0)
                    self._running[hub] = asyncio.create_task(self._attempt(hub))
                    hedge_s = now_s + self._hedge_after_s
                    copy_s = math.inf if self._request.is_long else now_s + _COPY_AFTER_S
                wait_s = hedge_s - now_s if self._untried else self._patience_s()
                if wait_s <= 0:
                    raise self._give_up()
                if not self._untried:
                    if now_s >= copy_s:
                        self._send_copy()
                        copy_s = now_s + _COPY_AFTER_S * 2**self._copies
                    wait_s = min(wait_s, copy_s - now_s)
                await self._wait(min(wait_s, end_s - now_s))
                if won := self._collect():
                    return won
            raise Unreachable(f"no hub replied within {limit_s:.0f} s")
        finally:
            for attempt in self._running.values():
                attempt.cancel()
            if self._copy:
                self._copy[1].cancel()

    def doubts(self) -> list[str]:
        """The URLs of the hubs that were tried, and may have acted."""
        failed = [hub for hub, failure in self._failures.items() if _may_have_acted(failure)]
        return [hub.url for hub in (*failed, *self._running, *self._copied)]

    def _send_copy(self) -> None:
        """The first try goes on, as it may only be slow. One copy at most is out beside it."""
        if self._copy:
            self._copy[1].cancel()
        hubs = [hub for hub in self._running if not hub.silent] or list(self._running)
        hub = hubs[self._copies % len(hubs)]
        self._copy = hub, asyncio.create_task(self._attempt(hub))
        self._copies += 1
        self._copied.add(hub)

    def _take_copy(self) -> None:
        """Its reply stands for the first try's, unless it is a refusal for load."""
        if self._copy and self._copy[1].done():
            (hub, copy), self._copy = self._copy, None
            has_replied = not isinstance(copy.result(), Unreachable | Overloaded | RateLimited)
            if has_replied and hub in self._running and self._running[hub].cancel():
                self._running[hub] = copy

    def _all_silent(self) -> bool:
        return all(hub.silent for hub in self._running)

    async def _attempt(self, hub: WatchedHub) -> _Outcome:
        try:
            status, body = await hub.exchange(self._request, self._wake)
            return body_of(hub.url, status, body, self._request.reply)
        except Exception as failure:  # returned, since a race that is over would not collect it
            return failure
        finally:
            self._wake.set()

    async def _wait(self, most_s: float) -> None:
        timer = asyncio.get_running_loop().call_later(most_s, self._wake.set)
        try:
            await self._wake.wait()
        finally:
            timer.cancel()
        self._wake.clear()

    def _collect(self) -> tuple[WatchedHub, bytes] | None:
        self._take_copy()
        for hub in [hub for hub, attempt in self._running.items() if attempt.done()]:
            outcome = self._running.pop(hub).result()
            if isinstance(outcome, tuple):
                hub.note_outcome(is_overloaded=False)
                for failed, failure in self._failures.items():
                    if not isinstance(failure, Overloaded):  # or all would herd to the next
                        failed.demote()
                self.winner, (body, self.value) = hub, outcome
                return hub, body
            if not isinstance(outcome, Failure) or not _is_local(outcome):
                raise outcome
            self._failures[hub] = outcome
            if isinstance(outcome, Overloaded):
                hub.note_outcome(is_overloaded=True)
                self._untried = [e for e in self._untried if not (self._spares_full and e.is_full)]
            if self._spare_tries and _lacks_record(outcome):
                self._spare_tries -= 1
                self._untried.append(hub)
            unready = [h for h, each in self._failures.items() if isinstance(each, EpochNotReady)]
            if self._untried and len(unready) >= self._most_unready:
                self._untried.clear()
                for each in unready:
                    each.demote()
        return None

    def _patience_s(self) -> float:
        """How much longer to wait for the hubs tried. There is no limit while any is not silent."""
        if not self._all_silent():
            return math.inf
        if not self._running:
            return 0
        silent_s = min(hub.silent_for_s for hub in self._running)
        if any(isinstance(failure, Refusal) for failure in self._failures.values()):
            return _SILENCE_AFTER_REFUSAL_S - silent_s
        # Silence from before this call doesn't count: the hub may have come back unnoticed.
        return self._silence_s - min(silent_s, time.monotonic() - self._started_s)

    def _give_up(self) -> Failure:
        silent = [Unreachable(f"{hub.url}: silent") for hub in self._running]
        return most_telling([*self._failures.values(), *silent])


def most_telling(failures: Sequence[Failure]) -> Failure:
    """One error to stand for several hubs' failures."""
    if refusals := [failure for failure in failures if isinstance(failure, Refusal)]:
        return min(refusals, key=_precedence)
    if len(failures) == 1:
        return failures[0]
    kind = (
        ConnectionBroke
        if any(isinstance(each, ConnectionBroke) for each in failures)
        else Unreachable
    )
    return kind("no hub replied: " + "; ".join(sorted(map(str, failures))))


def in_doubt(failure: Failure, urls: Sequence[str]) -> Failure:
    """A write's last failure, which must not hide that these hubs may have acted on a copy."""
    if not urls or _may_have_acted(failure):
        return failure
    doubt = f"a copy may still have acted, at {', '.join(sorted(set(urls)))}"
    if isinstance(failure, Unreachable):
        return Unreachable(f"{failure}; {doubt}")
    detail = failure.problem.detail
    if not (_is_local(failure) or UNCHANGED in detail):  # every hub would refuse it
        return failure
    detail = detail.replace(UNCHANGED, "this hub did not act")
    return refusal_for(replace(failure.problem, detail=f"{detail}; {doubt}"))


def _may_have_acted(failure: Failure) -> bool:
    if isinstance(failure, Unreachable):
        return not isinstance(failure, NotSent)
    return failure.code == "not_saved" and UNCHANGED not in failure.problem.detail


def _lacks_record(failure: Failure) -> bool:
    return isinstance(failure, Refusal) and failure.problem.detail.startswith(LACKS_RECORD)


def _is_local(failure: Failure) -> bool:
    return isinstance(failure, Unreachable) or failure.code in _LOCAL_CODES or failure.status >= 500


def _precedence(refusal: Refusal) -> tuple[bool, int]:
    """One hub's word that a write may have acted outweighs the others' that it did not."""
    codes = (*_LOCAL_CODES, refusal.code)
    return not _may_have_acted(refusal), codes.index(refusal.code)
