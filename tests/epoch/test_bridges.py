"""Bridges in the real `Epochs`: who ends them and when, and what waits for that."""

import asyncio
from itertools import pairwise

import pytest

from concordance.epoch.bridge import MOST_BRIDGED
from concordance.hub.refusal import HubRefusal
from tests.epoch.test_simulation import LIARS, Faults
from tests.epoch.world import simulate, story

HOLD_S = 60


def now_s():
    return asyncio.get_running_loop().time()


def bridged(record):
    return [each.number for each in record.bridged]


async def bridge(world):
    await world.hubs[0].calibrate("first")
    return (await world.hubs[0].calibrate("second")).record


async def next_epoch(world, after, hub):
    await world.until(lambda: hub.epoch > after.number, 10 * HOLD_S)
    return hub.epochs.active.record


@story(bridge_s=HOLD_S, answering=1)
async def test_p6_a_change_returns_at_once_and_its_bridge_outlives_its_proposer(world):
    second, began_s = await bridge(world), now_s()
    assert bridged(second) == [1] and began_s < 5
    await world.hubs[0].kill()
    third = await next_epoch(world, second, world.answering[0])
    assert HOLD_S <= now_s() - began_s < HOLD_S + 5
    assert not third.bridged and third.calibration_digest == second.calibration_digest
    await asyncio.sleep(5 * HOLD_S)
    assert await world.agreed() == third


@story(bridge_s=HOLD_S)
async def test_p6_a_hold_begins_only_once_no_hub_can_answer_in_the_earlier_epoch(world):
    a, b, _ = world.hubs
    await a.calibrate("first")
    for node in world.nodes[:2]:
        world.cut(node)
    second = (await a.calibrate("second")).record
    await asyncio.sleep(3 * HOLD_S)
    world.heal()
    healed_s = now_s()
    assert not (await next_epoch(world, second, b)).bridged
    assert now_s() >= healed_s + HOLD_S


@story(bridge_s=HOLD_S)
async def test_p6_replicas_that_all_restart_hold_a_bridge_in_full(world):
    second = await bridge(world)
    await asyncio.sleep(HOLD_S - 5)
    for hub in world.hubs:
        await hub.restart(wipe=hub is world.hubs[2])
    restarted_s = now_s()
    assert await world.agreed() == second
    assert not (await next_epoch(world, second, world.hubs[2])).bridged
    assert now_s() >= restarted_s + HOLD_S


@story(bridge_s=HOLD_S)
async def test_p6_each_change_during_a_bridge_has_a_hold_of_its_own(world):
    a, b, _ = world.hubs
    second = await bridge(world)
    await asyncio.sleep(HOLD_S / 2)
    third, began_s = (await b.calibrate("third")).record, now_s()
    assert bridged(third) == [1, second.number]
    assert bridged(fourth := await next_epoch(world, third, a)) == [second.number]
    assert not (await next_epoch(world, fourth, a)).bridged
    assert now_s() >= began_s + HOLD_S


@story(bridge_s=HOLD_S)
async def test_a_change_that_leaves_the_rule_as_it_is_needs_no_bridge(world):
    a = world.hubs[0]
    await a.calibrate()
    assert not (await a.derive(a.epochs.active, usual_size=3.0)).record.bridged


@story(bridge_s=HOLD_S)
async def test_p6_one_change_too_many_waits_for_the_oldest_hold(world):
    a, records = world.hubs[0], []
    for label in range(MOST_BRIDGED + 2):
        assert now_s() < HOLD_S / 2
        records.append((await a.calibrate(str(label))).record)
    assert HOLD_S < now_s() < 2 * HOLD_S
    assert max(len(each.bridged) for each in records) == MOST_BRIDGED
    assert 1 not in bridged(records[-1])


@story(bridge_s=HOLD_S)
async def test_changes_that_nodes_never_take_up_leave_room_for_another(world):
    a = world.hubs[0]
    await a.calibrate("first")
    for node in world.nodes:
        world.cut(node)
    for label in range(MOST_BRIDGED + 1):
        saved = await a.calibrate(str(label))
    assert len(saved.record.bridged) == MOST_BRIDGED and 1 in bridged(saved.record)
    last = saved.record.bridged[-1]  # it keeps everything, and so stands for the one left out
    assert (last.number, set(last.changed)) == (saved.record.parent, set(world.members))


@story(bridge_s=HOLD_S)
async def test_a_pruning_waits_for_the_bridge_that_needs_an_earlier_calibration(world):
    a, b, _ = world.hubs
    second = await bridge(world)
    await a.prune(2)
    assert now_s() < HOLD_S
    await a.prune(1)
    assert not a.epochs.active.record.bridged and a.orders.prunings == {"default": second.number}
    await b.restart()
    assert not (await world.agreed()).bridged


@story(bridge_s=HOLD_S)
async def test_a_pruning_is_refused_while_such_a_bridge_cannot_end(world):
    await bridge(world)
    for hub in world.hubs[1:]:
        await hub.kill()
    with pytest.raises(HubRefusal, match="still a bridge"):
        await world.hubs[0].epochs.first_to_keep(1)


class FaultsWithinOneMembership(Faults):
    change_members = Faults.calibrate


@pytest.mark.parametrize(
    "seed", [0, *(pytest.param(s, marks=pytest.mark.long) for s in range(1, 9))]
)
def test_p6_under_faults_no_answer_lacks_the_rule_of_a_recent_one(tmp_path, seed):
    hold_s, answers = 3, []

    async def ask(hub):
        asked_s, record = now_s(), hub.epochs.active and hub.epochs.active.record
        if await hub.ask():
            answers.append((asked_s, record))

    async def endure(world):
        faults = FaultsWithinOneMembership(world)
        await world.hubs[0].calibrate("first")
        for _ in range(120):
            await faults.strike()
            await asyncio.sleep(world.random.choice([0.05, 0.3, 3]) * world.random.random())
            faults.tasks += [hub.spawn(ask(hub)) for hub in world.hubs if hub.up]
        await faults.heal(None)
        await asyncio.gather(*faults.tasks, return_exceptions=True)
        await asyncio.sleep(60)
        assert not (await world.agreed()).bridged
        numbers = {each.number for _, record in answers for each in record.bridged}
        return {number: (await world.hubs[0].epochs.load(number)).record for number in numbers}

    earlier = simulate(endure, tmp_path, seed, nodes=48, budget=8, liars=LIARS, bridge_s=hold_s)
    assert any(one.number != other.number for (_, one), (_, other) in pairwise(answers))
    for first_s, first in answers:
        for again_s, again in answers:
            if first.number < again.number and again_s < first_s + hold_s:
                served = again, *(earlier[each.number] for each in again.bridged)
                assert first.calibration_digest in [each.calibration_digest for each in served]
