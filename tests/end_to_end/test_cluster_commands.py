"""`cluster up`, `restart` and `down`, as a user runs them."""

import json
import os
import signal
import tomllib

import pytest

from concordance import Client
from concordance.epoch.record import CalibrationQuestion
from concordance.lab.cluster.cluster import Cluster
from concordance.lab.synth.workload import write_workload
from concordance.measure.node_scoring import newest_scorer, score_questions
from tests.clusters import PATIENT_DEADLINE_MS, calibrate, concordance, labelled
from tests.replies import support_in

PLUG_IN = "from concordance.node.search.scorer import open_scorer as make\n"


@pytest.fixture(scope="module")
def workload(tmp_path_factory):
    directory = tmp_path_factory.mktemp("four")
    write_workload(directory, hospitals=4, documents=300, plain=True)
    return directory


def test_up_restart_from_another_folder_and_down(workload, tmp_path):
    (tmp_path / "local_scorer.py").write_text(PLUG_IN)
    up = ["cluster", "up", "c", "--workload", workload, "--scorer", "local_scorer:make"]
    concordance(*up, "--budget", 1, "--deadline-ms", PATIENT_DEADLINE_MS, cwd=tmp_path)
    with Cluster(tmp_path / "c") as cluster, Client.from_profile(cluster.profile) as client:
        assert tomllib.loads(cluster.profile.read_text()).keys() == {"hubs", "token", "admin_token"}
        assert "is running" in concordance(*up, cwd=tmp_path, check=False).stderr
        for status in map(cluster.status, cluster.hubs):
            assert status.voting
            assert status.epoch is None
            assert [node.connected for node in status.nodes] == [True] * 4
        calibrate(cluster, force=True)

        before = json.loads((cluster.directory / "processes.json").read_text())
        os.kill(before["hospital-00"]["pid"], signal.SIGKILL)
        for name in ("hospital-01", "hub-2"):
            os.kill(before[name]["pid"], signal.SIGSTOP)
        concordance("cluster", "restart", cluster.directory, "hospital-00", "hospital-01")
        after = json.loads((cluster.directory / "processes.json").read_text())
        assert [name for name in after if after[name] != before[name]] == cluster.nodes[:2]
        first = labelled(cluster)[0]
        assert client.ask(first.question, first.candidates).missing == []

        concordance("cluster", "down", cluster.directory)
        assert not any(process.running for process in cluster.processes.values())


def test_a_process_restarts_after_a_hub_is_removed(make_cluster):
    cluster = make_cluster(hubs=1, answering_hubs=1)
    concordance("hub", "remove", cluster.directory, "answering-0")
    before = cluster.processes["hospital-00"].pid
    concordance("cluster", "restart", cluster.directory, "hospital-00")
    listed = json.loads((cluster.directory / "processes.json").read_text())
    assert listed["hospital-00"]["pid"] not in (before, None)


def test_min_patients_is_every_nodes_floor(tmp_path):
    (workload := tmp_path / "workload").mkdir()
    notes = ["swollen toe. Gout."] * 3 + ["swollen toe. Cellulitis."] * 2
    lines = [json.dumps({"id": str(number), "text": text}) for number, text in enumerate(notes)]
    (workload / "hospital-00.jsonl").write_text("\n".join(lines))
    up = ["cluster", "up", tmp_path / "c", "--workload", workload, "--hubs", 1]
    concordance(*up, "--min-patients", 3)
    with Cluster(tmp_path / "c") as cluster:
        config = cluster.config("hospital-00")
    asked = CalibrationQuestion("swollen toe", ("cellulitis", "gout"), 1)
    below, at_floor = support_in(score_questions(newest_scorer(config), [asked])[0], 2)
    assert config.min_patients == 3
    assert at_floor > 5 * below


def test_a_process_that_dies_is_reported_and_nothing_is_left(workload, tmp_path):
    up = ["cluster", "up", tmp_path, "--workload", workload, "--hubs", 1]
    failed = concordance(*up, "--scorer", "absent:make", check=False)
    assert failed.returncode == 1
    assert len(failed.stderr.splitlines()) == 1
    assert "No module named 'absent'" in failed.stderr
    assert [path.name for path in tmp_path.iterdir()] == ["logs"]


@pytest.mark.parametrize(
    ("options", "cause"),
    [(["--budget", 2], "a budget from 0 to 1"), (["--scorer", "x"], "MODULE:FACTORY")],
)
def test_bad_options_are_refused_before_anything_starts(workload, tmp_path, options, cause):
    failed = concordance("cluster", "up", tmp_path, "--workload", workload, *options, check=False)
    assert cause in failed.stderr
    assert not any(tmp_path.iterdir())
