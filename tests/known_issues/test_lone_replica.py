"""What the last replica can't do without the others."""

import asyncio

import pytest

from tests.epoch.test_new_members import left_alone_in_a_change
from tests.epoch.world import story


class Refused(AssertionError):
    """Tells the bug from a failure to set the hubs up."""


@pytest.mark.xfail(strict=True, raises=Refused, reason="they may have forgotten an order")
@story(nodes=8)
async def test_a_lone_replica_answers_in_a_change_whose_previous_members_restart(world):
    lone = await left_alone_in_a_change(world)
    world.heal()
    for node in world.nodes[:2]:
        node.restart()
    await asyncio.sleep(10)
    if await lone.ask_as("admin") is None:
        raise Refused(lone.epochs.problem)
