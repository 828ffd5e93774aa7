"""Replicas with old, empty, damaged and failing disks, on a simulated clock."""

import asyncio
import shutil
from unittest import mock

import pytest
from msgspec.structs import replace

from concordance.hub.consensus.archive import Epoch
from concordance.hub.consensus.peers import NoMajority
from concordance.hub.refusal import HubRefusal
from tests.epoch.builders import calibration_digest, make_calibration
from tests.epoch.world import simulate, story


def damage(hub, pattern):
    paths = sorted(hub.store.folder.glob(pattern))
    assert paths
    for path in paths:
        data = bytearray(path.read_bytes())
        data[len(data) // 2] ^= 1
        path.write_bytes(data)


@story(nodes=40, budget=8, liars=8)
async def test_p3_p4_a_rolled_back_hub_and_a_lagging_one_neither_serve_nor_redo_an_epoch(world):
    a, b, c = world.hubs
    await a.calibrate("first")
    await world.agreed()
    old_disk = b.copy_disk()
    world.cut(c)
    second = await a.calibrate("second")
    assert second.acknowledged
    await b.kill()
    world.heal()
    world.cut(a)
    for node in world.nodes:
        node.restart()
    await b.restart(disk=old_disk)
    await asyncio.sleep(5)
    for hub in (b, c):
        assert hub.epoch == 1
        assert await hub.ask() is None
        with pytest.raises(NoMajority):
            await hub.calibrate("different")
    world.heal()
    assert await world.agreed() == second.record


@pytest.mark.parametrize("nodes_restart", [False, True])
def test_p4_a_hub_paused_across_an_epoch_does_not_answer_in_the_old_one(tmp_path, nodes_restart):
    async def main(world):
        a, b, c = world.hubs
        await a.calibrate("first")
        await world.agreed()
        world.cut(c)
        assert (await a.calibrate("second")).acknowledged
        world.cuts = world.pairs(a) | world.pairs(b)
        if nodes_restart:
            for node in world.nodes:
                node.restart()
        await asyncio.sleep(1)
        assert (c.epoch, await c.ask()) == (1, None)
        world.heal()
        await world.agreed()
        assert await c.ask() == 2

    simulate(main, tmp_path, nodes=40, budget=8, liars=8)


@pytest.mark.parametrize("hubs", [3, 5])
def test_p3_dead_replicas_are_replaced_in_turn_by_empty_ones_and_nothing_is_lost(tmp_path, hubs):
    async def main(world):
        saved = [await world.hubs[0].calibrate(f"round {index}") for index in range(3)]
        for hub in world.hubs:
            await hub.restart(wipe=True)
            await world.until(lambda hub=hub: hub.replication.voting)
            assert all(hub.has(each.record) for each in saved)
        assert await world.agreed() == saved[-1].record
        assert (await world.hubs[-1].calibrate("next")).record.number == 4

    simulate(main, tmp_path, hubs=hubs)


@story()
async def test_p3_a_restarted_replica_does_not_vote_while_another_is_dead(world):
    a, b, c = world.hubs
    await a.calibrate()
    await world.agreed()
    await a.kill()
    await b.restart()
    with pytest.raises(NoMajority, match="cannot reach hub-0"):
        await c.calibrate("second")
    assert await b.ask() == 1
    await a.restart(wipe=True)
    assert (await c.calibrate("second")).acknowledged


@pytest.mark.long
def test_p3_a_wiped_replica_recovers_a_20000_question_record(tmp_path):
    async def main(world):
        a, _, c = world.hubs
        saved = await a.calibrate(questions=20_000, nodes=40, candidates=50)
        assert saved.acknowledged
        await c.restart(wipe=True)
        await world.until(lambda: c.replication.voting)
        assert c.has(saved.record)
        await world.agreed()
        assert c.epochs.active == a.epochs.active

    simulate(main, tmp_path)


@story()
async def test_a_copy_goes_on_after_lost_pieces(world):
    a, _, c = world.hubs
    saved = await a.calibrate(questions=1000, nodes=40, candidates=34)
    await world.agreed()
    await c.restart(wipe=True)
    before = world.bytes_sent
    await world.until(lambda: world.bytes_sent - before > 2_000_000, poll_s=0.001)
    for hub in world.hubs[:2]:
        hub.loses_messages = True
    await asyncio.sleep(1)
    assert not c.has(saved.record)
    for hub in world.hubs[:2]:
        hub.loses_messages = False
    assert await world.agreed() == saved.record
    assert world.bytes_sent - before < 7_000_000  # one copy of 4.7 MB, not two


@pytest.mark.parametrize("pattern", ["state", "record-*", "calibration-*", "*"])
def test_p3_damaged_files_are_repaired_from_the_other_replicas(tmp_path, pattern):
    async def main(world):
        a, b, _ = world.hubs
        saved = [await a.calibrate(f"round {index}") for index in range(3)]
        await world.agreed()
        await b.kill()
        damage(b, pattern)
        b.start()
        assert await world.agreed() == saved[-1].record
        await world.until(lambda: all(b.has(each.record) for each in saved))
        assert b.store.read_state().written == a.state.written

    simulate(main, tmp_path)


@story()
async def test_damage_under_a_running_replica_is_found_by_a_read_or_by_the_scrub(world):
    a, b, c = world.hubs
    first = await a.calibrate("first")
    await a.calibrate("second")
    await world.agreed()
    for hub in (a, b):
        damage(hub, "*-*")
    assert await a.epochs.load(1) == (first.record, make_calibration("first"))
    await c.restart()
    await world.until(lambda: b.has(first.record), timeout_s=3700, poll_s=100)


@story(hubs=1)
async def test_a_lone_replica_says_which_epoch_it_lost_and_goes_on(world):
    (hub,) = world.hubs
    await hub.calibrate("first")
    await hub.kill()
    damage(hub, "*")
    hub.start()
    hub.shown_by(world.nodes[0], world.nodes[0].pin.activation)
    await asyncio.sleep(5)
    assert hub.replication.problem == "this replica has no sound copy of epoch 1"
    with pytest.raises(HubRefusal, match="no replica within reach has epoch 1"):
        await hub.epochs.load(1)
    assert (await hub.calibrate("second")).record.number == 2**32 + 1  # in a new incarnation
    assert await hub.ask() == 2**32 + 1


@pytest.mark.parametrize("labels", ["ab", "ba"])  # so that either digest is the higher
def test_p4_a_number_repeated_after_losing_every_disk_is_replaced_by_a_new_one(tmp_path, labels):
    async def main(world):
        (hub,) = world.hubs
        await hub.calibrate(labels[0])
        world.cut(hub)
        await hub.restart(wipe=True)
        world.digests.clear()  # a majority of disks is lost, so P3 no longer applies
        assert not (await hub.calibrate(labels[1])).acknowledged
        world.heal()
        assert await hub.ask() is None
        await world.until(lambda: hub.epoch == 2)
        assert await hub.ask() == 2
        assert hub.epochs.active[1] == make_calibration(labels[1])

    simulate(main, tmp_path, hubs=1)


@story()
async def test_p3_a_failing_disk_casts_no_vote(world):
    a, b, c = world.hubs
    first = await a.calibrate("first")
    await world.agreed()
    b.disk_fails = c.disk_fails = True
    with pytest.raises(NoMajority, match="cannot write"):
        await a.calibrate("second")
    with pytest.raises(HubRefusal, match="Input/output error; nothing was saved"):
        await b.calibrate("second")
    assert not b.replication.voting
    assert "Input/output error" in b.replication.problem
    assert await b.ask() == first.record.number
    b.disk_fails = False
    second = await a.calibrate("second")
    assert second.acknowledged
    assert (b.has(second.record), c.has(second.record)) == (True, False)
    c.disk_fails = False
    assert await world.agreed() == second.record


@story()
async def test_the_alert_for_a_calibration_that_could_not_be_written_ends_with_the_fault(world):
    a = world.hubs[0]
    await a.calibrate("first")
    await world.agreed()
    a.disk_fails, a.good_fsyncs = True, 2  # the promise is written, and the calibration is not
    with pytest.raises(HubRefusal, match="Input/output error"):
        await a.calibrate("second")
    await asyncio.sleep(60)
    assert not a.epochs.voting and "Input/output error" in a.replication.problem
    a.disk_fails = False
    await world.until(lambda: a.epochs.voting and a.replication.problem is None)


@story()
async def test_a_hub_with_a_full_disk_does_not_vote_though_it_has_had_nothing_to_write(world):
    a = world.hubs[0]
    await a.calibrate()
    await world.agreed()
    with mock.patch("shutil.disk_usage", return_value=mock.Mock(free=4096)):
        assert not a.epochs.voting and "the disk is full" in a.epochs.problem
        with pytest.raises(HubRefusal, match="use another hub"):
            a.epochs.require_majority()
    assert a.epochs.voting


def test_p3_no_single_failed_fsync_is_ever_counted_as_a_write(tmp_path):
    """With one hub dead, every vote is needed. One disk fails from its nth fsync onwards."""
    outcomes = []

    async def main(world):
        a, b, c = world.hubs
        await world.until(lambda: a.replication.voting and b.replication.voting)
        await c.kill()
        broken = world.hubs[index]
        broken.disk_fails, broken.good_fsyncs = True, good
        try:
            saved = await a.calibrate()
        except HubRefusal as refusal:
            outcomes.append(refusal.problem.code)
        else:
            outcomes.append("acknowledged" if saved.acknowledged else "saved")

    for index in (0, 1):
        outcomes.clear()
        for good in range(13):
            simulate(main, tmp_path / f"{index}-{good}")
        # Two fsyncs each for the promise, the calibration, the record, its entry, the activation.
        assert outcomes[:8] == ["not_saved"] * 8
        assert outcomes[8:10] == ["saved"] * 2
        assert outcomes[-1] == "acknowledged"


@story()
async def test_p4_restoring_an_old_backup_does_not_take_the_epoch_backwards(world):
    a, b, _ = world.hubs
    await a.calibrate("first")
    await world.agreed()
    await asyncio.sleep(1)
    backup = a.folder.parent / "backup.zip"
    assert (made := a.back_up(backup)) == (1, 0, 0, [])
    second = await a.calibrate("second")
    await world.agreed()
    await asyncio.sleep(1)
    await a.kill()
    assert a.restore(backup) == (made, 2)
    await b.kill()
    shutil.rmtree(b.folder)
    assert b.restore(backup) == (made, 1)
    a.start()
    b.start()
    assert await world.agreed() == second.record


@pytest.mark.parametrize("backup_is_current", [True, False])
def test_p4_after_losing_every_disk_a_backup_is_served_only_if_current(tmp_path, backup_is_current):
    async def main(world):
        a = world.hubs[0]
        await a.calibrate("first")
        await asyncio.sleep(1)
        a.back_up(tmp_path / "backup.zip")
        if not backup_is_current:
            await a.calibrate("second")
        for hub in world.hubs:
            await hub.kill()
            shutil.rmtree(hub.folder)
        a.restore(tmp_path / "backup.zip")
        for hub in world.hubs:
            hub.start()
        await asyncio.sleep(5)
        for hub in world.hubs:
            assert await hub.ask() == (1 if backup_is_current else None)
        assert (await a.epochs.newest())["default"].calibration == make_calibration("first")
        if not backup_is_current:
            with pytest.raises(HubRefusal, match="no replica within reach has epoch 2"):
                await a.propose(lambda newest: asyncio.sleep(0, Epoch(*newest)))
        assert (await a.calibrate("next")).record.number > 2

    simulate(main, tmp_path)


@story()
async def test_a_wiped_replica_that_hears_from_nodes_first_serves_once_it_has_the_record(world):
    a, _, c = world.hubs
    await a.calibrate()
    world.cut(c, world.hubs)
    await c.restart(wipe=True)
    c.shown_by(world.nodes[0], a.replication.announcement[0])
    await asyncio.sleep(0.1)
    world.heal()
    await world.until(lambda: c.epoch == 1, timeout_s=c.table_s + 0.3)


@story()
async def test_p4_no_number_is_used_again_after_a_restore_though_every_node_restarted(world):
    """The first time, the nodes lose their disks too. The second time, the clock has gone back."""
    a = world.hubs[0]
    first = await a.calibrate("first")
    await asyncio.sleep(1)
    a.back_up(backup := a.folder.parent / "backup.zip")
    for disaster in range(2):
        for label in ("second", "third"):
            lost = await a.calibrate(f"{label} {disaster}")
        for hub in world.hubs:
            await hub.kill()
            shutil.rmtree(hub.folder)
        for node in world.nodes:
            node.restart(wipe=disaster == 0)
        with mock.patch("time.time", return_value=1_800_000_000 - 60 * disaster):
            a.restore(backup)
        for hub in world.hubs:
            hub.start()
        if disaster == 0:
            assert await world.agreed() == first.record
        else:
            await world.until(lambda: a.replication.voting)
        assert a.epochs.may_have_followed(first.record)
        assert (await a.calibrate("next")).record.number > lost.record.number


@story()
async def test_a_change_is_not_made_from_an_older_epoch_while_the_newest_is_out_of_reach(world):
    a, _, c = world.hubs
    await a.calibrate("first")
    await world.agreed()
    world.cut(c, world.hubs)
    await a.derive(a.epochs.active, usual_size=2.0)
    await world.until(lambda: c.state.written.number == 2)  # from the nodes

    async def recalibrate(newest):
        calibration = make_calibration("second")
        digest = calibration_digest(calibration)
        return Epoch(replace(newest.record, calibration_digest=digest), calibration)

    calibrating = c.spawn(c.propose(recalibrate, is_calibration=True))
    await asyncio.sleep(1)
    world.heal()
    assert (await calibrating).record.usual_size == 2
