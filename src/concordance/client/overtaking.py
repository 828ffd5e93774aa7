"""Lets the questions that are out finish before a client shows a newer epoch.

An answer that is overtaken must be dropped, and its question asked again in the newer epoch. Liars
decide which answers are slow, and so could choose between two epochs' sets.
"""

import asyncio
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass

_LOOK_S = 0.005  # the calls may be on other threads' loops


@dataclass(eq=False, slots=True)
class Call:
    """One sending of a question, until its answer is returned."""

    lowest_epoch: int  # that it may return


class Overtaking:
    """The calls that are out. Threads may share it."""

    def __init__(self) -> None:
        self._out: set[Call] = set()
        self._waits: dict[int, tuple[set[Call], float]] = {}  # by epoch: for whom, and until when

    @contextmanager
    def call(self, lowest_epoch: int) -> Iterator[Call]:
        """Counts as out for the length of the block."""
        self._out.add(call := Call(lowest_epoch))
        try:
            yield call
        finally:
            self._out.discard(call)

    async def let_older_finish(self, epoch: int, longest_s: float) -> None:
        """Only those from before the epoch was first seen. No hub gives a later one less."""
        if epoch not in self._waits:
            now_s = time.monotonic()
            waits = {at: each for at, each in self._waits.copy().items() if each[1] > now_s}
            self._waits = {epoch: (self._out.copy(), now_s + longest_s)} | waits
        earlier, until_s = self._waits.get(epoch, (set(), 0))
        while time.monotonic() < until_s:
            if all(each.lowest_epoch >= epoch for each in earlier & self._out):
                return
            await asyncio.sleep(_LOOK_S)
