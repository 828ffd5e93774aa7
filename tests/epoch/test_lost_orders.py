"""Orders that were lost with the replicas' disks come back, and undo none that is given later."""

import asyncio
from contextlib import nullcontext

import pytest
from msgspec.structs import replace

from concordance.errors import ConcordanceError
from concordance.hub.config import TokenEntry
from concordance.hub.consensus.archive import Epoch
from concordance.hub.consensus.backup import back_up
from concordance.hub.ledger.callers.tokens import hash_token
from concordance.hub.ledger.keeper import Attempt
from concordance.hub.ledger.standing import StandingOrders
from concordance.hub.refusal import HubRefusal
from concordance.wire.messages import Order
from tests.epoch.builders import make_calibration, make_draft
from tests.epoch.test_orders import calibrated, lose_every_disk, refusal, require_recovery
from tests.epoch.world import simulate, story


@story()
async def test_no_order_is_lost_when_every_disk_is_rolled_back(world):
    a, *_ = await calibrated(world)
    disks = {hub: hub.copy_disk() for hub in world.hubs}
    assert await a.revoke("leaked")
    for node in world.nodes:
        world.cut(node)
    for hub in world.hubs:
        await hub.kill()
    world.given.clear()
    for hub, disk in disks.items():
        await hub.restart(disk=disk)
    await asyncio.sleep(5)
    assert await refusal(a.give({"member/mole": "leaked"}, "leaked")) == "not_saved"
    await require_recovery(world)


@story(answering=1)
async def test_an_order_comes_back_though_every_node_restarts_and_an_answering_hub_is_cut_off(
    world,
):
    a, *_ = await calibrated(world)
    a.back_up(backup := a.folder.parent / "backup.zip")
    assert await a.revoke("leaked")
    await asyncio.sleep(1)
    world.cut(*world.answering)
    for hub in world.hubs:
        await hub.kill()
    for node in world.nodes:
        node.restart(wipe=False)
    await lose_every_disk(world, backup)
    assert await a.give({"member/north": "admin"})
    await require_recovery(world)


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


@pytest.mark.parametrize("new_orders", [1, 2, 8])
def test_an_order_comes_back_when_the_only_node_that_has_it_returns(tmp_path, new_orders):
    async def main(world):
        a, *_ = await calibrated(world)
        assert await a.give({"member/north": "admin"})
        a.back_up(backup := tmp_path / "backup.zip")
        assert await a.revoke("leaked")
        await asyncio.sleep(1)
        world.cut(world.nodes[0])
        for hub in world.hubs:
            await hub.kill()
        for node in world.nodes[1:]:
            node.restart()
        world.orders.clear()  # too many nodes have lost their disks for the invariant
        await lose_every_disk(world, backup)
        for number in range(new_orders):
            assert await a.give({f"member/{number}": "admin"})
        await require_recovery(world)

    simulate(main, tmp_path)


@pytest.mark.parametrize("is_token_revoked", [False, True])
def test_a_lost_muting_that_comes_back_first_hides_no_later_order(tmp_path, is_token_revoked):
    async def main(world):
        a, *_ = await calibrated(world)
        a.back_up(backup := tmp_path / "backup.zip")
        await a.note_muting("node-1")
        await asyncio.sleep(1)
        world.cut(world.nodes[0])
        if is_token_revoked:
            assert await a.revoke("leaked")
        await asyncio.sleep(1)
        for hub in world.hubs:
            await hub.kill()
        world.cuts.clear()
        for node in world.nodes[1:]:
            world.cut(node)
        await lose_every_disk(world, backup)
        assert a.orders.of("muting") and await refusal(a.admit("leaked")) == "not_saved"
        world.heal()
        await asyncio.sleep(5)
        assert all([await hub.ask_as("admin") for hub in world.hubs])
        assert {bool(await hub.ask_as("leaked")) for hub in world.hubs} == {not is_token_revoked}

    simulate(main, tmp_path)


@pytest.mark.parametrize("next_write", ["muting", "order"])
@pytest.mark.parametrize("witness", ["nodes", "answering"])
def test_no_early_write_hides_a_lost_muting(tmp_path, witness, next_write):
    async def main(world):
        a, *_ = await calibrated(world)
        a.back_up(backup := tmp_path / "backup.zip")
        await a.note_muting("node-1")
        await asyncio.sleep(1)
        for late in getattr(world, witness):
            world.cut(late)
        for hub in world.hubs:
            await hub.kill()
        for node in world.nodes if witness == "answering" else ():
            node.restart(wipe=False)
        await lose_every_disk(world, backup)
        with pytest.raises(HubRefusal) if witness == "nodes" else nullcontext():
            if next_write == "muting":
                await a.note_muting("node-2")
            else:
                await a.give({"member/north": "admin"})
        world.heal()
        await asyncio.sleep(5)
        assert all([await hub.ask_as("admin") for hub in world.every_hub])
        assert all(hub.orders.of("muting")["node-1"] for hub in world.every_hub)

    simulate(main, tmp_path, answering=int(witness == "answering"))


@pytest.mark.parametrize("is_epoch_lost", [False, True])
def test_a_muting_after_a_restore_waits_for_the_nodes_to_show_their_epoch(tmp_path, is_epoch_lost):
    async def main(world):
        a = world.hubs[0]
        first = await a.calibrate("first")
        await asyncio.sleep(1)
        a.back_up(backup := tmp_path / "backup.zip")
        if is_epoch_lost:
            await a.calibrate("second")
        for node in world.nodes:
            world.cut(node)
        await lose_every_disk(world, backup)
        restored = (await a.epochs.newest())["default"]
        with pytest.raises(HubRefusal, match="too few nodes"):
            await a.derive(restored, promised_size=1.0)
        world.heal()
        await asyncio.sleep(5)
        assert await a.ask_as("admin") == (None if is_epoch_lost else first.record.number)
        if not is_epoch_lost:
            assert (await a.derive(restored, promised_size=1.0)).acknowledged

    simulate(main, tmp_path)


async def wipe_nodes(world):
    for hub in world.hubs:
        await hub.kill()
    await asyncio.sleep(1)
    for node in world.nodes:
        node.restart()


@story()
async def test_a_later_backup_undoes_no_removal_that_found_nothing(world):
    a, b, _ = await calibrated(world)
    a.back_up(earlier := a.folder.with_name("earlier.zip"))

    async def issue(name, text, expires_s=None):
        await a.give(lambda: a.tokens.issuing(TokenEntry(name, "ask", hash_token(text)), expires_s))

    await issue("stolen", "stolen")
    await issue("ward", "old", 1 << 40)
    await a.give({"member/north": "admin", "member/south": "admin"})
    a.back_up(later := a.folder.with_name("later.zip"))
    await wipe_nodes(world)
    await lose_every_disk(world, earlier)
    assert await refusal(a.giving.revoke_token("stolen", Attempt.new())) == "not_found"
    await a.giving.look_for("member/north")
    await issue("ward", "new")
    await b.kill()
    b.restore(later)
    b.start()
    await asyncio.sleep(5)
    for hub in world.hubs:
        texts = "stolen", "old", "new"
        assert [each for each in texts if hub.tokens.peek(f"Bearer {each}")] == ["new"]
        assert hub.orders.roster(()) == ["south"]
    await issue("stolen", "again")
    assert b.tokens.peek("Bearer again")


@story()
async def test_a_removal_is_saved_and_pinned_before_its_epoch_is_offered(world):
    a, b, c = await calibrated(world)
    offer, known, pinned = a.replication.offer, [], []

    def offering(entry):
        known.extend(StandingOrders(hub.folder).of("removed-case") for hub in (b, c))
        pinned.extend(node for node in world.nodes if node.pin.show_orders(0).mark)
        return offer(entry)

    async def change(newest):
        return newest._replace(record=replace(newest.record, deadline_ms=7))

    a.replication.offer = offering
    await a.epochs.propose(change, lambda: a.order_pins.removed_cases.note(["a case"], 99))
    assert any(known) and len(pinned) >= 3


@story()
async def test_a_calibration_that_a_muting_has_built_on_is_not_made_again(world):
    a, b, _ = await calibrated(world)
    calibration, wait, calls = make_calibration("once"), a.replication.wait_until_saved, []

    async def change(newest):
        calls.append(newest.record.number)
        return Epoch(make_draft(calibration, world.members, world.budget), calibration)

    async def outbid(entry):
        a.replication.wait_until_saved = wait
        await world.until(lambda: b.state.written == entry)
        await b.derive((await b.epochs.newest())["default"], usual_size=2.0)
        return False

    a.replication.wait_until_saved = outbid
    assert (await a.propose(change)).record.number == 3
    assert calls == [1]


@story()
async def test_a_later_backup_undoes_no_new_order_though_no_node_kept_its_orders(world):
    a, b, _ = await calibrated(world)
    a.back_up(earlier := a.folder.with_name("earlier.zip"))
    await a.give({"member/north": "admin"})
    await a.quarantine("node-1")
    await a.lift("node-1")
    a.back_up(later := a.folder.with_name("later.zip"))
    await wipe_nodes(world)
    await lose_every_disk(world, earlier)
    await a.quarantine("node-1")
    await b.kill()
    b.restore(later)
    b.start()
    await asyncio.sleep(5)
    assert all(hub.orders.quarantined == {"node-1"} for hub in world.hubs)


@pytest.mark.parametrize("hubs", [1, 3])
def test_a_backup_that_lacks_lost_orders_replaces_no_other(tmp_path, hubs):
    async def main(world):
        a, *_ = await calibrated(world)
        await a.quarantine("node-1")
        a.back_up(backup := tmp_path / "backup.zip")
        good = backup.read_bytes()
        for hub in world.hubs:
            await hub.kill()
            (hub.folder / "orders.sqlite").unlink()
        for hub in world.hubs:
            hub.start()
        await world.until(lambda: a.orders.quarantined)
        with pytest.raises(ConcordanceError, match="name a new file"):
            a.back_up(backup)
        assert backup.read_bytes() == good
        a.back_up(tmp_path / "another.zip")

    simulate(main, tmp_path, hubs=hubs)


@story(hubs=1)
async def test_nor_does_a_lone_replicas_if_no_node_remembers_the_orders(world):
    (a,) = await calibrated(world)
    await a.quarantine("node-1")
    a.back_up(backup := a.folder.with_name("backup.zip"))
    await a.kill()
    (a.folder / "orders.sqlite").unlink()
    await asyncio.sleep(1)
    for node in world.nodes:
        node.restart()
    a.start()
    a.orders.merge({"outlived/node-1/1": Order(2, "ab/2")})
    await asyncio.sleep(5)
    assert a.orders.mark
    with pytest.raises(ConcordanceError, match="name a new file"):
        a.back_up(backup)


@story(hubs=1)
async def test_a_damaged_backup_that_may_hold_lost_orders_is_kept_with_a_clear_refusal(world):
    (a,) = await calibrated(world)
    a.back_up(backup := a.folder.with_name("backup.zip"))
    data = bytearray(backup.read_bytes())
    data[data.index(b"orders.json") + len("orders.json")] = 0xFF  # no such kind of block
    backup.write_bytes(data)
    a.orders.merge({"outlived/node-1/1": Order(2, "ab/2")})
    await asyncio.sleep(5)
    with pytest.raises(ConcordanceError, match="name a new file"):
        a.back_up(backup)


@pytest.mark.parametrize(
    ("folder", "key"), [("", "quarantine/n"), ("confirmations", "confirmed/a")]
)
def test_a_backup_replaces_none_that_holds_more(tmp_path, folder, key):
    def put(path, entries):
        path.mkdir(exist_ok=True)
        (held := StandingOrders(path)).merge(entries)
        held.write(*held.unwritten())

    async def main(world):
        (a,) = await calibrated(world)
        await a.kill()
        put(a.folder, {})
        put(a.folder / folder, {key: Order(1, "x")})
        back_up(a.store, backup := tmp_path / "backup.zip")
        good = backup.read_bytes()
        (a.folder / folder / "orders.sqlite").unlink()
        put(a.folder / folder, {f"{key}-later": Order(2, "x")})
        with pytest.raises(ConcordanceError, match="name a new file"):
            back_up(a.store, backup)
        assert backup.read_bytes() == good

    simulate(main, tmp_path, hubs=1)
