"""A change of members lets no stale hub act without an acknowledged order."""

import asyncio

import pytest

from concordance.hub.epochs.lifecycle import Epochs
from tests.epoch.test_membership import use
from tests.epoch.test_orders import calibrated
from tests.epoch.world import simulate, story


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


@story(nodes=8, answering=1)
async def test_a_change_waits_for_the_new_members_and_outlives_its_proposer(world):
    use(world, range(4))
    a, b, _ = await calibrated(world)
    assert await a.revoke("leaked")
    for node in world.nodes[4:6]:
        world.cut(node)
    use(world, range(4, 8))
    assert not (await a.calibrate("new members")).acknowledged
    assert b.epochs.problem == "too few of the new members have pinned the standing orders"
    await a.kill()
    world.heal()
    await world.agreed()
    for hub in world.every_hub[1:]:
        assert [await hub.ask_as(token) for token in ("leaked", "admin")] == [None, 2]


async def left_alone_in_a_change(world, meanwhile=None, *, one_died_first=True):
    """Two replicas die while a change of members waits for two of the previous ones."""
    use(world, range(4))
    a, b, c = await calibrated(world)
    for node in world.nodes[:2]:
        world.cut(node)
    if one_died_first:
        await c.kill()
    use(world, range(4, 8))
    assert not (await a.calibrate("new members")).acknowledged
    if meanwhile:
        await meanwhile(a, b, c)
    await a.kill()
    await c.kill()
    return b


@story(nodes=8)
async def test_a_lone_replica_finishes_a_change_of_members(world):
    async def revoke(a, *_):
        await a.revoke("leaked")

    lone = await left_alone_in_a_change(world, revoke)
    world.heal()
    await asyncio.sleep(10)
    assert [await lone.ask_as(token) for token in ("leaked", "admin")] == [None, 2]


@story(nodes=8)
async def test_a_lone_replica_waits_for_the_others_if_the_previous_members_have_restarted(world):
    lone = await left_alone_in_a_change(world)
    world.heal()
    for node in world.nodes[:2]:
        node.restart()
    await asyncio.sleep(10)
    assert lone.epochs.problem == "a change of members waits for a majority of hub replicas to vote"


@story(nodes=8)
async def test_a_lone_replica_answers_in_a_change_whose_previous_members_restart(world):
    lone = await left_alone_in_a_change(world, one_died_first=False)
    world.heal()
    for node in world.nodes[:2]:
        node.restart()
    await asyncio.sleep(10)
    assert await lone.ask_as("admin") == 2


async def revoked_by_a_replica_that_has_not_heard_of_the_change(world):
    """B's view is as if A had died first. So it must wait in that case too."""
    old, new = world.nodes[:4], world.nodes[4:]
    use(world, range(4))
    a, b, c = await calibrated(world)
    world.cut(a, [b, *new])
    world.cut(b, old)
    world.cut(c, [a, *old])
    use(world, range(4, 8))
    assert not (await b.calibrate("new members")).acknowledged

    # A exchanges orders with C, but no epochs.
    world.cut(c, [b, *new])
    world.cuts -= world.pairs(a, [c])
    c.loses_messages = True
    a.greet()
    assert await a.revoke("leaked")
    await a.kill()
    await c.kill()
    for node in old:
        node.restart()
    world.heal()
    await asyncio.sleep(10)
    assert await b.ask_as("leaked") is None


def test_a_lone_replica_reads_ahead_only_once_every_replica_knows_of_the_change(
    tmp_path, monkeypatch
):
    play = revoked_by_a_replica_that_has_not_heard_of_the_change
    simulate(play, tmp_path / "sound", nodes=8)
    at_once = property(lambda epochs: epochs.newest_known)
    monkeypatch.setattr(Epochs, "change_known_to_all", at_once)
    with pytest.raises(AssertionError, match="acted without one"):
        simulate(play, tmp_path / "hasty", nodes=8)


@story(nodes=8, liars=1)
async def test_a_lone_replica_that_missed_an_order_finishes_no_change_of_members(world):
    old, new = world.nodes[:4], world.nodes[4:]
    use(world, range(4))
    a, b, c = await calibrated(world)
    for node in new:
        world.cut(node, [a, b])
    use(world, range(4, 8))
    a.table_s = b.table_s = 5
    calibrating = a.spawn(a.calibrate("new members"))
    await asyncio.sleep(1)
    world.cut(c, [a, b, *old[1:]])
    assert await a.revoke("leaked")
    await calibrating
    await a.kill()
    await b.kill()
    world.heal()
    await asyncio.sleep(10)
    assert c.epochs.awaiting_orders and await c.ask_as("leaked") is None
