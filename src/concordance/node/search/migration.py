"""Indexes the words of a format 2 snapshot again, in a folder inside it.

Format 2 holds each note's words in order, and a hash of its patient. It has no case, accents,
punctuation, ids or coded diagnoses. Its own files stay as they are, so an older version can still
serve them, and deleting the snapshot deletes both.
"""

import fcntl
import hashlib
import shutil
import sqlite3
from collections import Counter
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from concordance.durable import sync_path
from concordance.files.documents import Document
from concordance.node.search.index import mapped
from concordance.node.search.indexing import write_snapshot
from concordance.node.search.layout import Column
from concordance.node.search.manifest import (
    FILE_NAME,
    INDEX_FORMAT,
    Manifest,
    read_manifest,
    unusable,
)

_WORDS = Column("words.bin", np.dtype("<u4"))  # numbers in the lexicon, passage by passage
_PASSAGES = np.dtype([("end", "<u8"), ("patient", "<u4"), ("relative_length", "<f4")])
_PASSAGE_WORDS, _OVERLAP_WORDS = 2000, 50

Words = NDArray[np.uint32]


def is_outdated(snapshot: Path) -> bool:
    """Whether it serves through a migration, and would score better if indexed from its notes."""
    return _index_in(snapshot).exists()


def migrated(snapshot: Path) -> Path:
    """The folder of the snapshot's index in the current format. The first call may write it."""
    manifest = read_manifest(snapshot)
    if manifest.format != 2:
        return snapshot
    finished, building = _index_in(snapshot), snapshot / ".migrating"
    with (snapshot / FILE_NAME).open("rb") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not finished.exists():
            documents = _documents(snapshot, manifest)
            shutil.rmtree(building, ignore_errors=True)
            building.mkdir()
            write_snapshot(building, documents, is_punctuated=False)
            for path in [*building.iterdir(), building]:
                sync_path(path)
            building.rename(finished)
            sync_path(snapshot)
    return finished


def _index_in(snapshot: Path) -> Path:
    return snapshot / f"format-{INDEX_FORMAT}"


def _documents(snapshot: Path, manifest: Manifest) -> Iterator[Document]:
    """The notes in their first order. A damaged snapshot is refused before any is given out."""
    try:
        address = f"{(snapshot / 'lexicon.sqlite').resolve().as_uri()}?immutable=1"
        with closing(sqlite3.connect(address, uri=True)) as lexicon:
            vocabulary = [
                row[0] for row in lexicon.execute("SELECT word FROM words ORDER BY number")
            ]
        digest = hashlib.sha256(" ".join(vocabulary).encode())
    except (sqlite3.Error, ValueError, TypeError) as error:
        raise unusable(snapshot, f"its files are damaged: {error}") from None
    with (snapshot / _WORDS.name).open("rb") as file:
        words = mapped(file, _WORDS)
    passages = np.fromfile(snapshot / "passages.bin", _PASSAGES)
    # Passages were stored in this shuffle, and the digest was taken before it.
    order = np.argsort(np.argsort(np.random.PCG64(0).random_raw(len(passages)), kind="stable"))
    ends = passages["end"].astype(np.int64)
    lengths, patients = np.diff(ends, prepend=0)[order], passages["patient"][order]
    pieces = [words[end - length : end] for end, length in zip(ends[order], lengths, strict=True)]
    for part in (lengths, patients, *pieces):
        digest.update(part.tobytes())
    if digest.hexdigest() != manifest.digest:
        raise unusable(snapshot, "its files are damaged")
    notes, spelled = _joined(pieces, patients.tolist()), np.array(vocabulary, object)
    # A note with no patient was hashed as a patient of its own, so any lone note may be one.
    counts = Counter(patient for patient, _ in notes)
    unnamed = set([each for each in counts if counts[each] == 1][: manifest.without_patient])
    return (
        Document(str(number), " ".join(spelled[note]), "" if patient in unnamed else str(patient))
        for number, (patient, note) in enumerate(notes)
    )


def _joined(pieces: list[Words], patients: list[int]) -> list[tuple[int, Words]]:
    """Each note's patient and words. A long note was cut into passages that overlap."""
    notes: list[tuple[int, Words]] = []
    for patient, piece in zip(patients, pieces, strict=True):
        if notes and notes[-1][0] == patient and _continues(notes[-1][1], piece):
            notes[-1] = patient, np.concatenate([notes[-1][1], piece[_OVERLAP_WORDS:]])
        else:
            notes.append((patient, piece))
    return notes


def _continues(note: Words, piece: Words) -> bool:
    is_full = len(note) % _PASSAGE_WORDS == 0
    return is_full and np.array_equal(note[-_OVERLAP_WORDS:], piece[:_OVERLAP_WORDS])
