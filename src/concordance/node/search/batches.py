"""Reads one batch of documents for an index. The result depends on no other batch."""

import gzip
import zlib
from collections.abc import Sequence
from functools import lru_cache
from typing import NamedTuple

import numpy as np

from concordance.files.documents import Document
from concordance.files.ids import as_one_person
from concordance.files.spellings import Spellings, conditions_of
from concordance.node.search import layout
from concordance.node.search.documents import line_of
from concordance.node.search.labelling import (
    OTHER_DIAGNOSES,
    describing,
    key_terms,
    sign_terms,
    signs_of,
)
from concordance.node.search.passages import Passages, passages_of
from concordance.reading.rules import BREAK, CAPITALS, SENTENCE, Context, Reader, contexts
from concordance.reading.values.in_notes import read_notes
from concordance.wire.codes import read_diagnosis

_STOPS = BREAK | SENTENCE
_MOST_PARTS = 4  # of one document's diagnoses, each with a copy of its text
_CACHED_WORDS = 2_000_000
_CACHED_DIAGNOSES = 200_000


class ReadBatch(NamedTuple):
    """A document has a *part* for each kind of diagnoses that labelling.py keeps apart."""

    passages: Passages
    documents: int
    without_patient: int
    line: bytes  # for the file of documents
    compressed: bytes
    has_values: bool


class _Read(NamedTuple):
    """A condition, in all its spellings."""

    terms: bytes
    marks: bytes
    signs: frozenset[str]
    has_code: bool
    has_words: bool


class BatchReader:
    """It caches the words and diagnoses that it has met."""

    def __init__(self) -> None:
        self._reader = reader = Reader(layout.term_of, _CACHED_WORDS)
        self._condition = lru_cache(_CACHED_DIAGNOSES)(lambda each: _read_condition(reader, each))

    def read(self, batch: Sequence[Document], is_punctuated: bool) -> ReadBatch:
        """All of the texts come first, and then all of the diagnoses."""
        notes = [document.text for document in batch]
        # Notes with no punctuation are those of an old snapshot, which must keep its scores.
        (terms, read, text_ends), has_values = (
            read_notes(self._reader, notes) if is_punctuated else (self._reader.read(notes), False)
        )
        marks = read if is_punctuated else read & _STOPS | CAPITALS
        parts = [self._parts(document.diagnoses) for document in batch]
        coded_terms, coded_marks = zip(*[part for each in parts for part in each], strict=True)
        sources = np.arange(len(batch), dtype=np.uint32).repeat(list(map(len, parts)))
        texts, coded = np.append(0, text_ends), np.cumsum([len(terms), *map(len, coded_marks)])
        # Patients with like ids, or whose hashes collide, count as one. That is the private side.
        names = [as_one_person(each.patient) if each.patient else f"\0{each.id}" for each in batch]
        patients = np.array([zlib.crc32(e.encode(errors="replace")) for e in names], np.uint32)
        passages = passages_of(
            np.frombuffer(b"".join([terms.tobytes(), *coded_terms]), np.uint32),
            np.frombuffer(b"".join([marks.tobytes(), *coded_marks]), np.uint8),
            np.column_stack([texts[sources], text_ends[sources], coded[:-1], coded[1:]]),
            sources,
            patients[sources],
        )
        line = line_of(batch)
        return ReadBatch(
            passages,
            documents=len(batch),
            without_patient=sum(not document.patient for document in batch),
            line=line,
            compressed=gzip.compress(line, compresslevel=1, mtime=0),
            has_values=has_values,
        )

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
