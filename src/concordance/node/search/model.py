"""A hospital's model of one catalogue, laid out for answering. ranking.h has the loops.

A question's features weigh less in a long clause, which says one thing in many words. One that is
past or denied also counts a little as affirmed, since it shows what was thought of. The logarithm
of a condition's chance, up to a constant, is the sum of:

- the fit's gain, times its bias and its evidence. That is those features' weights for it, and its
  slope times the question's length, both damped in a long question.
- the profiles' gain, times the logarithm of the weight that its profile alone would give it.
"""

from collections.abc import Callable, Sequence
from functools import partial
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import ArrayLike

from concordance.merge.levels import MOST_NAMED
from concordance.node.search import _scoring
from concordance.node.search.arithmetic import Integers
from concordance.node.search.index import Features
from concordance.node.search.rarity import Rarities
from concordance.node.search.weighing import SCALE

POSTING = np.dtype([("owner", np.uint32), ("weight", np.float32)])  # as in ranking.h


class Postings(NamedTuple):
    """An index from features to their owners' weights, as `match_catalogue` takes it."""

    features: bytes
    starts: bytes
    entries: bytes


def postings_of(features: Features, owners: Integers, weights: ArrayLike) -> Postings:
    """Where an owner has a feature twice, both weights count."""
    entries = np.empty(len(features), POSTING)
    entries["owner"], entries["weight"] = owners, weights
    order = np.argsort(features, kind="stable")
    distinct, starts = np.unique(features[order], return_index=True)
    ends = np.append(starts, len(order))
    return Postings(distinct.tobytes(), ends.tobytes(), entries[order].tobytes())


class Fit(NamedTuple):
    """What a model has beyond its profiles."""

    lexicon: bytes
    weights: Postings  # the owner after the last condition has the features' scales
    baselines: bytes  # the biases, and then the slopes
    gain: float
    profile_gain: float


class Model(NamedTuple):
    """Conditions are in an order of the hospital's own, and `priors` has each one's place."""

    size: int
    profiles: Postings
    priors: bytes
    fit: Fit | None


class CatalogueRanker:
    """Answers from a model. It reads none of the index's files."""

    # A node may call `replies` in place of `best`, so no plug-in may replace `best` on an instance.
    __slots__ = "__weakref__", "_model", "_ranker", "_read"

    def __init__(
        self,
        model: Model,
        rarities: Rarities,
        read: Callable[[Sequence[str | bytes]], list[tuple[bytes, bytes]]],
    ) -> None:
        self._model = model
        parts = rarities.for_questions, model.profiles, model.priors, model.fit, SCALE
        self._ranker = _scoring.ranker(parts)
        self._read = read

    def best(self, question: str | bytes, count: int) -> tuple[list[int], list[float]]:
        """The places of the best conditions in the catalogue, best first, and their weights."""
        return _scoring.best(self._ranker, self._read([question])[0], count)

    def replies(self, questions: Sequence[str | bytes], reach: int) -> list[bytes]:
        """The levels of those, as a node sends them."""
        return self.replier(reach)(self._read(questions))

    def replier(self, reach: int) -> Callable[[list[Any]], list[bytes]]:
        """All of `replies` for packed findings. A node calls it directly, so it must stay so."""
        return partial(_scoring.replies, self._ranker, MOST_NAMED, reach)
