"""Replicas that wait for the nodes show their status to tokens that an old disk still knows."""

import asyncio

import pytest

from concordance.hub.refusal import HubRefusal
from tests.epoch.test_orders import calibrated
from tests.epoch.world import story
from tests.known_issues.showing import known, the_fault


@known("a hub can't tell an old disk from a restart, after which monitors need the status")
@story()
async def test_a_revoked_token_reads_no_status_after_every_disk_is_rolled_back(world):
    a, *_ = await calibrated(world)
    disks = {hub: hub.copy_disk() for hub in world.hubs}
    assert await a.revoke("leaked")
    for node in world.nodes:
        world.cut(node)
    for hub in world.hubs:
        await hub.kill()
    world.orders.clear()  # so that it is this test that judges
    for hub, disk in disks.items():
        await hub.restart(disk=disk)
    await asyncio.sleep(5)
    with the_fault(pytest.fail.Exception), pytest.raises(HubRefusal):
        await a.admit("leaked", "any")
