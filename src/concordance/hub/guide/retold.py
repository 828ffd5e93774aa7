"""Finds the new cases that tell a stored case's patient again, in partly other words.

Different patients can read much alike. So the stored cases' likeness to each other says what is
too alike, and nothing is found unless far more new cases are so than chance would give.
"""

import math
from collections import defaultdict
from collections.abc import Sequence
from heapq import nsmallest

import numpy as np

from concordance.epoch.guide import terms_in

_RAREST_TERMS = 16
_COMPARED = 8
_SAMPLE = 1_000
_BY_CHANCE = 0.01
_BEYOND_CHANCE, _FEWEST = 0.05, 10


def retold(new: Sequence[str], stored: Sequence[str]) -> dict[str, str]:
    """Each such new text, with the stored one."""
    by_terms = {frozenset(terms_in(text)): text for text in stored}
    index, texts = _Index([*by_terms]), [*by_terms.values()]
    some = index.cases[:: len(texts) // _SAMPLE + 1]
    usual = np.quantile([index.nearest(each)[0] for each in some], 1 - _BY_CHANCE)
    nearest = {text: index.nearest(frozenset(terms_in(text))) for text in new}
    found = {text: texts[at] for text, (likeness, at) in nearest.items() if likeness > usual}
    return found if len(found) >= max(_BEYOND_CHANCE * len(nearest), _FEWEST) else {}


class _Index:
    def __init__(self, cases: list[frozenset[str]]) -> None:
        self.cases = cases
        holders = defaultdict[str, list[int]](list)
        for at, terms in enumerate(cases):
            for term in terms:
                holders[term].append(at)
        self._holders = {term: np.array(each) for term, each in holders.items()}
        self._rarity = {term: math.log(len(cases) / len(each)) for term, each in holders.items()}

    def nearest(self, terms: frozenset[str]) -> tuple[float, int]:
        """The likeness of the likest other case, and its place. A rare word weighs more.

        One that no stored case has weighs nothing, so a new heading or a synonym hides little.
        """
        if not (known := frozenset(filter(self._rarity.__contains__, terms))):
            return 0, 0
        rarest = nsmallest(_RAREST_TERMS, known, key=lambda term: (-self._rarity[term], term))
        shared = np.zeros(len(self.cases))
        for term in rarest:
            shared[self._holders[term]] += self._rarity[term]
        likely = np.argpartition(-shared, min(_COMPARED, len(shared) - 1))[:_COMPARED].tolist()
        others = ((self.cases[at], at) for at in likely if self.cases[at] != terms)
        return max(
            ((self._weight(e & known) / (self._weight(e | known) or 1), at) for e, at in others),
            default=(0, 0),
        )

    def _weight(self, terms: frozenset[str]) -> float:
        return math.fsum(map(self._rarity.__getitem__, terms))
