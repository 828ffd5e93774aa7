"""Weighs features by how few of the hospital's patients have them."""

import numpy as np
from numpy.typing import ArrayLike

from concordance.node.reading import Reading
from concordance.node.search.arithmetic import Floats, length, log
from concordance.node.search.index import Features, Index
from concordance.node.search.privacy import coarse, population
from concordance.node.search.vectors import Vector, features_of

_PAIR_WEIGHT = 0.7
_QUESTION_PIVOT = 10.0


class Rarities:
    """Counts are coarse, and under the floor all features look equally rare."""

    def __init__(self, index: Index, floor: int) -> None:
        self._index = index
        self._floor = floor
        self._patients = max(population(index), 2 * floor)

    def of_count(self, users: ArrayLike) -> Floats:
        """The weight of a feature that this many patients have. The count is coarsened first."""
        return log(self._patients / (np.maximum(coarse(users, self._floor), 1) + 0.5))

    def of(self, features: Features) -> Vector:
        """These features as a vector, weighed by their rarity in this hospital."""
        return self._weighed(features, self._index.users(features))

    def of_question(self, question: Reading) -> Vector:
        """A feature under the floor can match a candidate's name, and has no other effect."""
        features = features_of(question)
        users = self._index.users(features)
        vector = self._weighed(features, users)
        return vector.times(1 / length(vector.weights[users >= self._floor], _QUESTION_PIVOT))

    def _weighed(self, features: Features, users: ArrayLike) -> Vector:
        is_pair = features >= 1 << 32
        return Vector(features, self.of_count(users) * np.where(is_pair, _PAIR_WEIGHT, 1.0))
