"""What a restore still brings back."""

import asyncio

import pytest

from concordance import Client
from concordance.hub.consensus.backup import restore
from concordance.wire.api import CalibrationRequest
from tests.clusters import calibrate
from tests.end_to_end.test_restoring import back_up, lose_the_disk_and_restore, operate
from tests.epoch.test_whole_backups import lose_disks
from tests.epoch.world import story


@pytest.mark.long
@pytest.mark.xfail(strict=True, reason="only the profile that removed a case remembers that")
def test_a_removed_case_stays_out_whoever_calibrates_after_a_restore(make_cluster, tmp_path):
    cluster = make_cluster(hubs=1)
    calibrate(cluster, 300)
    back_up(cluster, tmp_path)
    with Client.from_profile(cluster.profile) as client:
        removed = client.cases(1)[0].id
    operate(cluster, "cases", "remove", removed)
    lose_the_disk_and_restore(cluster, tmp_path)
    with Client.from_profile(cluster.profile) as client:
        epoch = client.calibrate(CalibrationRequest()).epoch
        assert removed not in {each.id for each in client.cases(epoch)}


@pytest.mark.xfail(strict=True, reason="a restore sees only its own disk's history")
@story()
async def test_a_restore_on_a_replica_that_missed_a_fresh_calibration_leaves_it(world):
    a, b, _ = world.hubs
    for index in range(4):
        await a.calibrate(f"old {index}")
    await asyncio.sleep(1)
    a.back_up(backup := a.folder.parent / "backup.zip")
    await lose_disks(world.hubs)
    for node in world.nodes:
        node.restart()
    for known in (world.digests, world.orders, world.acknowledged):
        known.clear()  # a majority of disks is lost, so the promises start afresh
    world.highest_seen = 0
    for hub in world.hubs:
        hub.start()
    await asyncio.sleep(5)
    await a.kill()
    fresh = await b.calibrate("new")
    restore(a.store, backup)
    a.start()
    await asyncio.sleep(10)
    assert b.epoch == fresh.record.number
