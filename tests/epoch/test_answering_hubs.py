"""Answering-only hubs in the simulated world, which checks P3, P4 and orders as it goes.

They take no part in a majority, so any number of them may lose their disks at once.
"""

import asyncio

import pytest

from concordance.hub.consensus.replication import Replication
from concordance.hub.ledger.core import Command
from concordance.hub.ledger.pins import OrderPins
from concordance.hub.ledger.removed_cases import ENDING
from concordance.wire.messages import Order, Orders, OrdersReport
from tests.epoch.test_orders import FaultsAndOrders, converged, lose_every_disk, require_recovery
from tests.epoch.test_simulation import LIARS, endure
from tests.epoch.world import holds, simulate, story


class FaultsOfEveryHub(FaultsAndOrders):
    async def strike(self):
        await super().strike()
        kinds = self.kill, self.restart, self.copy_disk, self.lose_own_disk, self.break_disk
        kinds += self.pause, self.cut, self.miss_an_epoch, self.hide_an_order
        await self.random.choice(kinds)(self.random.choice(self.world.answering))
        for hub in self.world.answering:
            if hub.up:
                self.spawn(hub, hub.ask())
                self.spawn(hub, hub.ask_as("admin"))
                self.spawn(hub, hub.admit())

    async def lose_own_disk(self, hub):
        await hub.restart(wipe=True, disk=self.random.choice([None, self.old_disks.get(hub)]))

    async def miss_an_epoch(self, hub):
        """Leaves all of them, and one replica, alone with nodes that have forgotten their pins."""
        await self.heal(hub)
        await asyncio.sleep(2)
        behind, *others = self.random.sample(self.world.hubs, len(self.world.hubs))
        stale = [behind, *self.world.answering]
        for each in stale:
            self.world.cut(each)
        await self.calibrate(others[0])
        await asyncio.sleep(2)
        for node in self.world.nodes:
            self.world.cuts -= self.world.pairs(node, stale)
            self.world.cut(node, others)
            node.restart()
        await asyncio.sleep(0.1)

    async def heal(self, hub):
        for each in self.world.answering:
            each.disk_fails = False
            if not each.up:
                each.start()
        await super().heal(hub)


async def endure_with_answering_hubs(world):
    await endure(world, faults=25, kind=FaultsOfEveryHub)
    await converged(world)
    assert await world.hubs[0].revoke("leaked")
    for hub in world.answering:
        assert await hub.ask_as("leaked") is None
        assert await hub.ask_as("admin") == world.hubs[0].epoch
        given_up = dict.fromkeys(hub.orders.entries, Order(0, None))
        assert hub.orders.entries == given_up | world.hubs[0].orders.entries
        assert holds(hub.orders, world.saved_orders)


def run(folder, seed):
    shape = {"nodes": 48, "budget": 8, "liars": LIARS, "answering": 2}
    simulate(endure_with_answering_hubs, folder, seed, **shape)


@pytest.mark.long
@pytest.mark.parametrize("seed", range(20))
def test_p3_p4_and_orders_hold_under_faults_of_every_hub(tmp_path, seed):
    run(tmp_path, seed)


@story(answering=1)
async def test_it_keeps_an_unsaved_order_until_every_replica_is_known_to_lack_it(world):
    (a, b, c), [extra] = world.hubs, world.answering
    await a.calibrate()
    await world.agreed()
    world.cut(a, [b, c])
    a.currency.keeper.ledger.restrict(Command("hold", {"quarantine/node-0": "admin"}))
    await world.until(lambda: extra.orders.quarantined)
    await a.kill()
    await extra.restart()
    await asyncio.sleep(2)
    assert extra.orders.quarantined and not b.orders.quarantined
    await a.restart(wipe=True)
    world.heal()
    await world.until(lambda: not extra.orders.quarantined)
    assert await extra.ask_as("admin") == 1


@story(answering=1)
async def test_it_gives_up_an_unsaved_order_while_its_other_links_last(world):
    (a, b, c), [extra] = world.hubs, world.answering
    await a.calibrate()
    await world.agreed()
    world.cut(a, [b, c])
    a.currency.keeper.ledger.restrict(Command("hold", {"quarantine/node-0": "admin"}))
    await world.until(lambda: extra.orders.quarantined)
    await a.kill()
    world.cuts.clear()  # `heal` would make every link anew
    await a.restart(wipe=True)
    await asyncio.sleep(5)
    assert not extra.orders.quarantined


@story(answering=1)
async def test_it_serves_no_token_whose_revocation_the_replicas_have_lost(world):
    a, *_ = world.hubs
    await a.calibrate()
    await world.agreed()
    a.back_up(backup := a.folder.parent / "backup.zip")
    assert await a.revoke("leaked")
    await asyncio.sleep(1)
    for node in world.nodes:
        world.cut(node)
        node.restart(wipe=False)
    await lose_every_disk(world, backup)
    await require_recovery(world)


@story(answering=1)
async def test_replicas_take_no_order_and_no_mark_from_it(world):
    (a, *_), [extra] = world.hubs, world.answering
    await a.calibrate()
    await world.agreed()
    unsound_endings = {ENDING + "0" * 10: Order(1 << 61, None), ENDING + "xyz": Order(1, None)}
    report = OrdersReport(0, 0, 1, 0, True, True, b"\xff", b"\xff")
    for channel in extra.peers.channels.values():
        channel.send(Orders({"member/mole": Order(1, "admin"), **unsound_endings}, report))
    await asyncio.sleep(1)
    assert [(hub.orders.entries, hub.orders.mark) for hub in world.hubs] == [({}, b"")] * 3


@pytest.mark.parametrize("is_cut_off", [False, True])
def test_after_a_restore_it_follows_the_new_orders_over_the_lost_ones(tmp_path, is_cut_off):
    async def main(world):
        (a, *_), [extra] = world.hubs, world.answering
        await a.calibrate()
        await world.agreed()
        a.back_up(backup := tmp_path / "backup.zip")
        for value in ("x", "y", "z"):
            await a.give({"muting/north": value, "muting/south": value})
        if is_cut_off:
            world.cut(extra, world.hubs)
        await lose_every_disk(world, backup)
        assert await a.revoke("leaked")
        assert await a.give({"muting/north": None}, at_once=True)
        assert await extra.ask_as("leaked") is None
        await a.calibrate("next")
        await a.currency.after_calibration()
        world.heal()
        await asyncio.sleep(2)
        for hub in world.every_hub:
            assert hub.orders.of("muting") == {"north": None, "south": "z"}
            assert [bool(await hub.ask_as(each)) for each in ("leaked", "admin")] == [False, True]

    simulate(main, tmp_path, answering=1)


@story(answering=1)
async def test_no_hub_stops_answering_when_every_table_is_slow_to_build(world):
    hubs = [*world.hubs, *world.answering]
    await hubs[0].calibrate()
    await world.until(lambda: all(hub.epoch == 1 for hub in hubs))
    for hub, table_s in zip(hubs, (8, 20, 33, 40), strict=True):
        hub.table_s = table_s
    calibrating = asyncio.create_task(hubs[0].calibrate("second"))
    while (served := {await hub.ask() for hub in hubs}) != {2}:
        assert None not in served
        await asyncio.sleep(0.5)
    assert (await calibrating).acknowledged


@story(answering=1)
async def test_an_epoch_waits_a_moment_for_its_table_and_no_longer(world):
    a, [extra], clock = world.hubs[0], world.answering, asyncio.get_running_loop().time
    extra.table_s = 0.7
    assert (await a.calibrate()).acknowledged
    assert extra.replication._tables[extra.name] == 1
    extra.table_s, started_s = 60, clock()
    assert (await a.calibrate("second")).acknowledged
    assert clock() - started_s < 2
    assert await extra.ask() is None


@pytest.mark.long
def test_the_simulation_notices_answering_hubs_that_vouch(tmp_path, monkeypatch):
    def announcement(self):
        activation, vouches = self._replica.announcement
        return activation, vouches or not self.is_replica

    monkeypatch.setattr(Replication, "announcement", property(announcement))
    monkeypatch.setattr(
        OrderPins, "announcement", property(lambda s: (True, s._seal(s._orders.mark), s.probe))
    )
    with pytest.raises(AssertionError, match=r"P4|orders: answering"):
        for seed in range(20):
            try:
                run(tmp_path / str(seed), seed)
            except AssertionError as error:
                if not str(error).startswith("orders: hub-"):  # false vouchers fool replicas too
                    raise
