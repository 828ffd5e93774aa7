"""Gives each running event loop connections of its own, since those serve only one loop."""

import asyncio
import threading
import weakref

from concordance.client.epoch_queue import EpochQueue
from concordance.client.hubs import Hubs
from concordance.client.profile import Profile


class Lane:
    """What a client has for one loop at a time."""

    def __init__(self, profile: Profile) -> None:
        self.hubs = Hubs(profile)
        self.epoch_queue = EpochQueue()
        self.loop: asyncio.AbstractEventLoop | None = None
        weakref.finalize(self, self.hubs.transport.close_soon)


class Lanes:
    """A new loop takes over from one that has stopped, so lanes are as many as run at once."""

    def __init__(self, profile: Profile) -> None:
        self._profile = profile
        self._all = [Lane(profile)]
        self._lock = threading.Lock()

    def current(self) -> Lane:
        """That of the running loop."""
        loop = asyncio.get_running_loop()
        with self._lock:
            own = (each for each in self._all if each.loop is loop)
            free = (each for each in self._all if not (each.loop and each.loop.is_running()))
            if (lane := next(own, None) or next(free, None)) is None:
                self._all.append(lane := Lane(self._profile))
            lane.loop = loop
            return lane

    async def close(self) -> None:
        """Closes this loop's connections, and has every other loop close its own."""
        own = self.current()
        for lane in self._all:
            if lane is not own:
                lane.hubs.transport.close_soon()
        await own.hubs.close()
