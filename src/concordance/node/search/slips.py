"""Finds the slips and short forms that a hospital's common words may be written as.

A question comes from another clinic, with its own "abdo" and its own "feevr", which no note here
need have. Only words that pass the floor have forms, and their counts are coarse.
"""

from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import islice
from typing import NamedTuple

import numpy as np

from concordance.node.search.documents import stored_documents
from concordance.node.search.index import Index
from concordance.node.search.layout import term_of
from concordance.node.search.privacy import coarse
from concordance.node.search.survey import Survey
from concordance.node.search.wording import words_of
from concordance.reading.meanings import fixed_meanings, lexicon_of
from concordance.reading.rules import Reader
from concordance.reading.terms.stems import stem

_READ_TERMS = 3_000_000
_MOST_WORDS = 6000
_SHORTEST, _SHORTEST_MISTYPED = 3, 5  # letters
_LIKELIEST = 0.6  # of the patients who have any word that a form could stand for


class Slips(NamedTuple):
    """From a form to the word that it likeliest stands for. Both are words of wording.py."""

    sure: dict[int, int]  # too rare here to be words of their own
    possible: dict[int, int]  # "pain" is no short form of "painkiller", so company must decide


def find_slips(index: Index, survey: Survey, floor: int, common: int) -> Slips:
    """A form that `common` patients have is never sure."""
    features, counts = survey.patients(lexicon_of({}), floor)
    firsts, words = words_of(features)
    rows = np.flatnonzero(firsts == 0)
    rows = rows[np.argsort(counts[rows])]  # so each word has the count of its commonest sense
    patients = dict(zip(words[rows].tolist(), coarse(counts[rows], floor).tolist(), strict=True))

    stems, meant = _stems(index), defaultdict[int, Counter[int]](Counter)
    known = sorted(stems.keys() & patients.keys(), key=lambda word: (-patients[word], word))
    for word in known[:_MOST_WORDS]:
        for each in _forms(stems[word]):
            meant[term_of(stem(each)) >> 1][word] = meant[term_of(each) >> 1][word] = patients[word]
    slips = Slips({}, {})
    for form in sorted(meant.keys() - fixed_meanings().keys()):
        ((word, count),) = meant[form].most_common(1)
        if form != word and count >= _LIKELIEST * meant[form].total():
            is_sure = patients.get(form, 0) < min(common, count / 2)
            (slips.sure if is_sure else slips.possible)[form] = word
    return slips


def _stems(index: Index) -> dict[int, str]:
    """An index holds only their hashes, so their letters are read from its first documents."""
    found: dict[int, str] = {}

    def number(letters: str) -> int:
        if letters.isalpha():
            found[term_of(letters) >> 1] = letters
        return 1

    if index.has_documents:
        count = 1 + _READ_TERMS * (int(index.sources.max()) + 1) // max(len(index.terms), 1)
        Reader(number).read(each.text for each in islice(stored_documents(index.snapshot), count))
    return found


def _forms(word: str) -> Iterator[str]:
    yield from (word[:length] for length in range(_SHORTEST, len(word)))
    if len(word) >= _SHORTEST_MISTYPED:
        # A first letter is seldom missed, and "atypical" is no slip for "typical".
        for at in range(1, len(word)):
            before, letter, after = word[:at], word[at], word[at + 1 :]
            yield before + after
            yield before + letter + letter + after
            yield before[:-1] + letter + before[-1] + after
