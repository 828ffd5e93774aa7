"""The features that a fitted model weighs. wording.h has the loop.

They are looser than a profile's, so that a question needn't be worded as the notes are. A *lexicon*
first gives each word its meaning: synonyms share one, and so do numbers of about the same size. A
feature is one meaning or two in a row, with a sense: affirmed, past or denied. A pair counts in
either order and across little words, so "pain in the knee" is "knee pain". What is said of a
relative, or of what might happen, counts for nothing. Where the lexicon marks numbers, an age is a
feature by itself.
"""

from collections.abc import Sequence

import numpy as np

from concordance.node.search.arithmetic import Integers
from concordance.node.search.index import Features, tally
from concordance.reading.rules import Reading

_WORD_BITS = 31  # as in wording.h. A word is its term without the last bit.


def words_of(features: Features) -> tuple[Integers, Integers]:
    """Each feature's two meanings. The first is 0 unless it is a pair."""
    first, second = np.divmod((features << 2 >> 2).astype(np.int64), 1 << _WORD_BITS)
    return first, second


def halves_of(pairs: Features) -> list[Features]:
    """The features of each pair's first and second word."""
    return [pairs >> 62 << 62 | each.astype(np.uint64) for each in words_of(pairs)]


def affirmed(meanings: Sequence[int]) -> Features:
    """The feature of each, by itself."""
    return np.array(meanings, np.uint64) | np.uint64(1 << 62)


def is_affirmed(features: Features) -> np.ndarray:
    """As opposed to past or denied."""
    found: np.ndarray = features >> 62 == 1
    return found


def is_past(features: Features) -> np.ndarray:
    """As opposed to affirmed or denied."""
    found: np.ndarray = features >> 62 == 2
    return found


def rows_in(vocabulary: Features, features: Features) -> Integers:
    """Each feature's row in a rising vocabulary, or the row after the last if it has none."""
    rows = vocabulary.searchsorted(features)
    if len(vocabulary):
        rows[vocabulary.take(rows, mode="clip") != features] = len(vocabulary)
    return rows


class Counter:
    """Counts the patients who have each feature in some texts."""

    def __init__(self, texts: Reading, patients: Integers, lexicon: bytes) -> None:
        # `tally` expects an index, in which each text is followed by its diagnoses.
        self._corpus = texts.terms, texts.marks, texts.ends.repeat(2), patients.astype(np.uint32)
        self._lexicon = lexicon

    def count(self, chosen: Integers, least: int = 1) -> tuple[Features, Integers]:
        """The features that `least` patients have, rising. A patient's texts must come together."""
        return tally(self._corpus, 2 * chosen, least, self._lexicon)
