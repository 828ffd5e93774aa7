"""The procedures of docs/recovery.md, on real processes."""

import shutil

import pytest
from msgspec.structs import replace

from concordance.client.blocking import Client
from concordance.client.profile import read_profile
from tests.clusters import calibrate, concordance, eventually, labelled

pytestmark = pytest.mark.long


def epoch_served(cluster, hub):
    question = labelled(cluster)[0]
    eventually(lambda: cluster.status(hub).epoch)
    with Client(replace(read_profile(cluster.profile), hubs=[cluster.urls[hub]])) as client:
        return client.ask(question.question, question.candidates).epoch


def test_p3_each_replica_in_turn_is_replaced_by_an_empty_one(make_cluster):
    cluster = make_cluster()
    calibrate(cluster, 300)
    calibrate(cluster, 400)
    files = set()
    for hub in cluster.hubs:
        folder = cluster.processes[hub].data_dir
        files |= {path.name for path in folder.glob("epochs/*-*")}
        cluster.kill(hub)
        shutil.rmtree(folder)
        cluster.restart(hub)
        assert epoch_served(cluster, hub) == 2
        copies = [folder / "epochs" / name for name in files]
        eventually(lambda copies=copies: all(path.exists() for path in copies))
    assert len(files) == 4


def test_p4_backup_and_restore(make_cluster, tmp_path):
    cluster = make_cluster()
    calibrate(cluster, 300)
    config, old, new = cluster.config_path("hub-0"), tmp_path / "old.zip", tmp_path / "new.zip"
    assert "up to 1" in concordance("hub", "backup", config, old).stdout
    calibrate(cluster, 400)
    assert "up to 2" in concordance("hub", "backup", config, new).stdout
    refused = concordance("hub", "restore", config, old, check=False)
    assert refused.returncode != 0
    assert "a hub is running" in refused.stderr

    cluster.kill(*cluster.hubs)
    assert "is at epoch 2" in concordance("hub", "restore", config, old).stdout
    for hub in cluster.hubs:
        shutil.rmtree(cluster.processes[hub].data_dir)
    concordance("hub", "restore", config, new)
    cluster.restart(*cluster.hubs, *cluster.nodes)
    assert [epoch_served(cluster, hub) for hub in cluster.hubs] == [2, 2, 2]
