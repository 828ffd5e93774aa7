"""The outages of a national network, under load: three regions of two hubs, five of them replicas.

Ten hospitals are the fewest that show them all. For the full size, which needs about 14 GB:

    CONCORDANCE_TEST_HOSPITALS=250 pytest tests/faults/test_outages.py -s

That asks 500 questions a second. CONCORDANCE_TEST_RATE lowers it, for fewer cores.
"""

import os
import time
from statistics import median

import pytest

from concordance import Client
from concordance.client.errors import NotSaved, Refusal, TooManyMissing
from concordance.lab.chaos.history import ANSWERED, PLAIN, Fault, History
from concordance.lab.chaos.rig import Rig, two_way
from concordance.lab.chaos.sightings import client_of
from concordance.lab.cluster.layout import Recipe
from concordance.lab.synth.workload import write_workload
from concordance.wire.api import TokenRequest
from tests.clusters import PATIENT_DEADLINE_MS, concordance, eventually, labelled
from tests.faults.trials import LIBRARY, ask, load, more_calls, new_epoch, recovers

pytestmark = pytest.mark.long

HOSPITALS = int(os.environ.get("CONCORDANCE_TEST_HOSPITALS", "10"))
BUDGET = HOSPITALS // 5
CHAIN = max(HOSPITALS * 2 // 25, 1)  # 20 of 250
RATE_PER_S = int(os.environ.get("CONCORDANCE_TEST_RATE", 2 * HOSPITALS))
CASES = max(300, 8 * HOSPITALS)


@pytest.fixture(scope="module")
def nation(tmp_path_factory):
    """The tests share it. Each leaves it whole, but for the last."""
    workload = tmp_path_factory.mktemp("national")
    write_workload(workload, hospitals=HOSPITALS, documents=300, plain=True)
    recipe = Recipe(workload, 5, BUDGET, PATIENT_DEADLINE_MS, answering_hubs=1)
    with Rig(tmp_path_factory.mktemp("rig"), recipe) as rig:
        for hub in rig.cluster.hubs:
            rig.cluster.configure(hub, automatic_muting=False, automatic_rescoring=False)
        rig.cluster.up()
        new_epoch(rig, count=CASES)
        yield rig


@pytest.fixture
def rig(nation):
    cluster = nation.cluster
    nation.history = History(
        hubs=cluster.hubs, answering=cluster.answering, questions=labelled(cluster)
    )
    every_hub_answers(nation, cluster.hubs)
    yield nation
    for injection in nation.history.injections:
        if injection.mended_s is None:
            nation.mend(injection)
    assert not [e.name for e in cluster.processes.values() if "Traceback" in e.log.read_text()]


def epoch_at(rig, hub):
    try:
        return ask(rig, hub).epoch
    except Refusal:
        return None


def every_hub_answers(rig, hubs, after=0):
    for hub in hubs:
        eventually(lambda hub=hub: (epoch_at(rig, hub) or 0) > after, limit_s=120)


def alert(rig, hub, kind):
    return next((each for each in rig.cluster.status(hub).alerts if each.startswith(kind)), "")


def responds(cluster, hub):
    try:
        return cluster.status(hub)
    except OSError:
        return None


def unanswered(calls):
    return [call for call in calls if call.code != ANSWERED]


def test_every_question_is_answered_with_a_chain_dark_and_then_a_region_lost(rig):
    cluster = rig.cluster
    (hubs, nodes), chain = cluster.region(0), cluster.region(1)[1][:CHAIN]
    with load(rig, RATE_PER_S, LIBRARY):
        dark = rig.inject(Fault("kill", tuple(chain)))
        more_calls(rig, RATE_PER_S)
        night = new_epoch(rig, count=CASES)  # as on each night of those weeks
        every_hub_answers(rig, cluster.hubs, after=night - 1)
        with rig.during(Fault("partition", cuts=two_way(hubs + nodes[:CHAIN], cluster.processes))):
            more_calls(rig, 5 * RATE_PER_S)
            last = new_epoch(rig, "hub-1", count=CASES)
            calls = more_calls(rig, RATE_PER_S)
        rig.mend(dark)
        cluster.wait_ready(*cluster.processes, limit_s=120)
        every_hub_answers(rig, cluster.hubs, after=last - 1)
    assert unanswered(rig.history.calls) == []
    assert {call.answer.epoch for call in calls} == {last}
    new_epoch(rig, count=CASES)


def test_hubs_refuse_promptly_while_a_third_of_the_nodes_are_down_and_answer_on_their_return(rig):
    cluster = rig.cluster
    third = tuple(cluster.region(0)[1])

    def have_returned():
        return sum(node.connected for node in cluster.status("hub-0").nodes) >= HOSPITALS - BUDGET

    def first_answers_s():
        calls = [c for c, _ in rig.history.answers() if c.sent_s > down_s and c.caller == PLAIN]
        firsts = {call.hub: call.returned_s for call in reversed(calls)}
        return len(firsts) == len(cluster.hubs) and all(firsts.values()) and firsts

    with load(rig, RATE_PER_S):
        more_calls(rig, RATE_PER_S)
        with rig.during(Fault("kill", third)):
            refused = [call for call in more_calls(rig, 3 * RATE_PER_S) if call.caller == PLAIN]
            down_s = time.monotonic()
        eventually(have_returned, limit_s=120)
        returned_s = time.monotonic()
        back_s = max(eventually(first_answers_s).values()) - returned_s
        recovers(rig)
    waits_s = [call.returned_s - call.sent_s for call in refused]
    print(f"refused in {median(waits_s):.3f} s, at most {max(waits_s):.3f}; back in {back_s:.1f}")
    assert {call.code for call in refused} == {"too_many_missing"}
    assert max(waits_s) < 1  # half of the deadline
    assert back_s < 5


def test_answers_and_revocations_go_on_while_replicas_are_down_and_another_restarts(rig):
    cluster = rig.cluster

    def is_revoked(name, hubs):
        for hub in hubs:
            with client_of(cluster, hub) as there:
                eventually(lambda there=there: name not in {t.name for t in there.tokens()})

    with Client.from_profile(cluster.profile) as client, load(rig, RATE_PER_S, LIBRARY):
        for name in ("first", "second"):
            client.issue_token(TokenRequest(name))
        down = rig.inject(Fault("wipe", ("hub-3",)))
        rig.mend(rig.inject(Fault("kill", ("hub-4",))))
        eventually(lambda: responds(cluster, "hub-4"))
        every_hub_answers(rig, ["hub-4"])
        eventually(lambda: cluster.status("hub-4").voting)
        assert client.revoke_token("first").remark is None
        is_revoked("first", ["hub-0", "hub-4", "answering-0"])
        assert not alert(rig, "hub-0", "no_majority")

        rig.mend(rig.inject(Fault("kill", ("hub-2",))))
        eventually(lambda: responds(cluster, "hub-2"))
        every_hub_answers(rig, ["hub-2"])
        eventually(lambda: cluster.status("hub-2").voting)
        assert client.issue_token(TokenRequest("meanwhile")).remark is None

        others = rig.inject(Fault("kill", ("hub-2", "hub-4")))
        eventually(lambda: "start hub-2, hub-3, hub-4" in alert(rig, "hub-0", "no_majority"))
        with client_of(cluster, "hub-0") as one, pytest.raises(NotSaved, match="in force"):
            one.revoke_token("second")
        is_revoked("second", ["hub-0", "hub-1", "answering-0"])
        rig.mend(others)
        eventually(lambda: responds(cluster, "hub-2") and responds(cluster, "hub-4"))
        is_revoked("second", set(cluster.hubs) - {"hub-3"})

        rig.mend(down)  # as the alert says, on an empty disk
        cluster.wait_ready(*cluster.hubs, limit_s=120)
        assert client.issue_token(TokenRequest("third")).remark is None
        assert not alert(rig, "hub-0", "no_majority")
    assert unanswered(rig.history.calls) == []


def test_p4_one_command_goes_on_without_more_than_the_budget_that_were_only_cut_off(rig):
    cluster, stale = rig.cluster, "hub-4"
    gone, left = cluster.nodes[: 2 * BUDGET + 1], cluster.nodes[2 * BUDGET + 1 :]
    others = [hub for hub in cluster.hubs if hub != stale]
    retire = "member", "retire", *gone, "--profile", cluster.profile
    first = ask(rig).epoch
    rig.copy_disks(stale)
    with load(rig, RATE_PER_S):
        cut = rig.inject(Fault("partition", cuts=two_way(gone, cluster.hubs)))
        eventually(lambda: "member retire" in alert(rig, "hub-0", "budget_spent"))
        with pytest.raises(TooManyMissing, match="member retire"):
            ask(rig)
        assert "give --budget" in concordance(*retire, check=False).stderr
        assert all(node.next_member for node in cluster.status("hub-0").nodes)
        concordance(*retire, "--budget", len(left) // 5)
        every_hub_answers(rig, cluster.hubs, after=first)

        # One hub forgets all that. It finds enough confirmed nodes in the old epoch to pass the
        # fence, and the rest of a quorum in nodes that have restarted and hear only from it.
        apart = rig.inject(Fault("partition", cuts=two_way([stale, *cluster.nodes], others)))
        with rig.during(Fault("kill", tuple(left))), rig.during(Fault("rollback", (stale,))):
            rig.mend(cut)
            log, start = cluster.processes[stale].log, cluster.processes[stale].log.stat().st_size
        for name in cluster.nodes:
            eventually(lambda name=name: f"{name} connected".encode() in log.read_bytes()[start:])
        end_s = time.monotonic() + 3
        while time.monotonic() < end_s:
            assert epoch_at(rig, stale) is None
        rig.mend(apart)
        every_hub_answers(rig, cluster.hubs, after=first)
