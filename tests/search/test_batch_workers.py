"""A large hospital's notes are read by several processes."""

import os
import signal
from pathlib import Path

import pytest

from concordance.errors import ConcordanceError
from concordance.files.documents import Document
from concordance.files.spellings import Spellings
from concordance.node.search import batch_workers
from concordance.node.search.documents import stored_documents
from concordance.node.search.manifest import FILE_NAME, read_manifest
from tests.search.corpora import snapshot_of
from tests.search.test_fitting import hospital

SPELT = Spellings.of({"I10": 0, "hypertension": 0, "gout": 1})
NOTES = [*hospital(coded=True, count=95), Document("odd", "痛风 \ud800", "p", SPELT)]


@pytest.fixture(autouse=True)
def small_batches(monkeypatch):
    monkeypatch.setattr(batch_workers, "_BATCH_DOCUMENTS", 10)
    monkeypatch.setattr(batch_workers, "_BATCHES_ALONE", 1)
    monkeypatch.setattr(batch_workers, "usable_cores", lambda: 3)


def children():
    return set(Path("/proc/thread-self/children").read_text().split())


def test_i1_any_number_of_cores_gives_the_same_snapshot(tmp_path, monkeypatch):
    shared = snapshot_of(tmp_path, NOTES)
    monkeypatch.setattr(batch_workers, "usable_cores", lambda: 1)
    assert read_manifest(shared) == read_manifest(snapshot_of(tmp_path, NOTES))
    assert list(stored_documents(shared)) == NOTES


def test_a_killed_child_fails_the_run_and_leaves_no_process(tmp_path):
    before = children()

    def notes():
        yield from NOTES[:35]
        os.kill(int(min(children() - before)), signal.SIGKILL)
        yield from NOTES[35:]

    with pytest.raises(ConcordanceError, match="reads notes ended"):
        snapshot_of(tmp_path, notes())
    assert children() <= before
    assert not list(tmp_path.rglob(FILE_NAME))
