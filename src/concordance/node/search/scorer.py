"""The default scorer, and the factory that opens it on a snapshot."""

import hashlib
from collections.abc import Mapping, Sequence
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np

from concordance.errors import ConcordanceError
from concordance.node.config import DEFAULT_MIN_PATIENTS
from concordance.node.search import _scoring
from concordance.node.search.candidates import CandidateReader
from concordance.node.search.familiar import FamiliarCandidates
from concordance.node.search.fitting import is_worth_fitting
from concordance.node.search.index import Index
from concordance.node.search.layout import term_of
from concordance.node.search.linking import Linker
from concordance.node.search.manifest import Manifest, read_manifest
from concordance.node.search.migration import migrated
from concordance.node.search.model import CatalogueRanker
from concordance.node.search.profiles import Profiler
from concordance.node.search.rarity import Rarities
from concordance.node.search.stored_models import keep_stored, model_of, own_model_of, stored_table
from concordance.node.search.vectors import ENTRY, Vector
from concordance.node.search.weighing import SCALE
from concordance.reading.forms import FORM_RULES, questions_with_plain_answers
from concordance.reading.questions import FIRST_READER, packed, read_question, unpacked
from concordance.reading.rules import Reader, rules_of
from concordance.reading.values.in_questions import has_values
from concordance.wire.catalogue import Condition

# Part of the fingerprint. Change it with any change that could alter a score.
_METHOD = "fitted-3 fit-5"
_FIT = "counted-7"  # the same, for a change that only alters fitted models


class ProfileScorer:
    """Weighs candidates by their profiles, and in a large hospital by the models that it fits.

    A candidate's profile is made when it is first asked about, and then cached. A question with
    familiar candidates reads none of the index's files. Threads may share one scorer.

    The first opening of a snapshot fits the model for lists, so that no question waits for it.
    """

    inline = only_snapshot = True

    def __init__(self, snapshot: Path, manifest: Manifest, min_patients: int) -> None:
        self._index = index = Index(snapshot, manifest)
        self.fingerprint = _fingerprint(index, manifest, min_patients)
        self._reader = Reader(term_of, edition=index.reading)
        self._has_values = manifest.has_values
        self._rarities = Rarities(index, min_patients)
        self._read = CandidateReader(index, self._reader, min_patients).read
        self._profiler = Profiler(index, self._rarities, min_patients)
        own = own_model_of(snapshot, manifest, index, self.fingerprint, min_patients)
        self._own_fit = own.fit if own else None
        linker = Linker(own, self._reader) if own else None
        self._familiar = FamiliarCandidates(self._read, self._profiler, index, linker)
        self._model_of = partial(
            model_of, snapshot, manifest, index, self.fingerprint, min_patients
        )
        self._keep_stored = partial(keep_stored, snapshot, self.fingerprint, min_patients)

    def score(self, question: str | bytes, candidates: Sequence[str]) -> list[float]:
        """One weight for each candidate, by how well its profile matches the question.

        That is the findings that a hub has packed, or else a text to read by the rules for notes.
        """
        return self._weights(question, self._familiar.profiles(list(candidates)))

    def reply_if_prepared(
        self, question: str | bytes, candidates: list[str], reach: int
    ) -> list[bytes]:
        """The one reply that gives those weights, or none if that would make a profile."""
        profiles = self._familiar.held(candidates)
        return [_scoring.reply(self._weights(question, profiles), reach)] if profiles else []

    def _weights(self, question: str | bytes, profiles: list[bytes]) -> list[float]:
        (text,) = self._read_questions([question])
        asked = self._rarities.of_question(*text)
        return _scoring.weigh_list(asked, profiles, SCALE, self._own_fit, text)

    def is_prepared(self, candidates: Sequence[str]) -> bool:
        """Whether scoring these together would make no profile. Each takes about a millisecond."""
        return self._familiar.held(list(candidates)) is not None

    def for_catalogue(self, conditions: Sequence[Condition]) -> CatalogueRanker:
        """Fits a model now, unless one is stored. That takes minutes for millions of notes."""
        model = self._model_of(conditions)
        ranker = CatalogueRanker(model, self._rarities, self._read_questions)
        self._keep_stored(conditions, ranker)
        return ranker

    def findings_of(self, condition: Condition) -> Vector:
        """Its profile less its names, if it is known. Asking word by word would show as much."""

        def find(condition: Condition) -> Vector:
            candidate = self._read(condition.text, condition.id, condition.synonyms)
            profile = self._profiler.profile(candidate)
            entries = np.frombuffer(profile.vector if profile.is_known else b"", ENTRY)
            is_name = np.isin(entries["feature"], np.concatenate(candidate.wordings))
            return Vector(entries["feature"], entries["weight"]).where(~is_name)

        return self._index.seal.around(find)(condition)

    def _read_questions(self, questions: Sequence[str | bytes]) -> list[tuple[bytes, bytes]]:
        """All are of one kind."""
        asked: Sequence[Any] = questions
        if asked and isinstance(asked[0], bytes):
            return list(map(unpacked, asked))
        read = self._reader.read_questions(questions_with_plain_answers(asked))
        for at, text in enumerate(asked if self._has_values else ()):
            if has_values(text):  # the index has their levels, and not their numbers
                read[at] = unpacked(packed(read_question(text, FIRST_READER).findings))
        return read


def open_scorer(name: str, options: Mapping[str, object]) -> ProfileScorer:
    """The factory that a node uses unless its configuration names another."""
    snapshot = options.get("snapshot")
    min_patients = options.get("min_patients", DEFAULT_MIN_PATIENTS)
    if not isinstance(snapshot, str | Path) or not snapshot:
        raise ConcordanceError(f"{name} has no snapshot to search; run `concordance node index`")
    if type(min_patients) is not int or min_patients < 1:
        raise ConcordanceError(f"min_patients must be a whole number from 1, not {min_patients!r}")
    snapshot = migrated(Path(snapshot))
    return ProfileScorer(snapshot, read_manifest(snapshot), min_patients)


def table_for(snapshot: Path, floor: int, conditions: Sequence[Condition]) -> bytes:
    """The snapshot's table of counts, encoded. It is made now, unless it is stored."""
    snapshot = migrated(snapshot)
    index = Index(snapshot, manifest := read_manifest(snapshot))
    fingerprint = _fingerprint(index, manifest, floor)
    return stored_table(snapshot, manifest, index, fingerprint, floor, conditions)


def _fingerprint(index: Index, manifest: Manifest, floor: int) -> str:
    fit = f"{_FIT} {index.has_documents}" + " tested-3" * index.tests_cells
    method = f"{_METHOD} {fit}" if is_worth_fitting(index) else _METHOD
    method += " values-1" * manifest.has_values
    identity = f"{method} {FORM_RULES} {rules_of(index.reading)} {manifest.digest} {floor}"
    # What follows the digest draws no lots, or the same notes would give a second draw to average.
    variant = " capped-1" * manifest.caps_patients + " recipe-1" * manifest.sets_recipe
    return hashlib.sha256(identity.encode()).hexdigest()[:32] + variant * is_worth_fitting(index)
