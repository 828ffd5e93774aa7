"""Gets one reply out of several hubs: failing over at once, and hedging past a silent hub."""

import asyncio
import math
import time
from collections.abc import Callable, Sequence

from concordance.client.errors import Refusal, Unreachable
from concordance.client.liveness import WatchedHub
from concordance.client.transport import Dropped, Request
from concordance.wire.bucket import Bucket

Failure = Refusal | Unreachable

# Refusals that depend on the hub, most telling first. Any other would be the same everywhere.
_LOCAL_CODES = (
    "too_many_missing",
    "overloaded",
    "rate_limited",
    "epoch_not_ready",
    "not_calibrated",
    "not_found",
    "unauthorized",
    "request_timeout",
)
# Of those, the ones that asking again can make worse.
_STRAIN_CODES = ("too_many_missing", "overloaded")
# With another hub's refusal in hand, a silent hub is not worth a long wait.
_SILENCE_AFTER_REFUSAL_S = 1.0
_FAILOVERS_PER_SUCCESS = 0.2


class Race:
    """One request, sent to `hubs` in order until one replies. It must be safe to repeat.

    The next hub is tried when those tried have failed or are silent, and every `hedge_after_s`
    besides: a connection can be lost without a word while its hub answers probes on another.

    `failovers` keeps a struggling consortium from being asked everything three times. A request
    that several hubs refuse for strain takes one, and with none left the first refusal stands.
    """

    def __init__(
        self,
        hubs: Sequence[WatchedHub],
        request: Request,
        silence_s: float,
        hedge_after_s: float,
        failovers: Bucket | None = None,
    ) -> None:
        self._started_s = time.monotonic()
        self._untried = list(hubs)
        self._request = request
        self._silence_s = silence_s
        self._hedge_after_s = hedge_after_s
        self._failovers = failovers or Bucket(rate_per_s=1, burst=1)
        self._running: dict[asyncio.Task[bytes], WatchedHub] = {}
        self._failures: dict[WatchedHub, Failure] = {}
        self._wake = asyncio.Event()
        self._timer: asyncio.TimerHandle | None = None
        self._overdue = False

    async def run(self) -> tuple[WatchedHub, bytes]:
        """Returns the first good reply and its hub, or raises once no hub is worth waiting for."""
        try:
            while True:
                while self._untried and (self._overdue or self._all_silent()):
                    self._try_next()
                if (patience_s := self._patience_s()) <= 0:
                    raise self._give_up()
                if patience_s < math.inf:
                    self._set_timer(patience_s, self._wake.set)
                await self._wake.wait()
                self._wake.clear()
                if won := self._collect():
                    return won
        finally:
            self._stop()

    def _all_silent(self) -> bool:
        return all(hub.silent for hub in self._running.values())

    def _try_next(self) -> None:
        hub = self._untried.pop(0)
        task = asyncio.create_task(hub.call(self._request, self._wake))
        task.add_done_callback(self._finished)
        self._running[task] = hub
        self._overdue = False
        self._set_timer(self._hedge_after_s, self._become_overdue)

    def _set_timer(self, delay_s: float, callback: Callable[[], None]) -> None:
        if self._timer:
            self._timer.cancel()
        self._timer = asyncio.get_running_loop().call_later(delay_s, callback)

    def _finished(self, task: asyncio.Task[bytes]) -> None:
        if not task.cancelled():
            task.exception()  # a loser's failure is no news, and asyncio would log it
        self._wake.set()

    def _become_overdue(self) -> None:
        self._overdue = True
        self._wake.set()

    def _collect(self) -> tuple[WatchedHub, bytes] | None:
        for task in [task for task in self._running if task.done()]:
            hub = self._running.pop(task)
            try:
                body = task.result()
            except (Refusal, Unreachable) as failure:
                if isinstance(failure, Refusal) and not _is_local(failure):
                    raise
                self._failures[hub] = failure
                if failure.code in _STRAIN_CODES and self._failovers.wait_s(time.monotonic()):
                    self._untried.clear()
            else:
                self._failovers.add(_FAILOVERS_PER_SUCCESS)
                for failed in self._failures:
                    failed.demote()
                return hub, body
        return None

    def _patience_s(self) -> float:
        """How much longer to wait. There is no limit while any hub is untried or not silent."""
        if self._untried or not self._all_silent():
            return math.inf
        if not self._running:
            return 0
        silent_s = min(hub.silent_for_s for hub in self._running.values())
        if any(isinstance(failure, Refusal) for failure in self._failures.values()):
            return _SILENCE_AFTER_REFUSAL_S - silent_s
        # Silence from before this call doesn't count: the hub may have come back unnoticed.
        return self._silence_s - min(silent_s, time.monotonic() - self._started_s)

    def _give_up(self) -> Failure:
        if sum(failure.code in _STRAIN_CODES for failure in self._failures.values()) > 1:
            self._failovers.spend(time.monotonic())
        silent = [Unreachable(f"{hub.url}: silent") for hub in self._running.values()]
        return most_telling([*self._failures.values(), *silent])

    def _stop(self) -> None:
        if self._timer:
            self._timer.cancel()
        for task in self._running:
            task.cancel()


def most_telling(failures: Sequence[Failure]) -> Failure:
    """One error to stand for several hubs' failures."""
    if refusals := [failure for failure in failures if isinstance(failure, Refusal)]:
        return min(refusals, key=_precedence)
    if len(failures) == 1:
        return failures[0]
    kind = Dropped if any(isinstance(each, Dropped) for each in failures) else Unreachable
    return kind("no hub replied: " + "; ".join(sorted(map(str, failures))))


def _is_local(refusal: Refusal) -> bool:
    return refusal.code in _LOCAL_CODES or refusal.status >= 500


def _precedence(refusal: Refusal) -> int:
    return _LOCAL_CODES.index(refusal.code) if refusal.code in _LOCAL_CODES else len(_LOCAL_CODES)
