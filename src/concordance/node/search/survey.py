"""A fair sample of the whole hospital's notes. No catalogue can change what is learnt from it."""

import numpy as np

from concordance.node.search.arithmetic import Integers, places_among
from concordance.node.search.index import MOST_PER_PATIENT, Features, Index, tally


class Survey:
    """The first patients' first passages. Patients are stored shuffled."""

    def __init__(self, index: Index, most_terms: int) -> None:
        passages = np.flatnonzero(places_among(index.patients.astype(np.int64)) < MOST_PER_PATIENT)
        self.segments = (
            2 * passages[: index.lengths(2 * passages).cumsum().searchsorted(most_terms)]
        )
        self.corpus = index.terms, index.marks, index.ends, index.patients

    def patients(self, lexicon: bytes, least: int) -> tuple[Features, Integers]:
        """The features that `least` patients have, rising, and how many have each."""
        return self._count(self.corpus[3], lexicon, least)

    def passages(self, lexicon: bytes, least: int) -> tuple[Features, Integers]:
        """The same features, and how many passages have each."""
        common, _ = self.patients(lexicon, least)
        found, counts = self._count(np.arange(len(self.corpus[3]), dtype=np.uint32), lexicon, least)
        return common, counts[found.searchsorted(common)]

    def _count(self, owners: np.ndarray, lexicon: bytes, least: int) -> tuple[Features, Integers]:
        return tally((*self.corpus[:3], owners), self.segments, least, lexicon)
