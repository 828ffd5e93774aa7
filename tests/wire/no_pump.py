"""For a hub whose sockets or nodes are simulated, which no native thread could serve."""

import asyncio
import time
from contextlib import nullcontext

_READING_S = 0.001


class NoPump(nullcontext):
    """Leaves each link on the event loop."""

    def __init__(self, loop=None, cores=1):
        super().__init__(self)
        self._loop = loop or asyncio.get_running_loop()
        self._now_s = (
            loop.time if loop else lambda: time.monotonic()
        )  # which a test may patch later

    async def run(self):
        pass

    def carry(self, stream, channel):
        pass

    def addressee(self, channel, seat, fingerprint):
        pass

    def when_sent(self, call):
        self._loop.call_soon(lambda: call(self._now_s()))

    def when_read(self, call):
        self._loop.call_later(_READING_S, call)
