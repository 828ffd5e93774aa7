"""Reads a candidate's names and code, and finds which other candidates' names contain them."""

from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass
from functools import partial

import numpy as np

from concordance.node.reading import UNKNOWN, Reader, Step, packed, steps_of
from concordance.node.search.codes import code_terms
from concordance.node.search.index import Features, Index
from concordance.node.search.layout import term_of
from concordance.node.search.patients import places_to_look
from concordance.node.search.vectors import features_of

_CACHED_WORDS = 20_000
# Only the start of a long name, and the first few synonyms, are compared word by word.
_WORDED_CHARACTERS = 120
_WORDED_WORDS = 14
_WORDED_NAMES = 8
_LONGEST_INNER = 12


@dataclass(frozen=True, eq=False, slots=True)
class Candidate:
    """A condition's names, in the terms of one index."""

    spelled: bytes  # its spellings and its code, as far as the index may hold them
    wordings: tuple[Features, ...]  # the features of each name
    parts: tuple[bytes, ...]  # its words and its code's ancestors, spelled, rarest first
    phrases: frozenset[int]  # a hash of each spelling
    inner: frozenset[int]  # a hash of each shorter run of terms inside one


class CandidateReader:
    """Makes `Candidate`s. `reader` knows every word, whether or not the index does."""

    def __init__(self, index: Index, reader: Reader, floor: int) -> None:
        self._index = index
        self._reader = reader
        self._floor = floor
        # This one stops at a name's first word that the index lacks.
        self._speller = Reader(partial(_indexed_term, index), _CACHED_WORDS)

    def read(self, text: str, code: str | None = None, synonyms: Sequence[str] = ()) -> Candidate:
        names = [text, *synonyms]
        lineages = [each for each in map(code_terms, [*names, code or ""]) if each]
        spelled = b"".join(map(self._speller.spell, names))
        spellings = [*steps_of(spelled), *([Step(lineage[0])] for lineage in lineages)]
        spellings = [steps for steps in spellings if len(places_to_look(self._index, steps))]
        phrases = [tuple(step.key for step in steps) for steps in spellings]
        terms, wordings = zip(*map(self._wording, names[:_WORDED_NAMES]), strict=True)
        parts = [*{*terms[0], *(ancestor for lineage in lineages for ancestor in lineage[1:])}]
        users = self._index.users(np.array(parts, np.uint64)).tolist()
        rarest_first = sorted(zip(users, parts, strict=True))
        return Candidate(
            spelled=b"".join(dict.fromkeys(map(packed, spellings))),
            wordings=wordings,
            parts=tuple(packed([Step(term)]) for n, term in rarest_first if n >= self._floor),
            phrases=frozenset(map(hash, phrases)),
            inner=frozenset(hash(run) for phrase in phrases for run in _runs_inside(phrase)),
        )

    def _wording(self, name: str) -> tuple[set[int], Features]:
        """A name's terms and features, but for a word that needs its capitals, such as ALL."""
        words = name[:_WORDED_CHARACTERS].split()[:_WORDED_WORDS]
        reading = self._reader.read([" ".join(words)])
        terms, features = set(reading.terms.tolist()), features_of(reading)
        for steps in steps_of(b"".join(map(self._reader.spell, filter(str.isupper, words)))):
            for term in (step.key for step in steps if step.required):
                terms, features = terms - {term}, features[features != term]
        return terms, features


def containing(candidates: Sequence[Candidate]) -> dict[Candidate, list[Candidate]]:
    """For each candidate whose name lies inside others' names, those others."""
    owners = defaultdict(list)
    for candidate in candidates:
        for phrase in candidate.phrases:
            owners[phrase].append(candidate)
    listed, found = set(owners), defaultdict(list)
    for longer in candidates:
        for phrase in longer.inner & listed:
            for shorter in owners[phrase]:
                if shorter is not longer:
                    found[shorter].append(longer)
    return found


def _runs_inside(phrase: tuple[int, ...]) -> list[tuple[int, ...]]:
    lengths = range(1, min(len(phrase), _LONGEST_INNER + 1))
    return [phrase[at : at + size] for size in lengths for at in range(len(phrase) - size + 1)]


def _indexed_term(index: Index, stem: str) -> int:
    term = term_of(stem)
    return term if len(index.postings([term])[0]) else UNKNOWN
