"""A table of counts in words, for the hospital that would give it."""

from collections.abc import Iterator, Sequence
from itertools import islice
from pathlib import Path

import numpy as np
from msgspec import Struct

from concordance.node.search.documents import stored_documents
from concordance.node.search.layout import term_of
from concordance.node.search.manifest import read_manifest
from concordance.reading.meanings import OF_AGE, fixed_meanings
from concordance.reading.rules import Reader, Reading
from concordance.reading.values.in_notes import words_of_levels
from concordance.shared_model.features import ALONE, IS_DENIED, IS_WORD, phrases_in
from concordance.shared_model.table import Table
from concordance.wire.catalogue import Condition

_DOCUMENTS_AT_ONCE = 2000


class Count(Struct, omit_defaults=True):
    """One number that would leave, or one filler. docs/hospital.md describes the fields."""

    condition: str | None = None  # or else the whole hospital
    phrase: str | None = None
    word: str | None = None
    filler: str | None = None
    denied: bool = False
    count: int | None = None
    of: int | None = None


def counts_in(table: Table, conditions: Sequence[Condition], snapshot: Path) -> Iterator[Count]:
    """All that the table says: of each condition, then of the whole hospital, then its fillers."""
    kinds, rows = (each.tolist() for each in table.features)
    stems = _stems(snapshot, {word for row in rows for word in row} | {*table.fillers.tolist()})

    def count_of(row: int, count: int, among: int, condition: str | None = None) -> Count:
        text = " ".join(sorted(stems[word] for word in rows[row] if word))
        phrase, word = (None, text) if kinds[row] & IS_WORD else (text, None)
        return Count(condition, phrase, word, None, bool(kinds[row] & IS_DENIED), count, among)

    starts = table.conditions.searchsorted(range(len(conditions) + 1))
    for place, condition in enumerate(conditions):
        if patients := int(table.patients[place]):
            yield Count(condition.text, count=patients)
        for cell in range(starts[place], starts[place + 1]):
            row, count = table.rows.item(cell), table.having.item(cell)
            yield count_of(row, count, table.counted.item(place), condition.text)
    for row, users in enumerate(table.users.tolist()):
        yield count_of(row, users, table.everyone)
    for filler in table.fillers.tolist():
        yield Count(filler=stems[filler])


def _stems(snapshot: Path, words: set[int]) -> dict[int, str]:
    """A table holds words as hashes, so their letters are sought in the notes."""
    found, manifest = {0: "", OF_AGE: "age"}, read_manifest(snapshot)

    def number(letters: str) -> int:
        for word, shown in _meanings_of(letters).items():
            if word in words:
                found.setdefault(word, shown)
        return 1

    reader = Reader(number, edition=manifest.reading)
    reader.read([words_of_levels()])
    texts = (each.text for each in stored_documents(snapshot)) if manifest.documents_digest else ()
    while not words <= found.keys() and (some := list(islice(texts, _DOCUMENTS_AT_ONCE))):
        reader.read(some)
    return {word: f"#{word:08x}" for word in words} | found


def _meanings_of(stem: str) -> dict[int, str]:
    """The words that it may be in a table, and how to show each."""
    if (term := term_of(stem)) >> 1 not in fixed_meanings():
        return {term >> 1: stem}
    terms = np.array([term_of("age"), term, term], np.uint32)
    meant = phrases_in(Reading(terms, np.zeros(3, np.uint8), np.array([2, 3]))).words
    shown = [f"aged about {stem}", f"about {stem}"] if stem[0].isdigit() else [stem, stem]
    return dict(zip(meant[meant >= ALONE].tolist(), shown, strict=False))
