"""An order or epoch that is newer than the backup from which every replica was restored."""

import asyncio

from tests.epoch.test_orders import calibrated, lose_every_disk
from tests.epoch.world import story
from tests.known_issues.showing import known, the_fault


async def lose_every_disk_and_memory(world, backup):
    for node in world.nodes:
        world.cut(node)
    await lose_every_disk(world, backup)
    for node in world.nodes:
        node.restart()
    world.heal()
    await asyncio.sleep(5)


@known("only the nodes remember it")
@story()
async def test_a_revoked_admin_token_stays_so_at_a_restored_hub_that_no_node_reaches(world):
    a, *_ = await calibrated(world)
    a.back_up(backup := a.folder.with_name("backup.zip"))
    await a.revoke("leaked")
    for node in world.nodes:
        world.cut(node)
    await lose_every_disk(world, backup)
    with the_fault():
        assert a.tokens.peek("Bearer leaked") is None


@known("no disk has the later epoch, and nodes pin it only in memory")
@story()
async def test_no_older_epoch_is_served_after_every_disk_is_lost_and_every_node_restarts(world):
    a, *_ = await calibrated(world)
    a.back_up(backup := a.folder.with_name("backup.zip"))
    later = (await a.calibrate("later")).record.number
    assert await a.ask() == later
    world.highest_seen = 0  # so that it is this test that judges the answer
    await lose_every_disk_and_memory(world, backup)
    served = await a.ask_as("admin")
    with the_fault():
        assert served in (None, later)


@known("no node shows the loss, so versions start again from the true time")
@story()
async def test_a_later_backup_undoes_no_new_order_after_a_loss_that_nobody_remembers(world):
    a, b, _ = await calibrated(world)
    a.back_up(earlier := a.folder.with_name("earlier.zip"))
    world.clock_us = 3_600_000_000
    await a.quarantine("node-1")
    world.clock_us = 0
    await a.lift("node-1")
    a.back_up(later := a.folder.with_name("later.zip"))
    await lose_every_disk_and_memory(world, earlier)
    world.clock_us += 5_000_000
    await a.quarantine("node-1")
    await b.kill()
    b.restore(later)
    b.start()
    await asyncio.sleep(5)
    with the_fault():
        assert all(hub.orders.quarantined == {"node-1"} for hub in world.hubs)
