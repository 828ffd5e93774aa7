"""What goes with a disk when nothing else remembers it."""

import shutil

import pytest

from tests.node.test_exclusions_file import TWO, Hospital, put_back


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is the node that it once was")
def test_patients_stay_excluded_when_the_whole_node_comes_from_a_backup(make_cluster, tmp_path):
    hospital = Hospital(make_cluster(hubs=1, start=False), tmp_path)
    hospital.cluster.configure("hospital-00", exclusions=None)
    hospital.init()
    backups = {
        e: shutil.copytree(e, tmp_path / e.parent.name) for e in (hospital.kit, hospital.data_dir)
    }
    held = hospital.index(TWO)
    for folder, backup in backups.items():
        put_back(backup, folder)
    assert hospital.index() == held
