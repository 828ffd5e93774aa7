"""With no disk left that remembers an earlier restore, the time tells their epochs apart."""

import asyncio
import shutil
from unittest import mock

from msgspec.structs import replace

from tests.epoch.world import story


@story()
async def test_no_number_is_used_again_when_every_hub_and_node_loses_its_disk_twice(world):
    a, is_new = world.hubs[0], []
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
            node.restart(wipe=True)
        with mock.patch("time.time", return_value=1_800_000_000 + 60 * disaster):
            a.restore(backup)
            for hub in world.hubs:
                hub.start()
            assert await world.agreed() == first.record
            assert a.epochs.may_have_followed(first.record)
            is_new.append((await a.calibrate("next")).record.number > lost.record.number)
    assert is_new == [True, True]


@story()
async def test_a_wrong_clock_at_one_restore_uses_up_none_of_the_next_ones_numbers(world):
    a, numbers = world.hubs[0], []
    await a.calibrate("first")
    await asyncio.sleep(1)
    a.back_up(backup := a.folder.parent / "backup.zip")
    for now_s in (1 << 32) - 1, 0:
        for hub in world.hubs:
            await hub.kill()
            shutil.rmtree(hub.folder)
        await asyncio.sleep(1)
        for node in world.nodes:  # they keep the incarnation, but show no epoch to go on from
            node.memory.pinned = replace(node.memory.pinned, activation=None)
            node.restart(wipe=False)
        with mock.patch("time.time", return_value=now_s):
            a.restore(backup)
            for hub in world.hubs:
                hub.start()
            await asyncio.sleep(5)
            numbers += [(await a.calibrate(f"{each} {now_s}")).record.number for each in "ab"]
        # The incarnation is the high part, and has a billion numbers left.
        assert (numbers[-1] + 10**9) >> 32 <= (a.orders.incarnation >> 32) - (1 << 20)
    assert numbers == sorted(set(numbers))
