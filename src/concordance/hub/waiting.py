"""Waiting for a condition on state that another part of the hub owns, or for a turn."""

import asyncio
import gc
from collections.abc import Callable, Iterable
from contextlib import suppress
from itertools import islice
from typing import TypeVar

Item = TypeVar("Item")


async def in_turns(items: Iterable[Item], at_once: int) -> list[Item]:
    """Lists items that are slow to make, and lets the event loop run after every few.

    In a thread, the same work would take the GIL at each of the loop's reads and writes.
    """
    made: list[Item] = []
    items = iter(items)
    while some := list(islice(items, at_once)):
        made += some
        gc.collect(0)  # or one collection would later walk them all
        await asyncio.sleep(0)
    return made


def to_next_tick_s(every_s: float) -> float:
    """The wait of a duty that runs this often. Duties then share the cost of waking."""
    return 1.5 * every_s - (asyncio.get_running_loop().time() + every_s / 2) % every_s


class Changes:
    """The state's owner calls `notify` after each change, and every waiter then looks again."""

    def __init__(self) -> None:
        self._event = asyncio.Event()
        self._followers: list[Changes] = []
        self.count = 0

    def follow(self, *others: "Changes") -> None:
        """From now on, each change of theirs is one of these too."""
        for other in others:
            other._followers.append(self)

    def notify(self) -> None:
        """Wakes everyone who is waiting now, so that each looks at the state again."""
        self.count += 1
        self._event.set()
        self._event.clear()
        for follower in self._followers:
            follower.notify()

    async def next(self, timeout_s: float | None = None) -> None:
        """Wait for the next change, or for the time to pass."""
        if timeout_s is None:  # a timeout of None costs as much again as the wait
            await self._event.wait()
            return
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                await self._event.wait()

    async def until(self, condition: Callable[[], object], timeout_s: float | None = None) -> bool:
        """Wait until `condition` holds or the time has passed, and say whether it holds."""
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                while not condition():
                    await self._event.wait()
        return bool(condition())
