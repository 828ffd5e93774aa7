"""What words mean to a fitted model. A *word* is its term without the last bit.

A *lexicon* gives each word its meaning: synonyms share one, and so do numbers of about the same
size. A word that it lacks means itself.
"""

from collections.abc import Mapping
from functools import cache

import numpy as np

from concordance.reading.rules import Reader
from concordance.reading.terms.stems import term_of

SKIPPED, JOINER = 1, 2  # meanings that no word has
_SKIPPED = (
    "a an the of in on at to for from by his her my your their is was are were has have had be been"
)
_JOINERS = "and or with but"
# The two keep the same company and never meet, so notes would make synonyms of them.
_SEXES = "male man m gentleman boy", "female woman f lady girl"
_SIZES_PER_E = 7  # so numbers within about 15% of each other mean the same


def lexicon_of(synonyms: Mapping[int, int]) -> bytes:
    """`Lexicon` in meanings.h, given the meanings of some words that have no fixed one."""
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
        logs = np.rint(np.log(values) * 4096) / 4096  # processors differ in the last digits
        sizes = np.floor(_SIZES_PER_E * logs).astype(np.int64)
        for value, size in zip(values.tolist(), sizes.tolist(), strict=True):
            meanings[term_of(f"{value:.{decimals}f}") >> 1] = term_of(f" size {size}") >> 1
    return meanings
