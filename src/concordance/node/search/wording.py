"""The features that a fitted model weighs. wording.h has the loop.

They are looser than a profile's, so that a question needn't be worded as the notes are. Each word
counts once by itself and once with its sense: affirmed, past or denied. A pair counts in either
order and across little words, so "pain in the knee" is "knee pain". What is said of a relative, or
of what might happen, counts for nothing.
"""

from functools import cache

import numpy as np
from numpy.typing import NDArray

from concordance.node.reading import Reader, Reading
from concordance.node.search import _features
from concordance.node.search.arithmetic import Integers
from concordance.node.search.index import Features
from concordance.node.search.layout import term_of

_SKIPPED = (
    "a an the of in on at to for from by his her my your their is was are were has have had be been"
)
_JOINERS = "and or with but"
_SLOTS = 512  # as in wording.h. No two words of one kind may share a slot.


@cache
def little_words() -> bytes:
    """`LittleWords` in wording.h."""
    table = np.zeros((2, _SLOTS), np.uint32)
    for row, words in zip(table, (_SKIPPED, _JOINERS), strict=True):
        terms = Reader(term_of).read([words]).terms
        row[terms % _SLOTS] = terms
    return table.tobytes()


def is_joiner(terms: NDArray[np.uint32]) -> NDArray[np.bool_]:
    """Whether each term starts a clause, as "and" does."""
    found: NDArray[np.bool_] = (
        np.frombuffer(little_words(), np.uint32)[_SLOTS:][terms % _SLOTS] == terms
    )
    return found


def rows_in(vocabulary: Features, features: Features) -> Integers:
    """Each feature's row in a rising vocabulary, or the row after the last if it has none."""
    rows = vocabulary.searchsorted(features)
    if len(vocabulary):
        rows[vocabulary.take(rows, mode="clip") != features] = len(vocabulary)
    return rows


class Counter:
    """Counts the patients who have each feature in some texts."""

    def __init__(self, texts: Reading, patients: Integers) -> None:
        # `tally` expects an index, in which each text is followed by its diagnoses.
        self._corpus = texts.terms, texts.marks, texts.ends.repeat(2), patients.astype(np.uint32)

    def count(self, chosen: Integers, least: int = 1) -> tuple[Features, Integers]:
        """The features that `least` patients have, rising. A patient's texts must come together."""
        features, counts, _ = _features.tally(*self._corpus, 2 * chosen, least, little_words())
        return np.frombuffer(features, np.uint64), np.frombuffer(counts, np.int64)
