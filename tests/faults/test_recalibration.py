"""New epochs under load: plain ones, racing ones, a cut-off hub's, and ones with nodes down."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from concordance.lab.chaos.history import Fault
from concordance.lab.chaos.rig import two_way
from concordance.lab.chaos.sightings import client_of
from concordance.wire.api import CalibrationRequest
from tests.clusters import eventually
from tests.faults.scorers import FACTORY, is_delaying, script
from tests.faults.trials import (
    FORTY,
    LIBRARY,
    ask,
    load,
    lost_no_node,
    more_calls,
    new_epoch,
    recovers,
    request,
)

pytestmark = pytest.mark.long


def digests(rig):
    return {rig.cluster.status(hub).epoch.digest for hub in rig.cluster.hubs}


@pytest.mark.parametrize("cap", [1, None])
@pytest.mark.parametrize("nodes", [7, FORTY])
def test_p4_recalibration_under_load_fails_no_question_and_mixes_no_epochs(
    make_bridged_rig, nodes, cap
):
    rig = make_bridged_rig(nodes)
    epochs = [new_epoch(rig, cap=cap)]
    with load(rig, 150):
        for draw, hub in enumerate(rig.cluster.hubs, 1):
            more_calls(rig, 50)
            epochs.append(new_epoch(rig, hub, draw, cap=cap))
        more_calls(rig, 50)
    calls = rig.history.calls
    assert {call.code for call in calls} == {"answered"}  # plain HTTP too, with no retry
    lost_no_node(rig, cap)
    assert sorted({call.answer.epoch for call in calls}) == epochs


def test_p6_a_question_that_liars_hold_up_is_answered_in_the_epoch_that_they_saw(make_bridged_rig):
    rig = make_bridged_rig(scorer=FACTORY, deadline_ms=30_000)
    cluster, first = rig.cluster, new_epoch(rig, cap=1)
    for name in (liars := cluster.nodes[:2]):
        script(cluster, name, delay_s=60, tells=True, only=[rig.history.questions[0].question])
    with ThreadPoolExecutor(1) as thread, client_of(cluster, "hub-0") as client:
        answer = thread.submit(ask, rig)
        eventually(lambda: all(is_delaying(cluster, name) for name in liars))
        client.mute(cluster.nodes[-1])
        cluster.kill(*liars)
        assert answer.result().epoch == first < ask(rig).epoch


def test_p6_liars_gain_nothing_by_having_an_answer_overtaken_so_that_it_is_asked_again(
    make_bridged_rig,
):
    rig = make_bridged_rig(scorer=FACTORY, deadline_ms=30_000)
    cluster, first = rig.cluster, new_epoch(rig, cap=1)
    held = rig.history.questions[0]
    cluster.stop(cluster.nodes[2])  # so that the hub must wait for the liars
    for name in (liars := cluster.nodes[:2]):
        script(cluster, name, delay_s=6, tells=True, only=[held.question])
    with ThreadPoolExecutor(1) as thread, client_of(cluster, "hub-0") as client:
        overtaken = thread.submit(ask, rig)
        eventually(lambda: all(is_delaying(cluster, name) for name in liars))
        client.mute(cluster.nodes[2])
        assert ask(rig, "hub-1", 1).epoch > first == overtaken.result().epoch
    for name in liars:
        script(cluster, name)
    for hub in cluster.hubs[:2]:
        again = ask(rig, hub)
        assert again.epoch > first
        assert all(again.holds(each.text) for each in overtaken.result().answers)


@pytest.mark.parametrize("hubs", [3, 5])
def test_p3_racing_hubs_end_in_one_agreed_epoch(make_rig, hubs):
    rig = make_rig(hubs=hubs)
    new_epoch(rig)
    requests = [request(rig, draw) for draw in range(1, hubs + 1)]
    with load(rig), ThreadPoolExecutor(hubs) as threads:
        for _ in range(3):
            results = list(threads.map(rig.calibrate, rig.cluster.hubs, requests))
            assert {each.outcome for each in results} <= {"acknowledged", "saved", "not_saved"}
            newest = max(each.epoch for each in results if each.outcome == "acknowledged")
            recovers(rig)
            assert len(digests(rig)) == 1
            assert ask(rig).epoch >= newest
            # A hub that is outbid saves its scores twice and reports one epoch. In a new order,
            # the other can't be taken for a return to the scores of an earlier round.
            for each in requests:
                each.questions.append(each.questions.pop(0))
    assert all(call.answer for call in rig.history.calls if call.caller in LIBRARY)


@pytest.mark.parametrize("with_file", [False, True])
@pytest.mark.parametrize(
    "change",
    [
        {"add": True},
        {"budget": 1},
        {"cap": 0.1},
        {"deadline_ms": 1_234},
    ],
    ids=str,
)
def test_a_slow_calibration_keeps_what_another_hub_acknowledged(
    make_bridged_rig, change, with_file
):
    """A busy machine can hold both to one pace. The slow one must end last, so it then slows."""
    assert any(
        slow_one_ends_last(make_bridged_rig(), change, with_file, rate) for rate in (60, 20, 5)
    )


def slow_one_ends_last(rig, change, with_file, rate_per_s):
    """Races two calibrations, and checks that the change is kept, whichever ends last."""
    new_epoch(rig)
    slow = request(rig) if with_file else CalibrationRequest()
    slow.rate_per_s = rate_per_s
    added = request(rig, 2, 200).questions if "add" in change else None
    with ThreadPoolExecutor(1) as thread:
        slower = thread.submit(rig.calibrate, "hub-0", slow)
        eventually(lambda: rig.cluster.status("hub-0").calibrating)
        quicker = rig.calibrate("hub-1", CalibrationRequest(added, **change))
        acknowledged = rig.cluster.status("hub-1").epoch
        assert slower.result().epoch != quicker.epoch <= acknowledged.number
    ended_last = slower.result().epoch > quicker.epoch
    last = rig.cluster.status("hub-0" if ended_last else "hub-1").epoch
    assert last.questions == (500 if added else 300)
    for setting in change.keys() - {"add"}:
        assert (
            getattr(last, setting)
            == getattr(acknowledged, setting)
            == pytest.approx(change[setting], rel=0.01)
        )
    return ended_last and quicker.epoch == acknowledged.number


@pytest.mark.parametrize("cut_while_scoring", [False, True])
def test_p3_a_hub_cut_off_from_the_others_saves_nothing_alone(make_bridged_rig, cut_while_scoring):
    rig = make_bridged_rig()
    first = new_epoch(rig)
    slow = request(rig, 1)
    slow.rate_per_s = 100
    with load(rig), ThreadPoolExecutor(1) as thread:
        if cut_while_scoring:
            alone = thread.submit(rig.calibrate, "hub-0", slow)
            eventually(lambda: rig.cluster.status("hub-0").calibrating)
        with rig.during(Fault("partition", cuts=two_way(["hub-0"], rig.cluster.hubs))):
            if not cut_while_scoring:
                alone = thread.submit(rig.calibrate, "hub-0", slow)
            assert alone.result().outcome == "not_saved"
            assert "cannot reach hub-1, hub-2" in alone.result().detail
            calls = more_calls(rig, 30)
            # It still answers, since the nodes keep the second copy of its audit record.
            assert {call.code for call in calls if call.hub == "hub-0"} == {"answered"}
            assert {call.answer.epoch for call in calls} == {first}
            second = new_epoch(rig, "hub-1", 2)
            calls = more_calls(rig, 30)
            assert {call.code for call in calls if call.caller in LIBRARY} == {"answered"}
            assert all(call.answer.epoch >= second for call in calls if call.answer)
        recovers(rig)
        assert len(digests(rig)) == 1
        assert ask(rig).epoch >= second


@pytest.mark.parametrize("after_s", [0, 0.005, 0.01, 0.02, 0.05, 0.1])
def test_p3_a_hub_that_dies_while_saving_leaves_one_agreed_epoch(make_bridged_rig, after_s):
    """The simulation kills a proposer at each step. This checks that real ones end the same."""
    rig = make_bridged_rig()
    new_epoch(rig)
    state = rig.cluster.processes["hub-0"].data_dir / "epochs" / "state"
    with load(rig), ThreadPoolExecutor(1) as thread:
        before = state.read_bytes()
        dying = thread.submit(rig.calibrate, "hub-0", request(rig, 1))
        while state.read_bytes() == before and not dying.done():
            time.sleep(0.0005)
        time.sleep(after_s)
        with rig.during(Fault("kill", ("hub-0",))):
            assert dying.result().outcome in ("acknowledged", "unreachable")
            last = new_epoch(rig, "hub-1", 2)
        recovers(rig)
        assert len(digests(rig)) == 1
        assert ask(rig).epoch >= last
    assert all(call.answer for call in rig.history.calls if call.caller in LIBRARY)


@pytest.mark.large
def test_p2_calibration_finishes_with_eight_nodes_down_and_fails_with_nine(make_rig):
    rig = make_rig(40)
    nodes = rig.cluster.nodes
    rig.enlist(nodes[:2], "stall")
    rig.enlist(nodes[2:4], "garbage")
    rig.cluster.kill(*nodes[4:6])
    rig.cluster.pause(*nodes[6:8])
    new_epoch(rig)  # whose cases can't pay to mute the six that were reached
    answer = ask(rig)
    assert answer.muted == nodes[4:6] and set(nodes[:8]) <= {*answer.muted, *answer.missing}
    epoch = new_epoch(rig, count=700)
    assert set(nodes[:8]) <= set(ask(rig).muted)

    rig.cluster.restart(nodes[8], lie="stall")
    failed = rig.calibrate("hub-0", request(rig, 1))
    assert failed.outcome == "too_many_missing"
    assert all(name in failed.detail for name in nodes[:9])
    assert {rig.cluster.status(hub).epoch.number for hub in rig.cluster.hubs} == {epoch}
