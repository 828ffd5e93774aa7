"""Looks up a question's words and a candidate's words in an index's SQLite tables."""

import math
import sqlite3
import struct
import threading
from functools import lru_cache, partial
from itertools import takewhile
from pathlib import Path
from typing import Any, NamedTuple

from concordance.node.letters import MAX_NAME_CHARACTERS, MAX_NAME_WORDS
from concordance.node.search.format2.words import stem, words

CACHED = 20_000
# On Python 3.13, threads that share a connection can be handed each other's statements.
_QUERYING = threading.Lock()


class Term(NamedTuple):
    """A stem's list of postings, how rare it is, and the words that spell it."""

    stored: int
    first: int
    rarity: float
    spellings: bytes


class Lexicon:
    """Owns a read-only connection to the index's tables, and a cache of looked-up words."""

    def __init__(
        self, path: Path, postings: memoryview, passages: memoryview, min_patients: int
    ) -> None:
        address = f"{path.resolve().as_uri()}?immutable=1"
        self._tables = sqlite3.connect(address, uri=True, check_same_thread=False)
        self._number = lru_cache(CACHED)(partial(_number, self._tables))
        # One field of each record in layout.py.
        self._passage_of, self._patient_of = postings.cast("I")[::2], passages.cast("I")[2::4]
        self._min_patients = min_patients

    def term(self, word: str) -> Term | None:
        """The word's stem, unless fewer than `min_patients` patients share it."""
        query = "SELECT passages, first, stored, spellings FROM stems WHERE stem = ?"
        row = _row(self._tables, query, stem(word))
        if row is None:
            return None
        passages, first, stored, spellings = row
        rarity = math.log((len(self._patient_of) + 1) / (passages + 0.5))
        patients = set()
        for passage in self._passage_of[first : first + stored]:
            patients.add(self._patient_of[passage])
            if len(patients) >= self._min_patients:
                return Term(stored, first, rarity, spellings)
        return None

    def phrase(self, candidate: str) -> bytes:
        """The candidate's word numbers, or nothing if the corpus lacks one of its words."""
        wanted = words(candidate) if len(candidate) <= MAX_NAME_CHARACTERS else []
        if len(wanted) > MAX_NAME_WORDS:
            return b""
        numbers = list(takewhile(bool, map(self._number, wanted)))
        return b"".join(numbers) if len(numbers) == len(wanted) else b""


def _number(tables: sqlite3.Connection, word: str) -> bytes:
    row = _row(tables, "SELECT number FROM words WHERE word = ?", word)
    return struct.pack("<I", *row) if row else b""


def _row(tables: sqlite3.Connection, query: str, key: str) -> Any:
    with _QUERYING:
        return tables.execute(query, [key]).fetchone()
