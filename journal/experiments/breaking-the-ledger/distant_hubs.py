"""Confirmations at three distant replicas, one of which restarts, on a simulated clock.

Run it from the repository's root, with that in PYTHONPATH.
"""

import asyncio
import random
import tempfile
from collections import Counter
from itertools import count
from pathlib import Path

from concordance.hub.ledger import keeper
from concordance.hub.refusal import HubRefusal
from tests.hub import test_confirmation_store as rig

SECONDS = 40


def trial(round_trip_s, rate_per_s, seed):
    outcomes, waits_s, dice, recovery_s = Counter(), [], random.Random(seed), []

    def send(end, message):
        loop = asyncio.get_running_loop()
        if end.receiver.peers is end.peers:
            loop.call_later(round_trip_s / 2, end.peers.received, end.far, [message])

    async def confirm(hub, answer_id):
        since_s = asyncio.get_running_loop().time()
        try:
            await hub.confirm(answer_id, attempt=keeper.Attempt.new())
            waits_s.append(asyncio.get_running_loop().time() - since_s)
        except HubRefusal as refusal:
            outcomes[refusal.problem.code] += 1

    async def restart(a, b, c):
        await asyncio.sleep(SECONDS / 2)
        hubs.remove(c)
        await asyncio.sleep(5)
        for task in c.tasks:
            task.cancel()
        await asyncio.sleep(0.5)
        c.start()
        rig.link(a, c)
        rig.link(b, c)
        since_s = asyncio.get_running_loop().time()
        while c.store.problem:
            await asyncio.sleep(0.02)
        recovery_s.append(asyncio.get_running_loop().time() - since_s)

    async def story(*three):
        hubs.extend(three)
        keeper.clock_us = lambda: int(
            asyncio.get_running_loop().time() * 1e6
        )  # the rig's stands still
        await asyncio.sleep(3)
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(restart(*three))
            for number in count():
                if asyncio.get_running_loop().time() > SECONDS + 3:
                    break
                tasks.create_task(confirm(dice.choice(hubs), f"answer-{number}"))
                await asyncio.sleep(dice.expovariate(rate_per_s))

    hubs, rig.End.send = [], send
    with tempfile.TemporaryDirectory() as folder:
        rig.run(Path(folder), seed, story)
    waits_s.sort()
    print(
        f"{round_trip_s * 1000:.0f} ms, {rate_per_s}/s:",
        f"{len(waits_s)} saved, refused {dict(outcomes)},",
        f"median {waits_s[len(waits_s) // 2]:.2f} s, longest {waits_s[-1]:.2f} s,",
        f"votes again after {recovery_s[0]:.1f} s",
        flush=True,
    )


for round_trip_s, rate_per_s in (0.08, 2), (0.08, 20), (0.2, 2), (0.2, 20):
    for seed in range(3):
        trial(round_trip_s, rate_per_s, seed)
