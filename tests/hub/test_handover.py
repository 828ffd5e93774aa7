"""How long an epoch's first answers wait for another hub."""

import asyncio
import time
from functools import partial
from types import SimpleNamespace

import pytest

from concordance.hub.answering.handover import Handover
from concordance.hub.waiting import Changes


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


def test_p6_hubs_do_not_wait_for_each_other_after_several_quick_changes():
    async def answer(hub, epoch):
        hub.enter(epoch)
        await hub.wait(epoch, time.monotonic() + 60)
        hub.leave(epoch)

    async def run():
        epochs = SimpleNamespace(newest_known=1, changes=Changes())
        hubs, answers = [Handover(epochs), Handover(epochs)], []
        for hub, other in zip(hubs, reversed(hubs), strict=True):
            hub.tell, hub.awaited = partial(other.hear, "other"), lambda: ["other"]
            hub.enter(1)
        running = [asyncio.create_task(hub.run()) for hub in hubs]
        for epoch in 2, 3, 4:
            epochs.newest_known = epoch
            epochs.changes.notify()
            answers += [asyncio.create_task(answer(hub, epoch)) for hub in hubs]
            await asyncio.sleep(0.1)
        assert not any(each.done() for each in answers)
        for hub in hubs:
            hub.leave(1)
        await asyncio.wait_for(asyncio.gather(*answers), 10)
        for each in running:
            each.cancel()

    asyncio.run(run())
