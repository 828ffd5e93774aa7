"""For a hub whose sockets or nodes are simulated, which no native thread could serve."""

import asyncio
from contextlib import nullcontext

_READING_S = 0.001


class NoPump(nullcontext):
    """Leaves each link on the event loop."""

    def __init__(self, loop=None):
        super().__init__(self)
        self._loop = loop or asyncio.get_running_loop()
        self.lines = {}

    async def run(self):
        pass

    def carry(self, stream, channel):
        pass

    def when_sent(self, call):
        self._loop.call_soon(call)

    def when_read(self, call):
        self._loop.call_later(_READING_S, call)
