"""After a restore, a removal counts only while a node's list or a profile can name the case."""

import asyncio
from contextlib import suppress

import pytest

from concordance.cli import removed_cases
from concordance.hub.cases import removals
from concordance.hub.nodes.drift import DriftCheck, replay_key
from concordance.hub.orders.removed_cases import RemovedCases
from concordance.hub.orders.standing import StandingOrders
from concordance.wire.api import CalibrationRequest, LabelledQuestion
from concordance.wire.catalogue import Condition
from concordance.wire.messages import OrdersPin
from tests.hub.benches import NAMES, make_bench, until
from tests.hub.test_drift import faithful, make_epoch
from tests.hub.test_removals import restored_client
from tests.hub.test_stored_cases import after, cases_in

STAMP = 1 << 50


class Returned(AssertionError):
    """Tells each bug from a failure of its test's premises."""


@pytest.mark.xfail(strict=True, raises=Returned, reason="replays wait only for that node's list")
def test_a_node_that_missed_a_removal_is_not_replayed_the_case_before_a_witness_links(tmp_path):
    async def run():
        bench, (record, calibration) = make_bench(tmp_path), make_epoch(1, "first")
        kept, *gone = (each.asked.question for each in calibration.cutoff)
        lost = RemovedCases(StandingOrders(tmp_path), b"secret")
        lost.note(gone, STAMP)
        node = bench.connect("a", faithful)
        replays = DriftCheck(bench.links, bench.fanout)
        running = asyncio.create_task(replays.run())
        including = asyncio.create_task(replays.include(record, calibration))
        with suppress(TimeoutError):
            await asyncio.wait_for(until(lambda: node.asked), 10)
        for name in NAMES[1:]:
            witness = bench.connect(name)
            bench.pins.forget(name)
            bench.links.received(witness, [OrdersPin(b"", 1, 1, True, lost.sealed)])
        await until(lambda: bench.links.absence("a", "fingerprint", replay_key(record)) is None)
        including.cancel()
        running.cancel()
        assert bench.pins.removed_cases.among(gone, 1) == set(gone)
        if set(node.asked) - {kept}:
            raise Returned

    asyncio.run(run())


@pytest.mark.xfail(strict=True, raises=Returned, reason="the list holds the last 2,046")
def test_the_nodes_list_brings_every_removal_to_a_restored_hub(tmp_path):
    lost, restored = (RemovedCases(StandingOrders(tmp_path), b"secret") for _ in range(2))
    later = {f"case {number}" for number in range(2046)}
    lost.note(["first"], STAMP)
    lost.note(later, STAMP + 1)
    restored.take(lost.sealed)
    assert restored.among(later, 1) == later
    if not restored.among(["first"], 1):
        raise Returned


@pytest.mark.xfail(strict=True, raises=Returned, reason="a profile knows no earlier names")
def test_a_profile_alone_keeps_out_a_shared_case_whose_answer_was_reworded(tmp_path):
    backup = after(
        None,
        questions=[LabelledQuestion("pain", each) for each in ("dropsy", "flu")],
        catalogue=[Condition("dropsy"), Condition("flu")],
    )
    edition = [Condition("oedema"), Condition("flu")]
    reworded = after(backup, catalogue=edition, successors={"dropsy": "oedema"}, no_splits=True)
    (was,) = (each.id for each in cases_in(backup) if each.case.answer == "dropsy")
    (now,) = (each.id for each in cases_in(reworded) if each.case.answer == "oedema")

    on_nodes = RemovedCases(StandingOrders(tmp_path), b"secret")
    on_nodes.note(removals.names_to_note(reworded, [now]), STAMP)
    assert removals.brought_back(backup, 1, on_nodes) == {was}

    profile, request = tmp_path / "client.toml", CalibrationRequest(remove=[now])
    with removed_cases.noting(restored_client(backup, reworded), profile, request) as keys:
        removed_cases.remember(profile, request, keys, 3)
    left_out = removed_cases.brought_back(restored_client(backup), profile)
    assert set(left_out) <= {was}
    if not left_out:
        raise Returned
