"""Readers' requests that are slow or large: explanations, lists of cases, and what to check next.

Each may load a calibration, so they go one at a time, and only a few of any token's may wait. One
that is about an epoch in use has another line, so that it never waits for an old epoch's table.
"""

import asyncio
from collections import Counter, deque
from collections.abc import AsyncIterator, Awaitable, Callable, Hashable
from contextlib import asynccontextmanager
from typing import TypeVar

from concordance.hub.refusal import HubRefusal

Result = TypeVar("Result")

_MOST_OF_A_TOKEN = 64
_CALLER_CHECK_S = 0.25


async def until_gone(has_left: Callable[[], bool], work: Awaitable[Result]) -> Result:
    """Awaits the work, and cancels it if its caller leaves."""
    task = asyncio.ensure_future(work)
    try:
        while not (await asyncio.wait([task], timeout=_CALLER_CHECK_S))[0]:
            if has_left():
                raise HubRefusal("bad_request", "the caller has left")
        return task.result()
    finally:
        task.cancel()


class Inquiries:
    """One line. Those that wait for the same subject go together, since it is then at hand."""

    def __init__(self) -> None:
        self._counts = Counter[str]()  # by token
        self._waiting: dict[Hashable, deque[asyncio.Event]] = {}
        self._going = deque[asyncio.Event]()  # the first has its turn

    async def run(
        self,
        token: str,
        subject: Hashable,
        work: Callable[[], Awaitable[Result]],
        has_left: Callable[[], bool],
    ) -> Result:
        """Does the work in its turn, unless the caller leaves."""

        async def in_turn() -> Result:
            async with self._turn(subject):
                return await work()

        if self._counts[token] >= _MOST_OF_A_TOKEN:
            detail = f"{_MOST_OF_A_TOKEN} such requests of this token are waiting at this hub"
            raise HubRefusal("rate_limited", detail, retry_after_s=1)
        self._counts[token] += 1
        try:
            return await until_gone(has_left, in_turn())
        finally:
            self._counts -= Counter([token])

    @asynccontextmanager
    async def _turn(self, subject: Hashable) -> AsyncIterator[None]:
        group = self._waiting.setdefault(subject, deque())
        group.append(turn := asyncio.Event())
        try:
            self._call_next()
            await turn.wait()
            yield
        finally:
            group.remove(turn)
            self._call_next()

    def _call_next(self) -> None:
        while self._waiting and not self._going:
            self._going = self._waiting.pop(next(iter(self._waiting)))
        if self._going:
            self._going[0].set()
