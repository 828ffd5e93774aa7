"""A grant that failed or stalled must not undo what an operator then did to stop it."""

import asyncio

import pytest

from concordance.hub.ledger.keeper import Attempt
from tests.epoch.test_orders import calibrated, converged, cut_off_as_it_writes, refusal
from tests.epoch.world import simulate, story

BAR, ISSUER = "bar/north/ada", "issuer/north"


@pytest.mark.parametrize(
    ("before", "grant", "restriction"),
    [
        ({BAR: "admin"}, {BAR: None}, {BAR: "admin"}),
        ({ISSUER: "terms"}, {ISSUER: "other terms"}, {ISSUER: None}),
    ],
)
def test_a_refused_grant_undoes_no_later_restriction_at_its_own_hub(
    tmp_path, before, grant, restriction
):
    async def main(world):
        a, b, _ = await calibrated(world)
        await a.give(before)
        cut_off_as_it_writes(world, a)
        assert await refusal(a.give(grant)) == "not_saved"
        assert await refusal(a.access.restrict(restriction, Attempt.new())) == "not_saved"
        world.heal()
        await asyncio.sleep(5)
        await converged(world)
        assert {key: b.orders.entries[key].value for key in restriction} == restriction

    simulate(main, tmp_path)


@story()
async def test_a_stalled_lift_undoes_no_later_quarantine_that_had_no_majority(world):
    a, b, _ = await calibrated(world)
    await a.quarantine("node-1")
    stalled = Attempt.new(await b.access.revision())
    await a.lift("node-1")
    world.cut(a, world.hubs)
    assert await refusal(a.quarantine("node-1")) == "not_saved"
    world.heal()
    await converged(world)
    await asyncio.sleep(1)
    assert await refusal(b.give(lambda: b.orders.lifting("node-1"), attempt=stalled)) == "conflict"
    assert b.orders.quarantined == {"node-1"}
    assert await b.lift("node-1") and not b.orders.quarantined


@story()
async def test_a_removal_that_finds_nothing_shuts_out_a_failed_or_stalled_grant(world):
    a, b, _ = await calibrated(world)
    stalled = Attempt.new(await b.access.revision())
    cut_off_as_it_writes(world, a)
    assert await refusal(a.give({ISSUER: "terms"})) == "not_saved"
    await b.access.look_for(ISSUER)
    world.heal()
    assert await refusal(b.give({ISSUER: "terms"}, attempt=stalled)) == "conflict"
    await asyncio.sleep(5)
    assert not any(hub.orders.of("issuer") for hub in world.hubs)
    assert await b.give({ISSUER: "terms"})


@story()
async def test_a_late_copy_of_a_pruning_prunes_no_more(world):
    a, _, _ = await calibrated(world)
    attempt = Attempt.new(await a.access.revision())
    for first in "12":
        await a.give({"switch/pruned-before": first}, attempt=attempt)
    assert a.orders.of("switch")["pruned-before"] == "1"
