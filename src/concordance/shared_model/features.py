"""What the model counts, by one definition for notes and for questions. phrases.h has the loop.

A *phrase* is a finding's words in any order, less little words and *fillers*. So "reports pain in
the knee" is "knee pain". It also ends at "with". A number or a sex stands *alone*, as a phrase of
its own. Numbers of about the same size are the same, but an age differs from any other. What is
said of a relative, or of what might happen, counts for nothing.

A *feature* is a phrase or one word of a phrase, either denied or not. Its key is the sum of its
words' keys, with its kind in the last bits.
"""

from collections.abc import Sequence
from functools import lru_cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from concordance.reading.meanings import (
    JOINER,
    SKIPPED,
    fixed_meanings,
    lexicon_of,
    sexes,
    wording_meanings,
)
from concordance.reading.questions import unpacked
from concordance.reading.rules import Reading
from concordance.shared_model import _phrases

Keys = NDArray[np.uint64]
Words = NDArray[np.uint32]
Integers = NDArray[np.int64]
Floats = NDArray[np.float32]

MOST_WORDS = 6  # a longer phrase counts only by its words
AFFIRMED, PAST, DENIED = 1, 2, 3  # senses
IS_DENIED, IS_WORD = 1, 2  # the bits of a feature's kind
ALONE = 1 << 31  # in a word. Its last bit then says whether it is a number.

_PHRASE = np.dtype([("key", "<u8"), ("text", "<u4"), ("length", "<u2"), ("sense", "<u2")])


class Features(NamedTuple):
    """Distinct features, with rising keys."""

    kinds: NDArray[np.uint8]
    words: Words  # a row of `MOST_WORDS` for each, falling, with 0 for no word

    @property
    def keys(self) -> Keys:
        """Each one's key."""
        keys: Keys = keys_of(self.words).sum(axis=1, dtype=np.uint64) | self.kinds
        return keys

    def some(self, rows: NDArray[np.bool_] | Integers) -> "Features":
        """Only these."""
        return Features(self.kinds[rows], self.words[rows])


class Said(NamedTuple):
    """Each use of a feature in some texts. A text may use one several times."""

    texts: Integers
    rows: Integers  # in `features`
    features: Features


class Phrases(NamedTuple):
    """The phrases of some texts, in order."""

    texts: Integers
    senses: Integers
    keys: Keys
    lengths: Integers
    words: Words  # end to end


def features_in(texts: Reading, fillers: Sequence[int] | Words = ()) -> Said:
    """It takes about 60 bytes for a term, so give it millions of notes a part at a time."""
    found = phrases_in(texts, fillers)
    starts = found.lengths.cumsum() - found.lengths
    short = np.flatnonzero(found.lengths <= MOST_WORDS)
    worded = np.flatnonzero(found.words < ALONE)
    phrases = np.append(short, np.arange(len(starts)).repeat(found.lengths)[worded])
    kinds = (found.senses[phrases] == DENIED).astype(np.uint8)
    kinds[len(short) :] |= IS_WORD
    keys = np.append(found.keys[short], keys_of(found.words[worded])) | kinds
    _, firsts, rows = np.unique(keys, return_index=True, return_inverse=True)

    places = np.append(starts[short], worded)[firsts, None] + np.arange(MOST_WORDS)
    lengths = np.where(firsts < len(short), found.lengths[phrases[firsts]], 1)
    words = found.words.take(places, mode="clip") * (np.arange(MOST_WORDS) < lengths[:, None])
    return Said(found.texts[phrases], rows, Features(kinds[firsts], falling(words)))


def phrases_in(texts: Reading, fillers: Sequence[int] | Words = ()) -> Phrases:
    """A filler that has a fixed meaning keeps that."""
    lexicon = lexicon_with(tuple(map(int, fillers)))
    parts = texts.terms.tobytes(), texts.marks.tobytes(), texts.ends.astype("<i8").tobytes()
    packed, words = _phrases.cut(*parts, lexicon)
    found = np.frombuffer(packed, _PHRASE)
    owners, senses, lengths = (found[e].astype(np.int64) for e in ("text", "sense", "length"))
    return Phrases(owners, senses, found["key"].copy(), lengths, np.frombuffer(words, np.uint32))


def as_reading(questions: Sequence[bytes]) -> Reading:
    """From findings as `packed` gives them."""
    parts = [unpacked(each) for each in questions]
    terms, marks = (b"".join(each[at] for each in parts) for at in range(2))
    ends = np.cumsum([len(each[1]) for each in parts], dtype=np.int64)
    return Reading(np.frombuffer(terms, np.uint32), np.frombuffer(marks, np.uint8), ends)


def keys_of(words: Words) -> Keys:
    """Each word's key, in the same shape."""
    keys = _phrases.keys_of(words.astype(np.uint32).tobytes())
    return np.frombuffer(keys, np.uint64).reshape(words.shape)


def joined(parts: Sequence[Features]) -> Features:
    """End to end, so they need no longer be distinct or in order."""
    return Features(*map(np.concatenate, zip(*parts, strict=True)))


def falling(words: Words) -> Words:
    """Each row in the order that `Features` has."""
    return np.ascontiguousarray(np.sort(words, axis=1)[:, ::-1])


def rows_in(rising: Keys, keys: Keys) -> Integers:
    """Each key's place, or -1."""
    rows = rising.searchsorted(keys)
    return (
        np.where(np.append(rising, np.uint64(0))[rows] == keys, rows, -1)
        if len(rising)
        else rows - 1
    )


@lru_cache(4)
def lexicon_with(fillers: tuple[int, ...]) -> bytes:
    """The lexicon by which phrases are cut."""
    fixed = wording_meanings() | fixed_meanings()
    for word, meaning in fixed_meanings().items():
        if meaning > JOINER:
            fixed[word] = meaning & ~1 | ALONE | (meaning not in sexes())
    return lexicon_of(dict.fromkeys(fillers, SKIPPED) | fixed)
