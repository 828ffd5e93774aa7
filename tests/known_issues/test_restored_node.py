"""A node that is restored whole, and reaches no replica that knows of its last list."""

import json
import socket
from contextlib import suppress
from functools import partial

import pytest

from concordance.lab.chaos.sightings import client_of
from concordance.wire.api import CalibrationRequest
from tests.clusters import eventually, labelled
from tests.known_issues.showing import known, the_fault
from tests.node.test_excluded_patients import NODE
from tests.node.test_restored_nodes import BackedUp, answered, is_up

pytestmark = pytest.mark.long

WITNESSES = "hub-0", "hub-1"


@pytest.fixture
def hospital(make_cluster, tmp_path):
    """Its list was saved at two replicas of three, which are now down, and then it was restored."""
    hospital = BackedUp(cluster := make_cluster(start=False), tmp_path)
    first = json.loads(hospital.notes.read_text().splitlines()[0])
    (ids := tmp_path / "ids.txt").write_text(first["patient"])
    cluster.restart(*WITNESSES, wait=False)
    for hub in WITNESSES:
        eventually(partial(is_up, cluster, hub))
    assert "are saved" in hospital.run("index", "--exclude-patients", ids).stderr
    assert hospital.patients() < hospital.everyone
    cluster.kill(*WITNESSES)
    hospital.restore()
    return hospital


@known("a hospital may index before there are any hubs")
def test_it_indexes_no_excluded_patient_while_no_replica_replies(hospital):
    done = hospital.run("index", check=False)
    with the_fault():
        assert done.returncode or hospital.patients() < hospital.everyone


def has_every_node(cluster):
    with suppress(OSError):
        status = cluster.status("hub-2")
        return status.voting and sum(bool(e.version) for e in status.nodes) == len(cluster.nodes)


@known("replicas don't pass marks on, and a node scores for any one hub")
def test_it_scores_no_case_for_the_one_replica_that_missed_the_list(hospital):
    cluster = hospital.cluster
    with socket.socket() as deaf:
        deaf.bind(("127.0.0.1", 0))
        nowhere = f"127.0.0.1:{deaf.getsockname()[1]}"
        cluster.configure(NODE, routes=dict.fromkeys(WITNESSES, nowhere))
        cluster.restart(*cluster.hubs, *cluster.nodes, wait=False)
        eventually(partial(has_every_node, cluster), 60)
        cases = [each for each in labelled(cluster, "calibration") if each.group != "rare"][:200]
        with client_of(cluster, "hub-2") as client:
            report = client.calibrate(CalibrationRequest(cases, force=True))
    assert hospital.patients() == hospital.everyone
    with the_fault():
        assert answered(report) == 0
