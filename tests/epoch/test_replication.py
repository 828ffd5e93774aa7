"""Saving and activating epochs while hubs race, die and are cut off, on a simulated clock."""

import asyncio
import gc

import pytest
from msgspec.structs import replace

from concordance.epoch.record import Calibration
from concordance.epoch.state import Promise, State, entry_of
from concordance.hub.consensus.peers import NoMajority
from concordance.hub.epochs.lifecycle import Superseded
from tests.epoch.builders import make_calibration
from tests.epoch.world import simulate, story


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
            assert hub.epochs.active[1] == make_calibration("second")
            assert await hub.ask() == 2

    simulate(main, tmp_path, hubs=hubs)


@story()
async def test_with_one_hub_dead_questions_and_calibration_go_on(world):
    a, b, c = world.hubs
    await a.calibrate()
    await a.kill()
    assert (await b.calibrate("second")).acknowledged
    assert await c.ask() == 2


@story()
async def test_with_two_hubs_dead_the_last_answers_even_after_its_own_restart(world):
    a, b, c = world.hubs
    await a.calibrate()
    await world.agreed()
    await a.kill()
    await b.kill()
    assert await c.ask() == 1
    await c.restart()
    await asyncio.sleep(1)
    assert not c.replication.voting
    assert c.replication.problem == "recovering: waiting to hear from hub-0, hub-1"
    assert await c.ask() == 1


@story(nodes=40, budget=8)
async def test_one_hub_answers_through_23_node_restarts_and_not_24(world):
    a, b, c = world.hubs
    await a.calibrate()
    await world.agreed()
    await asyncio.sleep(1)
    await a.kill()
    await b.kill()
    for node in world.nodes[:23]:
        node.restart()
    assert await c.ask() == 1
    world.nodes[23].restart()
    assert await c.ask() is None


@story()
async def test_a_cut_off_hub_fails_clearly_and_changes_nothing(world):
    a, b, _ = world.hubs
    first = await a.calibrate()
    world.cut(a, world.hubs[1:])
    for _ in range(3):
        began_s = asyncio.get_running_loop().time()
        with pytest.raises(NoMajority, match=r"cannot reach hub-1, hub-2.*nothing was saved"):
            await a.calibrate("alone")
        assert asyncio.get_running_loop().time() - began_s < 11
    world.heal()
    await asyncio.sleep(20)
    assert await world.agreed() == first.record
    assert (await b.calibrate("next")).record.number == 3  # the three tries used one number


@story()
async def test_a_write_that_was_outbid_is_not_said_to_have_saved_nothing(world):
    a, *_ = world.hubs
    await a.calibrate()
    await world.agreed()
    offer = a.replication.offer

    def offer_and_be_outbid(entry):
        is_offered = offer(entry)
        a.replication._replica.restore(State(Promise(entry.number + 1)))
        world.cut(a, world.hubs)
        return is_offered

    a.replication.offer = offer_and_be_outbid
    with pytest.raises(NoMajority, match="epoch 2 is not saved, but may still take effect"):
        await a.calibrate("outbid")
    del a.replication.offer
    world.heal()
    assert (await world.agreed()).number > 2
    assert a.epochs.active.calibration == make_calibration("outbid")


@pytest.mark.parametrize("seed", range(10))
def test_p3_racing_hubs_end_in_one_agreed_epoch(tmp_path, seed):
    async def main(world):
        saved = await asyncio.gather(*(hub.calibrate(hub.name) for hub in world.hubs))
        records = sorted((each.record for each in saved), key=lambda record: record.number)
        assert len({record.number for record in records}) == 3
        assert all(each.acknowledged for each in saved)
        assert await world.agreed() == records[-1]

    simulate(main, tmp_path, seed)


@pytest.mark.parametrize("seed", range(10))
def test_of_two_racing_mutes_only_one_takes_effect(tmp_path, seed):
    async def main(world):
        a, b, _ = world.hubs
        await a.calibrate()
        await world.agreed()
        outcomes = await asyncio.gather(
            *(hub.derive(hub.epochs.active, usual_size=size) for hub, size in ((a, 2.0), (b, 4.0))),
            return_exceptions=True,
        )
        winners = [each.record for each in outcomes if not isinstance(each, Superseded)]
        assert len(winners) <= 1
        final = await world.agreed()
        assert final.usual_size in (2, 4)
        assert winners in ([], [final])

    simulate(main, tmp_path, seed)


@story()
async def test_a_mute_never_undoes_a_newer_calibration(world):
    a, b, _ = world.hubs
    await a.calibrate("first")
    first = a.epochs.active
    second = await b.calibrate("second")
    with pytest.raises(Superseded, match="epoch 1 is no longer the newest"):
        await a.derive(first)
    assert await world.agreed() == second.record


def test_p3_p4_a_proposer_may_die_at_any_moment(tmp_path):
    """Kill it after 0, 1, 2 ... ms. The two others end on one epoch, and can save the next."""
    outcomes = set()

    async def main(world):
        a, b, c = world.hubs
        for hub in world.hubs:
            hub.table_s = 0.005
        await a.calibrate("first")
        await world.agreed()
        saving = a.spawn(a.calibrate("second"))
        await asyncio.sleep(after_ms / 1000)
        reached = a.state
        await a.kill()
        await asyncio.sleep(3)
        final = await world.agreed()
        assert await b.ask() == await c.ask() == final.number >= world.highest_seen
        steps = (
            reached.promise,
            reached.written,
            entry_of(reached.stored),
            entry_of(reached.settled),
        )
        outcomes.add((sum(step.number == 2 for step in steps), final.number, saving.cancelled()))
        assert (await b.calibrate("third")).acknowledged
        a.start()
        assert (await world.agreed()).number > final.number

    for after_ms in range(0, 150, 3):
        simulate(main, tmp_path / str(after_ms))
    # It died having reserved, written, activated, settled and acknowledged.
    assert {steps for steps, _, _ in outcomes} >= {1, 2, 3, 4}
    assert {(1, 1, True), (2, 2, True), (4, 2, False)} <= outcomes


@story()
async def test_a_record_that_was_outbid_by_a_hub_that_then_died_is_finished(world):
    a, b, c = world.hubs
    await a.calibrate("first")
    await world.agreed()
    a.spawn(a.calibrate("second"))
    await world.until(lambda: a.replication._replica.reserved, poll_s=0.0001)
    world.cut(a)
    await world.until(lambda: a.store.read_state().written.number == 2)
    await a.kill()
    b.spawn(b.calibrate("third"))
    await world.until(lambda: c.state.promise.number == 3, poll_s=0.0001)
    await b.kill()
    a.start()
    b.start()
    world.heal()
    await world.until(lambda: a.epoch > 1)
    assert (await world.agreed()).number > 3
    assert c.epochs.active[1] == make_calibration("second")


@story()
async def test_an_epoch_that_too_few_nodes_pinned_is_only_saved(world):
    for node in world.nodes[:2]:
        world.cut(node, world.hubs)
    saved = await world.hubs[0].calibrate()
    assert not saved.acknowledged
    world.heal()
    assert await world.agreed() == saved.record
    await world.until(lambda: all(node.pin.confirmed for node in world.nodes), 1)  # new links
    assert await world.hubs[1].ask() == 1


@story()
async def test_activation_waits_for_the_others_tables_but_not_for_ever(world):
    a, b, c = world.hubs
    b.table_s, c.table_s = 5, 1000
    await a.calibrate()
    assert (b.epoch, c.epoch) == (1, 0)
    assert 15 < asyncio.get_running_loop().time() < 17


@story()
async def test_a_table_that_cannot_be_built_leaves_the_last_epoch_in_service(world):
    a = world.hubs[0]
    await a.calibrate()

    async def fail(record, calibration):
        raise MemoryError

    for hub in world.hubs:
        hub.prepare = fail
    assert not (await a.calibrate("second")).acknowledged
    assert await a.ask() == 1
    for hub in world.hubs:
        del hub.prepare
    assert (await world.agreed()).number == 2


@story()
async def test_a_mute_shares_its_parents_calibration_and_sends_none_of_it(world):
    a, b, _ = world.hubs
    await a.calibrate(questions=2000, nodes=40)
    await world.agreed()
    shared, before = b.epochs.active[1], world.bytes_sent
    await a.derive(a.epochs.active, usual_size=2.0)
    await world.agreed()
    assert b.epochs.active[1] is shared
    assert world.bytes_sent - before < before / 10


@story()
async def test_fifty_epochs_leave_one_calibration_in_each_hubs_memory(world):
    def count():
        gc.collect()
        return sum(isinstance(each, Calibration) for each in gc.get_objects())

    before = count()
    for index in range(50):
        await world.hubs[index % 3].calibrate(f"round {index}")
    await world.agreed()
    await asyncio.sleep(3)
    assert count() - before <= 3
    for number in (1, 25, 50):
        _, calibration = await world.hubs[0].epochs.load(number)
        assert calibration == make_calibration(f"round {number - 1}")


@story()
async def test_a_message_that_cannot_be_read_is_dropped(world):
    a = world.hubs[0]
    for payload in (b"", b"\xc1", b"\x81\xa4type\xa4pull"):
        a.peers.epoch_messages.put_nowait(("hub-1", payload))
    assert (await a.calibrate()).acknowledged


@story()
async def test_an_epoch_that_is_being_prepared_keeps_its_drift_check_through_a_switch(world):
    """Epoch 3 is being built when epoch 2 replaces 1. It may share epoch 1's calibration."""
    a, b, c = world.hubs
    await a.calibrate("old")
    await world.agreed()
    world.budget = 0  # so that epoch 2 is served only once the nodes are back
    for node in world.nodes:
        world.cut(node, world.hubs)
    await a.calibrate("new")
    a.table_s = b.table_s = c.table_s = 5
    a.spawn(a.calibrate("old"))
    await asyncio.sleep(1)
    world.heal()
    await world.until(lambda: b.epoch == 2)
    assert {record.number for record in b.checked} == {2, 3}
    await world.until(lambda: b.epoch == 3)
    assert {record.number for record in b.checked} == {3}


@pytest.mark.parametrize("seed", range(5))
def test_racing_changes_all_take_effect(tmp_path, seed):
    def adding(step):
        async def change(newest):
            if newest.record.rank & step:
                return newest
            return newest._replace(record=replace(newest.record, rank=newest.record.rank | step))

        return change

    async def main(world):
        await world.hubs[0].calibrate()
        await world.agreed()
        racers = (hub.propose(adding(2 << at)) for at, hub in enumerate(world.hubs * 2))
        assert all(outcome.acknowledged for outcome in await asyncio.gather(*racers))
        assert (await world.agreed()).rank == 0b1111111

    simulate(main, tmp_path, seed)
