"""The record of shown cases reaches every hub and every backup, and holds no text."""

import shutil

import numpy as np

from concordance import Client
from concordance.hub.guide import shown_file
from concordance.hub.guide.shown_file import SHOWING
from tests.clusters import calibrate, concordance, eventually
from tests.hub.guide.test_table import SAMPLE


def test_the_earlier_time_wins_and_a_restore_only_adds(tmp_path):
    shutil.copy(SAMPLE / shown_file.FILE, tmp_path)
    shown_file.restore(tmp_path, np.array([(7, 50), (9, 300), (8, 1)], SHOWING).tobytes())
    showings, unsaved = shown_file.read(tmp_path)
    assert showings.tolist() == [(shown_file.RESTORED, 0), (7, 50), (8, 1), (9, 200)]
    assert len(unsaved.guide.teachers) == 500


def test_evaluated_cases_outlast_a_stopped_hub_a_damaged_file_and_a_restore(make_cluster, tmp_path):
    cluster, file, backup = make_cluster(), tmp_path / "some.jsonl", tmp_path / "backup.zip"
    calibrate(cluster)
    folders = [cluster.config(hub).data_dir for hub in cluster.hubs]

    def counts():
        return [len(shown_file.read(each)[0]) for each in folders]

    before = max(counts())
    cluster.stop("hub-2")
    lines = (cluster.workload / "heldout.jsonl").read_text().splitlines(keepends=True)
    file.write_text("".join(lines[:20]))
    concordance("evaluate", file, "--profile", cluster.profile)
    with Client.from_profile(cluster.profile) as client:  # more than one request can hold
        client.note_shown([f"{number} wheeze " * 500 for number in range(300)])
    (folders[2] / shown_file.FILE).write_bytes(b"damaged")
    cluster.restart("hub-2")
    eventually(lambda: counts() == [before + 320] * 3)
    assert b"wheeze" not in (folders[2] / shown_file.FILE).read_bytes()

    concordance("hub", "backup", cluster.config_path("hub-2"), backup, check=False)
    cluster.stop("hub-2")
    shutil.rmtree(folders[2])
    concordance("hub", "restore", cluster.config_path("hub-2"), backup, check=False)
    assert counts()[2] == before + 320 + 1  # with the mark of a restore
