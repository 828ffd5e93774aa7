"""The default scorer: each candidate is weighed by its mentions in the best documents."""

import hashlib
from collections import defaultdict
from collections.abc import Mapping, Sequence
from pathlib import Path

from concordance.errors import ConcordanceError
from concordance.node.search.index import Index
from concordance.node.search.manifest import read_manifest
from concordance.node.search.mentions import Mentions
from concordance.node.search.words import words

DEFAULT_MIN_PATIENTS = 5
# Part of the fingerprint. Change it with any change that could alter a score.
_METHOD = "bm25-mentions-2"
_BEST_DOCUMENTS = 20
_POWER = 8


class SearchScorer:
    inline = True

    def __init__(self, snapshot: Path, min_patients: int) -> None:
        identity = f"{_METHOD} {read_manifest(snapshot).digest} {min_patients}"
        self.fingerprint = hashlib.sha256(identity.encode()).hexdigest()[:32]
        self._index = Index(snapshot, min_patients)
        self._min_patients = min_patients

    def score(self, question: str, candidates: Sequence[str]) -> list[float]:
        mentions = Mentions(candidates)
        by_patient: dict[int, dict[int, float]] = defaultdict(dict)
        for hit in self._index.search(
            words(question), max(_BEST_DOCUMENTS, 10 * self._min_patients)
        ):
            for candidate in mentions.within(hit.words):
                by_patient[candidate].setdefault(hit.patient, hit.score**_POWER)
        weights = [0.0] * len(candidates)
        for candidate, patients in by_patient.items():
            weights[candidate] = self._private_total(list(patients.values()))
        return weights

    def _private_total(self, best_first: list[float]) -> float:
        """No patient counts for more than the last of the `min_patients` who are needed."""
        if len(best_first) < self._min_patients:
            return 0.0
        cap = best_first[self._min_patients - 1]
        return sum(min(weight, cap) for weight in best_first)


def open_scorer(name: str, options: Mapping[str, object]) -> SearchScorer:
    """The factory that a node uses unless its configuration names another."""
    snapshot = options.get("snapshot")
    min_patients = options.get("min_patients", DEFAULT_MIN_PATIENTS)
    if not isinstance(snapshot, str | Path) or not snapshot:
        raise ConcordanceError(f"{name} has no snapshot to search; run `concordance node index`")
    if type(min_patients) is not int or min_patients < 1:
        raise ConcordanceError(f"min_patients must be a whole number from 1, not {min_patients!r}")
    return SearchScorer(Path(snapshot), min_patients)
