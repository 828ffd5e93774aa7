"""The processor time that members cost a hub, beyond their replies to questions.

Each member has a small `Account` of its own, which outlasts its links. While that is in credit, its
work is done at once. Otherwise the work waits in a line, `Turns`, whose members share one part of
the hub's time. So liars get that part and their own accounts, however many they are and whatever
they ask for, and only a little of it comes in any one turn of the loop.

More members than the budget are not all liars. Whenever so many wait, as when a consortium starts,
they all go at once.
"""

import asyncio
import time
import types
from collections.abc import Callable, Collection, Coroutine, Generator, Iterator
from contextlib import contextmanager
from typing import Any, TypeVar

from concordance.wire.bucket import Bucket

Result = TypeVar("Result")

_OWN_SHARE, _OWN_S = 0.001, 0.005
_LINES_SHARE = 0.05
_LONGEST_REST_S = 0.5  # since a collection of garbage is charged to whoever met it
_SHORTEST_REST_S = 0.001


class Turns:
    """One line, in which each member has at most one place."""

    def __init__(self, may_all_go: Callable[[Collection[str]], bool]) -> None:
        self._may_all_go = may_all_go
        self._waiting: dict[str, asyncio.Event] = {}  # in the order in which they came
        self._is_moving = False
        self._free_s = 0.0

    async def wait(self, name: str) -> None:
        """Returns when it is this member's turn, and never in this turn of the loop."""
        self._waiting[name] = turn = asyncio.Event()
        if self._may_all_go(self._waiting):
            self._free_s = 0.0
            while self._waiting:
                asyncio.get_running_loop().call_soon(self._waiting.popitem()[1].set)
        elif not self._is_moving:
            self._is_moving = True
            asyncio.get_running_loop().call_soon(self._move)
        try:
            await turn.wait()
        finally:
            self._waiting.pop(name, None)

    def _move(self) -> None:
        loop, self._is_moving = asyncio.get_running_loop(), bool(self._waiting)
        if self._waiting and (rest_s := self._free_s - time.monotonic()) > _SHORTEST_REST_S:
            loop.call_later(rest_s, self._move)
        elif self._waiting:
            self._waiting.pop(next(iter(self._waiting))).set()
            loop.call_soon(self._move)  # by when that member has been charged

    def charge(self, spent_s: float, now_s: float) -> None:
        """Has the line rest in proportion."""
        free_s = max(self._free_s, now_s) + spent_s / _LINES_SHARE
        self._free_s = min(free_s, now_s + _LONGEST_REST_S)


class Account:
    """One member's time for one kind of work. Await `turn` before each short piece of that."""

    def __init__(self, name: str, turns: Turns) -> None:
        self._name, self._turns = name, turns
        self._own = Bucket(_OWN_SHARE, _OWN_S)
        self._place = asyncio.Lock()

    @property
    def is_spent(self) -> bool:
        """Whether `turn` would wait."""
        return self._own.wait_s(time.monotonic(), 0) > 0

    async def turn(self) -> None:
        """Returns when the next piece may be done."""
        if self.is_spent:
            async with self._place:
                await self._turns.wait(self._name)

    def grant(self, more_s: float) -> None:
        """For work that the hub has called for, and that no member can have it call for."""
        self._own.add(more_s)

    def charge(self, spent_s: float) -> None:
        """Pays for work that is done."""
        if self.is_spent:
            self._turns.charge(spent_s, time.monotonic())
        else:
            self._own.owe(spent_s)

    @contextmanager
    def timing(self, unseen_s: float = 0) -> Iterator[None]:
        """Charges for a block that awaits nothing, and for what it leaves others to do."""
        began_s = time.thread_time()
        try:
            yield
        finally:
            self.charge(time.thread_time() - began_s + unseen_s)

    async def paying_for(self, work: Coroutine[Any, Any, Result]) -> Result:
        """Awaits the work, and charges for each of its steps on the loop."""
        return await self._steps_of(work)

    async def in_thread(self, work: Callable[[], Result]) -> Result:
        """Does the work in a thread, and charges for it, since it competes for the GIL."""

        def timed() -> tuple[Result, float]:
            began_s = time.thread_time()
            return work(), time.thread_time() - began_s

        result, spent_s = await asyncio.to_thread(timed)
        self.charge(spent_s)
        return result

    @types.coroutine
    def _steps_of(self, work: Coroutine[Any, Any, Result]) -> Generator[Any, None, Result]:
        error: BaseException | None = None
        while True:
            with self.timing():
                try:
                    awaited = work.throw(error) if error else work.send(None)
                except StopIteration as end:
                    result: Result = end.value
                    return result
            try:
                error = yield awaited
            except BaseException as thrown:
                error = thrown
