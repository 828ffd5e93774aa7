"""Writes a snapshot: documents are read in batches, put in order of patients, and inverted."""

import hashlib
import tempfile
from array import array
from collections.abc import Callable, Iterable, Iterator
from contextlib import closing
from itertools import pairwise
from pathlib import Path
from typing import IO

import msgspec
import numpy as np
from numpy.typing import NDArray

from concordance.files.documents import Document
from concordance.node.search import _features, layout
from concordance.node.search.arithmetic import Integers, ranges
from concordance.node.search.batch_workers import read_batches
from concordance.node.search.batches import ReadBatch
from concordance.node.search.index import mapped
from concordance.node.search.manifest import FILE_NAME, FORMAT, Manifest, digest_of

_PASSAGE_TERMS = 2000
_OVERLAP_TERMS = 50
_MOST_DIAGNOSIS_TERMS = 2000  # of one document
_BLOCK_TERMS = 250_000


def write_snapshot(
    directory: Path,
    documents: Iterable[Document],
    progress: Callable[[int], None] = lambda documents: None,
    is_punctuated: bool = True,
) -> None:
    """Index a stream of documents into an empty folder.

    In text that has lost its punctuation and case, one "no" would deny the rest of a note. There
    every word counts as present, and as possibly written in capitals.
    """
    count = without_patient = 0
    with (
        tempfile.TemporaryFile(dir=directory) as terms,
        tempfile.TemporaryFile(dir=directory) as marks,
        (directory / layout.DOCUMENTS).open("wb") as stored,
        closing(read_batches(documents, is_punctuated)) as batches,
    ):
        spool, documents_digest = _Spool(terms, marks), hashlib.sha256()
        for batch in batches:
            spool.add(batch)
            documents_digest.update(batch.line)
            stored.write(batch.compressed)
            count += len(batch.patients)
            without_patient += batch.without_patient
            progress(count)
        spool.write_passages(directory)
    del spool
    _write_postings(directory)
    files = [directory / column.name for column in layout.COLUMNS]
    sizes = {path.name: path.stat().st_size for path in [*files, directory / layout.DOCUMENTS]}
    digest = digest_of(files, without_patient)
    manifest = Manifest(FORMAT, count, without_patient, digest, sizes, documents_digest.hexdigest())
    (directory / FILE_NAME).write_bytes(msgspec.json.encode(manifest))
    progress(count)


class _Spool:
    """The documents' terms and marks in their own order, and where each document's lie."""

    def __init__(self, terms: IO[bytes], marks: IO[bytes]) -> None:
        self._terms, self._marks = terms, marks
        self._patients = array("I")
        # For each part of a document, the start and end of its text, and then of its diagnoses.
        self._bounds = array("q")
        self._sources = array("I")  # each part's document

    def add(self, batch: ReadBatch) -> None:
        self._bounds.frombytes((batch.bounds + self._marks.tell()).tobytes())
        self._sources.frombytes((batch.sources + len(self._patients)).tobytes())
        self._patients.extend(batch.patients)
        self._terms.write(batch.terms)
        self._marks.write(batch.marks)

    def write_passages(self, directory: Path) -> None:
        shuffled = _shuffled(np.frombuffer(self._patients, np.uint32))
        documents = np.frombuffer(self._sources, np.uint32)
        order = np.argsort(shuffled[documents], kind="stable")
        parts, bounds = _passages(order, np.frombuffer(self._bounds, np.int64).reshape(-1, 4))
        sources = documents[parts]
        starts, lengths = bounds[:, 0], bounds[:, 1] - bounds[:, 0]
        _write(directory, layout.ENDS, [lengths.cumsum()])
        _write(directory, layout.SOURCES, [sources])
        _write(directory, layout.PATIENTS, [np.unique(shuffled[sources], return_inverse=True)[1]])
        for column, file in ((layout.TERMS, self._terms), (layout.MARKS, self._marks)):
            file.flush()
            spooled = mapped(file, column)
            _write(directory, column, (spooled[places] for places in _places(starts, lengths)))


def _shuffled(hashes: NDArray[np.uint32]) -> NDArray[np.uint32]:
    """Distinct hashes stay distinct. A CRC alone would keep similar ids in a pattern."""
    mixed = hashes * np.uint32(0x9E3779B1)
    mixed ^= mixed >> np.uint32(15)
    mixed *= np.uint32(0x85EBCA6B)
    return mixed


def _passages(order: Integers, bounds: Integers) -> tuple[Integers, Integers]:
    """Each passage's part of a document, and each segment's start and end in the spool."""
    pieces = -((bounds[:, 0] - bounds[:, 1]) // _PASSAGE_TERMS)[order]
    pieces = np.maximum(pieces, 1)
    sources = order.repeat(pieces)
    offsets = (np.arange(len(sources)) - (pieces.cumsum() - pieces).repeat(pieces)) * _PASSAGE_TERMS
    bounds = bounds[sources]
    bounds[:, 1] = np.minimum(bounds[:, 1], bounds[:, 0] + offsets + _PASSAGE_TERMS)
    bounds[:, 0] += np.maximum(offsets - _OVERLAP_TERMS, 0)
    bounds[:, 3] = np.minimum(bounds[:, 3], bounds[:, 2] + _MOST_DIAGNOSIS_TERMS)
    return sources, bounds.reshape(-1, 2)


def _places(starts: Integers, lengths: Integers) -> Iterator[Integers]:
    """The places of these segments' terms in the spool, a block at a time."""
    ends = lengths.cumsum()
    edges = np.searchsorted(ends, np.arange(0, lengths.sum(), _BLOCK_TERMS)).tolist()
    for first, last in pairwise([*edges, len(starts)]):
        yield ranges(starts[first:last], lengths[first:last])


def _write(directory: Path, column: layout.Column, blocks: Iterable[NDArray[np.integer]]) -> None:
    with (directory / column.name).open("wb") as file:
        file.writelines(block.astype(column.dtype, copy=False).data for block in blocks)


def _write_postings(directory: Path) -> None:
    corpus = []
    for column in (layout.TERMS, layout.MARKS, layout.ENDS, layout.PATIENTS):
        with (directory / column.name).open("rb") as file:
            corpus.append(mapped(file, column))
    terms, marks, ends, patients = corpus
    limits = layout.POSTINGS_PER_FEATURE, layout.POSTINGS_PER_PATIENT, layout.FEATURES_WITH_PAIRS
    contents = _features.invert(terms, marks, ends, patients, *limits)
    columns = (layout.FEATURES, layout.USERS, layout.STARTS, layout.POSTINGS)
    for column, content in zip(columns, contents, strict=True):
        (directory / column.name).write_bytes(content)
