"""Pruned calibrations stay gone, and the kept ones stay whole, on a simulated clock."""

import asyncio
import shutil
from pathlib import Path

import pytest
from msgspec.structs import replace

from concordance.epoch.codec import encode_calibration
from concordance.epoch.store import calibration_name
from concordance.hub.ledger.standing import FILE, StandingOrders
from concordance.hub.refusal import HubRefusal
from tests.epoch.builders import calibration_digest, make_calibration, make_draft
from tests.epoch.test_orders import lose_every_disk
from tests.epoch.world import simulate, story


def calibrations(hub):
    return len(list(hub.store.folder.glob("calibration-*")))


async def five_calibrations(world):
    """Each is followed by a mute, so they are used from epochs 1, 3, 5, 7 and 9."""
    a = world.hubs[0]
    for index in range(5):
        await a.calibrate(f"round {index}")
        await a.derive(a.epochs.active, usual_size=2.0)
    await world.agreed()
    await asyncio.sleep(1)
    return world.hubs


@pytest.mark.parametrize("comeback", ["restart", "wipe", "rollback", "restore"])
def test_no_replica_or_backup_brings_a_pruned_calibration_back(tmp_path, comeback):
    async def main(world):
        a, _, c = await five_calibrations(world)
        old_disk = c.copy_disk()
        c.back_up(tmp_path / "backup.zip")
        if comeback == "restart":
            await c.kill()
        await a.prune(keep=2)
        await asyncio.sleep(2)
        await c.kill()
        if comeback == "restore":
            c.restore(tmp_path / "backup.zip")
        await c.restart(comeback == "wipe", old_disk if comeback == "rollback" else None)
        await world.agreed()
        await asyncio.sleep(5)
        assert [calibrations(hub) for hub in world.hubs] == [2, 2, 2]
        assert (await c.epochs.load(7)).calibration == make_calibration("round 3")
        with pytest.raises(HubRefusal, match="epoch 6 was pruned") as refusal:
            await c.epochs.load(6)
        assert refusal.value.problem.cause == "pruned"

    simulate(main, tmp_path)


@story()
async def test_a_new_calibration_may_repeat_a_pruned_one(world):
    a, b, _ = await five_calibrations(world)
    await a.prune(keep=1)
    saved = await b.calibrate("round 0")
    await world.agreed()
    await asyncio.sleep(5)
    assert all(hub.has(saved.record) and calibrations(hub) == 2 for hub in world.hubs)


def leave_unnamed(hub):
    """As a proposer does that dies between its two writes."""
    calibration = make_calibration("never saved")
    name = calibration_name(calibration_digest(calibration))
    hub.store.write(name, encode_calibration(calibration))


@pytest.mark.parametrize("pruned_first", [False, True])
def test_a_calibration_that_no_record_names_is_pruned(tmp_path, pruned_first):
    async def main(world):
        a, _, c = await five_calibrations(world)
        if pruned_first:
            await a.prune(keep=1)
        await c.kill()
        leave_unnamed(c)
        c.start()
        await world.until(lambda: c.replication.voting)
        await a.prune(keep=1)
        await asyncio.sleep(5)
        assert [calibrations(hub) for hub in world.hubs] == [1, 1, 1]

    simulate(main, tmp_path)


@story()
async def test_a_calibration_whose_record_could_not_be_written_is_pruned(world):
    a, b, _ = await five_calibrations(world)
    await a.prune(keep=1)
    await asyncio.sleep(1)
    a.disk_fails, a.good_fsyncs = True, 4  # the promise and the calibration are written
    with pytest.raises(HubRefusal, match="Input/output error"):
        await a.calibrate("never saved")
    a.disk_fails = False
    await b.restart()
    await world.until(lambda: b.replication.voting)
    await asyncio.sleep(5)
    assert [calibrations(hub) for hub in world.hubs] == [1, 1, 1]


@story(hubs=1)
async def test_a_kept_calibration_stays_while_its_record_is_damaged(world):
    (hub,) = await five_calibrations(world)
    await hub.calibrate("last")
    await hub.prune(keep=1)
    await asyncio.sleep(1)
    await hub.kill()
    max(hub.store.folder.glob("record-*")).write_bytes(b"damaged")
    hub.start()
    await asyncio.sleep(5)
    assert calibrations(hub) == 1


@pytest.mark.parametrize("harm", ["deleted", "damaged"])
def test_a_harmed_file_leaves_no_old_calibration_unpruned(tmp_path, harm):
    async def main(world):
        (hub,) = await five_calibrations(world)
        path = hub.store.folder / calibration_name(calibration_digest(make_calibration("round 1")))
        if harm == "deleted":
            path.unlink()
        else:
            path.write_bytes(path.read_bytes()[:-1])
            await hub.restart()
            await asyncio.sleep(5)
        await hub.prune(keep=1)
        await asyncio.sleep(1)
        assert calibrations(hub) == 1

    simulate(main, tmp_path, hubs=1)


@story()
async def test_a_pruning_waits_for_a_hub_that_is_switching_epochs(world):
    a, b, _ = await five_calibrations(world)
    a.table_s = 40  # so long that the others settle the next epoch without it
    b.spawn(b.derive(b.epochs.active, usual_size=3.0))
    await asyncio.sleep(38)
    assert a.epochs.current() is None
    assert await a.epochs.first_to_keep(1) == 9


async def leave_unsaved(world, hub):
    """As a proposer does that dies before it offers its record. Returns the number."""
    calibration, parent = make_calibration("never saved"), hub.state.written.number
    draft = make_draft(calibration, world.members, world.budget)
    record = replace(draft, number=await hub.replication.reserve(""), parent=parent)
    await hub.replication.archive.write(record, calibration)
    await hub.restart()
    await world.until(lambda: all(each.has(record) for each in world.hubs))
    await world.agreed()
    return record.number


@story()
async def test_a_calibration_that_was_never_saved_is_not_among_those_kept(world):
    a, _, c = await five_calibrations(world)
    unsaved = await leave_unsaved(world, c)
    await a.calibrate("last")
    await a.prune(keep=2)
    await asyncio.sleep(5)
    for hub in world.hubs:
        assert (await hub.epochs.load(9)).calibration == make_calibration("round 4")
        with pytest.raises(HubRefusal, match="was ever saved"):
            await hub.epochs.load(unsaved)


@story()
async def test_a_backups_unsaved_calibration_does_not_stand_in_for_a_lost_one(world):
    a, _, c = await five_calibrations(world)
    await leave_unsaved(world, c)
    a.back_up(backup := a.folder.with_name("backup.zip"))
    await a.calibrate("lost")
    await lose_every_disk(world, backup)
    for hub in world.hubs:
        assert (await hub.epochs.newest())["default"].calibration == make_calibration("round 4")
        assert hub.epochs.newest_stored == 10


@story()
async def test_a_calibration_that_was_never_saved_parts_no_muting_from_its_own(world):
    a, _, c = await five_calibrations(world)
    await leave_unsaved(world, c)
    muting = (await a.derive(a.epochs.active, usual_size=3.0)).record
    assert await a.epochs.first_to_use(muting) == 9
    assert await a.epochs.first_to_keep(2) == 7
    assert [each.number async for each in a.epochs.history(muting)] == [12, *range(10, 0, -1)]


@pytest.mark.parametrize("gap_ms", [0, 5, 20, 60])
@pytest.mark.parametrize("keeps", [(1, 3), (3, 1)])
def test_a_milder_pruning_undoes_no_other(tmp_path, keeps, gap_ms):
    async def main(world):
        a, b, c = await five_calibrations(world)
        await c.kill()
        first = a.spawn(a.prune(keeps[0]))
        await asyncio.sleep(gap_ms / 1000)
        await b.prune(keeps[1])
        await first
        c.start()
        await world.agreed()
        await asyncio.sleep(5)
        assert [calibrations(hub) for hub in world.hubs] == [1, 1, 1]

    simulate(main, tmp_path)


@story(hubs=1, answering=1)
async def test_a_lost_epochs_calibration_is_pruned_from_an_answering_hub(world):
    (hub,), (extra,) = world.hubs, world.answering
    await hub.calibrate("kept")
    hub.back_up(backup := hub.folder.with_name("backup.zip"))
    await hub.calibrate("lost")
    await world.agreed()
    await hub.restart(wipe=True)
    await hub.kill()
    hub.restore(backup)
    hub.start()
    await asyncio.sleep(2)
    await hub.calibrate("kept")
    await hub.prune(keep=1)
    await asyncio.sleep(5)
    assert calibrations(extra) == 1


@story()
async def test_an_unsaved_calibration_between_two_equal_ones_is_pruned(world):
    a, _, c = await five_calibrations(world)
    await leave_unsaved(world, c)
    await a.calibrate("round 4")
    await a.prune(keep=1)
    await asyncio.sleep(5)
    assert [calibrations(hub) for hub in world.hubs] == [1, 1, 1]
    assert (await a.epochs.load(9)).calibration == make_calibration("round 4")


def test_stored_prunings_open_and_the_highest_counts(tmp_path):
    sample = Path(__file__).parents[1] / "samples" / "orders-2-prunings.sqlite"
    shutil.copy(sample, tmp_path / FILE)
    orders = StandingOrders(tmp_path)
    assert (orders.prunings["default"], orders.of("removed-hub")) == (9, {"extra-0": "removed"})
