"""Pruned calibrations stay gone, and the kept ones stay whole, on a simulated clock."""

import asyncio

import pytest

from concordance.hub.consensus.backup import restore
from concordance.hub.refusal import HubRefusal
from tests.epoch.builders import make_calibration
from tests.epoch.world import simulate, story


def calibrations(hub):
    return len(list(hub.store.folder.glob("calibration-*")))


async def five_calibrations(world):
    """Each is followed by a mute, so they are used from epochs 1, 3, 5, 7 and 9."""
    a = world.hubs[0]
    for index in range(5):
        await a.calibrate(f"round {index}")
        await a.derive(a.epochs.active, power=2)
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
            restore(c.store, tmp_path / "backup.zip")
        await c.restart(comeback == "wipe", old_disk if comeback == "rollback" else None)
        await world.agreed()
        await asyncio.sleep(5)
        assert [calibrations(hub) for hub in world.hubs] == [2, 2, 2]
        assert (await c.epochs.load(7)).calibration == make_calibration("round 3")
        with pytest.raises(HubRefusal, match="epoch 6 was pruned"):
            await c.epochs.load(6)

    simulate(main, tmp_path)


@story()
async def test_a_new_calibration_may_repeat_a_pruned_one(world):
    a, b, _ = await five_calibrations(world)
    await a.prune(keep=1)
    saved = await b.calibrate("round 0")
    await world.agreed()
    await asyncio.sleep(5)
    assert all(hub.has(saved.record) and calibrations(hub) == 2 for hub in world.hubs)
