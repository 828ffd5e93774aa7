"""A node that loses `data_dir` still knows whom it excludes, or refuses."""

import re
import shutil
from pathlib import Path

import pytest
from msgspec.structs import replace

from concordance.files.exclusions import Exclusions, remembered
from concordance.node import snapshots, spare_exclusions
from tests.clusters import concordance
from tests.node.test_excluded_patients import NODE, patients_in
from tests.node.test_first_cases import write_notes


class Hospital:
    def __init__(self, cluster, folder):
        self.cluster, self.folder, self.notes = cluster, folder, write_notes(folder)
        self.data_dir = cluster.config(NODE).data_dir
        self.spare = cluster.config(NODE).tls.key.with_name(f"{NODE}.exclusions.json")
        cluster.configure(NODE, corpus=self.notes)

    def run(self, command, *options, check=True):
        path = self.cluster.config_path(NODE)
        return concordance("node", command, path, self.notes, *options, check=check)

    def draw(self, check=True):
        return self.run("cases", "--out", self.folder / "cases.jsonl", check=check)

    def patients(self):
        return len(patients_in(snapshots.listed(self.data_dir)[-1]))

    def patients_after_a_start(self):
        self.cluster.up()
        self.cluster.down()
        return self.patients()


@pytest.fixture
def hospital(make_cluster, tmp_path):
    return Hospital(make_cluster(hubs=1, start=False), tmp_path)


def test_a_wiped_node_keeps_drawn_patients_out_of_its_corpus(hospital):
    hospital.draw()
    shutil.rmtree(hospital.data_dir)
    assert hospital.patients_after_a_start() == 16
    assert hospital.spare.stat().st_mode & 0o077 == 0


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_the_nightly_index_keeps_them_out_too(hospital, tmp_path, disk):
    hospital.cluster.configure(NODE, corpus=None)
    hospital.run("index")
    shutil.copytree(hospital.data_dir, tmp_path / "old")
    (tmp_path / "ids.txt").write_text("p1\np2\n")
    hospital.run("index", "--exclude-patients", tmp_path / "ids.txt")
    shutil.rmtree(hospital.data_dir)
    if disk == "old":
        shutil.copytree(tmp_path / "old", hospital.data_dir)
    hospital.run("index")
    assert hospital.patients() == 18
    hospital.run("index", "--forget-exclusions")
    hospital.run("index")
    assert hospital.patients() == 20


def test_a_node_from_before_the_spare_makes_one_when_it_starts(hospital):
    hospital.draw()
    hospital.spare.unlink()
    hospital.patients_after_a_start()
    shutil.rmtree(hospital.data_dir)
    hospital.run("index")
    assert hospital.patients() == 16


def test_a_node_that_finds_neither_its_memory_nor_the_named_spare_refuses(hospital, tmp_path):
    (spare := tmp_path / "spare.json").write_text("{}")
    hospital.cluster.configure(NODE, exclusions=spare)
    hospital.draw()
    shutil.rmtree(hospital.data_dir)
    spare.rename(tmp_path / "away")
    started = concordance("node", "run", hospital.cluster.config_path(NODE), check=False)
    for done in (started, hospital.run("index", check=False)):
        assert "cannot tell whom this node excludes" in done.stderr
    (tmp_path / "away").rename(spare)
    hospital.run("index")
    assert hospital.patients() == 16


def test_no_case_is_drawn_if_the_spare_cannot_be_kept(hospital, tmp_path):
    hospital.draw()
    (tmp_path / "cases.jsonl").unlink()
    hospital.cluster.configure(NODE, exclusions=tmp_path / "unmounted" / "spare.json")
    assert "can't be kept" in hospital.draw(check=False).stderr
    assert not (tmp_path / "cases.jsonl").exists()


def test_a_file_that_no_node_wrote_is_not_written_over(hospital):
    hospital.spare.write_text("p1\n")
    assert hospital.run("index", "--forget-exclusions", check=False).returncode == 1
    assert hospital.spare.read_text() == "p1\n"


def test_the_spare_follows_a_list_that_is_given_again_as_another_kind(hospital, tmp_path):
    (ids := tmp_path / "ids.txt").write_text("p1\np2\n")
    hospital.run("index", "--exclude-notes", ids)
    hospital.run("index", "--exclude-patients", ids)
    shutil.rmtree(hospital.data_dir)
    hospital.run("index")
    assert hospital.patients() == 18


def test_a_spare_that_cannot_be_kept_stops_no_index_that_excludes_nobody_new(hospital, tmp_path):
    hospital.draw()
    hospital.cluster.configure(NODE, exclusions=tmp_path / "unmounted" / "spare.json")
    assert "can't be kept" in hospital.run("index").stderr
    assert hospital.patients() == 16


def test_nodes_whose_keys_share_a_folder_keep_their_own_spares(hospital, tmp_path):
    config = hospital.cluster.config(NODE)
    other = replace(config, name="other", data_dir=tmp_path / "other")
    hospital.draw()
    spare_exclusions.recall(other)
    assert not remembered(other.data_dir).ids
    spare_exclusions.keep(other, Exclusions())
    shutil.rmtree(hospital.data_dir)
    hospital.run("index")
    assert hospital.patients() == 16


@pytest.mark.parametrize("job", ["node", "index"])
def test_the_systemd_units_may_write_in_the_kit(job):
    unit = (Path(__file__).parents[2] / "deploy" / f"concordance-{job}.service").read_text()
    kit = re.search(r"(?m)^ExecStart=.* (\S+)/node\.toml", unit)[1]
    assert f"ReadWritePaths={kit}" in unit.splitlines()


@pytest.mark.parametrize("has_spare", [False, True])
def test_a_kit_from_a_backup_indexes_nothing_until_it_is_told(hospital, tmp_path, has_spare):
    (ids := tmp_path / "ids.txt").write_text("q1\n" * has_spare)
    hospital.run("index", "--exclude-patients", ids)
    backup = shutil.copytree(kit := hospital.spare.parent, tmp_path / "backup")
    hospital.draw()
    shutil.rmtree(hospital.data_dir)
    shutil.rmtree(kit)
    shutil.copytree(backup, kit)
    refusal, config = "cannot tell whom this node excludes", hospital.cluster.config_path(NODE)
    assert refusal in hospital.run("index", check=False).stderr
    assert refusal in hospital.draw(check=False).stderr
    assert refusal in concordance("node", "run", config, check=False).stderr
    assert not snapshots.listed(hospital.data_dir)
    (kit / f"{NODE}.indexed").unlink()
    hospital.run("index", "--exclude", tmp_path / "cases.jsonl.exclusions.json")
    assert hospital.patients() == 16


def test_a_kit_that_moves_with_its_data_can_still_lose_that(hospital, tmp_path):
    hospital.draw()
    (kit := hospital.spare.parent).rename(tmp_path / "before")
    shutil.copytree(tmp_path / "before", kit)
    hospital.run("index")
    shutil.rmtree(hospital.data_dir)
    hospital.run("index")
    assert hospital.patients() == 16


def test_a_saved_mark_shows_that_the_node_is_not_new(hospital):
    sample = Path(__file__).parents[1] / "samples" / "kit-mark-1"
    shutil.copy(sample, hospital.spare.with_name(f"{NODE}.indexed"))
    assert "may be from a backup" in hospital.run("index", check=False).stderr
