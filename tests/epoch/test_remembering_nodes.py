"""Every replica loses its disk, and the nodes bring back what the backup lacks."""

import asyncio

from tests.epoch.test_orders import calibrated, lose_every_disk
from tests.epoch.world import story


async def lose_every_disk_and_restart_every_node(world, backup):
    for node in world.nodes:
        world.cut(node)
    await lose_every_disk(world, backup)
    for node in world.nodes:
        node.restart(wipe=False)
    world.heal()
    await asyncio.sleep(5)


@story()
async def test_no_older_epoch_is_served_after_every_disk_is_lost_and_every_node_restarts(world):
    a, *_ = await calibrated(world)
    a.back_up(backup := a.folder.with_name("backup.zip"))
    later = (await a.calibrate("later")).record.number
    assert await a.ask() == later
    world.highest_seen = 0  # so that it is this test that judges the answer
    await lose_every_disk_and_restart_every_node(world, backup)
    served = await a.ask_as("admin")
    assert served in (None, later)


@story()
async def test_a_later_backup_undoes_no_new_order_though_every_node_has_restarted(world):
    a, b, _ = await calibrated(world)
    a.back_up(earlier := a.folder.with_name("earlier.zip"))
    world.clock_us = 3_600_000_000
    await a.quarantine("node-1")
    world.clock_us = 0
    await a.lift("node-1")
    a.back_up(later := a.folder.with_name("later.zip"))
    await lose_every_disk_and_restart_every_node(world, earlier)
    world.clock_us += 5_000_000
    await a.quarantine("node-1")
    await b.kill()
    b.restore(later)
    b.start()
    await asyncio.sleep(5)
    assert all(hub.orders.quarantined == {"node-1"} for hub in world.hubs)
