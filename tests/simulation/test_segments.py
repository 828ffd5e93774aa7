"""Segments on a whole consortium, under load, with power cuts, lost disks and a restore."""

import shutil
import time
from unittest import mock

import pytest

from concordance.lab.chaos.history import Fault
from tests.clusters import eventually
from tests.faults.trials import load
from tests.simulation.audits import unmet

pytestmark = [pytest.mark.simulated, pytest.mark.long]


@pytest.fixture
def sealing_often(monkeypatch):
    monkeypatch.setattr("concordance.hub.audit.sealing._SEGMENT_BYTES", 1_500)
    monkeypatch.setattr("concordance.hub.audit.sealing._EVERY_S", 2)


def segments_of(consortium, hub):
    return list(consortium.cluster.config(hub).audit.folder.rglob("*.parquet"))


def test_no_summary_is_lost_while_hubs_seal_and_fail(sealing_often, consortium):
    cluster = consortium.cluster
    with load(consortium, rate_per_s=10):
        for hub in consortium.hubs:
            time.sleep(4)
            consortium.mend(consortium.cut_power(hub, by_chance=True))
            cluster.wait_ready(hub)
        consortium.mend(consortium.inject(Fault("wipe", ("hub-1",))))
        cluster.wait_ready("hub-1")
    assert all(len(segments_of(consortium, hub)) > 3 for hub in consortium.hubs)
    assert list(unmet(consortium)) == []


def test_a_folders_backup_brings_segments_back_to_every_hub(sealing_often, consortium, tmp_path):
    cluster, given = consortium.cluster, []
    for index in range(40):
        given.append(consortium.ask(index=index).answer_id)
        time.sleep(0.2)
    consortium.command("hub", "backup", cluster.config_path("hub-0"), tmp_path)
    cluster.kill(*consortium.hubs)
    for hub in consortium.hubs:
        shutil.rmtree(cluster.config(hub).data_dir)
    (backup,) = tmp_path.glob("*.zip")
    said = consortium.command("hub", "restore", cluster.config_path("hub-1"), backup).stdout
    assert "You may start the hub now" in said and "40 answers" in said
    cluster.restart(*consortium.hubs)
    eventually(lambda: segments_of(consortium, "hub-2"))
    with consortium.client("hub-2") as client:
        assert [each.answer_id for each in client.audit().answers] == given


def test_a_list_says_what_a_restore_has_yet_to_bring_back(sealing_often, consortium, tmp_path):
    cluster, given = consortium.cluster, []
    for index in range(100):
        given.append(consortium.ask(index=index).answer_id)
        time.sleep(0.2)
    consortium.command("hub", "backup", cluster.config_path("hub-0"), tmp_path)
    cluster.kill(*consortium.hubs)
    for hub in consortium.hubs:
        shutil.rmtree(cluster.config(hub).data_dir)
    with mock.patch("concordance.hub.consensus.backed_summaries.Unpacking.finish"):  # it is slow
        consortium.command("hub", "restore", cluster.config_path("hub-1"), *tmp_path.glob("*.zip"))
    cluster.restart(*consortium.hubs)
    time.sleep(10)
    for hubs in ["hub-1"], ["hub-2"], []:
        with consortium.client(*hubs) as client:
            page = client.audit()
        assert len(page.answers) < len(given)
        assert any("has yet to copy" in cause for cause in page.unread_hubs.values())
