"""Cases of release 0.5.0 that 0.6.0 stored as its own prove nothing, once hubs have looked back."""

import asyncio

import msgspec
import pytest

from concordance.epoch.codec import decode_calibration
from concordance.hub.consensus.archive import Epoch
from concordance.hub.epochs.older_cases import disown_older_cases
from concordance.hub.epochs.unproven import OLDER, why_unproven
from tests.epoch.builders import make_calibration, make_draft
from tests.epoch.world import simulate, story

BY_0_5_0, BY_0_6_0 = {}, {"fates": {}}


async def store(world, unasked, label, questions=3):
    """Saves a calibration of format 3, and returns its record."""
    cases = make_calibration(label, questions).cutoff
    fields = {"format_version": 3, "unasked": unasked, "texts": cases[0].asked.candidates}
    fields["cutoff"] = [(e.asked.question, (0, 1), e.asked.answer, e.replies) for e in cases]
    stored = decode_calibration(msgspec.msgpack.encode(fields))

    async def change(newest):
        return Epoch(make_draft(stored, world.members, world.budget), stored)

    return (await world.hubs[0].propose(change)).record


async def after_the_upgrade(world):
    """What each hub then says of the epoch that it serves."""
    for hub in world.hubs:
        hub.spawn(disown_older_cases(hub.epochs))
    await asyncio.sleep(30)
    return {why_unproven(*hub.epochs.active) for hub in world.hubs}


@pytest.mark.parametrize("later", [[("old", 3)], [("old", 4), ("old", 30)]], ids=["same", "added"])
def test_p1_they_claim_nothing_until_a_file_is_given_again(tmp_path, later):
    async def upgrade(world):
        await store(world, BY_0_5_0, "oldest")
        await store(world, BY_0_5_0, "old")
        for each in later:
            await store(world, BY_0_6_0, *each)
        assert not why_unproven(*world.hubs[0].epochs.active)
        assert await after_the_upgrade(world) == {OLDER}
        await world.hubs[0].prune(1)
        for hub in world.hubs:
            await hub.restart()
        assert await after_the_upgrade(world) == {OLDER}
        await world.hubs[0].calibrate("old")
        assert await after_the_upgrade(world) == {None}

    simulate(upgrade, tmp_path, 0)


@story()
async def test_cases_that_0_6_0_took_from_another_file_keep_their_epoch(world):
    await store(world, BY_0_5_0, "old")
    record = await store(world, BY_0_6_0, "new")
    assert await after_the_upgrade(world) == {None}
    assert await world.agreed() == record
