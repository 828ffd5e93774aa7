"""A grant that failed or stalled must not undo what an operator then did to stop it."""

import asyncio

import pytest

from concordance.hub.ledger.keeper import Attempt
from tests.epoch.test_orders import calibrated, converged, cut_off_as_it_writes, refusal
from tests.epoch.world import simulate, story

BAR, ISSUER = "bar/north/ada", "issuer/north"
TERMS, OTHER_TERMS = (f'{{"url": "https://north.example", "audience": "{e}"}}' for e in "ab")


KINDS = pytest.mark.parametrize(
    ("key", "before", "grant", "restriction"),
    [
        (BAR, "admin", None, "admin"),
        (ISSUER, TERMS, OTHER_TERMS, None),
        ("quarantine/node-1", "admin", None, "admin"),
        ("token/ward", None, '{"name": "ward", "role": "ask", "sha256": "%s"}' % ("0" * 64), None),
    ],
    ids=["bar", "issuer", "quarantine", "token"],
)


async def in_force(world, key):
    """Once the network has healed."""
    world.heal()
    await asyncio.sleep(5)
    await converged(world)
    (value,) = {hub.orders.value_of(key) for hub in world.hubs}
    return value


@KINDS
@pytest.mark.parametrize("taker", [0, 1], ids=["its own hub", "another"])
def test_a_refused_grant_undoes_no_later_restriction(
    tmp_path, taker, key, before, grant, restriction
):
    async def main(world):
        a, b, c = hubs = await calibrated(world)
        await a.give({key: before})
        cut_off_as_it_writes(world, a)
        assert await refusal(a.give({key: grant})) == "not_saved"
        world.cut(b, [c])
        assert await refusal(hubs[taker].give({key: restriction}, at_once=True)) == "not_saved"
        assert await in_force(world, key) == restriction
        assert await c.give({key: grant})
        assert await in_force(world, key) == grant

    simulate(main, tmp_path)


@KINDS
@pytest.mark.parametrize("lands", ["in the partition", "after it"])
@pytest.mark.parametrize("is_witnessed", [False, True])
def test_a_stalled_grant_undoes_no_later_restriction_at_a_hub_that_missed_orders(
    tmp_path, is_witnessed, lands, key, before, grant, restriction
):
    async def main(world):
        a, b, c = await calibrated(world)
        world.cut(c, world.hubs)
        for node in () if is_witnessed else world.nodes:
            world.cut(node, [a, b])
        await a.give({key: before})
        stalled = Attempt.new(await a.giving.revision())
        assert stalled.revision % 2 == is_witnessed
        if is_witnessed:  # the nodes stop c until it has caught up
            await in_force(world, key)
            world.cut(c, world.hubs)
        assert await refusal(c.give({key: restriction}, at_once=True)) == "not_saved"
        if lands == "after it":
            await in_force(world, key)
            assert await refusal(a.give({key: grant}, attempt=stalled)) == "conflict"
        else:
            await a.give({key: grant}, attempt=stalled)
        assert await in_force(world, key) == restriction
        await b.giving.revision()
        assert await in_force(world, key) == restriction and not c.orders.holds.open

    simulate(main, tmp_path)


@story()
async def test_a_stalled_lift_undoes_no_later_quarantine_that_had_no_majority(world):
    a, b, _ = await calibrated(world)
    await a.quarantine("node-1")
    stalled = Attempt.new(await b.giving.revision())
    await a.lift("node-1")
    world.cut(a, world.hubs)
    assert await refusal(a.quarantine("node-1")) == "not_saved"
    world.heal()
    await converged(world)
    await asyncio.sleep(1)
    assert await refusal(b.lift("node-1", stalled)) == "conflict"
    assert b.orders.quarantined == {"node-1"}
    assert await b.lift("node-1") and not b.orders.quarantined


@story()
async def test_a_removal_that_finds_nothing_shuts_out_a_failed_or_stalled_grant(world):
    a, b, _ = await calibrated(world)
    stalled = Attempt.new(await b.giving.revision())
    cut_off_as_it_writes(world, a)
    assert await refusal(a.give({ISSUER: TERMS})) == "not_saved"
    await b.giving.look_for(ISSUER)
    world.heal()
    assert await refusal(b.give({ISSUER: TERMS}, attempt=stalled)) == "conflict"
    await asyncio.sleep(5)
    assert not any(hub.orders.of("issuer") for hub in world.hubs)
    assert await b.give({ISSUER: TERMS})


@story()
async def test_a_late_copy_of_a_pruning_prunes_no_more(world):
    a, _, _ = await calibrated(world)
    attempt = Attempt.new(await a.giving.revision())
    for first in "12":
        await a.give({"switch/pruned-before": first}, attempt=attempt)
    assert a.orders.of("switch")["pruned-before"] == "1"
