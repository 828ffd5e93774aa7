"""Writes a snapshot: documents are read in batches, put in order of patients, and inverted."""

import tempfile
import zlib
from array import array
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import closing
from functools import lru_cache
from itertools import pairwise
from pathlib import Path
from typing import IO, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from concordance.files.documents import Document
from concordance.files.ids import loosely
from concordance.files.spellings import Spellings, conditions_of
from concordance.node.reading import BREAK, CAPITALS, SENTENCE, Context, Reader, contexts
from concordance.node.search import _features, layout
from concordance.node.search.arithmetic import Integers, ranges
from concordance.node.search.documents import DocumentWriter
from concordance.node.search.index import mapped
from concordance.node.search.labelling import (
    OTHER_DIAGNOSES,
    describing,
    key_terms,
    sign_terms,
    signs_of,
)
from concordance.node.search.manifest import FILE_NAME, FORMAT, Manifest, digest_of
from concordance.wire.codes import read_diagnosis

_STOPS = BREAK | SENTENCE
_PASSAGE_TERMS = 2000
_OVERLAP_TERMS = 50
_MOST_DIAGNOSIS_TERMS = 2000  # of one document
_MOST_PARTS = 4  # of one document's diagnoses, each with a copy of its text
_BATCH_DOCUMENTS = 2000
_BATCH_CHARACTERS = 2_000_000
_BLOCK_TERMS = 250_000
_CACHED_WORDS = 2_000_000
_CACHED_DIAGNOSES = 200_000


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
        closing(DocumentWriter(stored)) as writer,
    ):
        spool = _Spool(terms, marks, is_punctuated)
        for batch in _batches(documents):
            spool.add(batch)
            writer.write(batch)
            count += len(batch)
            without_patient += sum(not document.patient for document in batch)
            progress(count)
        documents_digest = writer.close()
        spool.write_passages(directory)
    del spool
    _write_postings(directory)
    files = [directory / column.name for column in layout.COLUMNS]
    sizes = {path.name: path.stat().st_size for path in [*files, directory / layout.DOCUMENTS]}
    digest = digest_of(files, without_patient)
    manifest = Manifest(FORMAT, count, without_patient, digest, sizes, documents_digest)
    (directory / FILE_NAME).write_bytes(msgspec.json.encode(manifest))
    progress(count)


def _batches(documents: Iterable[Document]) -> Iterator[list[Document]]:
    batch, characters = [], 0
    for document in documents:
        batch.append(document)
        characters += len(document.text)
        if len(batch) == _BATCH_DOCUMENTS or characters > _BATCH_CHARACTERS:
            yield batch
            batch, characters = [], 0
    if batch:
        yield batch


class _Read(NamedTuple):
    """A condition, in all its spellings."""

    terms: bytes
    marks: bytes
    signs: frozenset[str]
    has_code: bool
    has_words: bool


class _Spool:
    """The documents' terms and marks in their own order, and where each document's lie."""

    def __init__(self, terms: IO[bytes], marks: IO[bytes], is_punctuated: bool) -> None:
        self._terms, self._marks, self._is_punctuated = terms, marks, is_punctuated
        self._reader = reader = Reader(layout.term_of, _CACHED_WORDS)
        self._condition = lru_cache(_CACHED_DIAGNOSES)(lambda each: _read_condition(reader, each))
        self._patients = array("I")
        # For each part of a document, the start and end of its text, and then of its diagnoses.
        self._bounds = array("q")
        self._sources = array("I")  # each part's document

    def add(self, batch: Sequence[Document]) -> None:
        reading = self._reader.read([document.text for document in batch])
        marks = reading.marks if self._is_punctuated else reading.marks & _STOPS | CAPITALS
        texts = self._append(reading.terms.tobytes(), marks.tobytes(), reading.ends)
        parts = [self._parts(document.diagnoses) for document in batch]
        coded = [part for each in parts for part in each]
        sources = np.arange(len(batch), dtype=np.uint32).repeat(list(map(len, parts)))
        self._sources.frombytes((sources + len(self._patients)).tobytes())
        diagnoses = self._append(
            b"".join([terms for terms, _ in coded]),
            b"".join([marks for _, marks in coded]),
            np.cumsum([len(marks) for _, marks in coded]),
        )
        self._bounds.frombytes(
            np.column_stack([*(e[sources] for e in texts), *diagnoses]).tobytes()
        )
        # Patients with like ids, or whose hashes collide, count as one. That is the private side.
        names = [loosely(each.patient) if each.patient else f"\0{each.id}" for each in batch]
        self._patients.extend([zlib.crc32(name.encode(errors="replace")) for name in names])

    def _parts(self, diagnoses: tuple[str, ...]) -> list[tuple[bytes, bytes]]:
        """A document's diagnoses, apart where the signs of some would hide the words of others."""
        if not diagnoses:
            return [(b"", b"")]
        conditions = list(map(self._condition, conditions_of(diagnoses)))
        signs = frozenset[str]().union(*[each.signs for each in conditions])
        hiding = describing(signs)
        # In a plain list, two codes may be spellings of one condition.
        is_plain = not isinstance(diagnoses, Spellings)
        parts: dict[frozenset[str], list[_Read]] = {}
        for each in conditions:
            own = hiding if is_plain and each.has_code else describing(each.signs)
            if not each.has_words or (own not in parts and len(parts) >= _MOST_PARTS):
                own = hiding
            parts.setdefault(own, []).append(each)
        return [_stored(signs - hiding | own, part, conditions[0]) for own, part in parts.items()]

    def _append(self, terms: bytes, marks: bytes, ends: Integers) -> tuple[Integers, Integers]:
        first = self._marks.tell()
        self._terms.write(terms)
        self._marks.write(marks)
        return first + np.concatenate([[0], ends[:-1]]), first + ends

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


def _stored(signs: frozenset[str], part: list[_Read], main: _Read) -> tuple[bytes, bytes]:
    """The terms and marks of the signs, of the main condition if it is here, and of the others."""
    first = int(part[0] is main)
    pieces = [_signs(signs), *[each[:2] for each in part]]
    if part[first:]:
        pieces.insert(1 + first, _OTHER_DIAGNOSES)
    return b"".join([each[0] for each in pieces]), b"".join([each[1] for each in pieces])


def _read_condition(reader: Reader, spellings: tuple[str, ...]) -> _Read:
    terms, marks, signs, coded, worded = zip(
        *(_read_diagnosis(reader, each) for each in spellings), strict=True
    )
    every_sign = frozenset[str]().union(*signs)
    return _Read(b"".join(terms), b"".join(marks), every_sign, any(coded), any(worded))


def _read_diagnosis(reader: Reader, text: str) -> _Read:
    """The terms and marks are those of its words, and then of its codes' keys."""
    diagnosis = read_diagnosis(text)
    terms, marks, _ = reader.read([diagnosis.words])
    keys = [key for code in diagnosis.codes for key in code.filed_under()]
    more_terms, more_marks = _standing_alone(key_terms(keys))
    marks = np.concatenate([marks, np.frombuffer(more_marks, np.uint8)])
    if not diagnosis.certain:
        marks[contexts(marks) == Context.PRESENT] += Context.POSSIBLE.value
    kind = signs_of(diagnosis), diagnosis.has_code, bool(diagnosis.words)
    return _Read(terms.tobytes() + more_terms, marks.tobytes(), *kind)


@lru_cache(1024)
def _signs(signs: frozenset[str]) -> tuple[bytes, bytes]:
    return _standing_alone(sign_terms(signs))


def _standing_alone(terms: list[int]) -> tuple[bytes, bytes]:
    return np.array(terms, layout.TERMS.dtype).tobytes(), bytes([_STOPS] * len(terms))


_OTHER_DIAGNOSES = _standing_alone([OTHER_DIAGNOSES])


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
