"""The default scorer: each candidate is weighed by its mentions in the best documents."""

import hashlib
import math
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path

from concordance.errors import ConcordanceError
from concordance.node.config import DEFAULT_MIN_PATIENTS
from concordance.node.search.index import Index
from concordance.node.search.manifest import read_manifest

# Part of the fingerprint. Change it with any change that could alter a score.
_METHOD = "bm25-mentions-4"
_PATIENTS_PER_FLOOR = 20
_POWER = 8  # a hub can sharpen support further, but can't flatten it


class SearchScorer:
    inline = True

    def __init__(self, snapshot: Path, min_patients: int) -> None:
        identity = f"{_METHOD} {read_manifest(snapshot).digest} {min_patients}"
        self.fingerprint = hashlib.sha256(identity.encode()).hexdigest()[:32]
        self._index = Index(snapshot, min_patients)
        self._min_patients = min_patients
        self._patients = _PATIENTS_PER_FLOOR * min_patients

    def score(self, question: str, candidates: Sequence[str]) -> list[float]:
        mentions = self._index.mentions(question, candidates, self._patients)
        return weigh(mentions, len(candidates), self._min_patients)


def weigh(
    mentions: Iterable[tuple[int, int, float]], candidates: int, min_patients: int
) -> list[float]:
    """Each patient counts once for a candidate, by their best passage that mentions it.

    A candidate needs `min_patients` patients, and none counts for more than the last of those.
    Otherwise one patient who matches the question far better than the rest would decide the reply.
    """
    by_patient: dict[int, dict[int, float]] = defaultdict(dict)
    for candidate, patient, score in mentions:
        by_patient[candidate].setdefault(patient, score**_POWER)
    weights = [0.0] * candidates
    for candidate, patients in by_patient.items():
        if rest := list(patients.values())[min_patients - 1 :]:
            weights[candidate] = math.fsum(rest) + (min_patients - 1) * rest[0]
    return weights


def open_scorer(name: str, options: Mapping[str, object]) -> SearchScorer:
    """The factory that a node uses unless its configuration names another."""
    snapshot = options.get("snapshot")
    min_patients = options.get("min_patients", DEFAULT_MIN_PATIENTS)
    if not isinstance(snapshot, str | Path) or not snapshot:
        raise ConcordanceError(f"{name} has no snapshot to search; run `concordance node index`")
    if type(min_patients) is not int or min_patients < 1:
        raise ConcordanceError(f"min_patients must be a whole number from 1, not {min_patients!r}")
    return SearchScorer(Path(snapshot), min_patients)
