"""Keeps an epoch's first answers back until no hub has a question out in an earlier one.

A caller must drop an answer that a newer epoch's has overtaken, and will ask again. So liars could
stall whenever the old set held the right answer, and have the worse of two epochs' sets.
"""

import asyncio
import time
from collections import Counter
from collections.abc import Callable, Iterable

from concordance.hub.epochs.lifecycle import Epochs
from concordance.hub.waiting import Changes

_LEAD_S = 0.05  # for the last old answer to be recorded, and to reach its caller


class Handover:
    """No answer is kept back for much past its own deadline."""

    def __init__(self, epochs: Epochs) -> None:
        self.tell: Callable[[int], None] = lambda finished: None  # the other hubs
        self.awaited: Callable[[], Iterable[str]] = tuple  # those that would tell this one
        self._epochs = epochs
        self._out = Counter[int]()  # questions, by epoch
        self._finished = 0  # this hub has no question out in an epoch before this one
        self._heard = Counter[str]()  # likewise, for each other hub
        self._begun = 0  # the newest epoch whose answers have been let go
        self._changes = Changes()

    def enter(self, epoch: int) -> None:
        """Call it before nodes see a question, and then `leave`."""
        self._out[epoch] += 1

    def leave(self, epoch: int, *, has_ended: bool = False) -> None:
        """It is about to be answered or refused, or nobody waits for it."""
        if has_ended:
            asyncio.get_running_loop().call_later(_LEAD_S, self.leave, epoch)
            return
        self._out[epoch] -= 1
        if not self._out[epoch]:
            del self._out[epoch]
            self._changes.notify()

    async def wait(self, epoch: int, deadline_s: float) -> None:
        """Until an answer in this epoch may leave. `deadline_s` is on the monotonic clock."""

        def may_begin() -> bool:
            oldest = min([epoch, *self._out, *(self._heard[each] for each in self.awaited())])
            return oldest == epoch or epoch <= self._begun

        if epoch > self._begun:
            while not may_begin() and (left_s := deadline_s + _LEAD_S - time.monotonic()) > 0:
                await self._changes.next(min(left_s, _LEAD_S))  # a hub goes without notice
            self._begun = max(self._begun, epoch)
            self._changes.notify()

    def hear(self, hub: str, finished: int) -> None:
        """Takes another hub's word."""
        self._heard[hub] = max(self._heard[hub], finished)
        self._changes.notify()

    async def run(self) -> None:
        """Tells the other hubs as each epoch's last question ends, until cancelled."""
        while True:
            await self._epochs.changes.until(lambda: self._epochs.newest_known > self._finished)
            number = self._epochs.newest_known
            await asyncio.sleep(_LEAD_S)
            while min(self._out, default=number) <= self._finished:
                await self._changes.next()
            # No epoch with a question out is skipped: hubs' answers in it wait for each other.
            self._finished = min([number, *self._out])
            self.tell(self._finished)
