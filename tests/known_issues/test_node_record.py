"""What a node's own record can still lack."""

import os

import pytest

from concordance.client.blocking import Client
from concordance.node.config import RecordConfig
from concordance.node.record.files import files_in
from concordance.node.record.recorder import Recorder
from tests.clusters import PATIENT_DEADLINE_MS, calibrate, labelled
from tests.known_issues.showing import known, the_fault
from tests.node.test_record import NAMES, NODE, batch, read


@known("it is flushed only every 10 s")
def test_a_line_would_outlast_a_power_cut_once_its_scores_may_leave(tmp_path, monkeypatch):
    flushed = []
    monkeypatch.setattr(os, "fsync", lambda file: flushed.append(os.fstat(file).st_ino))
    Recorder(tmp_path, RecordConfig()).note(batch(1), NAMES)
    with the_fault():
        assert files_in(tmp_path)[0].stat().st_ino in flushed


@pytest.mark.long
@known("a hub names callers once a second, and only on its links")
def test_a_node_that_dies_leaves_no_caller_unnamed(make_cluster):
    cluster = make_cluster(hubs=1)
    calibrate(cluster, deadline_ms=PATIENT_DEADLINE_MS)
    for _ in range(3):  # since one kill may come just after the names
        with Client.from_profile(cluster.profile) as client:
            for case in labelled(cluster)[:30]:
                client.ask(case.question, case.candidates)
            cluster.kill(NODE, "hub-0")
        cluster.restart("hub-0", NODE)
    cluster.stop(NODE)
    lines = read(cluster.config(NODE).data_dir, warn=print)
    with the_fault():
        assert all(each.caller for each in lines if each.kind == "question")
