"""The default scorer, and the factory that opens it on a snapshot of either format."""

import hashlib
from collections.abc import Callable, Mapping, Sequence
from functools import lru_cache, partial
from pathlib import Path

import numpy as np

from concordance.errors import ConcordanceError
from concordance.node.config import DEFAULT_MIN_PATIENTS
from concordance.node.reading import RULES, Reader
from concordance.node.search import _features
from concordance.node.search.candidates import Candidate, CandidateReader, containing
from concordance.node.search.format2.scorer import SearchScorer
from concordance.node.search.index import Index
from concordance.node.search.layout import term_of
from concordance.node.search.manifest import FORMAT, Manifest, read_manifest
from concordance.node.search.profiles import Profile, Profiler
from concordance.node.search.ranking import CatalogueRanker
from concordance.node.search.vectors import Vector
from concordance.node.search.weighing import Weighing, weights_of
from concordance.wire.catalogue import MAX_CONDITIONS, Condition

# Part of the fingerprint. Change it with any change that could alter a score.
_METHOD = "profiles-1"


class ProfileScorer:
    """Weighs each candidate by how like the question its patients' notes are.

    A candidate's profile is made when it is first asked about, and then cached. Threads may share
    one scorer.
    """

    inline = True

    def __init__(self, snapshot: Path, manifest: Manifest, min_patients: int) -> None:
        identity = f"{_METHOD} {RULES} {manifest.digest} {min_patients}"
        self.fingerprint = hashlib.sha256(identity.encode()).hexdigest()[:32]
        index, reader = Index(snapshot, manifest), Reader(term_of)
        self._seal = index.seal
        self._profiler = profiler = Profiler(index, min_patients)
        self._candidates = CandidateReader(index, reader, min_patients)
        self._question_vector = partial(_question_vector, reader, profiler)
        # A plug-in that wraps this scorer passes a whole catalogue as the candidates.
        cached = lru_cache(MAX_CONDITIONS)
        self._cached_candidate = cached(self._candidates.read)
        self._cached_is_known = cached(profiler.is_known)
        self._cached_profile = cached(profiler.profile)

    def score(self, question: str, candidates: Sequence[str]) -> list[float]:
        self._seal.check()
        read = list(map(self._cached_candidate, candidates))
        profiles = _profiles(read, self._cached_is_known, self._cached_profile)
        self._seal.check()
        vectors = [profile.vector for profile in profiles]
        similarities = np.frombuffer(_features.products(*self._question_vector(question), vectors))
        return weights_of(Weighing(profiles).shortfalls(similarities))

    def for_catalogue(self, conditions: Sequence[Condition]) -> CatalogueRanker:
        """Profiles every condition now. After that, a question reads none of the index's files."""
        self._seal.check()
        read = [self._candidates.read(each.text, each.id, each.synonyms) for each in conditions]
        profiles = _profiles(read, lru_cache(None)(self._profiler.is_known), self._profiler.profile)
        self._seal.check()
        return CatalogueRanker(profiles, self._question_vector, self.fingerprint)


def _question_vector(reader: Reader, profiler: Profiler, question: str) -> Vector:
    return profiler.rarities.of_question(reader.read_question(question))


def _profiles(
    candidates: Sequence[Candidate],
    is_known: Callable[[Candidate], bool],
    profile: Callable[[Candidate, frozenset[Candidate]], Profile],
) -> list[Profile]:
    """Only a known name takes mentions from a shorter one. A rarer one could take one patient's."""
    longer = {
        shorter: frozenset(filter(is_known, others))
        for shorter, others in containing(candidates).items()
    }
    none: frozenset[Candidate] = frozenset()
    return [profile(candidate, longer.get(candidate, none)) for candidate in candidates]


def open_scorer(name: str, options: Mapping[str, object]) -> ProfileScorer | SearchScorer:
    """The factory that a node uses unless its configuration names another."""
    snapshot = options.get("snapshot")
    min_patients = options.get("min_patients", DEFAULT_MIN_PATIENTS)
    if not isinstance(snapshot, str | Path) or not snapshot:
        raise ConcordanceError(f"{name} has no snapshot to search; run `concordance node index`")
    if type(min_patients) is not int or min_patients < 1:
        raise ConcordanceError(f"min_patients must be a whole number from 1, not {min_patients!r}")
    manifest = read_manifest(Path(snapshot))
    kind = ProfileScorer if manifest.format == FORMAT else SearchScorer
    return kind(Path(snapshot), manifest, min_patients)
