"""How soon the client notices that a hub has stopped."""

import asyncio

from concordance.client import liveness


class StopsBeforeItsProbe:
    """It answers one call once a probe has come, and then says nothing."""

    def __init__(self):
        self.probed, self.has_answered = asyncio.Event(), False

    async def exchange(self, url, request):
        if request is liveness._PROBE:
            self.probed.set()
        elif not self.has_answered:
            await self.probed.wait()
            self.has_answered = True
            return
        await asyncio.Future()


async def is_found_silent():
    hub, is_silent = liveness.WatchedHub("http://hub", StopsBeforeItsProbe()), asyncio.Event()
    await hub.exchange("a question", asyncio.Event())
    waiting = asyncio.create_task(hub.exchange("another", is_silent))
    try:
        await asyncio.wait_for(is_silent.wait(), 10)
        return hub.silent
    finally:
        waiting.cancel()
        await hub.close()


def test_an_answer_that_overtakes_a_probe_hides_no_pause(monkeypatch):
    monkeypatch.setattr(liveness, "_PROBE_LIMIT_S", 60)
    assert asyncio.run(is_found_silent())
