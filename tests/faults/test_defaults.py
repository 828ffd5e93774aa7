"""The faults of P1 to P5 with production's settings, which the other fault tests change.

Hubs mute and score nodes again by themselves, within the default deadline and privacy floor. So
epochs come at any time, and a busy machine makes honest nodes late. Neither may break a promise,
and nothing here depends on speed: the checker judges every answer, and service must come back.
"""

import random
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial

import pytest

from concordance.lab.chaos.history import Fault
from concordance.lab.chaos.rig import Rig, two_way
from concordance.lab.cluster.layout import Recipe
from concordance.lab.synth.workload import write_workload
from concordance.node.config import DEFAULT_MIN_PATIENTS
from concordance.wire.api import CalibrationRequest
from tests.clusters import eventually, labelled
from tests.faults.conftest import no_tracebacks
from tests.faults.test_stale_hubs import linked_to_all_nodes, nodes_give_up_on, restart_nodes
from tests.faults.trials import isolate, load, more_calls, recovers

pytestmark = pytest.mark.long

A, B, C = "hub-0", "hub-1", "hub-2"
CASES, RATE_PER_S = 500, 30


@pytest.fixture
def rig(tmp_path):
    """With enough patients to pass the privacy floor."""
    write_workload(tmp_path / "workload", hospitals=10, documents=1200, seed=0, plain=True)
    recipe = Recipe(tmp_path / "workload", min_patients=DEFAULT_MIN_PATIENTS)
    with Rig(tmp_path / "rig", recipe) as made:
        made.history.questions = labelled(made.cluster)
        made.cluster.up()
        yield made
        no_tracebacks(made.cluster)


def try_to_calibrate(rig, hub):
    """On other cases each time, so that no try's scores can be taken for an earlier one's."""
    common = [each for each in labelled(rig.cluster, "calibration") if each.group == "common"]
    dice = random.Random(f"{hub} {len(rig.history.calibrations)}")
    return rig.calibrate(hub, CalibrationRequest(dice.sample(common, CASES)))


def calibrated(rig, hub=A):
    """A hub may be busy with a calibration of its own, or find nodes late."""
    eventually(lambda: try_to_calibrate(rig, hub).outcome == "acknowledged", limit_s=300)
    return rig.history.calibrations[-1].epoch


@contextmanager
def judged(rig, lie):
    """The whole budget lies. Every replica must recompute some sets, for P5."""
    rig.enlist(rig.cluster.nodes[:2], lie)
    calibrated(rig)
    with load(rig, RATE_PER_S):
        answers(rig)
        yield rig.cluster.nodes[2:]
        recovers(rig)
        eventually(lambda: any(each.trace for _, each in rig.history.answers()), limit_s=120)
    assert {each.hub for each in rig.history.recomputed} == {A, B, C}


def answers(rig, count=50):
    """Waits for this many more."""
    first = len(rig.history.calls)
    eventually(lambda: sum(bool(c.answer) for c in rig.history.calls[first:]) >= count, limit_s=300)
    return [call.answer for call in rig.history.calls[first:] if call.answer]


@pytest.mark.parametrize("lie", ["hide", "flood"])
def test_p1_sets_cover_while_hubs_leave_a_node_out_and_take_it_back_by_themselves(rig, lie):
    with judged(rig, lie) as (away, paused, *_):
        with rig.during(Fault("pause", (paused,))):
            answers(rig, 100)
        recovers(rig)
        with rig.during(Fault("kill", (away,))):
            without = calibrated(rig)
            assert all(away in each.muted for each in answers(rig, 100) if each.epoch >= without)
        eventually(lambda: away not in answers(rig)[-1].muted, limit_s=300)
        answers(rig, 100)


def test_p2_any_kind_of_silence_past_the_budget_gets_refusals(rig):
    with judged(rig, "flood") as honest:
        two, third = tuple(honest[:2]), (honest[2],)
        with rig.during(Fault("kill", two)):
            answers(rig)
            for fault in (
                Fault("pause", third),
                Fault("partition", cuts=two_way(third, rig.cluster.hubs)),
                Fault("kill", tuple(rig.cluster.nodes[:1])),
            ):
                with rig.during(fault):
                    more_calls(rig, 5)  # which may have been sent before it struck
                    assert not any(call.answer for call in more_calls(rig, 60))
                answers(rig)


def test_p3_epochs_outlast_races_a_lone_proposer_and_lost_disks(rig):
    with judged(rig, "flood"), ThreadPoolExecutor() as threads:
        rig.copy_disks(B)
        list(threads.map(partial(try_to_calibrate, rig), (A, B, C)))
        recovers(rig)
        with rig.during(Fault("partition", cuts=two_way([C], rig.cluster.hubs))):
            assert try_to_calibrate(rig, C).epoch is None
            calibrated(rig, B)
        for fault in (Fault("rollback", (B,)), Fault("wipe", (A,)), Fault("kill", (A, B, C))):
            rig.mend(rig.inject(fault))
            recovers(rig)


def test_p4_a_hub_that_missed_an_epoch_answers_nothing_among_restarted_nodes(rig):
    with judged(rig, "hide"):
        apart = rig.inject(isolate(rig, C))
        nodes_give_up_on(rig, C)
        calibrated(rig)
        with rig.during(Fault("partition", cuts=two_way([A, B], [C, *rig.cluster.nodes]))):
            restart_nodes(rig)
            rig.mend(apart)
            linked_to_all_nodes(rig, C)
            assert not any(call.answer for call in more_calls(rig, 100))
