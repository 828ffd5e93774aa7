"""Reads a candidate's names and code. nesting.h finds the other names that contain them."""

import struct
from array import array
from collections.abc import Sequence
from dataclasses import dataclass
from functools import partial
from itertools import compress
from typing import NamedTuple

import numpy as np

from concordance.node.search.index import Features, Index
from concordance.node.search.labelling import Scope, key_terms, scope_of, spelled
from concordance.node.search.layout import term_of
from concordance.node.search.patients import places_to_look
from concordance.node.search.privacy import coarse
from concordance.node.search.vectors import features_of
from concordance.reading.rules import UNKNOWN, Reader, Step, packed, steps_of
from concordance.wire.catalogue import codes_of
from concordance.wire.codes import Code, looks_like_code

_CACHED_WORDS = 20_000
# Only the start of a long name, and the first few synonyms, are compared word by word.
_WORDED_CHARACTERS = 120
_WORDED_WORDS = 14
_WORDED_NAMES = 8
_LONGEST_INNER = 8
_MOST_PARTS = 3
RUNS_HEADER = struct.Struct("=II")  # `Runs` in nesting.h


class Name(NamedTuple):
    """One name or one code of a condition, in the terms of one index.

    It shows whether fewer patients than the floor have a word, so it may be used only to find
    patients, and by itself: together, two names would count patients whom neither may show.
    """

    spelled: bytes  # as far as the index may hold its spellings
    scope: Scope
    family: bytes  # its rarest word or ancestor, spelled, or nothing


@dataclass(frozen=True, eq=False, slots=True)
class IndexedCandidate:
    """A condition, in the terms of one index."""

    names: tuple[Name, ...]  # those that the index may hold
    wordings: tuple[Features, ...]  # the features of each name
    parts: tuple[bytes, ...]  # its rarest words and ancestors of its codes, each spelled
    runs: bytes  # a hash of each name's terms, and of each shorter run of terms inside one


class _Wording(NamedTuple):
    """The start of a name. A word that needs its capitals, such as ALL, is only in `phrase`."""

    phrase: tuple[int, ...]
    terms: set[int]
    features: Features


class CandidateReader:
    """Makes `IndexedCandidate`s. `reader` knows every word, whether or not the index does."""

    def __init__(self, index: Index, reader: Reader, floor: int) -> None:
        self._index = index
        self._reader = reader
        self._floor = floor
        # This one stops at a name's first word that is under the floor. Searching for that would
        # find too few patients, and the time that it took would show that there are some.
        self._speller = Reader(partial(_indexed_term, index, floor), _CACHED_WORDS, index.reading)

    def read(
        self, text: str, code: str | None = None, synonyms: Sequence[str] = ()
    ) -> IndexedCandidate:
        """Works out how this index spells a condition's names and code, and their features."""
        names = [text, *synonyms]
        codes = codes_of(code, names)
        scope = scope_of(codes)
        found = [self._name(name, scope) for name in names if not looks_like_code(name)]
        found += map(self._code, codes)
        wordings = list(map(self._wording, names[:_WORDED_NAMES]))
        ancestors = set().union(*map(_ancestors, codes))
        return IndexedCandidate(
            names=tuple(name for name in dict.fromkeys(found) if name.spelled),
            wordings=tuple(each.features for each in wordings),
            parts=self._rarest(wordings[0].terms | ancestors, _MOST_PARTS),
            runs=_packed_runs([each.phrase for each in wordings]),
        )

    def _name(self, name: str, scope: Scope) -> Name:
        spellings = list(steps_of(self._speller.spell(name)))
        # Padding could push a word out of the wording, but not out of the spelling.
        words = {step.key for steps in spellings for step in steps}
        return Name(self._held(spellings), scope, b"".join(self._rarest(words, 1)))

    def _code(self, code: Code) -> Name:
        terms = key_terms(code.sought())
        is_held = self._index.users_as_written(terms).sum() >= self._floor
        spellings = [[Step(term)] for term in terms if is_held]
        return Name(self._held(spellings), Scope(), b"".join(self._rarest(_ancestors(code), 1)))

    def _held(self, spellings: list[list[Step]]) -> bytes:
        places = places_to_look(self._index, spellings, self._floor)
        return b"".join(map(packed, compress(spellings, map(len, places))))

    def _wording(self, name: str) -> _Wording:
        words = name[:_WORDED_CHARACTERS].split()[:_WORDED_WORDS]
        reading = self._reader.read([" ".join(words)])
        phrase, features = tuple(reading.terms.tolist()), features_of(reading)
        spelled = b"".join(map(self._reader.spell, filter(str.isupper, words)))
        shouted = {step.key for steps in steps_of(spelled) for step in steps if step.required}
        for term in shouted:
            features = features[features != term]
        return _Wording(phrase, set(phrase) - shouted, features)

    def _rarest(self, terms: set[int], count: int) -> tuple[bytes, ...]:
        """Of those that reach the floor, each spelled.

        Counts are coarse, or a made-up name could compare a word's with any other's.
        """
        features = np.fromiter(terms, np.uint64)
        users = self._index.users(features)
        kept = users >= self._floor
        counts = coarse(users[kept], self._floor).tolist()
        common = sorted(zip(counts, features[kept].tolist(), strict=True))
        return tuple(spelled([term]) for _, term in common[:count])


def _ancestors(code: Code) -> set[int]:
    return set(key_terms(key for each in code.lineage()[1:] for key in each.sought()))


def _packed_runs(phrases: list[tuple[int, ...]]) -> bytes:
    whole = {hash(phrase) or 1 for phrase in phrases}
    inner = {hash(run) or 1 for phrase in phrases for run in _runs_inside(phrase)}
    hashes = array("q", [*whole, *inner])
    return RUNS_HEADER.pack(len(whole), len(hashes)) + hashes.tobytes()


def _runs_inside(phrase: tuple[int, ...]) -> list[tuple[int, ...]]:
    lengths = range(1, min(len(phrase), _LONGEST_INNER + 1))
    return [phrase[at : at + size] for size in lengths for at in range(len(phrase) - size + 1)]


def _indexed_term(index: Index, floor: int, stem: str) -> int:
    term = term_of(stem)
    return term if index.users_as_written([term])[0] >= floor else UNKNOWN
