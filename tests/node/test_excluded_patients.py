"""No calibration is scored on a snapshot that holds the patients of its own cases."""

import json
import shutil
import time
from pathlib import Path

import pytest
from msgspec.structs import replace

from concordance.client.blocking import Client
from concordance.errors import ConcordanceError
from concordance.files.documents import ReadOptions
from concordance.files.exclusions import read_exclusions
from concordance.node import snapshots, versions
from concordance.node.config import NodeConfig, ScorerConfig
from concordance.node.exclusions_file import ExclusionsFile
from concordance.node.first_cases import write_cases
from concordance.node.search.documents import stored_documents
from concordance.node.search.scorer import open_scorer
from concordance.node.versions import ScorerVersions
from tests.clusters import calibrate, concordance, eventually, labelled, node_status
from tests.node.test_first_cases import write_notes
from tests.node.test_versions import watch

NODE = "hospital-00"


@pytest.fixture
def config(tmp_path, monkeypatch):
    monkeypatch.setattr(versions, "_LOOK_AT_DISK_S", 0.01)
    (kept := tmp_path / "excluded.json").write_text("{}")
    return NodeConfig(
        name="north", data_dir=tmp_path / "data", exclusions=kept, tls=None, consortium=None
    )


def index(config, *exclusions):
    notes, kept = write_notes(config.data_dir.parent), ExclusionsFile.of(config)
    return snapshots.build(config.data_dir, [notes], *exclusions, kept=kept)


def draw(config):
    folder, kept = config.data_dir.parent, ExclusionsFile.of(config)
    notes, out = write_notes(folder), folder / "cases.jsonl"
    write_cases(config.data_dir, [notes], out, ReadOptions(), None, 4, print, kept=kept)
    return True


def patients_in(snapshot):
    return {each.patient for each in stored_documents(snapshot)}


@pytest.mark.parametrize("fault", ["lost", "damaged"])
def test_with_no_sound_file_of_exclusions_a_node_neither_indexes_nor_calibrates(config, fault):
    draw(config)
    index(config)
    [old] = ScorerVersions(config).fingerprints
    config.exclusions.write_text("") if fault == "damaged" else config.exclusions.unlink()
    with pytest.raises(ConcordanceError, match="cannot tell whom this node excludes"):
        index(config)
    assert (served := ScorerVersions(config)).find(old)
    assert not served.find("")


@pytest.mark.parametrize("fault", ["lost", "damaged"])
def test_lost_or_damaged_marks_of_them_lose_nobody(config, fault):
    draw(config)
    (mark,) = (config.data_dir / "exclusion-marks").iterdir()
    mark.rename(mark.with_name("x")) if fault == "damaged" else shutil.rmtree(mark.parent)
    assert len(patients_in(index(config))) == 16
    assert mark.exists()


def test_the_list_beside_the_cases_makes_up_for_a_lost_disk(config, tmp_path):
    draw(config)
    before = patients_in(index(config))
    shutil.rmtree(config.data_dir)
    config.exclusions.write_text("{}")
    listing = tmp_path / "cases.jsonl.exclusions.json"
    assert listing.stat().st_mode & 0o077 == 0
    assert patients_in(index(config, read_exclusions(listing, "either"))) == before


def test_a_configured_corpus_loses_drawn_patients_at_the_next_start(config, tmp_path):
    config = replace(config, corpus=write_notes(tmp_path))
    [old] = ScorerVersions(config).fingerprints
    draw(config)
    for _ in range(2):
        served = ScorerVersions(config)
        assert len(patients_in(served.find("").snapshot)) == 16
        assert served.fingerprints[:-1] == (old,)


def test_a_wiped_node_that_is_given_its_list_keeps_them_out_of_its_corpus(config, tmp_path):
    config = replace(config, corpus=write_notes(tmp_path))
    draw(config)
    shutil.rmtree(config.data_dir)
    config.exclusions.write_text("{}")
    index(config, read_exclusions(tmp_path / "cases.jsonl.exclusions.json", "either"))
    assert len(patients_in(ScorerVersions(config).find("").snapshot)) == 16


@pytest.mark.parametrize("fault", ["not indexed", "damaged", "deleted"])
def test_a_snapshot_with_drawn_patients_serves_only_its_epoch(config, fault):
    index(config)
    [old] = ScorerVersions(config).fingerprints
    draw(config)
    if fault == "damaged":
        (index(config) / "terms.bin").write_bytes(b"")
    elif fault == "deleted":
        shutil.rmtree(index(config))
    served = ScorerVersions(config)
    assert served.find(old)
    assert served.find("") is served.find(old, to_calibrate=True) is None


def test_a_running_node_hears_of_a_draw_and_of_the_next_index(config):
    index(config)
    served = ScorerVersions(config)
    steps = lambda: draw(config), lambda: not served.find(""), lambda: index(config)
    watch(served, lambda: served.find(""), *steps, lambda: served.find(""))


def test_a_snapshot_from_an_older_version_is_read_to_see_whom_it_holds(config):
    draw(config)
    (index(config) / "cleared.sha256").unlink()
    assert ScorerVersions(config).find("")


def slow_plug_in(name, options):
    """It opens a node's first snapshot at once, the second slowly, and no other."""
    if options["snapshot"].endswith("2"):
        time.sleep(3)
    elif not options["snapshot"].endswith("1"):
        raise ConcordanceError("out of memory")
    return open_scorer(name, options)


def test_a_node_calibrates_again_as_soon_as_node_index_has_returned(
    make_cluster, tmp_path, monkeypatch
):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]))
    cluster, notes = make_cluster(start=False), tmp_path / "notes.jsonl"
    rows = map(json.loads, (cluster.workload / f"{NODE}.jsonl").read_text().splitlines())
    notes.write_text("".join(json.dumps({**row, "diagnoses": ["gout"]}) + "\n" for row in rows))
    cluster.configure(NODE, scorer=ScorerConfig(f"{__name__}:slow_plug_in"))
    cluster.up()
    path, log = cluster.config_path(NODE), cluster.processes[NODE].log
    calibrate(cluster, 200)

    concordance("node", "cases", path, notes, "--out", tmp_path / "cases.jsonl")
    eventually(lambda: "takes no part in calibrations" in log.read_text())
    eventually(lambda: node_status(cluster, NODE).holds_excluded)
    assert "until `node index`" in concordance("status", "--profile", cluster.profile).stdout
    doctor = concordance("doctor", path, check=False)
    assert doctor.returncode and "holds notes that this node excludes" in doctor.stdout
    with Client.from_profile(cluster.profile) as client:
        case = labelled(cluster)[0]
        assert client.ask(case.question, case.candidates).missing == []
    assert calibrate(cluster, 200).nodes[0].answered == 0  # too few to pay for its muting
    calibrate(cluster, 400)
    assert node_status(cluster, NODE).muted

    concordance("node", "index", path, notes)
    calibrate(cluster, 400)
    assert not (node_status(cluster, NODE).muted or node_status(cluster, NODE).holds_excluded)
    assert "out of memory" in concordance("node", "index", path, notes, check=False).stderr
