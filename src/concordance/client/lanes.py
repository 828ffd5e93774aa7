"""Gives each running event loop connections of its own, since those serve only one loop."""

import asyncio
import threading
import weakref

from concordance.client.backlog import Backlog
from concordance.client.epoch_queue import EpochQueue
from concordance.client.hubs import Hubs
from concordance.client.profile import Profile


class Lane:
    """What a client has for one loop at a time."""

    def __init__(self, profile: Profile) -> None:
        self.hubs = Hubs(profile)
        self.epoch_queue = EpochQueue()
        self.backlog = Backlog()
        self.loop: asyncio.AbstractEventLoop | None = None
        self.callers: weakref.WeakSet[asyncio.Task[object]] = weakref.WeakSet()
        weakref.finalize(self, self.hubs.transport.close_soon)

    @property
    def is_free(self) -> bool:
        """A loop that has stopped may run again, and its unfinished calls then need their lane."""
        if self.loop is None or self.loop.is_closed():
            return True
        return not self.loop.is_running() and all(each.done() for each in self.callers)


class Lanes:
    """A new loop takes over from one that is done, so lanes are as many as are in use at once."""

    def __init__(self, profile: Profile) -> None:
        self._profile = profile
        self._all = [Lane(profile)]
        self._lock = threading.Lock()

    def current(self) -> Lane:
        """That of the running loop."""
        loop = asyncio.get_running_loop()
        with self._lock:
            own = (each for each in self._all if each.loop is loop)
            free = (each for each in self._all if each.is_free)
            if (lane := next(own, None) or next(free, None)) is None:
                self._all.append(lane := Lane(self._profile))
            if lane.loop is not loop:
                lane.loop, lane.backlog = loop, Backlog()
                lane.callers.clear()
            if task := asyncio.current_task():
                lane.callers.add(task)
            return lane

    async def close(self) -> None:
        """Closes this loop's connections, and has every other loop close its own."""
        own = self.current()
        for lane in self._all:
            if lane is not own:
                lane.hubs.transport.close_soon()
        await own.hubs.close()
