"""Whatever a node loses, or gets back from a backup, it knows whom it excludes or refuses."""

import errno
import re
import shutil
from pathlib import Path

import pytest
from msgspec.structs import replace

from concordance.errors import ConcordanceError
from concordance.files.exclusions import Exclusions, read_marked
from concordance.node import exclusions_file, snapshots
from concordance.node.exclusions_file import ExclusionsFile
from concordance.node.versions import ScorerVersions
from tests.clusters import concordance
from tests.node.test_excluded_patients import NODE, patients_in
from tests.node.test_first_cases import write_notes

SAMPLES = Path(__file__).parents[1] / "samples"
DOUBT = "cannot tell whom this node excludes"
LOSS = "lacks what this node excluded"
TWO = Exclusions(patients=frozenset(["p1", "p2"]))


class Hospital:
    """It has 20 patients, of whom a draw takes 4. Its file is apart, as a test cluster's is."""

    def __init__(self, cluster, folder):
        self.cluster, self.folder, self.notes = cluster, folder, write_notes(folder)
        cluster.configure(NODE, corpus=self.notes)
        self.data_dir, self.kit = self.config.data_dir, self.config.tls.key.parent

    @property
    def config(self):
        return self.cluster.config(NODE)

    @property
    def kept(self):
        return ExclusionsFile.of(self.config)

    def init(self, *options, check=True):
        return concordance("node", "init", self.cluster.config_path(NODE), *options, check=check)

    def run(self, command, *options, check=True, offline=True):
        """Most tests start no hubs. Any that are up are asked all the same."""
        path, options = self.cluster.config_path(NODE), (*options, *["--offline"] * offline)
        return concordance("node", command, path, self.notes, *options, check=check)

    def draw(self, check=True):
        return self.run("cases", "--out", self.folder / "cases.jsonl", check=check)

    def index(self, *exclusions):
        snapshots.build(self.data_dir, [self.notes], *exclusions, kept=self.kept)
        return self.patients()

    def refuses_everything(self):
        (self.folder / "cases.jsonl").unlink(missing_ok=True)
        started = concordance("node", "run", self.cluster.config_path(NODE), check=False)
        done = started, self.run("index", check=False), self.draw(check=False)
        return all(DOUBT in each.stderr for each in done) and not snapshots.listed(self.data_dir)

    def patients(self):
        return len(patients_in(snapshots.listed(self.data_dir)[-1]))

    def patients_after_a_start(self):
        self.cluster.up()
        self.cluster.down()
        return self.patients()

    def as_released(self, *copies):
        """What version 0.4.0 left: a snapshot, and these copies of its exclusions."""
        shutil.copytree(SAMPLES / "snapshot-3", self.data_dir / "snapshots" / "000001")
        for path in copies:
            shutil.copy(SAMPLES / "exclusions-1" / "exclusions.json", path)


@pytest.fixture
def hospital(make_cluster, tmp_path):
    return Hospital(make_cluster(hubs=1, start=False), tmp_path)


@pytest.fixture
def new(hospital):
    """With the default settings, as `consortium sign` gives them."""
    hospital.cluster.configure(NODE, exclusions=None)
    return hospital


def put_back(backup, folder):
    shutil.rmtree(folder)
    shutil.copytree(backup, folder)


def make_read_only(folder, monkeypatch):
    def write(path, exclusions, write=exclusions_file.write_exclusions):
        if path.parent == folder:  # its mode would not stop root
            raise OSError(errno.EROFS, "Read-only file system")
        write(path, exclusions)

    monkeypatch.setattr(exclusions_file, "write_exclusions", write)


def test_a_wiped_node_keeps_drawn_patients_out_of_its_corpus(hospital):
    hospital.draw()
    shutil.rmtree(hospital.data_dir)
    assert hospital.patients_after_a_start() == 16
    assert hospital.kept.path.stat().st_mode & 0o077 == 0


def test_a_new_node_is_told_to_make_the_file_and_then_needs_nothing(new):
    assert "run `concordance node init`" in new.run("index", check=False).stderr
    assert not new.kept.path.exists()
    assert "excludes 0 ids" in new.init().stdout
    assert new.patients_after_a_start() == 20


@pytest.mark.parametrize("is_apart", [False, True])
def test_an_old_data_dir_loses_nobody(hospital, tmp_path, is_apart):
    hospital.cluster.configure(NODE, exclusions=tmp_path / "apart.json" if is_apart else None)
    hospital.init()
    hospital.index()
    old = shutil.copytree(hospital.data_dir, tmp_path / "old")
    hospital.index(TWO)
    put_back(old, hospital.data_dir)
    assert hospital.index() == 18
    hospital.run("index", "--forget-exclusions")
    assert hospital.index() == 20


@pytest.mark.long
@pytest.mark.parametrize("backed_up", ["new", "after init", "after an exclusion", "last"])
def test_a_lost_data_dir_and_a_kit_from_any_backup_need_the_operator(new, tmp_path, backed_up):
    steps = {
        "new": lambda: None,
        "after init": new.init,
        "after an exclusion": lambda: new.index(Exclusions(patients=frozenset(["q1"]))),
        "last": new.draw,
    }
    for name, step in steps.items():
        step()
        shutil.copytree(new.kit, tmp_path / name)
    shutil.rmtree(new.data_dir)
    put_back(tmp_path / backed_up, new.kit)
    assert new.refuses_everything()
    new.init("--exclude", tmp_path / "cases.jsonl.exclusions.json")
    assert new.index() == 16


def test_an_old_kit_beside_a_current_data_dir_is_refused(new, tmp_path):
    new.init()
    backup = shutil.copytree(new.kit, tmp_path / "backup")
    new.index(TWO)
    assert ScorerVersions(new.config).find("")
    put_back(backup, new.kit)
    with pytest.raises(ConcordanceError, match=LOSS):
        new.index()
    assert not ScorerVersions(new.config).find("")


def test_a_kit_that_moves_with_its_data_needs_nothing(new, tmp_path):
    new.init()
    new.index(TWO)
    put_back(shutil.copytree(new.kit, tmp_path / "moving"), new.kit)
    assert new.index() == 18


def test_a_file_that_is_apart_must_be_there(hospital, tmp_path):
    hospital.draw()
    shutil.rmtree(hospital.data_dir)
    hospital.kept.path.rename(tmp_path / "away")
    assert hospital.refuses_everything()
    (tmp_path / "away").rename(hospital.kept.path)
    assert hospital.index() == 16


def test_a_file_that_is_set_later_starts_with_the_ids_beside_the_key(new, tmp_path):
    new.init()
    new.index(TWO)
    new.cluster.configure(NODE, exclusions=tmp_path / "apart.json")
    with pytest.raises(ConcordanceError, match="is missing"):
        new.index()
    new.init()
    assert new.index() == 18


def test_a_read_only_kit_excludes_nobody_new_and_indexes_on(new, tmp_path, monkeypatch):
    new.init()
    new.index(Exclusions(patients=frozenset(["p0"])))
    make_read_only(new.kit, monkeypatch)
    with pytest.raises(ConcordanceError, match=r"can't be written .* set `exclusions`"):
        new.index(TWO)
    assert len(snapshots.listed(new.data_dir)) == 1
    assert new.index() == 19


def test_no_case_is_drawn_if_the_file_cannot_be_written(hospital, tmp_path):
    hospital.as_released()
    hospital.cluster.configure(NODE, exclusions=tmp_path / "unmounted" / "kept.json")
    assert "can't be written" in hospital.run("index").stderr
    assert "can't be written" in hospital.draw(check=False).stderr
    assert not (tmp_path / "cases.jsonl").exists()


def test_a_file_that_no_node_wrote_is_not_written_over(hospital):
    hospital.kept.path.write_text("p1\n")
    assert DOUBT in hospital.run("index", "--forget-exclusions", check=False).stderr
    assert DOUBT in hospital.init(check=False).stderr
    assert hospital.kept.path.read_text() == "p1\n"


def test_a_list_may_be_given_again_as_another_kind(hospital):
    hospital.index(Exclusions(notes=TWO.patients))
    hospital.index(TWO)
    shutil.rmtree(hospital.data_dir)
    assert hospital.index() == 18


def test_nodes_whose_keys_share_a_folder_keep_their_own_files(new, tmp_path):
    new.init()
    new.index(TWO)
    other = ExclusionsFile.of(replace(new.config, name="other", data_dir=tmp_path / "other"))
    assert not other.found().ids
    other.write(Exclusions())
    assert new.index() == 18


@pytest.mark.parametrize("copy", ["exclusions.json", "snapshots/exclusions.json", "spare", "none"])
def test_an_upgraded_node_makes_the_file_from_whichever_copies_it_has(new, copy):
    path = new.kept.path if copy == "spare" else new.data_dir / copy
    new.as_released(*[path][: copy != "none"])
    saved = read_marked(path)[0] if path.exists() else Exclusions()
    assert new.kept.read() == saved
    snapshots.upgrade_exclusions(new.kept)
    assert read_marked(new.kept.path)[0] == new.kept.read() == saved
    assert not list(new.data_dir.rglob("exclusions.json"))
    new.kept.path.unlink()
    with pytest.raises(ConcordanceError, match="is missing"):
        new.kept.read()


def test_an_upgraded_node_joins_copies_that_differ_when_it_starts(new):
    new.as_released(new.kept.path)
    (new.data_dir / "exclusions.json").write_text('{"patients": ["p1"]}')
    new.cluster.configure(NODE, corpus=None)
    new.patients_after_a_start()
    assert read_marked(new.kept.path)[0].patients == {"007", "p1", "p2"}


def test_an_upgraded_nodes_nightly_index_goes_on_with_a_read_only_kit(new, monkeypatch):
    new.as_released()
    (new.data_dir / "exclusions.json").write_text('{"patients": ["p1"]}')
    make_read_only(new.kit, monkeypatch)
    for _ in range(2):
        assert new.index() == 19
        snapshots.retire(snapshots.listed(new.data_dir)[0])
    with pytest.raises(ConcordanceError, match="can't be written"):
        new.index(TWO)
    shutil.rmtree(new.data_dir)
    with pytest.raises(ConcordanceError, match=DOUBT):
        new.index()


@pytest.mark.parametrize("job", ["node", "index"])
def test_only_the_indexing_unit_may_write_in_the_kit_and_not_over_its_keys(job):
    unit = (Path(__file__).parents[2] / "deploy" / f"concordance-{job}.service").read_text()
    kit = re.search(r"(?m)^ExecStart=.* (\S+)/node\.toml", unit)[1]
    assert "ProtectSystem=strict" in unit.splitlines()
    assert re.findall("(?m)^ReadWritePaths=(.*)", unit) == [
        kit if job == "index" else f"-{kit}/identity"
    ]
    if job == "index":
        guarded = " ".join(re.findall("(?m)^ReadOnlyPaths=(.*)", unit)).replace(f"{kit}/", "")
        assert set(guarded.split()) == {
            "node.toml",
            "authority.crt",
            "-tls.key",
            "-tls.crt",
            "-identity",
        }


def test_a_saved_file_with_marks_is_read(new):
    shutil.copy(SAMPLES / "exclusions-2" / "exclusions.json", new.kept.path)
    shutil.copytree(SAMPLES / "exclusions-2" / "exclusion-marks", new.data_dir / "exclusion-marks")
    ids = {"Patient/p0", "p1"}
    assert new.kept.read() == Exclusions(patients=ids, unsure={"Patient/p0"}, drawn=ids)
    assert new.kept.hear([1_797_000_000_000, 1_799_000_000_000])
    assert not new.kept.hear([1_798_500_000_000])
    with pytest.raises(ConcordanceError, match=f"{LOSS} on 2026-12-28"):
        new.kept.read()


def test_init_with_no_list_forgets_nobody_when_the_file_has_moved(hospital, tmp_path):
    hospital.index(TWO)
    old = hospital.kept.path
    hospital.cluster.configure(NODE, exclusions=tmp_path / "writable.json")
    assert LOSS in hospital.init(check=False).stderr
    hospital.init("--exclude", old)
    assert hospital.index() == 18
