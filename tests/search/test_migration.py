"""Snapshots of format 2 open, whole. Version 0.1.0 wrote `snapshot-2-ward` from `WARD`."""

import random
import re
import shutil
from pathlib import Path

import pytest

from concordance.errors import ConcordanceError
from concordance.files.documents import Document
from concordance.files.exclusions import Exclusions
from concordance.node import snapshots
from concordance.node.search import migration
from concordance.node.search.documents import stored_documents
from concordance.node.search.manifest import read_manifest
from concordance.node.search.scorer import open_scorer
from tests.node.remembering import ensure, kept_in
from tests.search.corpora import supported

SAMPLE = Path(__file__).parents[1] / "samples" / "snapshot-2-ward"
WARD = [
    *(Document(f"a{n}", "No fever. Wheeze at night. Dx: asthma.", f"a{n}") for n in range(8)),
    *(Document(f"c{n}", "Denies pain. Swollen ankles. Dx: CHF.", f"c{n}") for n in range(8)),
    *(Document(f"k{n}", "Tremor. Dx: kuru.", f"k{n % 2}") for n in range(8)),
    *(
        Document(f"l{size}", " ".join(f"w{n % 61}" for n in range(size)), "long")
        for size in (2000, 2001, 4000, 4500, 3)
    ),
    Document("nobody's", "Sore toe, gout?"),
]


@pytest.fixture
def snapshot(tmp_path):
    return shutil.copytree(SAMPLE, tmp_path / "snapshot")


def opened(snapshot):
    return open_scorer("test", {"snapshot": str(snapshot), "min_patients": 5})


def files_of(folder):
    return {path.name: path.read_bytes() for path in folder.iterdir() if path.is_file()}


def test_every_note_keeps_its_words_and_its_patient(snapshot):
    notes = list(stored_documents(migration.migrated(snapshot)))
    assert [each.text.split() for each in notes] == [
        re.findall(r"\w+", each.text.lower()) for each in WARD
    ]
    pairs = {(old.patient, new.patient) for old, new in zip(WARD, notes, strict=True)}
    assert len(pairs) == len({new for _, new in pairs}) == len({old for old, _ in pairs})
    assert read_manifest(migration.migrated(snapshot)).without_patient == 1
    assert files_of(snapshot) == files_of(SAMPLE)


def test_mentions_count_without_their_punctuation_and_case_and_the_floor_holds(snapshot):
    scorer, names = opened(snapshot), ["asthma", "CHF", "kuru"]
    assert supported(scorer, "wheeze at night", names) == {"asthma"}
    assert supported(scorer, "swollen ankles", names) == {"CHF"}
    assert "kuru" not in supported(scorer, "tremor", names)


def test_it_migrates_once_and_an_interrupted_migration_starts_again(snapshot, monkeypatch):
    fingerprint = opened(shutil.copytree(SAMPLE, snapshot.with_name("twin"))).fingerprint
    with monkeypatch.context() as broken:
        broken.setattr(migration, "sync_path", None)
        with pytest.raises(TypeError):
            opened(snapshot)
    assert opened(snapshot).fingerprint == fingerprint
    monkeypatch.setattr(migration, "write_snapshot", None)
    assert opened(snapshot).fingerprint == fingerprint


def test_no_damage_migrates_to_other_notes(snapshot):
    def notes():
        return list(migration._documents(snapshot, read_manifest(snapshot)))

    expected, refused, rng = notes(), 0, random.Random(0)
    for path in map(snapshot.joinpath, ("lexicon.sqlite", "passages.bin", "words.bin")):
        good = path.read_bytes()
        for at in rng.sample([at for at, byte in enumerate(good) if byte], 60):
            path.write_bytes(good[:at] + bytes([good[at] ^ 1 << rng.randrange(8)]) + good[at + 1 :])
            try:
                assert notes() == expected, (path.name, at)
            except ConcordanceError:
                refused += 1
        path.write_bytes(good)
    assert refused > 90


def test_a_migrated_snapshot_is_adopted_unless_the_node_has_exclusions(snapshot, tmp_path):
    fingerprint = opened(snapshot).fingerprint
    snapshots.ensure(tmp_path / "node", snapshot)
    assert opened(snapshots.listed(tmp_path / "node")[0]).fingerprint == fingerprint
    kept_in(tmp_path).write(Exclusions(patients=frozenset({"a0"})))
    with pytest.raises(ConcordanceError, match="index again"):
        ensure(tmp_path, snapshot)
