"""Has the reranker and the language model read the best passages of reference documents."""

from collections.abc import Sequence

import numpy as np

from concordance.node.models.descriptions import Description
from concordance.node.models.judges import Judge, weigh_again
from concordance.node.reference.scorer import ReferenceScorer

_METHOD = "judged-1"  # part of the fingerprint


class JudgedReference:
    """A model sees each of the best few candidates with the passage that speaks for it."""

    _takes_both = True

    def __init__(self, search: ReferenceScorer, judges: Sequence[Judge]) -> None:
        self._search, self._judges = search, judges
        self.fingerprint = f"{_METHOD} {search.fingerprint}"

    def score(self, question: str | tuple[str, bytes], candidates: Sequence[str]) -> list[float]:
        """Each candidate's weight."""
        text, searched = (question, question) if isinstance(question, str) else question
        found = self._search.search(searched, candidates)

        def describe(place: int) -> Description:
            return Description(candidates[place], self._search.passage(found.passages[place]).body)

        weights: list[float] = weigh_again(
            self._judges, text, np.array(found.weights), describe
        ).tolist()
        return weights
