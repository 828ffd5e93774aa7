"""Restores that meet other restores, bridges, changes of members, and nodes with bad disks."""

import time
from contextlib import suppress

import pytest

from concordance.client.errors import Refusal
from concordance.lab.chaos.history import Fault
from concordance.wire.api import TokenRequest
from tests.clusters import eventually
from tests.faults.test_orders import call
from tests.simulation.test_changing_replicas import add
from tests.simulation.test_resuming import restore_every_hub

pytestmark = [pytest.mark.simulated, pytest.mark.long]


def back_up(consortium, path):
    consortium.command("hub", "backup", consortium.cluster.config_path("hub-0"), path)
    return path


def issued(consortium, name):
    with consortium.client() as client:
        return client.issue_token(TokenRequest(name)).token


def serves_nothing_below(consortium, epoch):
    for _ in range(3):
        time.sleep(4)
        for hub in consortium.hubs:
            with suppress(Refusal):
                assert consortium.ask(hub).epoch >= epoch


def calibrated_again(consortium):
    consortium.cluster.wait_ready(*consortium.hubs)
    consortium.command("calibrate", "--force")
    return eventually(consortium.ask)


def test_two_restores_during_bridges_lose_no_order_and_serve_no_older_epoch(
    make_consortium, tmp_path
):
    (consortium := make_consortium(bridge_s=60)).first_epoch()
    cluster, first = consortium.cluster, back_up(consortium, tmp_path / "first.zip")
    seen = calibrated_again(consortium).epoch
    for number in range(2):
        token = issued(consortium, "ward")
        consortium.command("token", "revoke", "ward")
        restore_every_hub(cluster, first)
        serves_nothing_below(consortium, seen)
        answer = calibrated_again(consortium)
        assert answer.epoch > seen
        seen = answer.epoch
        assert [call(cluster, hub, token) for hub in cluster.hubs] == [401] * 3
        with consortium.client() as client:
            assert client.explain(answer.answer_id).matches
        last = back_up(consortium, tmp_path / f"{number}.zip")
    restore_every_hub(cluster, last)
    serves_nothing_below(consortium, seen)
    assert eventually(consortium.ask).epoch >= seen


def test_p4_clearing_the_pins_brings_no_older_epoch_back(consortium, tmp_path):
    cluster, backup = consortium.cluster, back_up(consortium, tmp_path / "b.zip")
    seen = calibrated_again(consortium).epoch
    consortium.command("token", "issue", "later")
    cluster.kill(*cluster.nodes)
    for hub in cluster.hubs:
        cluster.config(hub).secret.write_text("another " * 8)
    restore_every_hub(cluster, backup)
    time.sleep(5)
    consortium.command("hub", "resume", cluster.directory, "--clear-pins")
    cluster.restart(*cluster.nodes, wait=False)
    serves_nothing_below(consortium, seen)
    assert calibrated_again(consortium).epoch > seen


def test_a_backup_from_before_a_member_left_brings_back_neither_it_nor_its_epoch(
    make_consortium, tmp_path
):
    (consortium := make_consortium(budget=1)).first_epoch()
    cluster, backup = consortium.cluster, back_up(consortium, tmp_path / "b.zip")
    token = issued(consortium, "ward")
    consortium.command("member", "remove", gone := cluster.nodes[0])
    seen = calibrated_again(consortium).epoch
    consortium.command("token", "revoke", "ward")
    restore_every_hub(cluster, backup)
    serves_nothing_below(consortium, seen)
    assert calibrated_again(consortium).epoch > seen
    assert [call(cluster, hub, token) for hub in cluster.hubs] == [401] * 3
    assert gone not in [each.name for each in cluster.status("hub-0").nodes if each.member]


@pytest.mark.parametrize("fault", ["hang", "break"])
def test_a_lone_replica_recovers_beside_nodes_whose_disks_take_nothing(
    make_consortium, tmp_path, fault
):
    (consortium := make_consortium(hubs=1)).first_epoch()
    cluster, token = consortium.cluster, issued(consortium, "ward")
    backup = back_up(consortium, tmp_path / "b.zip")
    with consortium.during(Fault(fault, tuple(cluster.nodes[:2]))):
        with consortium.client() as client:
            assert client.revoke_token("ward").remark is None
        restore_every_hub(cluster, backup)
        eventually(lambda: call(cluster, "hub-0", cluster.token) == 200)
        assert call(cluster, "hub-0", token) == 401
        with consortium.during(Fault(fault, (cluster.nodes[2],))), consortium.client() as client:
            assert client.issue_token(TokenRequest("late")).remark  # too few have stored it


def test_an_order_that_only_a_later_replica_gave_the_nodes_outlasts_an_earlier_backup(
    make_consortium, tmp_path
):
    (consortium := make_consortium(budget=1)).first_epoch()
    cluster, first = consortium.cluster, list(consortium.hubs)
    token, backup = issued(consortium, "ward"), back_up(consortium, tmp_path / "b.zip")
    configs = {hub: cluster.config_path(hub).read_bytes() for hub in first}
    add(consortium, "hub-3")
    time.sleep(5)
    with consortium.during(consortium.apart(first, consortium.nodes)):
        with consortium.client("hub-3") as client:
            assert client.revoke_token("ward").remark is None
        cluster.kill(*consortium.hubs)
    for hub, config in configs.items():
        cluster.config_path(hub).write_bytes(config)
    restore_every_hub(cluster, backup)
    cluster.kill("hub-3")
    for _ in range(3):
        time.sleep(1)
        assert 200 not in [call(cluster, hub, token) for hub in first]
    cluster.restart("hub-3", wait=False)
    eventually(lambda: [call(cluster, hub, token) for hub in cluster.hubs] == [401] * 4, 60)
