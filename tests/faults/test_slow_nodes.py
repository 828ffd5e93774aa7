"""P1 and P2 when honest nodes are slow, on 40 nodes. The liars bury the right answer."""

import numpy as np
import pytest
from msgspec.structs import replace

from concordance.lab.scoring import score_workload
from tests.clusters import PATIENT_DEADLINE_MS
from tests.faults.scorers import FACTORY, script
from tests.faults.trials import LIBRARY, coverage, load, more_calls, new_epoch

pytestmark = pytest.mark.long

OVERRUN_S = 1.1 * PATIENT_DEADLINE_MS / 1000
CALIBRATION, HELDOUT = 2500, 3000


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


def test_p1_six_fast_liars_do_not_displace_fourteen_slower_honest_nodes(make_rig):
    rig, honest = scripted_rig(make_rig, liars=6, concurrency=64)
    new_epoch(rig, count=CALIBRATION)
    for name in honest[:14]:  # only now, so that the cutoffs make no allowance for them
        script(rig.cluster, name, delay_s=0.06)
    with load(rig, 150, LIBRARY):
        calls = more_calls(rig, HELDOUT)
    assert all(call.answer and not call.answer.missing for call in calls)
    assert coverage(rig, calls) >= 0.95


def test_p1_five_liars_and_the_three_best_informed_nodes_late_on_each_question(make_rig):
    rig, honest = scripted_rig(make_rig, liars=5, concurrency=1024)
    late = best_informed(rig.cluster, honest, 3)
    for name in honest:
        only = [question for question, names in late.items() if name in names]
        script(rig.cluster, name, delay_s=OVERRUN_S, only=dict.fromkeys(only))
    new_epoch(rig, count=CALIBRATION)
    with load(rig, 150, LIBRARY):
        calls = more_calls(rig, HELDOUT)
    for call in calls:
        absent = {*call.answer.missing, *call.answer.muted}
        assert late[rig.history.questions[call.question].question] <= absent
    assert coverage(rig, calls) >= 0.95


def test_p1_p2_questions_that_half_the_scorers_overrun_on_are_refused(make_rig):
    rig, honest = scripted_rig(make_rig, liars=8, concurrency=1024)
    new_epoch(rig, count=CALIBRATION)
    heavy = dict.fromkeys(each.question for each in rig.history.questions[::5])
    for name in honest[::2]:
        script(rig.cluster, name, delay_s=OVERRUN_S, only=heavy)
    with load(rig, 150, LIBRARY):
        calls = more_calls(rig, HELDOUT)
    assert {call.code for call in calls if call.question % 5 == 0} == {"too_many_missing"}
    assert {call.code for call in calls if call.question % 5} == {"answered"}
    assert coverage(rig, calls) >= 0.95


def test_p1_p2_load_that_half_the_scorers_cannot_keep_up_with_is_refused(make_rig):
    rig, honest = scripted_rig(make_rig, liars=0, concurrency=1)
    new_epoch(rig, count=CALIBRATION)
    for name in honest[::2]:
        script(rig.cluster, name, delay_s=0.0125)  # at most 80 questions a second
    with load(rig, 150, LIBRARY):
        calls = more_calls(rig, HELDOUT)
    refused = [call.code for call in calls if not call.answer]
    assert len(refused) > HELDOUT / 5
    assert set(refused) <= {"too_many_missing", "overloaded"}
    assert coverage(rig, calls) >= 0.95
