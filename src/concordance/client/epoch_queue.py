"""Where questions wait while no hub can serve the epoch.

If each asked again by itself, an outage of seconds would multiply the load on the hubs and
saturate the caller. So one question at a time asks again, and the rest follow once a hub answers.
"""

import asyncio
import time

from concordance.client.errors import EpochNotReady
from concordance.wire.api import Problem

_RETRY_EVERY_S = 0.05
_SPACING_S = 0.002  # between the questions that follow
_LONGEST_SPREAD_S = 2.0


class EpochQueue:
    """The waiting questions, oldest first, each with the lowest epoch that it accepts."""

    def __init__(self) -> None:
        self._waiting: dict[asyncio.Event, int] = {}
        self._timer: asyncio.TimerHandle | None = None
        self._refusal: Problem | None = None  # the latest
        self._loop: asyncio.AbstractEventLoop | None = None

    async def wait(self, epoch: int, give_up_s: float, refusal: Problem) -> None:
        """Returns when the question may be asked again. At `give_up_s` it raises the refusal."""
        if not self._waiting:
            self._schedule_retry()
        released = asyncio.Event()
        self._waiting[released], self._refusal = epoch, refusal
        try:
            async with asyncio.timeout(give_up_s - time.monotonic()):
                await released.wait()
        except TimeoutError:
            # Otherwise a hub has answered, and only this question's turn is still to come.
            if released in self._waiting:
                raise EpochNotReady(refusal) from None
        finally:
            self._waiting.pop(released, None)

    async def wait_behind_others(self, epoch: int, give_up_s: float) -> None:
        """For a new question. It would be refused too, if one that asks no more is waiting."""
        if self._loop is not (loop := asyncio.get_running_loop()):  # the last may never run again
            self._loop, self._waiting, self._timer = loop, {}, None
        if self._refusal and any(wanted <= epoch for wanted in self._waiting.values()):
            await self.wait(epoch, give_up_s, self._refusal)

    def release(self, epoch: int) -> None:
        """The wait for this epoch is over, so the questions that accept it may follow."""
        ready = [released for released, wanted in self._waiting.items() if wanted <= epoch]
        for place, released in enumerate(ready):
            del self._waiting[released]
            delay_s = _RETRY_EVERY_S + place * min(_SPACING_S, _LONGEST_SPREAD_S / len(ready))
            asyncio.get_running_loop().call_later(delay_s, released.set)

    def _schedule_retry(self) -> None:
        if self._timer:
            self._timer.cancel()
        self._timer = asyncio.get_running_loop().call_later(_RETRY_EVERY_S, self._release_one)

    def _release_one(self) -> None:
        """The oldest of those that ask the least. If it is refused, all the others would be."""
        if self._waiting:
            chosen = min(self._waiting, key=self._waiting.__getitem__)
            del self._waiting[chosen]
            chosen.set()
            self._schedule_retry()
