"""`doctor` passes no node that is missing, and no hub or node that would not start."""

import socket

import pytest

from concordance.client.blocking import Client
from concordance.node.config import ScorerConfig
from tests.clusters import PATIENT_DEADLINE_MS, calibrate, concordance, eventually, labelled
from tests.faults.scorers import FACTORY as SCRIPTED
from tests.faults.scorers import script
from tests.node.model_server import FACTORY, model_server
from tests.provision.test_doctor import NODE, found


@pytest.mark.long
def test_a_model_servers_new_key_or_model_is_named(make_cluster, tmp_path):
    cluster, key = make_cluster(hubs=1, start=False), tmp_path / "key"
    key.write_text("old")
    with model_server() as server, Client.from_profile(cluster.profile) as client:
        options = {"embeddings": server.option(key_file=str(key))}
        cluster.configure(NODE, scorer=ScorerConfig(FACTORY, options=options))
        cluster.up()
        calibrate(cluster, deadline_ms=PATIENT_DEADLINE_MS)
        case, log = labelled(cluster)[0], cluster.processes[NODE].log

        def is_missing():
            return NODE in client.ask(case.question, case.candidates).missing

        eventually(lambda: not is_missing())
        server.fault = lambda asked: (
            None if server.headers["Authorization"] == "Bearer new" else (401, {}, asked)
        )
        eventually(lambda: is_missing() and "said 401" in log.read_text())
        eventually(lambda: "check `key_file`" in found(cluster, NODE, "state"))
        key.write_text("new")
        eventually(lambda: not is_missing())
        eventually(lambda: not found(cluster, NODE, "state"))
        assert not found(cluster, NODE, "scorer")
        server.model += 1
        assert "another model" in found(cluster, NODE, "scorer")
        eventually(lambda: [is_missing() for _ in range(20)] and "another model" in log.read_text())
    assert case.question[:20] not in log.read_text()


@pytest.mark.long
def test_a_pause_and_a_quarantine_are_named_while_they_last(make_cluster):
    cluster = make_cluster(hubs=1)
    concordance("node", "pause", cluster.config_path(NODE))
    assert "is paused" in found(cluster, NODE, "state")
    concordance("node", "resume", cluster.config_path(NODE))
    concordance("quarantine", NODE, "--profile", cluster.profile)
    eventually(lambda: "quarantined" in found(cluster, NODE, "state"))
    concordance("quarantine", NODE, "--lift", "--profile", cluster.profile)
    eventually(lambda: not found(cluster, NODE, "state"))


@pytest.mark.long
def test_a_muting_and_a_failed_replay_are_named_while_they_last(make_cluster):
    cluster = make_cluster(hubs=1, scorer=SCRIPTED)
    calibrate(cluster, deadline_ms=PATIENT_DEADLINE_MS)
    concordance("mute", NODE, "--profile", cluster.profile)
    eventually(lambda: "muted (operator)" in found(cluster, NODE, "state"))
    concordance("mute", NODE, "--lift", "--profile", cluster.profile)
    eventually(lambda: not found(cluster, NODE, "state"))
    script(cluster, NODE, drifted=True)
    cluster.restart(NODE)
    eventually(lambda: "no longer repeats" in found(cluster, NODE, "state"))
    script(cluster, NODE)
    eventually(lambda: not found(cluster, NODE, "state"), limit_s=120)


def test_a_raised_support_step_stops_the_node_and_fails_doctor(make_cluster):
    cluster = make_cluster(hubs=1, start=False)
    cluster.configure(NODE, support_step=16)
    assert "adds no privacy" in found(cluster, NODE, "privacy")
    ran = concordance("node", "run", cluster.config_path(NODE), check=False)
    assert ran.returncode == 1
    assert "raise `min_patients`" in ran.stderr


def test_a_taken_port_for_metrics_and_a_half_deleted_snapshot_are_named(make_cluster):
    cluster = make_cluster(hubs=1, start=False)
    with socket.create_server(("127.0.0.1", 0)) as taken:
        cluster.configure(NODE, metrics_listen=f"127.0.0.1:{taken.getsockname()[1]}")
        assert "metrics_listen" in found(cluster, NODE, "ports")
    (cluster.config(NODE).data_dir / "snapshots" / ".retired-000001").mkdir(parents=True)
    assert (
        ".retired-000001 holds old notes"
        in concordance("doctor", cluster.config_path(NODE), check=False).stdout
    )


@pytest.mark.parametrize("name", ["orders.sqlite", "confirmations/orders.sqlite"])
def test_damaged_orders_are_named(make_cluster, name):
    cluster = make_cluster(hubs=1, start=False)
    (path := cluster.config("hub-0").data_dir / name).parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(b"damaged" * 1_000)
    assert f"{path} is damaged" in found(cluster, "hub-0", "orders")


@pytest.mark.long
def test_a_hubs_records_are_closed_to_others_even_in_an_open_folder(make_cluster):
    cluster = make_cluster(hubs=1)
    files = eventually(lambda: list(cluster.config("hub-0").audit.folder.glob("*.sqlite")))
    assert not any(each.stat().st_mode & 0o007 for each in files)
