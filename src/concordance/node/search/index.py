"""Searches a finished index. The work for a question is bounded, whatever the corpus's size."""

import math
import mmap
import sqlite3
import struct
from collections.abc import Sequence
from functools import lru_cache
from pathlib import Path
from typing import NamedTuple

from concordance.node.search import _kernel, layout
from concordance.node.search.words import stem, words

_CACHED = 20_000
_MAX_TERMS = 256
_MAX_WORD_LENGTH = 100  # which bounds the cache's memory
_SHORTLIST_PER_PATIENT = 4
_PASSAGE_BYTES = 16


class Term(NamedTuple):
    stored: int
    first: int
    rarity: float
    spellings: bytes


class Index:
    """Stems that fewer than `min_patients` patients share are not searched."""

    def __init__(
        self, directory: Path, min_patients: int, budget: int = layout.POSTINGS_BUDGET
    ) -> None:
        self._min_patients, self._budget = min_patients, budget
        self._postings = _mapped(directory / layout.POSTINGS)
        self._passages = _mapped(directory / layout.PASSAGES)
        self._words = _mapped(directory / layout.WORDS)
        address = (directory / layout.LEXICON).resolve().as_uri()
        self._lexicon = sqlite3.connect(f"{address}?immutable=1", uri=True, check_same_thread=False)
        self._term = lru_cache(_CACHED)(self._find_term)
        self._number = lru_cache(_CACHED)(self._find_number)
        self._phrase = lru_cache(_CACHED)(self._find_phrase)

    def mentions(
        self, question: str, candidates: Sequence[str], patients: int
    ) -> list[tuple[int, int, float]]:
        """(candidate, patient, BM25 score) for each mention by the best patients, best first."""
        found = {self._term(word) for word in words(question) if len(word) <= _MAX_WORD_LENGTH}
        terms = sorted(filter(None, found))[:_MAX_TERMS]
        return _kernel.search(
            self._postings,
            self._passages,
            self._words,
            self._shares(terms),
            list(map(self._phrase, candidates)),
            _SHORTLIST_PER_PATIENT * patients,
            patients,
        )

    def _shares(self, rarest_first: list[Term]) -> list[tuple[float, int, int, bytes]]:
        """Shares the budget by rarity. What a short list can't use passes to the longer ones."""
        budget, rarities = self._budget, math.fsum([term.rarity for term in rarest_first])
        shares = []
        for stored, first, rarity, spellings in rarest_first:
            share = min(stored, round(budget * rarity / max(rarity, rarities)))
            shares.append((rarity, first, share, spellings))
            budget -= share
            rarities -= rarity
        return shares

    def _find_term(self, word: str) -> Term | None:
        query = "SELECT passages, first, stored, spellings FROM stems WHERE stem = ?"
        row = self._lexicon.execute(query, [stem(word)]).fetchone()
        if row is None or not self._is_shared(row[1], row[2]):
            return None
        passages, first, stored, spellings = row
        rarity = math.log((len(self._passages) // _PASSAGE_BYTES + 1) / (passages + 0.5))
        return Term(stored, first, rarity, spellings)

    def _is_shared(self, first: int, stored: int) -> bool:
        patient_of = self._passages.cast("I")[2::4]
        patients = set()
        for passage in self._postings.cast("I")[::2][first : first + stored]:
            patients.add(patient_of[passage])
            if len(patients) >= self._min_patients:
                return True
        return False

    def _find_phrase(self, candidate: str) -> bytes:
        """The candidate's word numbers, or nothing if the corpus lacks one of its words."""
        numbers = list(map(self._number, words(candidate)))
        return b"".join(numbers) if all(numbers) else b""

    def _find_number(self, word: str) -> bytes:
        row = self._lexicon.execute("SELECT number FROM words WHERE word = ?", [word]).fetchone()
        return struct.pack("<I", *row) if row else b""


def _mapped(path: Path) -> memoryview:
    if path.stat().st_size == 0:
        return memoryview(b"")
    with path.open("rb") as file:
        mapped = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
    mapped.madvise(mmap.MADV_WILLNEED)
    return memoryview(mapped)
