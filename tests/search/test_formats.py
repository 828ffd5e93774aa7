"""Stored snapshots keep their scores, and damaged ones give none."""

import json
import os
import random
import shutil
from pathlib import Path

import pytest

from concordance.errors import ConcordanceError
from concordance.files.documents import Document
from concordance.node.search.documents import labels, stored_documents
from concordance.node.search.scorer import open_scorer
from concordance.wire.catalogue import Condition
from tests.search.corpora import snapshot_of

SAMPLES = Path(__file__).parents[1] / "samples"
SAMPLE = SAMPLES / "snapshot-3"


def opened(snapshot):
    return open_scorer("test", {"snapshot": str(snapshot), "min_patients": 1})


def test_a_saved_snapshot_keeps_its_fingerprint_and_scores():
    scorer, expected = opened(SAMPLE), json.loads(SAMPLE.with_suffix(".json").read_text())
    assert scorer.fingerprint == expected["fingerprint"]
    weights = scorer.score(expected["question"], expected["candidates"])
    assert weights == pytest.approx(expected["weights"], rel=1e-12)


def test_a_snapshot_is_asked_by_the_rules_that_read_its_notes(tmp_path):
    expected = json.loads(SAMPLE.with_suffix(".json").read_text())

    def scores(snapshot, opening):
        return opened(snapshot).score(f"{opening} with cough", expected["candidates"])

    assert scores(SAMPLE, "No PMH presents") != scores(SAMPLE, "No PMH, presents")
    newer = SAMPLES / "snapshot-4-reading-4"
    for each in newer, snapshot_of(tmp_path, list(stored_documents(SAMPLE))):
        assert scores(each, "No PMH presents") == scores(each, "No PMH, presents")

    manifest = shutil.copytree(newer, tmp_path / "later") / "snapshot.json"
    manifest.write_text(json.dumps(json.loads(manifest.read_text()) | {"reading": 99}))
    with pytest.raises(ConcordanceError, match="reading rules, 99"):
        opened(manifest.parent)


def test_another_format_is_refused_by_name(tmp_path):
    (tmp_path / "snapshot.json").write_text('{"format": 99}')
    with pytest.raises(ConcordanceError, match="format 99"):
        opened(tmp_path)


def test_a_truncated_snapshot_is_refused(tmp_path):
    snapshot = shutil.copytree(SAMPLE, tmp_path / "snapshot")
    os.truncate(snapshot / "postings.bin", 8)
    with pytest.raises(ConcordanceError, match=r"postings\.bin has the wrong size"):
        opened(snapshot)


def test_no_damage_gives_other_scores_under_the_same_fingerprint(tmp_path):
    snapshot, rng = shutil.copytree(SAMPLE, tmp_path / "snapshot"), random.Random(0)
    words = json.loads(SAMPLE.with_suffix(".json").read_text())

    def served():
        scorer, candidates = opened(snapshot), words["candidates"]
        questions = [words["question"], *words["question"].split(), *candidates]
        return scorer.fingerprint, [scorer.score(question, candidates) for question in questions]

    expected, refused = served(), 0
    for path in sorted(snapshot.iterdir()):
        good = path.read_bytes()
        used = [at for at in range(len(good)) if any(good[max(at - 2, 0) : at + 3])]
        for at in rng.sample(used, min(len(used), 60)):
            path.write_bytes(good[:at] + bytes([good[at] ^ 1 << rng.randrange(8)]) + good[at + 1 :])
            try:
                assert served() == expected, (path.name, at)
            except ConcordanceError:
                refused += 1
        path.write_bytes(good)
    assert refused > 150


@pytest.mark.parametrize("damage", [lambda good: b"", lambda good: good[::-1]])
def test_damage_while_it_serves_is_a_failure_and_no_opinion(tmp_path, damage):
    snapshot = shutil.copytree(SAMPLE, tmp_path / "snapshot")
    scorer, path = opened(snapshot), snapshot / "postings.bin"
    good, expected = path.read_bytes(), scorer.score("cough", ["flu", "gout"])
    path.write_bytes(damage(good))
    with pytest.raises(ConcordanceError, match="damaged"):
        scorer.score("cough", ["asthma"])
    with pytest.raises(ConcordanceError, match="damaged"):
        scorer.for_catalogue([Condition("asthma")])
    path.write_bytes(good)
    os.utime(path, ns=(1, 1))  # the clock may not have moved
    assert scorer.score("cough", ["flu", "gout"]) == expected


def test_documents_come_back_as_they_were_given(tmp_path):
    documents = [
        Document("a\udcff", 'Fever,\n"gout" 痛风', "p1", ("M10.9", "Gout")),
        *(Document(str(number), "No gout. " * (number % 3)) for number in range(4100)),
        Document("long", "Gout? " + "filler " * 5000 + ". Asthma. Possible gout."),
    ]
    snapshot = snapshot_of(tmp_path, documents)
    assert list(stored_documents(snapshot)) == documents
    rows = labels(snapshot, [Condition("podagra", "M10"), Condition("asthma")], 1)
    assert [each.tolist() for each in rows] == [[0, 4101], [0, 1], [1, 1]]


def test_documents_that_are_damaged_or_were_never_kept_are_refused(tmp_path):
    with pytest.raises(ConcordanceError, match="index again"):
        stored_documents(SAMPLES / "snapshot-2")
    path = shutil.copytree(SAMPLES / "snapshot-3", tmp_path / "snapshot") / "documents.jsonl.gz"
    path.write_bytes(path.read_bytes()[:30] + path.read_bytes()[30:][::-1])
    with pytest.raises(ConcordanceError, match="unusable"):
        stored_documents(path.parent)
