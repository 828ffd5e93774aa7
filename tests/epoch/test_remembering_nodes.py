"""Every replica loses its disk, and the nodes bring back what the backup lacks."""

import asyncio
import shutil
from contextlib import suppress

import pytest

from concordance.hub.ledger.exchange import OrderExchange
from concordance.hub.ledger.incarnation import Incarnations
from concordance.hub.refusal import HubRefusal
from tests.epoch.actors import Channel, change_disk
from tests.epoch.test_orders import calibrated, lose_every_disk, refusal, require_recovery
from tests.epoch.world import simulate, story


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
    await a.quarantine("node-1")
    await a.lift("node-1")
    a.back_up(later := a.folder.with_name("later.zip"))
    await lose_every_disk_and_restart_every_node(world, earlier)
    await a.quarantine("node-1")
    await b.kill()
    b.restore(later)
    b.start()
    await asyncio.sleep(5)
    assert all(hub.orders.quarantined == {"node-1"} for hub in world.hubs)


@story()
async def test_a_revoked_admin_token_does_nothing_at_a_restored_hub_that_no_node_reaches(world):
    a, *_ = await calibrated(world)
    a.back_up(backup := a.folder.with_name("backup.zip"))
    await a.revoke("leaked")
    for node in world.nodes:
        world.cut(node)
    await lose_every_disk(world, backup)
    for hub in world.hubs:
        for role in "any", "ask", "read", "admin":
            assert await refusal(hub.admit("leaked", role)) in ("epoch_not_ready", "not_saved")
    await require_recovery(world)


@pytest.mark.parametrize("old_disks", [15, 16])
def test_an_order_comes_back_while_at_most_15_of_40_nodes_have_old_disks(tmp_path, old_disks):
    """The worst case: 8 lie, 8 missed the order, and 8 that have it are away at the restore."""

    async def main(world):
        a, *_ = await calibrated(world)
        a.back_up(backup := tmp_path / "backup.zip")
        for node in world.nodes[8:16]:
            world.cut(node)
        assert await a.revoke("leaked")
        for hub in world.hubs:
            await hub.kill()
        await asyncio.sleep(1)
        world.cuts.clear()
        for node in world.nodes[16 : 16 + old_disks]:
            node.restart(wipe=True)
        for node in world.nodes[32:]:
            world.cut(node)
        world.orders.clear()  # so that it is this test that judges
        await lose_every_disk(world, backup)
        assert [await a.ask_as(each) for each in ("admin", "leaked")] == [1, old_disks > 15 or None]
        await require_recovery(world)

    simulate(main, tmp_path, nodes=40, budget=8, liars=8)


@story()
async def test_a_stale_survivor_and_two_empty_replicas_make_no_majority_without_the_nodes(world):
    a, b, c = await calibrated(world)
    world.cut(c)
    assert await a.revoke("leaked")
    for node in world.nodes:
        world.cut(node)
    for hub in a, b:
        await hub.kill()
    world.cuts -= world.pairs(c, world.hubs)
    for hub in a, b:
        await hub.restart(wipe=True)
    await asyncio.sleep(5)
    assert await refusal(c.admit("leaked")) == "not_saved"
    await require_recovery(world)


@story()
async def test_an_unacknowledged_order_or_epoch_from_an_earlier_restore_undoes_no_later_one(world):
    a, b, _ = await calibrated(world)
    a.back_up(first := a.folder.with_name("first.zip"))
    await lose_every_disk(world, first)
    for node in world.nodes:
        world.cut(node)
    for value in "x", "y", "z":
        assert not await a.give({"muting/north": value})
    lost = await a.calibrate("never pinned")
    a.back_up(second := a.folder.with_name("second.zip"))
    for hub in world.hubs:
        await hub.kill()
    world.cuts.clear()
    await lose_every_disk(world, first)
    assert await a.give({"muting/north": None})
    later = await a.calibrate("later")
    assert later.record.number > lost.record.number
    await b.kill()
    b.restore(second)
    b.start()
    assert await world.agreed() == later.record
    assert all(hub.orders.of("muting") == {"north": None} for hub in world.hubs)


@story()
async def test_one_replicas_restart_needs_no_node_but_after_all_restart_only_status_works(world):
    a, b, _ = await calibrated(world)
    for node in world.nodes[2:]:
        world.cut(node)
    await a.restart(wipe=True)
    await world.until(lambda: a.currency.voting)
    for hub in world.hubs:
        await hub.kill()
    for hub in world.hubs:
        hub.start()
    await asyncio.sleep(5)
    await a.admit("admin", "any")
    assert await refusal(a.admit()) == "not_saved"
    assert "waits for 1 more of node-2, node-3" in a.currency.problem
    assert a.incarnations.go_on_without_nodes() and b.incarnations.go_on_without_nodes()
    await world.until(lambda: all(hub.currency.voting for hub in world.hubs))
    await a.give({"member/node-3": None})


@story()
async def test_hubs_wait_if_nodes_saw_lost_orders_before_they_kept_any(world):
    """As after a loss of disks under 0.6.0."""
    a, *_ = await calibrated(world)
    a.back_up(backup := a.folder.with_name("backup.zip"))
    await a.revoke("leaked")
    for hub in world.hubs:
        await hub.kill()
    await asyncio.sleep(1)
    for node in world.nodes:
        node.memory.full_pages.clear()
    await lose_every_disk(world, backup)
    assert [await hub.ask_as("leaked") for hub in world.hubs] == [None] * 3
    assert all("no replica holds" in hub.currency.problem for hub in world.hubs)


async def lose_an_order_that_no_node_kept(world):
    """As before a loss of disks under 0.6.0. Returns a backup that lacks it."""
    a, *_ = await calibrated(world)
    a.back_up(backup := a.folder.with_name("backup.zip"))
    await a.revoke("leaked")
    for hub in world.hubs:
        await hub.kill()
    await asyncio.sleep(1)
    for node in world.nodes:
        node.memory.full_pages.clear()
    return backup


async def give_as_a_new_consortium(world, hub):
    """Hubs with no epoch and no node can't know of the earlier orders."""
    earlier, world.orders = world.orders, {}
    world.given.clear()
    await hub.give({"switch/automatic-muting": "off"})
    world.orders = earlier


async def require_waiting(world):
    await asyncio.sleep(5)
    assert [await hub.ask_as("leaked") for hub in world.hubs] == [None] * 3
    assert all("no replica holds" in hub.currency.problem for hub in world.hubs)


@pytest.mark.parametrize(
    "then",
    [
        *("a late replica", "new links", "restarts", "a wiped node"),
        *("a late restore", "an order and a late restore"),
    ],
)
def test_no_page_from_after_the_loss_shows_that_nodes_kept_the_lost_orders(tmp_path, then):
    """In each, a replica hears a node that has long had pages from the restored replicas."""

    async def main(world):
        backup, (a, _, c) = await lose_an_order_that_no_node_kept(world), world.hubs
        if then == "a late replica":
            world.cut(c, world.nodes)
        elif then == "a wiped node":
            world.nodes[0].restart()
            for node in world.nodes[1:]:
                world.cut(node)
        elif then.endswith("a late restore"):
            for node in world.nodes:
                world.cut(node)
            for hub in world.hubs:
                await hub.restart(wipe=True)
            await asyncio.sleep(5)
            if then.startswith("an order"):
                await give_as_a_new_consortium(world, a)
            world.heal()
            await asyncio.sleep(5)
        await lose_every_disk(world, backup)
        if then == "restarts":
            for hub in world.hubs:
                await hub.restart()
        else:
            world.heal()
        await require_waiting(world)
        world.orders.clear()  # the authority gives them up
        assert a.incarnations.go_on_without_nodes()
        await asyncio.sleep(5)
        assert all([await hub.ask_as("admin") for hub in world.hubs])
        a.back_up(backup := tmp_path / "later.zip")
        assert await a.revoke("leaked")
        await lose_every_disk(world, backup)
        await require_recovery(world)

    simulate(main, tmp_path)


def test_nor_does_a_page_from_while_a_replica_of_0_6_could_give_orders(tmp_path, monkeypatch):
    async def main(world):
        a, *_ = await calibrated(world)
        await a.quarantine("node-1")
        await a.lift("node-1")
        await asyncio.sleep(1)
        a.back_up(backup := tmp_path / "backup.zip")
        before = {node: dict(node.memory.full_pages) for node in world.nodes}
        await a.revoke("leaked")
        for hub in world.hubs:
            await hub.kill()
        await asyncio.sleep(1)
        for node, pages in before.items():
            node.memory.full_pages = pages
        await lose_every_disk(world, backup)
        await require_waiting(world)

    monkeypatch.setattr(Channel, "runs_0_6", True)
    simulate(main, tmp_path)


@story(nodes=7, views=True)
async def test_no_proof_is_given_while_a_replica_has_not_shown_its_release(world):
    """Two go on without the third, which could still come back with 0.6.0."""
    a, b, c = await calibrated(world)
    await a.quarantine("node-1")
    for hub in world.hubs:
        await hub.kill()
    await asyncio.sleep(1)
    for node in world.nodes:
        node.memory.full_pages.clear()
    a.start(), b.start()
    await asyncio.sleep(10)
    assert a.currency.voting and not a.order_pins.has_proof
    c.start()
    await asyncio.sleep(10)
    assert await a.lift("node-1") and a.order_pins.has_proof


async def endure_losses(world):
    """Orders, cuts and restarts, while every replica's disk goes again and again.

    The world checks that no hub acts without an acknowledged order, and that each new order is
    above every earlier one for its key, lost or not.
    """
    a, *_ = await calibrated(world)
    dice, backups, disks = world.random, [], []
    for number in range(8):
        a.back_up(path := a.folder.with_name(f"backup-{number}.zip"))
        backups.append(path)
        disks.append([shutil.copytree(h.folder, f"{h.folder}-{number}") for h in world.hubs])
        for node in dice.sample(world.nodes, dice.choice([0, 2, 2, 6])):
            world.cut(node)
        for hub in dice.choices(world.hubs, k=3):
            with suppress(HubRefusal):
                await hub.give({f"bar/north/{dice.randrange(2)}": dice.choice([None, "admin"])})
        for hub in world.hubs:
            await hub.kill()
        await asyncio.sleep(1)
        world.cuts.clear()
        for node in world.nodes:
            node.restart(wipe=False)
        for node in dice.sample(world.nodes, dice.choice([0, 2, 9])):
            world.cut(node)
        old_disks = dice.choice([[None] * 3, dice.choice(disks)])
        for hub, disk in zip(world.hubs, old_disks, strict=True):
            change_disk(hub.folder, True, disk)
        if not any(old_disks):
            dice.choice(world.hubs).restore(dice.choice(backups))
        for hub in world.hubs:
            hub.start()
        for _ in range(2):
            await asyncio.sleep(3)
            for hub in world.hubs:
                await hub.ask_as("admin")
                with suppress(HubRefusal):
                    await hub.give({f"bar/north/{dice.randrange(2)}": None})
            world.heal()
    assert all([await hub.ask_as("admin") for hub in world.hubs]) and world.orders
    a.back_up(backup := a.folder.with_name("last.zip"))  # the worst case, whatever the dice gave
    assert await a.revoke("leaked")
    for node in world.nodes:
        world.cut(node)
    await lose_every_disk(world, backup)
    assert await refusal(a.admit()) in ("epoch_not_ready", "not_saved")


@pytest.mark.long
@pytest.mark.parametrize("seed", range(3))
def test_no_order_is_lost_or_undone_however_often_every_disk_goes(tmp_path, seed):
    simulate(endure_losses, tmp_path, seed, nodes=10, budget=2, liars=2)


@pytest.mark.long
@pytest.mark.parametrize(
    ("owner", "step", "stand_in"),
    [
        (OrderExchange, "_is_outlived", lambda _: True),
        (Incarnations, "_memberships", lambda _: asyncio.sleep(0, [])),
    ],
    ids=["a cold start", "hearing the nodes"],
)
def test_those_losses_notice_a_step_left_out(tmp_path, monkeypatch, owner, step, stand_in):
    monkeypatch.setattr(owner, step, stand_in)
    with pytest.raises(AssertionError, match="orders: "):
        for seed in range(3):
            simulate(endure_losses, tmp_path / str(seed), seed, nodes=10, budget=2, liars=2)
