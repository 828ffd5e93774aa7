"""What a plug-in scorer may import: a snapshot's documents, their labels, and the privacy floor.

These names are kept from release to release. docs/plug-ins.md shows how to use them.
"""

from collections.abc import Hashable, Iterable

import numpy as np
from numpy.typing import ArrayLike, NDArray

from concordance.files.documents import Document
from concordance.node.scorer import best_places
from concordance.node.search.documents import labels, stored_documents
from concordance.wire.catalogue import Condition

__all__ = [
    "Condition",
    "Document",
    "apply_floor",
    "best_places",
    "labels",
    "patient_numbers",
    "stored_documents",
]


def patient_numbers(documents: Iterable[Document]) -> NDArray[np.int64]:
    """A number for each document's patient. A document with none is a patient of its own."""
    numbers: dict[Hashable, int] = {}
    keys = (each.patient or place for place, each in enumerate(documents))
    return np.fromiter((numbers.setdefault(key, len(numbers)) for key in keys), np.int64)


def apply_floor(
    places: ArrayLike, patients: ArrayLike, scores: ArrayLike, *, candidates: int, min_patients: int
) -> NDArray[np.float64]:
    """Gives each candidate the score of its `min_patients`-th best patient, or 0 if it has fewer.

    Each row of the three arrays is one piece of evidence: a candidate's place, a patient's number,
    and a score that is not negative. A patient counts once, by their best score. However well one
    patient matches the question, they can move a weight only as far as the next patient's score.
    """
    place, patient = np.asarray(places, np.int64), np.asarray(patients, np.int64)
    score = np.asarray(scores, np.float64)
    if not place.shape == patient.shape == score.shape or min_patients < 1:
        raise ValueError("give one place, patient and score for each row, and a floor from 1")
    weights = np.zeros(candidates)
    if not len(place):
        return weights
    order = np.lexsort((-score, patient, place))
    place, patient, score = place[order], patient[order], score[order]
    is_best = np.append(True, (np.diff(place) != 0) | (np.diff(patient) != 0))
    place, score = place[is_best], score[is_best]
    score = score[np.lexsort((-score, place))]
    named, first_rows, counts = np.unique(place, return_index=True, return_counts=True)
    enough = counts >= min_patients
    weights[named[enough]] = score[first_rows[enough] + min_patients - 1]
    return weights
