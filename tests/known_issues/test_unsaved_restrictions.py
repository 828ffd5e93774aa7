"""A restriction that has no majority, against a refused grant that only another hub holds."""

import asyncio

import pytest

from concordance.hub.ledger.keeper import Attempt
from tests.epoch.test_orders import calibrated, converged, cut_off_as_it_writes, refusal
from tests.epoch.world import story

BAR = "bar/north/ada"


class Undone(AssertionError):
    """Tells the bug from a failure to set the hubs up."""


@pytest.mark.xfail(strict=True, raises=Undone, reason="the lift's entry has the higher version")
@story()
async def test_a_refused_lift_undoes_no_later_bar_at_another_hub(world):
    a, b, c = await calibrated(world)
    await a.give({BAR: "admin"})
    cut_off_as_it_writes(world, a)
    assert await refusal(a.give({BAR: None})) == "not_saved"
    world.cut(b, [c])
    assert await refusal(b.access.restrict({BAR: "admin"}, Attempt.new())) == "not_saved"
    world.heal()
    await asyncio.sleep(5)
    await converged(world)
    if b.orders.entries[BAR].value is None:
        raise Undone
