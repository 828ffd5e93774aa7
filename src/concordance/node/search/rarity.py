"""Weighs features by how few of the hospital's patients have them."""

import numpy as np
from numpy.typing import ArrayLike

from concordance.node.search import _scoring
from concordance.node.search.arithmetic import Floats, log
from concordance.node.search.index import Features, Index
from concordance.node.search.privacy import coarse, population
from concordance.node.search.vectors import Vector

_PAIR_WEIGHT = 0.7
_QUESTION_PIVOT = 10.0


class Rarities:
    """Counts are coarse, and under the floor all features look equally rare."""

    def __init__(self, index: Index, floor: int) -> None:
        self._index = index
        self._floor = floor
        self._patients = max(population(index), 2 * floor)
        features, users = index.common(floor)
        common = features.tobytes(), self.of_count(users).astype(np.float32).tobytes()
        self.for_questions = *common, float(self.of_count(0)), _PAIR_WEIGHT, _QUESTION_PIVOT

    def of_count(self, users: ArrayLike) -> Floats:
        """The weight of a feature that this many patients have. The count is coarsened first."""
        return log(self._patients / (np.maximum(coarse(users, self._floor), 1) + 0.5))

    def of(self, features: Features) -> Vector:
        """These features as a vector, weighed by their rarity in this hospital."""
        weights = self.of_count(self._index.users(features))
        return Vector(features, weights * np.where(features >= 1 << 32, _PAIR_WEIGHT, 1.0))

    def shares(self, features: Features) -> Floats:
        """The share of patients who have each feature."""
        return coarse(self._index.users(features), self._floor) / population(self._index)

    def of_question(self, terms: bytes, marks: bytes) -> bytes:
        """A feature under the floor can match a candidate's name, and has no other effect."""
        return _scoring.question_vector((terms, marks), self.for_questions)
