"""A hospital's model of one catalogue, laid out for answering. blending.h has the loops.

A question gives each condition several kinds of *evidence*. The sum of those, each times the
condition's *gain* for it, is the logarithm of the condition's chance, up to a constant.
"""

import zlib
from collections.abc import Callable
from enum import IntEnum
from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike

from concordance.node.search import _scoring
from concordance.node.search.arithmetic import Integers
from concordance.node.search.index import Features
from concordance.node.search.rarity import Rarities
from concordance.node.search.weighing import SCALE
from concordance.node.search.wording import little_words

_POSTING = np.dtype([("owner", np.uint32), ("weight", np.float32)])  # as in _scoring.c


class Kind(IntEnum):
    """The kinds of evidence."""

    PROFILE = 0  # the logarithm of the weight that a list would give
    OWN = 1  # from the condition's fitted cells
    BORROWED = 2  # the mean of its look-alikes' own
    NAMED = 3  # from the words of its names
    LENGTH = 4  # of the question
    CONSTANT = 5


class Postings(NamedTuple):
    """An index from features to their owners' weights, as `match_catalogue` takes it."""

    features: bytes
    starts: bytes
    entries: bytes


def postings_of(features: Features, owners: Integers, weights: ArrayLike) -> Postings:
    """Where an owner has a feature twice, both weights count."""
    entries = np.empty(len(features), _POSTING)
    entries["owner"], entries["weight"] = owners, weights
    order = np.argsort(features, kind="stable")
    distinct, starts = np.unique(features[order], return_index=True)
    ends = np.append(starts, len(order))
    return Postings(distinct.tobytes(), ends.tobytes(), entries[order].tobytes())


class Model(NamedTuple):
    """Conditions are in an order of the hospital's own, and `priors` has each one's place."""

    size: int
    profiles: Postings
    priors: bytes
    weights: Postings  # owners from `size` on stand for the conditions' names
    baselines: bytes  # the biases, and then the slopes
    lenders: bytes  # equally many for each condition
    gains: bytes  # a row for each `Kind`

    def evidence(self, rarities: Rarities, terms: bytes, marks: bytes) -> tuple[bytes, int]:
        """A row for each `Kind`, and a hash of what the profiles know of the question."""
        asked = rarities.of_question(terms, marks)
        similarities, rows = _scoring.match_catalogue(asked, *self.profiles, self.size)
        asked = _scoring.loose_vector(terms, marks, little_words())
        sums, held = _scoring.match_catalogue(asked, *self.weights, 2 * self.size)
        fitted = sums, len(held) // 8, self.baselines, self.lenders
        return _scoring.evidence(similarities, self.priors, SCALE, *fitted), zlib.crc32(rows)


class CatalogueRanker:
    """Answers from a model. It reads none of the index's files."""

    def __init__(
        self, model: Model, rarities: Rarities, read: Callable[[str], tuple[bytes, bytes]]
    ) -> None:
        self._model = model
        self._rarities = rarities
        self._read = read

    def best(self, question: str, count: int) -> tuple[list[int], list[float]]:
        """The places of the best conditions in the catalogue, best first, and their weights."""
        model = self._model
        if (count := min(count, model.size)) < 1:
            return [], []
        evidence, turn = model.evidence(self._rarities, *self._read(question))
        return _scoring.weigh_best(
            evidence, model.gains, model.priors, turn % model.size, count, SCALE
        )
