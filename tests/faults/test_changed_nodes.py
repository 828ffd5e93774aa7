"""A node whose scores have changed since calibration is missing, and new snapshots roll in."""

import json
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest
from msgspec.structs import replace

from concordance.hub.nodes.drift import DRIFTED
from concordance.hub.nodes.replay_file import read_replays
from concordance.lab.chaos.sightings import client_of
from concordance.node import snapshots
from concordance.node.config import BUILT_IN_SCORER, ScorerConfig
from concordance.wire.api import CalibrationRequest, LabelledQuestion
from tests.clusters import at_length, calibrate, concordance, eventually, node_status, whole_answer
from tests.faults.scorers import BATCH_DEPENDENT, FACTORY, PLAIN, calls_of, script
from tests.faults.trials import FORTY, ask, load, lost_no_node, more_calls, new_epoch, request

pytestmark = pytest.mark.long

NODE = "hospital-03"


def if_changed(cluster):
    done = concordance("calibrate", "--if-changed", "--json", "--profile", cluster.profile)
    return json.loads(done.stdout)


@pytest.mark.parametrize("change", ["corpus", "min_patients", "support_step"])
def test_p1_a_changed_node_is_missing_until_the_next_epoch(make_bridged_rig, change):
    rig = make_bridged_rig(scorer=FACTORY)
    cluster, first = rig.cluster, new_epoch(rig)
    cluster.restart(NODE)
    whole_answer(lambda: cluster.status("hub-0"), lambda: ask(rig))
    assert if_changed(cluster)["outcome"] == "unchanged"

    changes = {
        "corpus": cluster.workload / "hospital-02.jsonl",  # not so small as to be a collapse
        "min_patients": 2,
        "support_step": 8,
    }
    cluster.configure(NODE, **{change: changes[change]})
    cluster.restart(NODE)
    assert [ask(rig, hub).missing for hub in cluster.hubs] == [[NODE]] * 3
    assert "fingerprint has changed" in concordance("status", "--profile", cluster.profile).stdout

    assert if_changed(cluster)["epoch"] > first
    assert [ask(rig, hub).missing for hub in cluster.hubs] == [[]] * 3


@pytest.mark.parametrize(
    ("factory", "scores_differ"), [(BUILT_IN_SCORER, True), (PLAIN, True), (PLAIN, False)]
)
def test_p3_nodes_that_change_their_scorer_serve_the_old_one_until_the_next_epoch(
    make_rig, factory, scores_differ
):
    """With the same scores, the new epoch has new fingerprints and the very same calibration.

    Only another plug-in gives those, since the built-in scorer gets findings in place of text.
    """
    rig = make_rig(scorer=FACTORY)
    cluster = rig.cluster
    script(cluster, NODE, drifted=scores_differ)
    first, before = new_epoch(rig), ask(rig, trace=True).trace.support
    for name in cluster.nodes:
        cluster.configure(name, scorer=replace(cluster.config(name).scorer, factory=factory))
        cluster.restart(name)
    for hub in cluster.hubs:
        answer = ask(rig, hub, trace=True)
        assert (answer.missing, answer.trace.support) == ([], before)

    assert if_changed(cluster)["epoch"] > first
    assert [ask(rig, hub).missing for hub in cluster.hubs] == [[]] * 3
    assert (ask(rig, trace=True).trace.support != before) == scores_differ
    assert if_changed(cluster)["outcome"] == "unchanged"
    cluster.restart(NODE)  # so that it is checked again, under its new fingerprint alone
    assert [ask(rig, hub).missing for hub in cluster.hubs] == [[]] * 3


@pytest.mark.large
@pytest.mark.parametrize("cap", [1, None])
def test_p1_a_node_whose_fingerprint_hides_a_change_never_counts_after_a_restart(
    make_bridged_rig, cap
):
    """On shared cores, hubs may rightly shed this load, or pass over a node that is starved."""
    rig = make_bridged_rig(scorer=FACTORY)
    cluster = rig.cluster
    new_epoch(rig, cap=cap)
    cluster.stop(NODE)
    script(cluster, NODE, drifted=True)
    with load(rig, 200):
        for _ in range(5):
            cluster.restart(NODE)
            more_calls(rig, 50)
    assert {call.code for call in rig.history.calls} == {"answered"}
    answers = [call.answer for call in rig.history.calls]
    assert {tuple(each.missing) for each in answers} == {(NODE,)}
    assert {node_status(cluster, NODE, hub).missing for hub in cluster.hubs} == {DRIFTED}

    new_epoch(rig, draw=1, cap=1)
    whole_answer(lambda: cluster.status("hub-0"), lambda: ask(rig))


def test_p1_a_node_that_drifts_while_connected_is_caught_and_counts_again_once_mended(make_rig):
    rig = make_rig(scorer=FACTORY, hubs=1)
    new_epoch(rig)
    script(rig.cluster, NODE, drifted=True)
    eventually(lambda: node_status(rig.cluster, NODE).missing == DRIFTED, limit_s=90)
    assert ask(rig).missing == [NODE]
    script(rig.cluster, NODE)
    eventually(lambda: ask(rig).missing == [])


@pytest.mark.parametrize("rate_per_s", [50, 500])  # at the lower rate, no batches form
def test_p1_a_node_whose_scores_depend_on_its_batch_is_named_and_counts_as_down(
    make_rig, rate_per_s
):
    rig = make_rig(scorer=FACTORY, hubs=1)
    cluster = rig.cluster

    def calibrate_with(**settings):
        cluster.configure(NODE, scorer=ScorerConfig(BATCH_DEPENDENT, **settings))
        cluster.restart(NODE)
        with client_of(cluster, "hub-0") as client:
            return client.calibrate(replace(request(rig), rate_per_s=rate_per_s))

    report = calibrate_with()
    assert [node.name for node in report.nodes if node.answered == 0] == [NODE]
    assert any(NODE in note and "batch_size = 1" in note for note in report.notes)
    assert NODE in ask(rig).muted

    assert not any(NODE in note for note in calibrate_with(batch_size=1).notes)
    assert NODE not in ask(rig).missing


def test_p2_an_epoch_is_not_saved_if_too_many_nodes_depend_on_their_batch(make_rig):
    rig = make_rig(scorer=BATCH_DEPENDENT, hubs=1)
    refused = rig.calibrate("hub-0", request(rig))
    assert (refused.outcome, refused.epoch) == ("too_many_missing", None)
    assert f"{NODE}, " in refused.detail.partition("gave other scores")[0]
    assert "batch_size = 1" in refused.detail


@pytest.mark.large  # even 7 plug-ins need their own cores to index and calibrate under this load
@pytest.mark.parametrize("cap", [1, None])
@pytest.mark.parametrize("nodes", [7, FORTY])
def test_p4_every_node_rolls_over_to_a_new_snapshot_under_load(make_rig, nodes, cap, tmp_path):
    rig = make_rig(nodes)
    cluster, first = rig.cluster, new_epoch(rig, cap=cap)
    finding, diagnosis = "zanzibar quills", "hedgehog fever"  # in no document until tonight
    rig.history.questions[0] = LabelledQuestion(at_length(finding), diagnosis, [diagnosis, "gout"])
    before = ask(rig, trace=True).trace.support
    note = {"text": f"{finding}: {diagnosis}"}
    night = tmp_path / "night.jsonl"
    night.write_text("".join(json.dumps({"id": f"new-{n}", **note}) + "\n" for n in range(20)))

    def index(name):
        corpus = cluster.workload / f"{name}.jsonl"
        concordance("node", "index", cluster.config_path(name), corpus, night)

    def held(name):
        return len(snapshots.listed(cluster.processes[name].data_dir))

    with load(rig, 150), ThreadPoolExecutor(4) as threads:
        list(threads.map(index, cluster.nodes))
        for hub in cluster.hubs:
            eventually(lambda hub=hub: all(n.new_snapshot for n in cluster.status(hub).nodes))
        assert ask(rig, trace=True).trace.support == before
        assert if_changed(cluster)["epoch"] > first
        eventually(lambda: all(held(name) == 1 for name in cluster.nodes))
        more_calls(rig, 100)
    assert {call.code for call in rig.history.calls} == {"answered"}
    lost_no_node(rig, cap)
    after = ask(rig, trace=True).trace.support
    assert all(after[name] != before[name] for name in cluster.nodes)
    assert if_changed(cluster)["outcome"] == "unchanged"


def test_p1_one_hubs_catch_holds_at_the_others_and_outlasts_its_disk(make_rig):
    rig = make_rig(scorer=FACTORY)
    cluster = rig.cluster
    new_epoch(rig)
    script(cluster, NODE, drifted_on=[e.question for e in request(rig).questions[:2]])

    def verdicts():
        return {node_status(cluster, NODE, hub).missing for hub in cluster.hubs}

    # Each start brings 64 replays from each hub.
    eventually(lambda: cluster.restart(NODE) or DRIFTED in verdicts(), limit_s=300)
    eventually(lambda: verdicts() == {DRIFTED}, limit_s=10)
    for hub in cluster.hubs:
        cluster.kill(hub)
        shutil.rmtree(cluster.config(hub).data_dir)
        cluster.restart(hub)
        eventually(lambda hub=hub: cluster.status(hub).voting and cluster.status(hub).epoch)
        assert ask(rig, hub).missing == [NODE]
    script(cluster, NODE)
    eventually(lambda: verdicts() == {None}, limit_s=60)


def test_a_restarted_plug_in_scores_each_case_about_once_for_all_the_hubs(make_cluster):
    cluster = make_cluster(scorer=FACTORY)
    calibrate(cluster, 1_000, cap=1)
    cluster.stop(NODE)
    script(cluster, NODE, counts=True, delay_s=0.005)
    cluster.restart(NODE)
    eventually(lambda: not any(node_status(cluster, NODE, e).missing for e in cluster.hubs), 120)
    assert 1_000 <= calls_of(cluster, NODE) < 2_000


def test_scoring_a_caught_node_again_settles_its_catch_with_no_replay(make_bridged_rig):
    rig = make_bridged_rig(scorer=FACTORY, hubs=1)
    cluster = rig.cluster
    new_epoch(rig)
    script(cluster, NODE, drifted=True)
    cluster.restart(NODE)
    eventually(lambda: node_status(cluster, NODE).missing == DRIFTED)

    def settled():
        catches = read_replays(cluster.config("hub-0").data_dir).caught.get(NODE, ())
        return {row for each in catches for row in each.settled}

    with client_of(cluster, "hub-0") as client:
        client.calibrate(CalibrationRequest(trial=True))
        rows = eventually(settled)
        client.calibrate(CalibrationRequest())
    eventually(lambda: not node_status(cluster, NODE).missing)
    cluster.stop("hub-0")
    assert settled() == rows
