"""P1, P2 and P6 when honest nodes are slow, on 40 nodes. The liars bury the right answer."""

import random
import time

import numpy as np
import pytest
from msgspec.structs import replace

from concordance.lab.chaos.history import Fault
from concordance.lab.chaos.silence import short_of_sound_nodes
from concordance.lab.scoring import score_workload
from concordance.wire.api import DEFAULT_DEADLINE_MS
from tests.clusters import PATIENT_DEADLINE_MS
from tests.faults.scorers import FACTORY, script
from tests.faults.trials import (
    LIBRARY,
    calm_sets,
    coverage,
    growth,
    load,
    lost_no_node,
    more_calls,
    new_epoch,
    request,
    surprises,
)

pytestmark = [pytest.mark.long, pytest.mark.large]

OVERRUN_S = 1.1 * PATIENT_DEADLINE_MS / 1000
CALIBRATION, HELDOUT = 2500, 3000
RARE = 0.05


def scripted_rig(make_rig, liars, concurrency):
    rig = make_rig(40, scorer=FACTORY, start=False)
    cluster = rig.cluster
    for name in cluster.nodes:
        cluster.configure(
            name, scorer=replace(cluster.config(name).scorer, concurrency=concurrency)
        )
    cluster.up()
    rig.enlist(cluster.nodes[:liars], "hide")
    return rig, cluster.nodes[liars:]


def best_informed(cluster, honest, count):
    """By question: the honest nodes with the most support for its answer."""
    scores, best = score_workload(cluster.workload), {}
    for part in (scores.calibration, scores.heldout):
        support = part.answer_support[[scores.nodes.index(name) for name in honest]].astype(int)
        for asked, column in zip(part.questions, support.T, strict=True):
            best[asked.question] = {honest[i] for i in np.argsort(-column, kind="stable")[:count]}
    return best


@pytest.mark.parametrize("cap", [1, None])
@pytest.mark.speed_bound("hub-awaits-only-the-quickest")
def test_p1_six_fast_liars_do_not_displace_fourteen_slower_honest_nodes(make_rig, cap):
    rig, honest = scripted_rig(make_rig, liars=6, concurrency=64)
    new_epoch(rig, count=CALIBRATION, cap=cap)
    calm = calm_sets(rig)
    for name in honest[:14]:  # only now, so that the cutoffs make no allowance for them
        script(rig.cluster, name, delay_s=0.06)
    with load(rig, 150, LIBRARY):
        calls = more_calls(rig, HELDOUT)
    assert {call.code for call in calls} == {"answered"}
    lost_no_node(rig, cap)
    assert surprises(calls) <= RARE
    assert growth(calls, calm) <= 1.05
    assert coverage(rig, calls) >= 0.95


@pytest.mark.speed_bound("silence-counts-as-no-support")
def test_p1_five_liars_and_the_three_best_informed_nodes_late_on_each_question(make_rig):
    rig, honest = scripted_rig(make_rig, liars=5, concurrency=1024)
    late = best_informed(rig.cluster, honest, 3)
    for name in honest:
        only = [question for question, names in late.items() if name in names]
        script(rig.cluster, name, delay_s=OVERRUN_S, only=dict.fromkeys(only))
    new_epoch(rig, count=CALIBRATION)
    with load(rig, 150, LIBRARY):
        calls = more_calls(rig, HELDOUT)
    for name in honest:
        script(rig.cluster, name)
    assert (
        surprises(calls, lambda call: late[rig.history.questions[call.question].question]) <= RARE
    )
    assert growth(calls, calm_sets(rig)) <= 1.25
    for call in calls:
        absent = {*call.answer.missing, *call.answer.muted}
        assert late[rig.history.questions[call.question].question] <= absent
    assert coverage(rig, calls) >= 0.95


@pytest.mark.speed_bound("plug-in-makes-one-call-at-a-time")
def test_p1_p2_questions_that_half_the_scorers_overrun_on_are_refused(make_rig):
    rig, honest = scripted_rig(make_rig, liars=8, concurrency=1024)
    new_epoch(rig, count=CALIBRATION)
    calm = calm_sets(rig)
    heavy = dict.fromkeys(each.question for each in rig.history.questions[::5])
    for name in honest[::2]:
        script(rig.cluster, name, delay_s=OVERRUN_S, only=heavy)
    with load(rig, 150, LIBRARY):
        calls = more_calls(rig, HELDOUT)
    assert {call.code for call in calls if call.question % 5 == 0} == {"too_many_missing"}
    assert {call.code for call in calls if call.question % 5} == {"answered"}
    assert growth(calls, calm) <= 1.05
    assert coverage(rig, calls) >= 0.95
    assert surprises(calls) <= RARE


@pytest.mark.speed_bound("only-the-quickest-count")
def test_p1_p2_load_that_half_the_scorers_cannot_keep_up_with_is_refused(make_rig):
    rig, honest = scripted_rig(make_rig, liars=0, concurrency=1)
    new_epoch(rig, count=CALIBRATION)
    calm = calm_sets(rig)
    for name in honest[::2]:
        script(rig.cluster, name, delay_s=0.0125)  # at most 80 questions a second
    with load(rig, 150, LIBRARY):
        calls = more_calls(rig, HELDOUT)
    refused = [call.code for call in calls if not call.answer]
    assert len(refused) > HELDOUT / 5
    assert set(refused) <= {"too_many_missing", "overloaded"}
    assert surprises(calls, lambda call: set(call.answer.missing) & set(honest[::2])) <= RARE
    assert growth(calls, calm) <= 1.25
    assert coverage(rig, calls) >= 0.95


@pytest.mark.speed_bound("silence-counts-as-no-support")
def test_p6_eight_liars_and_three_honest_nodes_stalled_and_then_dead(make_rig):
    rig, honest = scripted_rig(make_rig, liars=8, concurrency=1)
    new_epoch(rig, count=CALIBRATION)
    calm, draw = calm_sets(rig), random.Random(0)
    with load(rig, 150, LIBRARY):
        while len(rig.history.calls) < HELDOUT:
            with rig.during(Fault("pause", tuple(draw.sample(honest, 3)))):
                time.sleep(draw.uniform(0, 1.5))
        stalled = list(rig.history.calls)
        with rig.during(Fault("kill", tuple(honest[:3]))):
            dead = more_calls(rig, HELDOUT)
    assert len(short_of_sound_nodes(rig.history)) <= RARE * len(rig.history.calls)
    assert all(set(honest[:3]) <= set(call.answer.missing) for call in dead)
    for calls in (stalled, dead):
        assert growth(calls, calm) <= 1.25
        assert {call.code for call in calls} == {"answered"}
        assert sum(bool(call.answer.missing) for call in calls) > 0.9 * len(calls)
        assert coverage(rig, calls) >= 0.95


@pytest.mark.parametrize(("liars", "failing"), [(7, 1), (0, 8)])
@pytest.mark.speed_bound("silence-counts-as-no-support")
def test_p1_the_best_informed_nodes_begin_to_fail_after_calibration(make_rig, liars, failing):
    rig, honest = scripted_rig(make_rig, liars=liars, concurrency=1)
    new_epoch(rig, count=CALIBRATION)
    calm, best = calm_sets(rig), best_informed(rig.cluster, honest, failing)
    for name in honest:
        only = [each.question for each in rig.history.questions if name in best[each.question]]
        script(rig.cluster, name, raises=True, only=dict.fromkeys(only))
    with load(rig, 150, LIBRARY):
        calls = more_calls(rig, HELDOUT)
    assert {call.code for call in calls} == {"answered"}
    assert (
        surprises(calls, lambda call: best[rig.history.questions[call.question].question]) <= RARE
    )
    assert growth(calls, calm) <= (1.25 if failing == 1 else 2)
    assert coverage(rig, calls) >= 0.95


@pytest.mark.speed_bound("hub-gives-up-at-half-the-deadline")
def test_p6_liars_that_only_vary_their_timing_get_nothing_refused(make_rig):
    rig, honest = scripted_rig(make_rig, liars=0, concurrency=1024)
    new_epoch(rig, count=CALIBRATION)
    deadline_s = PATIENT_DEADLINE_MS / 1000
    chosen = dict.fromkeys(each.question for each in rig.history.questions[100:])
    for name in honest[:8]:
        script(rig.cluster, name, delay_s=OVERRUN_S, only=chosen)
    script(rig.cluster, honest[8], delay_s=0.625 * deadline_s)
    with load(rig, 150, LIBRARY):
        calls = more_calls(rig, HELDOUT)
    assert {call.code for call in calls} == {"answered"}


@pytest.mark.parametrize("cap", [None, 1.0])
@pytest.mark.speed_bound("late-node-is-muted")
def test_an_honest_node_that_is_paused_again_and_again_is_not_muted(make_rig, cap):
    rig = make_rig(40, deadline_ms=DEFAULT_DEADLINE_MS, start=False)
    for hub in rig.cluster.hubs:
        rig.cluster.configure(hub, automatic_muting=True)
    rig.cluster.up()
    epoch = rig.calibrate("hub-0", replace(request(rig, count=CALIBRATION), cap=cap)).epoch
    paused, draw = rig.cluster.nodes[7], random.Random(0)
    with load(rig, 300, LIBRARY):
        for _ in range(100):
            with rig.during(Fault("pause", (paused,))):
                time.sleep(0.3)
            time.sleep(draw.uniform(0.1, 0.5))
    calls, answers = zip(*rig.history.answers(), strict=True)
    missed = np.array([paused in each.missing for each in answers])
    # With no cap, hubs wait out a pause that is shorter than the deadline.
    awaited = np.array([cap == 1 and each.returned_s - each.sent_s > 0.1 for each in calls])
    assert (missed | awaited).mean() > 1 / 4
    assert {(each.epoch, *each.muted) for each in answers} == {(epoch,)}
