"""What goes with a disk when nothing else remembers it."""

import errno
import shutil
from functools import partial

import pytest
from tests.node.test_spare_exclusions import Hospital

from concordance.errors import ConcordanceError
from concordance.files.exclusions import Exclusions
from concordance.node import kit_mark, snapshots, spare_exclusions
from tests.hub.test_audit_copies import lost_with_the_disk
from tests.hub.test_audit_summaries import story
from tests.node.test_excluded_patients import NODE


class CameBack(AssertionError):
    """Tells the bug from a failure to set the cluster up."""


@pytest.mark.xfail(strict=True, raises=CameBack, reason="such a node is the same as a new one")
def test_patients_stay_excluded_when_the_key_comes_from_an_older_backup(make_cluster, tmp_path):
    hospital = Hospital(make_cluster(hubs=1, start=False), tmp_path)
    backup = shutil.copytree(kit := hospital.spare.parent, tmp_path / "backup")
    hospital.draw()
    hospital.run("index")
    assert hospital.patients() == 16
    shutil.rmtree(hospital.data_dir)
    shutil.rmtree(kit)
    shutil.copytree(backup, kit)
    hospital.run("index")
    if (patients := hospital.patients()) > 16:
        raise CameBack(f"{patients - 16} excluded patients are indexed")


@pytest.mark.xfail(strict=True, raises=CameBack, reason="it has nowhere to keep a spare")
def test_patients_stay_excluded_when_the_kit_is_read_only(make_cluster, tmp_path, monkeypatch):
    def refuse(*_):  # a folder's mode would not stop root
        raise OSError(errno.EROFS, "Read-only file system")

    def index(*exclusions):
        spare_exclusions.recall(config)
        keep = partial(spare_exclusions.keep, config)
        snapshots.build(config.data_dir, [hospital.notes], *exclusions, keep=keep)

    hospital = Hospital(make_cluster(hubs=1, start=False), tmp_path)
    hospital.cluster.configure(NODE, corpus=None)
    config = hospital.cluster.config(NODE)
    monkeypatch.setattr(spare_exclusions, "write_exclusions", refuse)
    monkeypatch.setattr(kit_mark, "write_durably", refuse)
    try:
        index(Exclusions(patients=frozenset(["p1", "p2"])))
        assert hospital.patients() == 18
        shutil.rmtree(hospital.data_dir)
        index()
    except ConcordanceError as error:
        assert "exclu" in str(error)  # a refusal would do
        return
    if (patients := hospital.patients()) > 18:
        raise CameBack(f"{patients - 18} excluded patients are indexed")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a lone hub must go on answering")
@story()
async def test_a_cut_off_hub_that_loses_its_disk_loses_no_summary(a, b, c):
    a.is_linked = False
    assert await lost_with_the_disk(a, b, c) == set()
