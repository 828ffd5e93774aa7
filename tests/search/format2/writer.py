"""The indexer of version 0.1.0, which makes snapshots of format 2 for the tests."""

import hashlib
import json
import sqlite3
import struct
import tempfile
import zlib
from array import array
from collections import defaultdict
from collections.abc import Iterable, Iterator
from contextlib import closing
from dataclasses import dataclass, field
from itertools import count, pairwise
from pathlib import Path
from typing import IO

import numpy as np
from numpy.typing import NDArray

from concordance.files.documents import Document
from concordance.node.search.format2 import layout
from concordance.node.search.format2.words import stem, words

Integers = NDArray[np.int64]

_POSTING = [("passage", "<u4"), ("density", "<f4")]
_SCHEMA = """
CREATE TABLE words (word TEXT PRIMARY KEY, number INTEGER) WITHOUT ROWID;
CREATE TABLE stems (
    stem TEXT PRIMARY KEY, passages INTEGER, first INTEGER, stored INTEGER, spellings BLOB
) WITHOUT ROWID;
"""
_PASSAGE_WORDS = 2000
_OVERLAP_WORDS = 50
_BLOCK_WORDS = 250_000
_LENGTH_WEIGHT = 0.9  # BM25's b


@dataclass
class _Spool:
    """The corpus in its own order. Words are numbered as they first appear."""

    file: IO[bytes]
    numbers: dict[str, int] = field(default_factory=lambda: defaultdict(count().__next__))
    lengths: "array[int]" = field(default_factory=lambda: array("q"))
    patients: "array[int]" = field(default_factory=lambda: array("I"))

    def fill(self, documents: Iterable[Document]) -> None:
        number_of = self.numbers.__getitem__
        for document in documents:
            # Two patients whose hashes collide count as one, which errs on the private side.
            patient = zlib.crc32((document.patient or f"\0{document.id}").encode(errors="replace"))
            text = words(document.text)
            for start in range(0, len(text), _PASSAGE_WORDS):
                passage = text[max(0, start - _OVERLAP_WORDS) : start + _PASSAGE_WORDS]
                self.file.write(struct.pack(f"<{len(passage)}I", *map(number_of, passage)))
                self.lengths.append(len(passage))
                self.patients.append(patient)
        self.file.flush()

    def digest(self) -> str:
        self.file.seek(0)
        digest = hashlib.sha256(" ".join(self.numbers).encode())
        digest.update(self.lengths)
        digest.update(self.patients)
        while piece := self.file.read(1 << 20):
            digest.update(piece)
        return digest.hexdigest()

    def blocks(self, order: Integers) -> Iterator[tuple[NDArray[np.uint32], Integers]]:
        """The words in the given order of passages, each with its passage's place in that order."""
        if not self.lengths:
            return
        spooled = np.memmap(self.file, layout.WORD, "r")
        lengths = np.array(self.lengths)
        starts, lengths = (lengths.cumsum() - lengths)[order], lengths[order]
        ends = lengths.cumsum()
        edges = np.searchsorted(ends, np.arange(0, ends[-1], _BLOCK_WORDS))
        for first, last in pairwise([*edges, len(order)]):
            places = np.arange(first, last).repeat(lengths[first:last])
            shifts = (starts[first:last] - ends[first:last]).repeat(lengths[first:last])
            offsets = ends[first] - lengths[first] + np.arange(len(places))
            yield spooled[offsets + shifts + lengths[places]], places


class _Postings:
    """Collects the first `depth` postings of each stem, and counts them all."""

    def __init__(self, stems: int, depth: int) -> None:
        self.passages = np.zeros(stems, np.int64)
        self._depth = depth
        self._blocks: list[tuple[NDArray[np.uint32], ...]] = []

    def add(self, stems: Integers, places: Integers) -> None:
        pairs, repeats = np.unique(stems << 32 | places, return_counts=True)
        stems = pairs >> 32
        distinct, firsts, sizes = np.unique(stems, return_index=True, return_counts=True)
        ranks = np.arange(len(pairs)) + (self.passages[distinct] - firsts).repeat(sizes)
        self.passages[distinct] += sizes
        kept = ranks < self._depth
        columns = (stems, ranks, pairs & 0xFFFFFFFF, repeats)
        self._blocks.append(tuple(column[kept].astype(np.uint32) for column in columns))

    def write(self, path: Path, relative_lengths: NDArray[np.float32]) -> tuple[Integers, Integers]:
        """Returns where each stem's postings start, and how many were stored."""
        stored = np.minimum(self.passages, self._depth)
        firsts = stored.cumsum() - stored
        postings = np.zeros(stored.sum(), _POSTING)
        while self._blocks:
            stems, ranks, places, repeats = self._blocks.pop()
            postings["passage"][firsts[stems] + ranks] = places
            postings["density"][firsts[stems] + ranks] = repeats / relative_lengths[places]
        path.write_bytes(postings.data)
        return firsts, stored


def write_format_2(directory: Path, documents: Iterable[Document]) -> None:
    documents = list(documents)
    manifest = {
        "format": 2,
        "documents": len(documents),
        "without_patient": sum(not document.patient for document in documents),
        "digest": _write_index(directory, documents),
        "file_bytes": {path.name: path.stat().st_size for path in directory.iterdir()},
    }
    (directory / "snapshot.json").write_text(json.dumps(manifest))


def _write_index(
    directory: Path, documents: Iterable[Document], depth: int = layout.POSTINGS_BUDGET
) -> str:
    """Index the documents into an empty folder. Returns a digest of all that affects a score."""
    with tempfile.TemporaryFile(dir=directory, buffering=1 << 20) as file:
        spool = _Spool(file)
        spool.fill(documents)
        stems: dict[str, int] = defaultdict(count().__next__)
        stem_of = np.array([stems[stem(word)] for word in spool.numbers], np.int64)
        order = np.argsort(np.random.PCG64(0).random_raw(len(spool.lengths)), kind="stable")
        postings = _Postings(len(stems), depth)
        with (directory / layout.WORDS).open("wb") as shuffled:
            for numbers, places in spool.blocks(order):
                shuffled.write(numbers.data)
                postings.add(stem_of[numbers], places)
        relative_lengths = _write_passages(directory / layout.PASSAGES, spool, order)
        firsts, stored = postings.write(directory / layout.POSTINGS, relative_lengths)
        columns = (postings.passages.tolist(), firsts.tolist(), stored.tolist())
        rows = zip(stems, *columns, _spellings(stem_of), strict=True)
        _write_lexicon(directory / layout.LEXICON, spool.numbers, rows)
        return spool.digest()


def _write_passages(path: Path, spool: _Spool, order: Integers) -> NDArray[np.float32]:
    lengths = np.array(spool.lengths)[order]
    passages = np.zeros(len(order), layout.PASSAGE)
    passages["end"] = lengths.cumsum()
    passages["patient"] = np.array(spool.patients)[order]
    mean = lengths.sum() / max(1, len(lengths))
    passages["relative_length"] = 1 - _LENGTH_WEIGHT + _LENGTH_WEIGHT * lengths / mean
    path.write_bytes(passages.data)
    return passages["relative_length"]


def _spellings(stem_of: Integers) -> Iterator[bytes]:
    """For each stem, the numbers of its words."""
    numbers = np.argsort(stem_of, kind="stable").astype(layout.WORD)
    for start, end in pairwise([0, *np.bincount(stem_of).cumsum().tolist()]):
        yield numbers[start:end].tobytes()


def _write_lexicon(
    path: Path, numbers: dict[str, int], stems: Iterable[tuple[object, ...]]
) -> None:
    with closing(sqlite3.connect(path)) as lexicon, lexicon:
        # The snapshot is synced and renamed as a whole, so the database needs no journal.
        lexicon.executescript(f"PRAGMA journal_mode=OFF; PRAGMA synchronous=OFF; {_SCHEMA}")
        lexicon.executemany("INSERT INTO words VALUES (?, ?)", sorted(numbers.items()))
        lexicon.executemany("INSERT INTO stems VALUES (?, ?, ?, ?, ?)", sorted(stems))
