"""What a node's own record can still lack."""

import os
import shutil

import pytest

from concordance.client.blocking import Client
from concordance.node.config import RecordConfig
from concordance.node.record.files import files_in
from concordance.node.record.recorder import Recorder
from tests.clusters import PATIENT_DEADLINE_MS, calibrate, eventually, labelled
from tests.known_issues.showing import known, the_fault
from tests.node.test_record import NAMES, NODE, batch, read
from tests.provision.test_invitations import await_votes


@known("it is flushed only every 0.2 s")
def test_a_line_would_outlast_a_power_cut_once_its_scores_may_leave(tmp_path, monkeypatch):
    flushed = []
    monkeypatch.setattr(os, "fsync", lambda file: flushed.append(os.fstat(file).st_ino))
    Recorder(tmp_path, RecordConfig()).note(batch(1), NAMES)
    with the_fault():
        assert files_in(tmp_path)[0].stat().st_ino in flushed


@pytest.mark.long
@known("only that hub had the key to its last callers' names")
def test_a_hub_that_dies_and_loses_its_disk_leaves_no_caller_unnamed(make_cluster):
    cluster = make_cluster(hubs=1)
    calibrate(cluster, 200, deadline_ms=PATIENT_DEADLINE_MS)
    case = labelled(cluster)[0]
    with Client.from_profile(cluster.profile) as client:
        eventually(lambda: NODE not in client.ask(case.question, case.candidates).missing)
        cluster.kill("hub-0")
    shutil.rmtree(cluster.config("hub-0").data_dir)
    cluster.restart("hub-0", wait=False)
    await_votes(cluster)
    eventually(lambda: all(each.version for each in cluster.status("hub-0").nodes), 120)
    cluster.stop(NODE)
    lines = read(cluster.config(NODE).data_dir)
    with the_fault():
        assert all(each.caller for each in lines if each.kind == "question")
