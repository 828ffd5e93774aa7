"""A node keeps trying for the snapshots that it needs, and really deletes the others."""

import errno
import os
import shutil
import threading
from pathlib import Path

import pytest
from msgspec.structs import replace

from concordance.errors import ConcordanceError
from concordance.files.exclusions import Exclusions
from concordance.node import running, snapshots
from concordance.node.exclusions_file import ExclusionsFile
from concordance.node.search.manifest import read_manifest
from concordance.node.search.scorer import open_scorer
from concordance.node.versions import ScorerVersions
from tests.clusters import calibrate, concordance, eventually
from tests.node import test_versions
from tests.node.test_versions import PLUG_IN, calibrated, favourite, held_up, index, watch

config = test_versions.config
ONE = Exclusions(patients=frozenset(["1"]))


def numbers(config):
    return [int(each.name) for each in snapshots.listed(config.data_dir)]


def nightly(config, served, *diagnoses):
    """Steps that index each, and wait for the node to offer it."""
    for diagnosis in diagnoses:
        yield lambda diagnosis=diagnosis: index(config, diagnosis)
        yield lambda: (snapshots.listed(config.data_dir)[-1] / "opened").exists()


def failing_once(ready):
    ready.set()
    raise TimeoutError


def test_the_snapshot_in_use_is_tried_again_after_a_failure_at_the_start(config, monkeypatch):
    old = calibrated(config := replace(config, scorer=PLUG_IN))
    index(config, "syphilis")
    held_up(monkeypatch, failing_once)
    watch(served := ScorerVersions(config), lambda: served.find(old))


def test_a_new_snapshot_is_tried_again_before_the_index_hears_of_a_failure(config, monkeypatch):
    served = ScorerVersions(replace(config, scorer=PLUG_IN))
    held_up(monkeypatch, failing_once)
    watch(served, (word := index(config, "syphilis") / "opened").exists)
    assert (word.read_text(), favourite(served)) == ("", "syphilis")


@pytest.mark.parametrize("forgets", [False, True])
def test_a_run_whose_snapshot_never_opens_changes_nothing(config, monkeypatch, forgets):
    def await_opened(snapshot):
        running.tell_opened(snapshot, "out of memory")
        running.await_opened(config.data_dir, snapshot, 1)

    (kept := ExclusionsFile.of(config)).write(ONE)
    notes, more = config.data_dir.with_name("notes.jsonl"), Exclusions(patients=frozenset(["2"]))
    options = {"kept": kept, "await_opened": await_opened, "forget_exclusions": forgets}
    with pytest.raises(ConcordanceError, match="out of memory"):
        snapshots.build(config.data_dir, [notes], more, **options)
    assert (numbers(config), kept.read()) == ([1], ONE)


def test_a_restart_does_not_wait_for_a_snapshot_that_is_not_in_use(config, monkeypatch):
    def opening(name, options):
        if options["snapshot"].endswith("2"):
            ready.wait(20)
        return open_scorer(name, options)

    old, ready = calibrated(config := replace(config, scorer=PLUG_IN)), threading.Event()
    index(config, "syphilis")
    monkeypatch.setattr(test_versions, "plug_in", opening)
    served = ScorerVersions(config)
    assert served.fingerprints == (old,)
    ready.set()
    watch(served, lambda: favourite(served) == "syphilis")


@pytest.mark.parametrize("epoch", ["names it", "names none", "names a lost one"])
def test_snapshots_do_not_pile_up_but_one_that_is_being_calibrated_stays(config, epoch):
    old, served = calibrated(config), ScorerVersions(config)
    served.mark_in_use({"names it": old, "names none": ""}.get(epoch, "lost"))
    watch(
        served,
        *nightly(config, served, "flu"),
        lambda: served.find("", to_calibrate=True),
        *nightly(config, served, "croup", "mumps", "kuru", "yaws"),
        lambda: numbers(config) == [1, 2, 5, 6],
    )


def test_a_node_finds_the_snapshot_that_an_epoch_took_while_it_was_down(config):
    old, _ = calibrated(config), index(config, "syphilis")
    taken = ScorerVersions(config).fingerprints[-1]
    for diagnosis in "flu", "croup", "mumps":
        index(config, diagnosis)
    (served := ScorerVersions(config)).mark_in_use(old, "", 1, False)  # from a hub that lags
    watch(
        served,
        *nightly(config, served, "kuru"),
        lambda: served.mark_in_use(taken, "", 2) is None,
        lambda: numbers(config) == [2, 5, 6],
    )


def test_the_same_notes_take_over_only_at_a_calibration_so_their_run_can_be_undone(config):
    old, served = calibrated(config), ScorerVersions(config)
    served.mark_in_use(old)
    watch(
        served,
        ((again := index(config, "gout")) / "opened").exists,
        *nightly(config, served, "flu"),
        lambda: [shutil.rmtree(each) for each in (again.with_name("000003"), again)],
        lambda: served.find(old).snapshot.name == "000001",
        *nightly(config, served, "gout"),
        lambda: served.find(old, to_calibrate=True),
        lambda: served.mark_in_use(old, "", 2) is None,
        lambda: numbers(config) == [2],
    )


def test_a_fallback_that_holds_excluded_patients_is_deleted(config):
    old, kept = calibrated(config), ExclusionsFile.of(config)
    snapshots.build(config.data_dir, [config.data_dir.with_name("notes.jsonl")], ONE, kept=kept)
    served = ScorerVersions(config)
    served.mark_in_use(served.fingerprints[-1], old)
    watch(served, lambda: numbers(config) == [2])
    assert not served.find(old)


def refuse(*_, **__):
    raise PermissionError(errno.EACCES, "Permission denied")


def test_a_deletion_that_fails_is_reported_and_tried_again(config, monkeypatch, caplog):
    caplog.set_level("INFO")
    index(config, "syphilis")
    served, unlink = ScorerVersions(config), os.unlink
    served.mark_in_use(served.fingerprints[-1])
    monkeypatch.setattr(os, "unlink", lambda path, **at: (refuse if at else unlink)(path))
    watch(
        served,
        lambda: "could not be deleted: Permission denied" in caplog.text,
        lambda: "is deleted" not in caplog.text,
        lambda: monkeypatch.setattr(os, "unlink", unlink) is None,
        lambda: "000001 is deleted" in caplog.text,
    )
    assert len(list(config.data_dir.rglob("documents.jsonl.gz"))) == 1


@pytest.mark.skipif(os.geteuid() != 0, reason="it takes two users")
def test_only_the_owner_of_the_snapshots_may_index(config):
    os.chown(config.data_dir / "snapshots", 65534, 65534)
    with pytest.raises(ConcordanceError, match="run this as user 65534"):
        index(config, "flu")


def test_a_file_that_the_system_withholds_is_not_called_damaged(config, monkeypatch):
    monkeypatch.setattr("pathlib.Path.read_bytes", refuse)
    with pytest.raises(ConcordanceError, match=r"Permission denied$"):
        read_manifest(snapshots.listed(config.data_dir)[0])


def circular_plug_in(name, options):
    scorer = open_scorer(name, options)
    scorer.itself = scorer
    return scorer


@pytest.mark.long
def test_a_plug_in_that_refers_to_itself_lets_go_of_a_deleted_snapshot(make_cluster, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]))
    cluster, node = make_cluster(hubs=1, start=False), "hospital-00"
    cluster.configure(node, scorer=replace(PLUG_IN, factory=f"{__name__}:circular_plug_in"))
    cluster.up()
    maps = Path(f"/proc/{cluster.processes[node].pid}/maps")
    assert "000001/" in maps.read_text()
    concordance(
        "node",
        "index",
        cluster.config_path(node),
        cluster.workload / "hospital-01.jsonl",
        "--allow-shrink",
    )
    calibrate(cluster)
    eventually(lambda: "000001/" not in maps.read_text())
