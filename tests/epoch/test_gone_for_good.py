"""With more than the budget gone, every hub's word closes the earlier members. P4 still holds."""

import asyncio
from functools import partial

import pytest

from concordance.epoch import fence
from concordance.epoch.roll_call import RollCall
from concordance.hub.refusal import HubRefusal
from tests.epoch.test_membership import use
from tests.epoch.test_orders import calibrated
from tests.epoch.world import simulate, story

SHAPE = {"nodes": 10, "budget": 2, "liars": 2, "answering": 1}


async def lose(world, count):
    """The last nodes are cut off from every hub, and left out of the next calibration."""
    await calibrated(world)
    await asyncio.sleep(1)
    for node in world.nodes[-count:]:
        world.cut(node)
    use(world, range(len(world.nodes) - count))
    return world.hubs[0]


@story(**SHAPE)
async def test_every_hub_answers_again_with_the_members_that_are_left(world):
    a = await lose(world, 3)
    assert await a.ask() is None
    assert (await a.calibrate("fewer")).acknowledged
    await world.agreed()
    assert [await hub.ask_as("admin") for hub in world.every_hub] == [2] * 4
    assert await a.revoke("leaked")


@pytest.mark.parametrize("index", [2, 3])
def test_it_waits_for_a_hub_that_is_cut_off_and_names_it(tmp_path, index):
    """One node too few is left for their disks to stand in for it."""

    async def play(world):
        a, away = await lose(world, 4), world.every_hub[index]
        world.budget = 1
        world.cut(away)
        assert not (await a.calibrate("fewer")).acknowledged
        assert await a.ask() is None
        assert a.epochs.problem.endswith(f"bring back or replace {away.name}")
        world.cuts -= world.pairs(away, world.hubs)
        await away.restart(wipe=True)
        await world.until(lambda: a.epoch == 2)

    simulate(play, tmp_path, **SHAPE)


@pytest.mark.parametrize("index", [2, 3])
def test_p4_a_hub_that_forgets_its_word_among_the_lost_nodes_answers_nothing(
    tmp_path, monkeypatch, index
):
    async def play(world):
        a, stale = await lose(world, 3), world.every_hub[index]
        disk = stale.copy_disk()
        assert (await a.calibrate("fewer")).acknowledged
        assert await a.revoke("leaked")
        await stale.kill()
        await asyncio.sleep(1)
        world.cuts = world.pairs(stale, world.every_hub)
        for node in world.nodes:
            world.cut(node, [hub for hub in world.every_hub if hub is not stale])
        for node in world.nodes[:7]:
            node.restart()
        await stale.restart(disk=disk)
        await asyncio.sleep(5)
        assert not (stale.epochs.current() and await stale.ask())
        assert await stale.ask_as("leaked") is None

    simulate(play, tmp_path / "sound", **SHAPE)
    monkeypatch.setattr(RollCall, "may_serve", lambda *_: True)
    with pytest.raises(AssertionError, match="P4: epoch 1 after 2"):
        simulate(play, tmp_path / "trusting", **SHAPE)


async def lose_a_region(world, index, count):
    """The hub runs on, cut off with the lost nodes."""
    a, away = await lose(world, count), world.every_hub[index]
    world.cut(away)
    world.cuts -= world.pairs(away, world.nodes[-count:])
    return a, away


async def hand_over(world, away, count):
    """So many honest nodes lose their disks, and join the hub that is away. So do the liars."""
    for node in world.nodes[: SHAPE["liars"] + count]:
        world.cut(node, world.every_hub)
        world.cuts -= world.pairs(node, [away])
        node.restart(wipe=True)
    await asyncio.sleep(5)


@pytest.mark.parametrize("index", [2, 3])
def test_p4_the_nodes_disks_stand_in_for_a_hub_that_is_lost_with_its_region(tmp_path, index):
    async def play(world, old_disks):
        a, away = await lose_a_region(world, index, 3)
        assert (await a.calibrate("fewer")).acknowledged
        assert await a.ask() == 2
        await hand_over(world, away, old_disks)
        assert await away.ask() is None

    simulate(partial(play, old_disks=2), tmp_path / "assumed", **SHAPE)
    with pytest.raises(AssertionError, match="P4: epoch 1 after 2"):
        simulate(partial(play, old_disks=3), tmp_path / "past the assumption", **SHAPE)


def test_p4_one_disk_fewer_would_not_do(tmp_path, monkeypatch):
    async def play(world):
        a, away = await lose_a_region(world, 2, 4)
        world.budget = 1
        await a.calibrate("fewer")
        await a.ask()
        await hand_over(world, away, 2)
        await away.ask()

    simulate(play, tmp_path / "sound", **SHAPE)
    closed = fence.closed_on_disks
    monkeypatch.setattr(fence, "closed_on_disks", lambda m, names: closed(m, names | {m.names[-1]}))
    with pytest.raises(AssertionError, match="P4: epoch 1 after 2"):
        simulate(play, tmp_path / "hasty", **SHAPE)


def test_a_hub_that_is_lost_with_its_region_lets_in_no_revoked_token(tmp_path, monkeypatch):
    """The lost nodes and the liars are 2A + 1, and are all confirmed in its epoch."""

    async def play(world):
        a, away = await lose_a_region(world, 2, 3)
        assert (await a.calibrate("fewer")).acknowledged
        assert await a.revoke("leaked")
        await hand_over(world, away, 2)
        with pytest.raises(HubRefusal, match="trusts no token"):
            await away.admit("leaked")

    simulate(play, tmp_path / "sound", **SHAPE)
    monkeypatch.setattr(
        fence, "enough", lambda _, count, __, most: fence.proves_current(count, most)
    )
    with pytest.raises(AssertionError, match="acted without one"):
        simulate(play, tmp_path / "hasty", **SHAPE)


@story(**SHAPE)
async def test_with_too_few_left_it_takes_the_operators_word(world):
    a = await lose(world, 6)
    world.budget = 1
    assert not (await a.calibrate("far fewer")).acknowledged
    await write_off(a, world.nodes[4:])
    assert (await a.calibrate("far fewer, for good")).acknowledged


async def write_off(hub, nodes):
    await hub.giving.give_own(lambda: {f"written-off/{node.name}": "off" for node in nodes})


@story(**SHAPE)
async def test_the_operators_word_outlasts_a_restart_of_every_hub(world):
    a = await lose(world, 6)
    world.budget = 1
    await write_off(a, world.nodes[4:])
    await world.answering[0].kill()
    assert not (await a.calibrate("far fewer")).acknowledged
    for hub in world.hubs:
        await hub.kill()
    for hub in world.every_hub:
        hub.start()
    await world.until(lambda: a.epoch == 2)


@story(**SHAPE)
async def test_the_operators_word_ends_when_the_hospital_is_added_again(world):
    a = await lose(world, 6)
    world.budget = 1
    await write_off(a, gone := world.nodes[4:])
    for value in "admin", None:
        await a.give({f"member/{node.name}": value for node in gone})
    assert not (await a.calibrate("far fewer")).acknowledged
