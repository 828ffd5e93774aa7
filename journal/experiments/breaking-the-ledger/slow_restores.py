"""Usage: slow_restores.py SEEDS. Run it from the checkout, with that on PYTHONPATH.

Every hub loses its disk, the last is restored, and they start in any order with no node up. It
prints how long the slowest hub then took to accept a token, on the simulated clock.
"""

import asyncio
import logging
import shutil
import sys
import tempfile
from pathlib import Path

from tests.epoch.test_orders import calibrated
from tests.epoch.world import simulate


async def restore(world):
    a, _, c = await calibrated(world)
    await a.revoke("leaked")
    a.back_up(backup := a.folder.parent / "backup.zip")
    for node in world.nodes:
        node.up = False
    for hub in world.hubs:
        await hub.kill()
        shutil.rmtree(hub.folder)
    c.restore(backup)
    for hub in world.random.sample(world.hubs, 3):
        await asyncio.sleep(world.random.choice([0, 0.01, 1]) * world.random.random())
        hub.start()
    started_s = asyncio.get_running_loop().time()
    await asyncio.sleep(0.1 * world.random.random())
    if world.random.random() < 0.5:
        world.random.choice(world.hubs).greet()  # as when two hubs dial each other at once
    await world.until(lambda: all(hub.currency.is_current() for hub in world.hubs))
    return asyncio.get_running_loop().time() - started_s


logging.disable()
waits_s = []
for seed in range(int(sys.argv[1])):
    with tempfile.TemporaryDirectory() as folder:
        waits_s.append((round(simulate(restore, Path(folder), seed), 2), seed))
print("median", sorted(waits_s)[len(waits_s) // 2], "slowest", sorted(waits_s)[-8:])
