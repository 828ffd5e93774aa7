"""New members can serve an epoch before they have pinned the standing orders."""

import asyncio

import pytest

from tests.epoch.test_membership import use
from tests.epoch.test_orders import calibrated
from tests.epoch.world import story


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the old members had the mark")
@story(nodes=8, liars=1)
async def test_a_stale_hub_honours_no_revoked_token_after_a_change_of_members(world):
    old, new = world.nodes[:4], world.nodes[4:]
    use(world, range(4))
    a, b, c = await calibrated(world)
    for node in new:
        world.cut(node, [a, b])

    # Hub C gets the new members' epoch, and is cut off before that takes effect.
    use(world, range(4, 8))
    a.table_s = b.table_s = 5
    calibrating = a.spawn(a.calibrate("new members"))
    await asyncio.sleep(1)
    world.cut(c, [a, b, *old[1:]])
    assert await a.revoke("leaked")
    await calibrating  # and the liar shows C the activation, but no mark

    # The honest old members restart on C's side, so they close its fence with no mark either.
    for node in old[1:]:
        world.cuts -= world.pairs(node, [c])
        world.cut(node, [a, b])
        node.restart()
    await asyncio.sleep(1)
    assert await c.ask_as("leaked") is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the old members had the mark")
@story(nodes=8)
async def test_a_hub_that_missed_a_change_of_members_acknowledges_no_order_by_the_old_ones(world):
    use(world, range(4))
    a, b, c = await calibrated(world)
    world.cut(a)
    use(world, range(4, 8))
    assert (await b.calibrate("new members")).acknowledged
    await asyncio.sleep(1)

    # Hub A exchanges orders with B, but no epochs. The old members restart, and hear only A.
    world.cuts = world.pairs(c, [a, b, *world.nodes[:4]]) | world.pairs(b, world.nodes)
    world.cut(a, world.nodes[4:])
    b.loses_messages = True
    for node in world.nodes[:4]:
        node.restart()
    a.greet()
    await asyncio.sleep(1)
    is_acknowledged = await a.revoke("leaked")
    assert await c.ask_as("leaked") is None or not is_acknowledged
