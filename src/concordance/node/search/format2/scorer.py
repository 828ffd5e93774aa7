"""The scorer of format 2: each candidate is weighed by its mentions in the best documents."""

import hashlib
import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from functools import partial
from itertools import combinations
from pathlib import Path

from concordance.node.search.format2 import layout
from concordance.node.search.format2.checking import is_intact
from concordance.node.search.format2.index import Format2Index
from concordance.node.search.manifest import Manifest
from concordance.node.search.seal import Seal
from concordance.wire.catalogue import Condition

_METHOD = "bm25-mentions-4"  # part of the fingerprint
_PATIENTS_PER_FLOOR = 20
_WORD_BYTES = 4
_POWER = 8  # a hub can sharpen support further, but can't flatten it

Weigher = Callable[[str, list[bytes], Sequence[int]], dict[int, float]]


class SearchScorer:
    """Finds the notes most like a question, and counts what they mention."""

    inline = True

    def __init__(self, snapshot: Path, manifest: Manifest, min_patients: int) -> None:
        floor = f"{min_patients} for each name" if min_patients > 1 else 1
        identity = f"{_METHOD} {manifest.digest} {floor}"
        self.fingerprint = hashlib.sha256(identity.encode()).hexdigest()[:32]
        self._seal = Seal(snapshot, layout.FILES, partial(is_intact, snapshot, manifest.digest))
        self._index = Format2Index(snapshot, min_patients)
        self._min_patients = min_patients

    def score(self, question: str, candidates: Sequence[str]) -> list[float]:
        """One weight for each candidate, which is zero if the privacy floor is not met."""
        self._seal.check()
        places = range(len(candidates))
        weights = self._weights(question, list(map(self._index.phrase, candidates)), places)
        return [weights.get(place, 0.0) for place in places]

    def for_catalogue(self, conditions: Sequence[Condition]) -> "SearchRanker":
        """A synonym's mentions count too. Format 2 keeps no coded diagnoses."""
        self._seal.check()
        named = [
            (phrase, place)
            for place, condition in enumerate(conditions)
            for phrase in dict.fromkeys(
                map(self._index.phrase, (condition.text, *condition.synonyms))
            )
            if phrase
        ]
        return SearchRanker(self._weights, [each for each, _ in named], [at for _, at in named])

    def _weights(
        self, question: str, phrases: list[bytes], owners: Sequence[int]
    ) -> dict[int, float]:
        if self._min_patients == 1:
            found = self._mentions(question, phrases)
            return weigh(((owners[at], patient, score) for at, patient, score in found), 1)
        weights: dict[int, float] = defaultdict(float)
        for at, weight in self._each_name(question, phrases).items():
            weights[owners[at]] += weight
        return weights

    def _each_name(self, question: str, phrases: list[bytes]) -> dict[int, float]:
        """Each passes the floor by itself, and only then takes mentions from a shorter one.

        Otherwise a chosen name could add one patient to a group, or take one away.
        """
        while True:
            found = self._mentions(question, phrases)
            weights = weigh(found, self._min_patients)
            rare = {phrases[at] for at, _, _ in found if at not in weights}
            every = set(phrases) if rare else set()
            covering = [each for each in rare if not every.isdisjoint(_runs_inside(each))]
            if not covering:
                return weights
            longest = max(map(len, covering))  # without these, a shorter one may pass
            phrases = [b"" if len(each) == longest and each in rare else each for each in phrases]

    def _mentions(self, question: str, phrases: list[bytes]) -> list[tuple[int, int, float]]:
        self._seal.check()
        found = self._index.mentions(question, phrases, _PATIENTS_PER_FLOOR * self._min_patients)
        self._seal.check()
        return found


class SearchRanker:
    """A catalogue's names that the snapshot has the words for, each with its condition's place."""

    def __init__(self, weights: Weigher, phrases: list[bytes], owners: list[int]) -> None:
        self._weights = weights
        self._phrases = phrases
        self._owners = owners

    def best(self, question: str, count: int) -> tuple[list[int], list[float]]:
        """The places and weights of at most `count` conditions, heaviest first."""
        weights = self._weights(question, self._phrases, self._owners)
        places = sorted(weights, key=lambda place: (-weights[place], place))[:count]
        return places, [weights[place] for place in places]


def _runs_inside(phrase: bytes) -> set[bytes]:
    edges = range(0, len(phrase) + 1, _WORD_BYTES)
    return {phrase[start:end] for start, end in combinations(edges, 2)} - {phrase}


def weigh(mentions: Iterable[tuple[int, int, float]], min_patients: int) -> dict[int, float]:
    """Each patient counts once for a candidate, by their best passage that mentions it.

    A candidate needs `min_patients` patients, and none counts for more than the last of those.
    Otherwise one patient who matches the question far better than the rest would decide the reply.
    """
    by_patient: dict[int, dict[int, float]] = defaultdict(dict)
    for candidate, patient, score in mentions:
        by_patient[candidate].setdefault(patient, score**_POWER)
    weights = {}
    for candidate, patients in by_patient.items():
        if rest := list(patients.values())[min_patients - 1 :]:
            weights[candidate] = math.fsum(rest) + (min_patients - 1) * rest[0]
    return weights
