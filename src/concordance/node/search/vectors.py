"""Sparse vectors over features: of a question, of a name, or of a condition's patients."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from concordance.node.search import _features
from concordance.node.search.arithmetic import Floats, length
from concordance.node.search.index import Features
from concordance.reading.rules import Reading

ENTRY = np.dtype([("feature", np.uint64), ("weight", np.float64)])

_ONE_PATIENT = np.zeros(1, np.uint32)
_FIRST_SEGMENT = np.zeros(1, np.int64)


class Vector(NamedTuple):
    """Distinct features in rising order, each with a weight."""

    features: Features
    weights: Floats

    def times(self, factor: float) -> "Vector":
        """The vector with every weight multiplied by the factor."""
        return Vector(self.features, self.weights * factor)

    def normalised(self, pivot: float) -> "Vector":
        """Scaled to a length near 1. With a pivot, a vector that says little stays short."""
        return self.times(1 / length(self.weights, pivot))

    def where(self, kept: np.ndarray) -> "Vector":
        """The entries that a mask, or a sorted array of places, picks."""
        return Vector(self.features[kept], self.weights[kept])

    def without(self, other: "Vector") -> "Vector":
        """The entries whose features the other vector lacks."""
        if not len(other.features):
            return self
        rows = other.features.searchsorted(self.features)
        return self.where(other.features.take(rows, mode="clip") != self.features)

    def heaviest(self, count: int) -> "Vector":
        """At most `count` entries with the highest weights, still in order of feature."""
        if len(self.features) <= count:
            return self
        return self.where(np.sort(np.argsort(-self.weights, kind="stable")[:count]))

    def packed(self) -> bytes:
        """The entries as the C loops read them, with weights rounded to 32 bits."""
        entries = np.empty(len(self.features), ENTRY)
        entries["feature"], entries["weight"] = self
        entries["weight"] = entries["weight"].astype(np.float32)  # as a catalogue stores them
        return entries.tobytes()


EMPTY = Vector(np.empty(0, np.uint64), np.empty(0))


def combined(vectors: Sequence[Vector], operation: np.ufunc = np.add) -> Vector:
    """The vectors' sum, taken in their order. With `np.maximum`, each feature's highest weight."""
    vectors = [vector for vector in vectors if len(vector.features)]
    if len(vectors) < 2:
        return vectors[0] if vectors else EMPTY
    every = np.concatenate([vector.features for vector in vectors])
    features = np.sort(every)
    features = features[np.concatenate([[True], features[1:] != features[:-1]])]
    weights = np.zeros(len(features))
    for vector in vectors:
        rows = features.searchsorted(vector.features)
        weights[rows] = operation(weights[rows], vector.weights)
    return Vector(features, weights)


def features_of(text: Reading) -> Features:
    """The distinct features of one text."""
    found, _, _ = _features.tally(*text, _ONE_PATIENT, _FIRST_SEGMENT, 1)
    return np.frombuffer(found, np.uint64)
