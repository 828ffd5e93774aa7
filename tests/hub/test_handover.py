"""How long an epoch's first answers wait for another hub."""

import asyncio
import time

import pytest

from concordance.hub.answering.handover import Handover


@pytest.mark.parametrize("event", ["finishes", "is lost", "says nothing"])
def test_the_wait_for_another_hub_ends_and_does_not_come_again(event):
    async def run():
        handover, linked = Handover(None), ["other"]
        handover.awaited = lambda: linked
        handover.hear("other", 1)
        deadline_s = time.monotonic() + (0.5 if event == "says nothing" else 60)
        waiting = asyncio.create_task(handover.wait(2, deadline_s))
        await asyncio.sleep(0)
        assert not waiting.done()
        if event == "finishes":
            handover.hear("other", 2)
        elif event == "is lost":
            linked.clear()
        async with asyncio.timeout(5):
            await waiting
            linked.append("third")
            await handover.wait(2, time.monotonic() + 60)

    asyncio.run(run())
