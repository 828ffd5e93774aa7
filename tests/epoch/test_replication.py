"""Saving and activating epochs, and the named cases of failure, on a simulated clock."""

import pytest
from msgspec.structs import replace

from tests.epoch.world import make_calibration, simulate, story


async def derive(hub, **changes):
    record, calibration = hub.replication.newest
    return await hub.save(replace(record, parent=record.number, **changes), calibration, True)


@pytest.mark.parametrize("hubs", [1, 3, 5])
def test_p3_an_acknowledged_epoch_comes_back_after_every_hub_is_killed(tmp_path, hubs):
    async def main(world):
        await world.hubs[0].calibrate("first")
        saved = await world.hubs[-1].calibrate("second")
        assert saved.acknowledged
        assert (saved.record.number, saved.record.parent) == (2, 1)
        assert sum(hub.has(saved.record) for hub in world.hubs) >= world.majority
        for hub in world.hubs:
            await hub.kill()
        for node in world.nodes:
            node.restart()
        for hub in world.hubs:
            hub.start()
        assert await world.agreed() == saved.record
        for hub in world.hubs:
            assert hub.replication.active[1] == make_calibration("second")
            assert await hub.ask() == 2

    simulate(main, tmp_path, hubs=hubs)


@story()
async def test_with_one_hub_dead_questions_and_calibration_go_on(world):
    a, b, c = world.hubs
    await a.calibrate()
    await a.kill()
    assert (await b.calibrate("second")).acknowledged
    assert await c.ask() == 2
