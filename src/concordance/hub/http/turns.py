"""Shares the event loop's time between callers whose requests are costly.

A rate limit counts calls, but one call can cost a thousand times as much as another. So each
request's computing is timed. A caller that has used more than its allowance takes turns with any
others that have, and together they get half the hub, or most of it while nobody else calls.
Everyone else never waits here.
"""

import asyncio
import time
import types
from collections.abc import Callable, Coroutine, Generator
from functools import partial
from typing import Any, TypeVar

from concordance.hub.http.sharing import Turns
from concordance.hub.refusal import HubRefusal, overloaded

Result = TypeVar("Result")

_FREE_S = 0.00025  # of each stretch of computing, which an ordinary question stays under
_ALLOWED_SHARE = 0.05
_ALLOWANCE_S = 1.0  # a caller may be this far ahead of its share
_FORGIVEN_AFTER_S = 3.0
_SHARE, _SHARE_ALONE = 0.5, 0.9
_ALONE_AFTER_S = 2.0
_SLACK_S = 0.002  # timers are no finer
_WOKEN_AT_ONCE = 16
_LONGEST_WAIT_S = 1.0
_MOST_DEBTORS = 10_000


class CostlyTurns(Turns):
    """A caller is a token's name or, with `is_stranger`, an address, which has no allowance."""

    def __init__(self) -> None:
        super().__init__()
        self._repaid_s: dict[str, float] = {}  # when each caller's share will cover what it used
        self._resumes_s = 0.0
        self._last_caller, self._changed_hands_s = "", -_ALONE_AFTER_S
        self._is_scheduled = False

    async def wait(
        self, caller: str, *, is_stranger: bool = False, is_ordinary: bool = False
    ) -> None:
        """Returns when the caller may compute, or refuses with `rate_limited` after a second.

        An ordinary question is costly only to a hub that is struggling, so it gets `overloaded`.
        """
        if caller != self._last_caller:
            self._last_caller, self._changed_hands_s = caller, time.monotonic()
        if not (is_stranger or self._is_over(caller)):
            return
        gives_up_s, has_waited = time.monotonic() + _LONGEST_WAIT_S, False
        while self._pause_s() > 0 or (self._waiting and not has_waited):
            woken = asyncio.Event()
            self.add(caller, woken.set, first=has_waited)
            try:
                async with asyncio.timeout(gives_up_s - time.monotonic()):
                    await woken.wait()
            except TimeoutError:
                if is_ordinary:
                    raise overloaded() from None
                detail = "this caller's requests take more than its share of the hub's time"
                raise HubRefusal("rate_limited", detail, retry_after_s=1) from None
            finally:
                self.discard(caller, woken.set)
            has_waited = True

    async def run(
        self,
        caller: str,
        work: Coroutine[Any, Any, Result],
        *,
        is_stranger: bool = False,
        is_result_free: bool = False,
    ) -> Result:
        """Does the work at the caller's expense: all but its last stretch, if `is_result_free`."""
        return await _timed(work, partial(self._charge, caller, is_stranger), is_result_free)

    def _is_over(self, caller: str) -> bool:
        return self._repaid_s.get(caller, 0) > time.monotonic() + _ALLOWANCE_S

    def _pause_s(self) -> float:
        return self._resumes_s - _SLACK_S - time.monotonic()

    def _charge(self, caller: str, is_stranger: bool, cost_s: float) -> None:
        if cost_s <= _FREE_S and not is_stranger:
            return
        now_s = time.monotonic()
        if not is_stranger:
            if len(self._repaid_s) > _MOST_DEBTORS:
                self._repaid_s = {
                    name: at_s for name, at_s in self._repaid_s.items() if at_s > now_s
                }
            repaid_s = (
                max(self._repaid_s.get(caller, 0), now_s) + (cost_s - _FREE_S) / _ALLOWED_SHARE
            )
            self._repaid_s[caller] = min(repaid_s, now_s + _FORGIVEN_AFTER_S)
        if is_stranger or self._is_over(caller):
            is_alone = not is_stranger and now_s > self._changed_hands_s + _ALONE_AFTER_S
            share = _SHARE_ALONE if is_alone else _SHARE
            self._resumes_s = max(self._resumes_s, now_s - cost_s) + cost_s / share

    def _wake(self) -> None:
        if self._waiting and not self._is_scheduled:
            self._is_scheduled = True
            asyncio.get_running_loop().call_later(max(self._pause_s(), 0), self._wake_some)

    def _wake_some(self) -> None:
        self._is_scheduled = False
        if self._waiting and self._pause_s() <= 0:
            # Several callers go strictly in turn, or the costliest would always be woken first.
            for _ in range(_WOKEN_AT_ONCE if len(self._waiting) == 1 else 1):
                if self._waiting:
                    self._take()()
        self._wake()


@types.coroutine
def _timed(
    work: Coroutine[Any, Any, Result], charge: Callable[[float], None], is_result_free: bool
) -> Generator[Any, Any, Result]:
    """Awaits the work, and charges for each stretch between two of its waits."""
    resume: Callable[[Any], Any] = work.send
    given: Any = None
    while True:
        began_s, is_free = time.thread_time(), False
        try:
            awaited = resume(given)
        except StopIteration as done:
            is_free = is_result_free
            result: Result = done.value
            return result
        finally:
            if not is_free:
                charge(time.thread_time() - began_s)
        try:
            resume, given = work.send, (yield awaited)
        except BaseException as error:
            resume, given = work.throw, error
