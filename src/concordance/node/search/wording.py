"""The features that a fitted model weighs. wording.h has the loop.

They are looser than a profile's, so that a question needn't be worded as the notes are. A *lexicon*
first gives each word its meaning: synonyms share one, and so do numbers of about the same size. A
feature is one meaning or two in a row, with a sense: affirmed, past or denied. A pair counts in
either order and across little words, so "pain in the knee" is "knee pain". What is said of a
relative, or of what might happen, counts for nothing.
"""

from collections.abc import Mapping
from functools import cache

import numpy as np

from concordance.node.search.arithmetic import Integers, log
from concordance.node.search.index import Features, tally
from concordance.node.search.layout import term_of
from concordance.reading.rules import Reader, Reading

_SKIPPED = (
    "a an the of in on at to for from by his her my your their is was are were has have had be been"
)
_JOINERS = "and or with but"
# The two keep the same company and never meet, so notes would make synonyms of them.
_SEXES = "male man m gentleman boy", "female woman f lady girl"
_WORD_BITS = 31  # as in wording.h. A word is its term without the last bit.
_SIZES_PER_E = 7  # so numbers within about 15% of each other mean the same


def lexicon_of(synonyms: Mapping[int, int]) -> bytes:
    """`Lexicon` in wording.h, given the meanings of some words that have no fixed one."""
    meanings = {**fixed_meanings(), **synonyms}
    size = 2 << len(meanings).bit_length()
    slots = [0] * size
    for word, meaning in meanings.items():
        at = word % size
        while slots[at]:
            at = (at + 1) % size
        slots[at] = meaning << 32 | word
    return np.array(slots, "<u8").tobytes()


@cache
def fixed_meanings() -> dict[int, int]:
    """Those of little words, of the sexes, and of numbers as they are usually written."""
    meanings = {
        term >> 1: meaning
        for meaning, words in enumerate((_SKIPPED, _JOINERS), 1)
        for term in Reader(term_of).read([words]).terms.tolist()
    }
    for words in _SEXES:
        terms = Reader(term_of).read([words]).terms >> 1
        meanings |= dict.fromkeys(terms.tolist(), int(terms[0]))
    # An index holds only the hashes of numbers, so they must be listed.
    for decimals, count in enumerate((10_000, 2000, 1000)):
        values = np.arange(1, count) / 10**decimals
        sizes = np.floor(_SIZES_PER_E * log(values)).astype(np.int64)
        for value, size in zip(values.tolist(), sizes.tolist(), strict=True):
            meanings[term_of(f"{value:.{decimals}f}") >> 1] = term_of(f" size {size}") >> 1
    return meanings


def words_of(features: Features) -> tuple[Integers, Integers]:
    """Each feature's two meanings. The first is 0 unless it is a pair."""
    first, second = np.divmod((features << 2 >> 2).astype(np.int64), 1 << _WORD_BITS)
    return first, second


def halves_of(pairs: Features) -> list[Features]:
    """The features of each pair's first and second word."""
    return [pairs >> 62 << 62 | each.astype(np.uint64) for each in words_of(pairs)]


def is_affirmed(features: Features) -> np.ndarray:
    """As opposed to past or denied."""
    found: np.ndarray = features >> 62 == 1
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
