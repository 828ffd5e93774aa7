import json
import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from msgspec.structs import replace

from concordance.errors import ConcordanceError
from concordance.files.documents import ReadOptions
from concordance.files.exclusions import Exclusions
from concordance.node import snapshots
from concordance.node.scorer import open_configured
from concordance.node.search.documents import stored_documents
from concordance.node.search.scorer import open_scorer
from concordance.reading.rules import Context, Reader, contexts
from concordance.reading.terms.stems import term_of
from concordance.reading.vocabulary import Vocabulary, compiled
from concordance.reading.vocabulary_terms import Term
from tests.clusters import concordance
from tests.node.remembering import build, ensure
from tests.search.corpora import snapshot_of, supported


def source(folder, diagnosis):
    path = folder / f"{diagnosis}.csv"
    path.write_text(f"id,text\n1,fever {diagnosis}\n")
    return path


def stored(data_dir):
    return sorted(path.name for path in (data_dir / "snapshots").iterdir())


def served(data_dir):
    """What each snapshot says, oldest first."""
    options = [{"snapshot": str(each), "min_patients": 1} for each in snapshots.listed(data_dir)]
    return [supported(open_scorer("test", each), "fever", ["flu", "gout"]) for each in options]


def test_a_corpus_is_indexed_once_and_replaced_when_it_changes(tmp_path):
    snapshots.ensure(tmp_path, source(tmp_path, "flu"))
    first = snapshots.listed(tmp_path)
    snapshots.ensure(tmp_path, source(tmp_path, "flu"))
    assert snapshots.listed(tmp_path) == first
    snapshots.ensure(tmp_path, source(tmp_path, "gout"))
    assert served(tmp_path) == [{"gout"}]


def test_a_restart_does_not_bring_back_a_corpus_that_a_later_snapshot_replaced(tmp_path):
    snapshots.ensure(tmp_path, source(tmp_path, "flu"))
    snapshots.build(tmp_path, [source(tmp_path, "gout")])
    assert served(tmp_path) == [{"flu"}, {"gout"}]
    snapshots.retire(snapshots.listed(tmp_path)[0])
    snapshots.ensure(tmp_path, source(tmp_path, "flu"))
    assert served(tmp_path) == [{"gout"}]


def test_a_finished_snapshot_serves_as_a_corpus_and_outlives_its_copy(tmp_path):
    original = snapshot_of(tmp_path, ["fever flu"])
    for _ in range(2):
        snapshots.ensure(tmp_path, original)
        assert served(tmp_path) == [{"flu"}]
        snapshots.retire(snapshots.listed(tmp_path)[0])


def test_a_failed_build_leaves_the_old_snapshot_and_nothing_else(tmp_path):
    snapshots.build(tmp_path, [source(tmp_path, "flu")])
    (tmp_path / "bad.jsonl").write_text("{")
    with pytest.raises(ConcordanceError):
        snapshots.build(tmp_path, [source(tmp_path, "gout"), tmp_path / "bad.jsonl"])
    assert served(tmp_path) == [{"flu"}]
    assert stored(tmp_path) == ["000001", "lock"]


def test_a_killed_build_leaves_the_old_snapshot_and_the_next_one_sweeps_up(tmp_path):
    snapshots.build(tmp_path, [source(tmp_path, "flu")])
    script = (
        "import os, pathlib, sys; from concordance.node import snapshots;"
        "folder, source = map(pathlib.Path, sys.argv[1:]);"
        "snapshots.build(folder, [source], progress=lambda count: os.kill(os.getpid(), 9))"
    )
    killed = subprocess.run([sys.executable, "-c", script, tmp_path, source(tmp_path, "gout")])
    assert killed.returncode == -signal.SIGKILL
    assert served(tmp_path) == [{"flu"}]
    snapshots.build(tmp_path, [source(tmp_path, "gout")])
    assert stored(tmp_path) == ["000001", "000002", "lock"]


def test_a_second_build_at_once_is_refused(tmp_path):
    sources = [source(tmp_path, "flu")]
    with pytest.raises(ConcordanceError, match="already indexing"):
        snapshots.build(tmp_path, sources, progress=lambda _: snapshots.build(tmp_path, sources))


def test_node_index_leaves_out_the_excluded_and_says_what_it_did(tmp_path, make_cluster):
    cluster = make_cluster(start=False)
    notes, ids = tmp_path / "notes.csv", tmp_path / "ids.txt"
    notes.write_text("id,text,patient\na,fever flu,\nb,fever gout,p1\nc,fever gout,p2\n")
    ids.write_text("\ufeffb\r\np2\r\n\r\n[bold]typo\r\n")
    done = concordance(
        "node", "index", cluster.config_path("hospital-00"), notes, "--exclude", ids, "--offline"
    )
    assert served(cluster.config("hospital-00").data_dir) == [{"flu"}]
    assert "holds 1 documents" in done.stdout
    assert "Left out notes of excluded patients: 1." in done.stdout
    assert "with coded diagnoses: 0." in done.stdout
    assert "1 name no patient" in done.stdout
    assert "1 ids to exclude matched nothing: '[bold]typo'" in done.stdout


def notes_file(folder, count):
    path = folder / "notes.csv"
    path.write_text("id,text\n" + "".join(f"{n},fever flu\n" for n in range(count)))
    return path


@pytest.mark.parametrize("count", [0, 4])
def test_a_collapsed_export_needs_the_operators_word(tmp_path, count):
    good = snapshots.build(tmp_path, [notes_file(tmp_path, 10)])
    with pytest.raises(ConcordanceError, match=f"only {count} documents, where .* has 10"):
        snapshots.build(tmp_path, [notes_file(tmp_path, count)])
    assert snapshots.listed(tmp_path) == [good]
    assert snapshots.build(tmp_path, [notes_file(tmp_path, count)], allow_shrink=True) != good


@pytest.mark.parametrize("as_snapshot", [False, True])
def test_a_collapsed_corpus_leaves_the_old_snapshot_serving(tmp_path, caplog, as_snapshot):
    snapshots.ensure(tmp_path, notes_file(tmp_path, 10))
    empty = notes_file(tmp_path, 0)
    snapshots.ensure(tmp_path, snapshots.build(tmp_path / "far", [empty]) if as_snapshot else empty)
    assert served(tmp_path) == [{"flu"}]
    assert "--allow-shrink" in caplog.text


def test_writing_over_an_adopted_snapshots_original_does_not_reach_the_node(tmp_path):
    original = snapshot_of(tmp_path, ["fever flu"])
    snapshots.ensure(tmp_path, original)
    for path in original.iterdir():
        path.write_bytes(b"")
    assert served(tmp_path) == [{"flu"}]


def test_the_first_index_syncs_every_folder_that_leads_to_it(tmp_path, monkeypatch):
    synced = set()
    monkeypatch.setattr(os, "fsync", lambda descriptor: synced.add(os.fstat(descriptor).st_ino))
    snapshot = snapshots.build(tmp_path / "new" / "data", [source(tmp_path, "flu")])
    needed = [*snapshot.iterdir(), snapshot, *snapshot.parents[:4]]
    assert {path.stat().st_ino for path in needed} <= synced


def test_above_floor_1_notes_need_patients_or_the_operators_word(tmp_path, make_cluster):
    cluster, notes = make_cluster(start=False), tmp_path / "notes.csv"
    cluster.configure("hospital-00", min_patients=5, each_note_is_a_patient=False)
    config = cluster.config("hospital-00")
    notes.write_text("id,person_id,text\n" + "".join(f"{n},p1,fever flu\n" for n in range(6)))

    def index(*options):
        command = ["node", "index", cluster.config_path("hospital-00"), "-", *options, "--offline"]
        with notes.open() as piped:
            run = [sys.executable, "-m", "concordance", *command]
            return subprocess.run(run, stdin=piped, capture_output=True, text=True)

    refused = index()
    assert refused.returncode == 1
    assert "the note '0' has no patient" in refused.stderr
    assert snapshots.listed(config.data_dir) == []
    assert "holds 6 documents" in index("--patient-column", "person_id").stdout
    opened = open_configured(config, snapshots.listed(config.data_dir)[0])
    flu, gout = opened.scorer.score("fever", ["flu", "gout"])
    assert flu == gout


def test_above_floor_1_a_stored_snapshot_without_patients_does_not_serve(tmp_path, make_cluster):
    sample = shutil.copytree(Path(__file__).parents[1] / "samples" / "snapshot-2", tmp_path / "old")
    vouched = replace(make_cluster(start=False).config("hospital-00"), min_patients=5)
    assert open_configured(vouched, sample).fingerprint
    with pytest.raises(ConcordanceError, match="notes with no patient"):
        open_configured(replace(vouched, each_note_is_a_patient=False), sample)
    good = snapshots.build(tmp_path, [source(tmp_path, "flu")])
    for corpus in (sample, source(tmp_path, "gout")):
        with pytest.raises(ConcordanceError, match="no patient"):
            snapshots.ensure(tmp_path, corpus, ReadOptions(without_patient="refuse"))
    assert snapshots.listed(tmp_path) == [good]


def patients_file(folder, patients, coded=""):
    rows = [f"n{n},fever flu,{each},{'J11' * (each in coded)}\n" for n, each in enumerate(patients)]
    (folder / "notes.csv").write_text("id,text,patient,diagnoses\n" + "".join(rows))
    return folder / "notes.csv"


def patients_in(snapshot):
    return "".join(each.patient for each in stored_documents(snapshot))


@pytest.mark.parametrize(
    ("patients", "coded", "cause"),
    [("abcde", "ab", "2 documents with coded diagnoses"), ("aaabb", "ab", "2 patients")],
)
def test_an_export_that_lost_its_codes_or_patients_is_a_collapse(tmp_path, patients, coded, cause):
    good = snapshots.build(tmp_path, [patients_file(tmp_path, "abcde", "abcde")])
    with pytest.raises(ConcordanceError, match=f"only {cause}, where .* has 5"):
        snapshots.build(tmp_path, [patients_file(tmp_path, patients, coded)])
    assert snapshots.listed(tmp_path) == [good]


def test_a_node_remembers_its_exclusions_until_it_is_told_to_forget(tmp_path):
    def index(listed="", **options):
        exclusions = Exclusions(patients=set(listed))
        return patients_in(build(tmp_path, [notes], exclusions, **options))

    notes = patients_file(tmp_path, "abcde")
    assert index("af") == index() == "bcde"
    with pytest.raises(ConcordanceError, match="only 'c'"):
        index("C")
    assert index("b") == "cde"
    ensure(tmp_path, patients_file(tmp_path, "abcdef"))
    assert patients_in(snapshots.listed(tmp_path)[-1]) == "cde"
    with pytest.raises(ConcordanceError, match="notes that this node excludes"):
        ensure(tmp_path, snapshots.build(tmp_path / "far", [notes]))
    assert index("c", forget_exclusions=True) == index() == "abdef"


def test_a_vocabulary_adds_names_to_the_notes_with_the_marks_of_their_synonyms(tmp_path):
    vocabulary = Vocabulary(
        compiled([Term("Seizure", [], ["fits"]), Term("Pyrexia", [], ["fever"])])
    )
    notes = ["No cough, fits\n\nfever\nFamily history: gout", "Yellow fever", "cough\n\nrash"]
    rows = (json.dumps({"id": str(at), "text": each}) for at, each in enumerate(notes))
    (path := tmp_path / "notes.jsonl").write_text("\n".join(rows))
    snapshot = snapshots.build(tmp_path / "data", [path], vocabulary=vocabulary)
    marked, diagnosis, plain = (each.text for each in stored_documents(snapshot))
    assert diagnosis == "Yellow fever\n\nYellow Pyrexia" and plain == notes[-1]
    reading = Reader(term_of).read([marked])
    marks = dict(zip(reading.terms.tolist(), contexts(reading.marks).tolist(), strict=True))
    terms = Reader(term_of).read(["fits seizure fever pyrexia"]).terms.tolist()
    assert [marks[each] for each in terms] == 2 * [Context.NEGATED] + 2 * [Context.PRESENT]
