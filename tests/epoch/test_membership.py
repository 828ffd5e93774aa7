"""An epoch with other members, or another budget, first closes the memberships before it."""

import asyncio

import pytest

from concordance.epoch import fence
from tests.epoch.world import simulate, story


def use(world, indices):
    world.members = [world.nodes[index].name for index in indices]


async def split_brain(world):
    """Hub C and the old members are cut off together, while A brings in four new members."""
    a, _, c = world.hubs
    use(world, range(4))
    await a.calibrate("old members")
    await world.agreed()
    await asyncio.sleep(1)
    for one in (c, *world.nodes[:4]):
        world.cut(one, [*world.hubs[:2], *world.nodes[4:]])
    use(world, range(4, 8))
    saved = await a.calibrate("new members")
    return saved, await a.ask(), await c.ask()


@story(nodes=8)
async def test_p4_new_members_do_not_serve_while_the_old_ones_still_could(world):
    a, _, c = world.hubs
    saved, new_answer, old_answer = await split_brain(world)
    assert (saved.acknowledged, new_answer, old_answer) == (False, None, 1)
    assert a.epochs.problem == "too few of the previous members have pinned the newest epoch"
    world.heal()
    await world.agreed()
    assert await c.ask() == 2


def test_without_that_wait_the_old_members_answer_after_the_new(tmp_path, monkeypatch):
    monkeypatch.setattr(fence, "inherited", lambda *_: ())
    with pytest.raises(AssertionError, match="P4: epoch 1 after 2"):
        simulate(split_brain, tmp_path, nodes=8)


@story(nodes=8)
async def test_p4_a_further_epoch_inherits_the_wait(world):
    a = world.hubs[0]
    await split_brain(world)
    saved = await a.calibrate("new members again")
    assert not saved.acknowledged
    assert await a.ask() is None
    world.heal()
    assert await world.agreed() == saved.record


@story(nodes=8)
async def test_going_back_to_the_old_members_waits_for_the_new_ones_instead(world):
    a = world.hubs[0]
    await split_brain(world)
    use(world, range(4))
    record = (await a.calibrate("old members again")).record
    assert [(each.names[0], each.last_epoch) for each in record.earlier] == [("node-4", 2)]


@story(nodes=13, budget=3)
async def test_a_new_budget_waits_for_all_but_the_old_budget_while_a_hub_is_away(world):
    """Nine are all but the new budget, and one too few for their disks to stand in for the hub."""
    a, b, c = world.hubs
    await a.calibrate("budget 3")
    world.cut(c, [a, b])
    for node in world.nodes[:4]:
        world.cut(node, world.hubs)
    world.budget = 4
    assert not (await a.calibrate("budget 4")).acknowledged
    world.heal()
    assert (await world.agreed()).budget == 4


@story(nodes=8)
async def test_removed_members_may_leave_for_good_once_the_change_is_acknowledged(world):
    a, b, _ = world.hubs
    use(world, range(4))
    await a.calibrate("old members")
    use(world, range(4, 8))
    assert (await a.calibrate("new members")).acknowledged
    for node in world.nodes[:4]:
        node.up = False
    for hub in world.hubs:
        await hub.kill()
    await a.restart(wipe=True)
    for hub in world.hubs[1:]:
        hub.start()
    await world.agreed()
    assert [await hub.ask() for hub in world.hubs] == [2, 2, 2]
    following = await b.calibrate("next")
    assert (following.acknowledged, following.record.earlier) == (True, ())
