"""Evaluates a guide that release 0.6.0 stored: a table of what the nodes said about single words.

Every step is in integers, and none depends on a library's tables of Unicode. So every hub gives the
chances that the guide gave when it was saved. Its reader must never change.
"""

import math
import re
from collections.abc import Sequence
from functools import cache

import numpy as np
from numpy.typing import NDArray

from concordance.epoch.guide import CERTAIN, Chances, Findings, Guide, places_in
from concordance.reading.findings import as_scored_text
from concordance.wire.catalogue import Catalogue, fold

STEPS_IN_A_BIT = 32
DENIED = "!"  # begins a term that the text denies
CELL = np.dtype([("candidate", "<u2"), ("weight", "<u2")])

_TERM_LETTERS = 6
_MOST_CHARACTERS = 2_000
_BITS = 36  # of the likeliest candidate's odds
_PLAIN = bytes(
    at if at > 127 or chr(at).isalnum() else ord("." if chr(at) in ".;!?\n" else " ")
    for at in range(256)
).lower()
_DENIAL = re.compile(r" (?:no|denies|negative) ([^.]*)")


def words_in(text: str) -> tuple[list[str], list[str]]:
    """The words that a text affirms, and those from a denial to the end of its sentence."""
    plain = (
        as_scored_text(text)[:_MOST_CHARACTERS].encode(errors="replace").translate(_PLAIN).decode()
    )
    parts = _DENIAL.split(" " + plain.replace(".", " . "))
    return " ".join(parts[::2]).replace(".", "").split(), " ".join(parts[1::2]).split()


def term_of(word: str) -> str:
    """Its first letters stand for all its forms."""
    return word[:_TERM_LETTERS]


def terms_in(text: str) -> set[str]:
    """All that the guide reads of a text."""
    affirmed, denied = words_in(text)
    terms = {word[:_TERM_LETTERS] for word in affirmed}
    terms.update([DENIED + word[:_TERM_LETTERS] for word in denied])
    return terms


class WordScorer:
    """A guide, ready for the conditions of any edition of a catalogue, or else for any list."""

    ceilings: Chances | None = None

    def __init__(self, guide: Guide, catalogue: Catalogue | None) -> None:
        self._rows = {term: row for row, term in enumerate(guide.terms)}
        self._squares = [rarity**2 for rarity in guide.rarities]
        cells = np.frombuffer(guide.cells, CELL).reshape(len(guide.terms), -1)
        self._weights = cells["weight"].astype(np.float64)  # whole numbers, so their sums are exact
        self._columns = cells["candidate"].astype(np.intp)
        self._size = len(catalogue or guide.candidates)
        self._by_text: dict[str, int] = {}
        if catalogue is None:
            for column, (text, _) in enumerate(guide.candidates):
                self._by_text[text] = self._by_text[fold(text)] = column
        else:
            self._columns = np.array(places_in(catalogue, guide), np.intp)[self._columns]

    def chances(
        self, question: str, listed: Sequence[str] = (), findings: Findings = None
    ) -> Chances:
        """Out of `CERTAIN`. No word counts for one that the guide lacks."""
        rows = [self._rows[term] for term in terms_in(question) if term in self._rows]
        length = math.isqrt(sum(map(self._squares.__getitem__, rows))) or 1
        at, size = np.array(rows, np.intp), self._size
        columns, weights = self._columns.take(at, 0).ravel(), self._weights.take(at, 0).ravel()
        sums = np.bincount(columns, weights, size + 1).astype(np.int64)
        steps = (sums.take(self._columns_of(listed)) if listed else sums[:size]) // length
        odds = _odds().take(steps.max() - steps, mode="clip")
        chances: Chances = odds * CERTAIN // int(odds.sum())
        return chances

    def _columns_of(self, listed: Sequence[str]) -> list[int]:
        known = self._by_text
        return [known[e] if e in known else known.get(fold(e), self._size) for e in listed]


@cache
def _odds() -> NDArray[np.int64]:
    """By the number of steps below the likeliest candidate."""
    odds = [1 << step for step in range(_BITS * STEPS_IN_A_BIT, -1, -1)]
    for _ in range(STEPS_IN_A_BIT.bit_length() - 1):
        odds = list(map(math.isqrt, odds))
    return np.array(odds, np.int64)
