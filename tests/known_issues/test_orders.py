"""Losses of standing orders that a new order still hides."""

import asyncio

import pytest

from tests.epoch.test_orders import calibrated, lose_every_disk
from tests.epoch.world import story


class LossIsHidden(Exception):
    """A token whose revocation was acknowledged has been answered."""


async def require_refusal(world):
    world.heal()
    await asyncio.sleep(5)
    if any([await hub.ask_as("leaked") for hub in world.every_hub]):
        raise LossIsHidden


@pytest.mark.xfail(raises=LossIsHidden, strict=True, reason="only `hub restore` leaves a sign")
@story()
async def test_an_early_order_hides_no_loss_after_every_disk_is_rolled_back(world):
    a, *_ = await calibrated(world)
    disks = {hub: hub.copy_disk() for hub in world.hubs}
    assert await a.revoke("leaked")
    for node in world.nodes:
        world.cut(node)
    for hub in world.hubs:
        await hub.kill()
    world.given.clear()
    world.orders.clear()
    for hub, disk in disks.items():
        await hub.restart(disk=disk)
    await asyncio.sleep(5)
    world.clock_us += 5_000_000
    await a.give({"member/north": "admin"})
    await require_refusal(world)


@pytest.mark.xfail(raises=LossIsHidden, strict=True, reason="the new order outweighs its mark")
@story(answering=1)
async def test_an_order_hides_no_loss_that_only_a_cut_off_answering_hub_knows_of(world):
    a, *_ = await calibrated(world)
    a.back_up(backup := a.folder.parent / "backup.zip")
    assert await a.revoke("leaked")
    await asyncio.sleep(1)
    world.cut(*world.answering)
    for hub in world.hubs:
        await hub.kill()
    for node in world.nodes:
        node.restart()
    await lose_every_disk(world, backup)
    world.clock_us += 5_000_000
    assert await a.give({"member/north": "admin"})
    await require_refusal(world)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="hearing the members is not saved")
@story()
async def test_a_restore_that_lost_nothing_lets_no_later_order_stop_the_hubs(world):
    a, *_ = await calibrated(world)
    a.back_up(backup := a.folder.parent / "backup.zip")
    await lose_every_disk(world, backup)
    await asyncio.sleep(5)
    for node in world.nodes:
        world.cut(node)
    await a.restart()
    await asyncio.sleep(5)
    await a.give({"member/north": "admin"})
    world.heal()
    await asyncio.sleep(5)
    assert all([await hub.ask_as("admin") for hub in world.hubs])
