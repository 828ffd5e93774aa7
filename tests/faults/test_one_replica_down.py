"""Real hubs go on while a replica is down. Seven nodes can witness only with a budget of one."""

import shutil

import pytest

from concordance import Client
from concordance.wire.api import TokenRequest
from tests.clusters import calibrate, concordance, eventually, labelled
from tests.end_to_end.test_restoring import back_up
from tests.faults.test_orders import call

pytestmark = pytest.mark.long


def test_two_running_replicas_of_three_save_an_order(make_cluster):
    calibrate(cluster := make_cluster(budget=1), 200)
    cluster.stop("hub-2")
    cluster.restart("hub-1", wait=False)
    eventually(lambda: cluster.status("hub-0").replicas[1].connected, 120)
    with Client.from_profile(cluster.profile) as client:
        client.issue_token(TokenRequest("clinic"))


def test_a_lone_replica_answers_after_its_nodes_restart(make_cluster):
    calibrate(cluster := make_cluster(budget=1), 200)
    cluster.stop("hub-1", "hub-2", *cluster.nodes)
    cluster.restart(*cluster.nodes, wait=False)
    eventually(lambda: not cluster.status("hub-0").budget_in_use, 120)
    case = labelled(cluster)[0]
    with Client.from_profile(cluster.profile) as client:
        client.ask(case.question, case.candidates)


def test_two_restored_replicas_answer_before_the_third_has_started(make_cluster, tmp_path):
    calibrate(cluster := make_cluster(), 200)
    cluster.wait_ready()
    back_up(cluster, tmp_path)
    cluster.kill(*cluster.hubs)
    for hub in cluster.hubs:
        shutil.rmtree(cluster.config(hub).data_dir)
    concordance("hub", "restore", cluster.config_path("hub-0"), tmp_path / "backup.zip")
    cluster.restart("hub-0", "hub-1", wait=False)
    eventually(lambda: all(call(cluster, hub, cluster.token) for hub in ("hub-0", "hub-1")), 120)
    case = labelled(cluster)[0]
    with Client.from_profile(cluster.profile) as client:
        client.ask(case.question, case.candidates)
