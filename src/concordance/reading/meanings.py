"""What words mean to a fitted model. A *word* is its term without the last bit.

A *lexicon* gives each word its meaning: synonyms share one, and so do numbers of about the same
size. A word that it lacks means itself.
"""

from collections import defaultdict
from collections.abc import Mapping
from functools import cache

import numpy as np

from concordance.reading.rules import Reader
from concordance.reading.terms.stems import term_of

SKIPPED, JOINER, OF_AGE = 1, 2, 3  # meanings that no word has
_MAY_BE_AGE = 1 << 31  # as in meanings.h
_SKIPPED = (
    "a an the of in on at to for from by his her my your their is was are were has have had be been"
)
_JOINERS = "and or with but"
# Words that only lead up to a finding, or give it its mark. A hospital may have more of its own.
_FILLERS = (
    "also now there reports reported presents presenting complains describes noticed noted "
    "associated patient denies no not negative evidence history"
)
_AGE_WORDS = "age aged old yo"
_OLDEST = 120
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
    meanings = dict.fromkeys(_words(_SKIPPED), SKIPPED) | dict.fromkeys(_words(_JOINERS), JOINER)
    for words in map(_words, _SEXES):
        meanings |= dict.fromkeys(words, words[0])
    # An index holds only the hashes of numbers, so they must be listed.
    for decimals, count in enumerate((10_000, 2000, 1000)):
        values = np.arange(1, count) / 10**decimals
        logs = np.rint(np.log(values) * 4096) / 4096  # processors differ in the last digits
        sizes = np.floor(_SIZES_PER_E * logs).astype(np.int64)
        for value, size in zip(values.tolist(), sizes.tolist(), strict=True):
            meanings[term_of(f"{value:.{decimals}f}") >> 1] = term_of(f" size {size}") >> 1
    return meanings


@cache
def wording_meanings() -> dict[int, int]:
    """Those of the words that lead up to a finding, or show that a number is an age."""
    meanings = dict.fromkeys(_words(_FILLERS), SKIPPED) | dict.fromkeys(_words(_AGE_WORDS), OF_AGE)
    return {word: each for word, each in meanings.items() if word not in fixed_meanings()}


@cache
def marked_numbers() -> dict[int, int]:
    """With these in a lexicon too, a fitted model tells an age from any other number."""
    return {word: fixed_meanings()[word] | _MAY_BE_AGE for word in _years()}


@cache
def ages() -> dict[int, float]:
    """The meanings that ages then have, each with the mean of its years."""
    alike = defaultdict[int, list[int]](list)
    for word, years in _years().items():
        alike[fixed_meanings()[word] ^ 1].append(years)
    return {meaning: sum(each) / len(each) for meaning, each in alike.items()}


@cache
def sexes() -> dict[int, float]:
    """Their meanings, as 0 and 1."""
    return {_words(words)[0]: float(at) for at, words in enumerate(_SEXES)}


def _years() -> dict[int, int]:
    return {term_of(str(years)) >> 1: years for years in range(1, _OLDEST)}


def _words(text: str) -> list[int]:
    words: list[int] = (Reader(term_of).read([text]).terms >> 1).tolist()
    return words
