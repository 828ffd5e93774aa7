"""`concordance chaos` finds no violation, and its faults are real."""

import json
import signal
import subprocess
import sys
import time
from itertools import islice
from typing import get_args

import pytest

from concordance.lab.chaos.history import Fault, FaultKind, Trick
from concordance.lab.chaos.plan import Planner
from concordance.lab.chaos.rig import one_way
from concordance.lab.chaos.slack_plan import SlackPlanner, Theme
from concordance.lab.cluster.cluster import Cluster
from concordance.lab.cluster.layout import PROCESSES_FILE
from tests.clusters import PATIENT_DEADLINE_MS, concordance, eventually, node_status
from tests.faults.trials import ask, new_epoch

NODES = [f"node-{index:02}" for index in range(40)]


def episodes(seed, hubs, count):
    names = [f"hub-{index}" for index in range(hubs)]
    return list(islice(Planner(seed, names, NODES, NODES[:5], 8).episodes(), count))


def test_a_seed_fixes_the_faults_and_a_dozen_episodes_hold_every_kind():
    assert episodes(1, 3, 12) == episodes(1, 3, 12) != episodes(2, 3, 12)
    kinds = {fault.kind for episode in episodes(1, 3, 12) for fault in episode.faults}
    assert kinds == set(get_args(FaultKind))


@pytest.mark.parametrize("hubs", [2, 3, 4, 5])
def test_an_episode_loses_at_most_a_minority_of_hub_disks(hubs):
    lost = [
        sum(
            n.startswith("hub")
            for f in each.faults
            if f.kind in ("wipe", "rollback")
            for n in f.names
        )
        for each in episodes(0, hubs, 2000)
    ]
    assert max(lost) == (hubs - 1) // 2


def test_a_dozen_episodes_for_p6_hold_every_trick_and_stalls_of_50_ms_to_2_s():
    def dozen(seed):
        return list(islice(SlackPlanner(seed, ["hub-0"], NODES, NODES[:8], 3).episodes(), 12))

    assert dozen(1) == dozen(1) != dozen(2)
    assert {each.trick for each in dozen(1)} == {None, *get_args(Trick)}
    assert {each.theme for each in dozen(1)} == set(get_args(Theme))
    stalls = [t for each in dozen(1) for t in each.faults if t.fault.kind in ("pause", "one-way")]
    lengths_s = sorted(each.until_s - each.from_s for each in stalls)
    assert 0.05 <= lengths_s[0] < 0.06 and 1.8 < lengths_s[-1] <= 2


def chaos(directory, workload, *options):
    done = concordance("chaos", directory, "--workload", workload, "--json", *options, check=False)
    assert done.returncode == 0, done.stdout + done.stderr
    assert not [log for log in directory.glob("logs/*") if "Traceback" in log.read_text()]
    return json.loads(done.stdout)


@pytest.mark.parametrize("hubs", [3, pytest.param(5, marks=pytest.mark.long)])
def test_p1_to_p5_hold_in_a_short_run(tmp_path, small_workload, hubs):
    size = ["--hubs", hubs, "--budget", 2, "--deadline-ms", PATIENT_DEADLINE_MS]
    pace = ["--duration", 25 if hubs == 3 else 90, "--rate", 60]
    report = chaos(tmp_path, small_workload, "--seed", 0, *size, *pace)
    assert report["lies"] == {"hide": 1}
    assert sum(report["faults"].values()) >= 2
    assert report["epochs"] >= 2
    assert report["mean_set_size"] < 25
    assert report["orders"]["quarantine"] and report["orders"]["revocation"]
    assert json.loads(concordance("chaos", tmp_path, "--json").stdout) == report


@pytest.mark.long
def test_the_promises_hold_in_open_epochs(tmp_path, small_workload):
    size = ["--budget", 2, "--deadline-ms", PATIENT_DEADLINE_MS, "--duration", 40, "--rate", 60]
    catalogue = small_workload / "catalogue.jsonl"
    report = chaos(tmp_path, small_workload, "--seed", 1, "--catalogue", catalogue, *size)
    assert report["lies"] == {"flood": 1}
    assert report["epochs"] >= 2 and report["recomputed_sets"] and report["traced_sets"]


@pytest.mark.long
@pytest.mark.large
@pytest.mark.speed_bound("silence-counts-as-no-support")
def test_p1_to_p5_hold_on_forty_nodes_at_300_questions_a_second(tmp_path, forty_workload):
    report = chaos(tmp_path, forty_workload, "--seed", 1, "--duration", 60)
    assert report["lies"] == {"flood": 5}
    assert report["judged_questions"] == 3000


@pytest.mark.long
@pytest.mark.parametrize("is_open", [False, True])
def test_p6_holds_under_stalls_failures_and_every_trick(tmp_path, small_workload, is_open):
    size = ["--budget", 2, "--duration", 90, "--rate", 100]
    catalogue = ["--catalogue", small_workload / "catalogue.jsonl"] * is_open
    report = chaos(tmp_path, small_workload, "--slack", "--seed", 1, *size, *catalogue)
    assert report["lies"] == {"hide": 2}
    assert len(report["tricks"]) >= 5 and report["faults"]["fail"]
    assert report["slack_questions"] > 500


@pytest.mark.long
def test_a_run_whose_terminal_closes_leaves_no_process(tmp_path, small_workload):
    program = ["env", "--default-signal=HUP", sys.executable, "-m", "concordance"]
    with subprocess.Popen([*program, "chaos", tmp_path, "--workload", small_workload]) as run:
        eventually((tmp_path / PROCESSES_FILE).exists)
        run.send_signal(signal.SIGHUP)
    with Cluster(tmp_path) as cluster:
        assert not any(process.running for process in cluster.processes.values())


@pytest.mark.long
def test_each_kind_of_fault_does_what_it_says(make_rig):
    rig = make_rig()
    cluster, node = rig.cluster, rig.cluster.nodes[0]
    rig.copy_disks("hub-1")
    new_epoch(rig)

    with rig.during(Fault("clock", ("hub-0",), shift_s=86_400)):
        answered_s = int(ask(rig).answer_id.split("-")[-2], 16) / 1000
        assert answered_s - time.time() == pytest.approx(86_400, abs=60)
    with rig.during(Fault("clock", (node,), shift_s=20 * 365 * 86_400)):
        cluster.restart(node, wait=False)
        eventually(lambda: "certificate has expired" in cluster.processes[node].log.read_text())
    cluster.wait_ready(node)

    for cuts in (one_way([node], ["hub-0"]), one_way(["hub-0"], [node])):
        with rig.during(Fault("one-way", cuts=cuts)):
            assert (ask(rig, "hub-0").missing, ask(rig, "hub-1").missing) == ([node], [])
        eventually(lambda: node_status(cluster, node).missing is None)

    for kind, hub in (("rollback", "hub-1"), ("wipe", "hub-2")):
        data_dir = cluster.processes[hub].data_dir
        assert list(data_dir.glob("epochs/record-*"))
        with rig.during(Fault(kind, (hub,))):
            assert not list(data_dir.glob("epochs/record-*"))
            assert data_dir.exists() == (kind == "rollback")
        cluster.wait_ready(hub)
