"""Gets one reply out of several hubs: failing over at once, and hedging past a silent hub."""

import asyncio
import time
from collections.abc import Sequence

from concordance.client.allowance import Allowance
from concordance.client.errors import Refusal, Unreachable
from concordance.client.hub import Hub
from concordance.client.transport import Dropped, Request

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
)
# Of those, the ones that asking again can make worse.
_STRAIN_CODES = ("too_many_missing", "overloaded")
# With another hub's refusal in hand, a silent hub is not worth a long wait.
_SILENCE_AFTER_REFUSAL_S = 1.0


class Race:
    """One request, sent to `hubs` in order until one replies. It must be safe to repeat.

    The next hub is tried when those tried have failed or are silent, and every `hedge_after_s`
    besides: a connection can be lost without a word while its hub answers probes on another.
    """

    def __init__(
        self,
        hubs: Sequence[Hub],
        request: Request,
        silence_s: float,
        hedge_after_s: float,
        allowance: Allowance | None = None,
    ) -> None:
        self._started_s = time.monotonic()
        self._untried = list(hubs)
        self._request = request
        self._silence_s = silence_s
        self._hedge_after_s = hedge_after_s
        self._allowance = allowance or Allowance()
        self._running: dict[asyncio.Task[bytes], Hub] = {}
        self._failures: dict[Hub, Failure] = {}
        self._wake = asyncio.Event()
        self._timer: asyncio.TimerHandle | None = None
        self._overdue = False

    async def run(self) -> tuple[Hub, bytes]:
        try:
            while True:
                while self._untried and (self._overdue or self._all_silent()):
                    self._try_next()
                if not self._untried and self._hopeless():
                    raise self._give_up()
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
        if self._timer:
            self._timer.cancel()
        self._timer = task.get_loop().call_later(self._hedge_after_s, self._become_overdue)

    def _finished(self, task: asyncio.Task[bytes]) -> None:
        if not task.cancelled():
            task.exception()  # a loser's failure is no news, and asyncio would log it
        self._wake.set()

    def _become_overdue(self) -> None:
        self._overdue = True
        self._wake.set()

    def _collect(self) -> tuple[Hub, bytes] | None:
        for task in [task for task in self._running if task.done()]:
            hub = self._running.pop(task)
            try:
                body = task.result()
            except (Refusal, Unreachable) as failure:
                if isinstance(failure, Refusal) and not _is_local(failure):
                    raise
                self._failures[hub] = failure
                if failure.code in _STRAIN_CODES and not self._allowance.available:
                    self._untried.clear()
            else:
                self._allowance.succeeded()
                for failed in self._failures:
                    failed.shun()
                return hub, body
        return None

    def _hopeless(self) -> bool:
        if not self._running:
            return True
        silent_s = min(hub.silent_for_s for hub in self._running.values())
        if any(isinstance(failure, Refusal) for failure in self._failures.values()):
            return silent_s > _SILENCE_AFTER_REFUSAL_S
        # Silence from before this call doesn't count: the hub may have come back unnoticed.
        return min(silent_s, time.monotonic() - self._started_s) > self._silence_s

    def _give_up(self) -> Failure:
        if sum(failure.code in _STRAIN_CODES for failure in self._failures.values()) > 1:
            self._allowance.wasted()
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
