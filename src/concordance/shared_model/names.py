"""What the catalogue's names say of conditions that have few patients.

A *kind* is the conditions whose names share a word. The better-known ones show what each word is
worth: "renal" may say much of the findings, and "acute" nothing.
"""

from collections.abc import Sequence

import numpy as np

from concordance.reading.rules import Reader
from concordance.reading.terms.stems import term_of
from concordance.shared_model.features import Floats, Integers, keys_of, phrases_in, rows_in
from concordance.shared_model.synonyms import unit
from concordance.shared_model.vocabulary import MOST_RATES
from concordance.wire.catalogue import Condition

_F = np.float32
_FEWEST_IN_A_KIND, _MOST_KINDS = 3, 400
_NEAR = 30  # names that are most like each one
_DOUBT = 3  # conditions, or pairs of them, that are taken to show nothing in each kind
_KNOWN_BY = 100  # patients, for a condition to count by half
_FOUND_TIMES = 2  # a likeness of findings, to that of names which should lend as much


class Names:
    """The words of the catalogue's names, by their rarity in it."""

    def __init__(self, conditions: Sequence[Condition]) -> None:
        texts = [". ".join([each.text, *each.synonyms]) for each in conditions]
        found = phrases_in(Reader(term_of).read(texts))
        keys, rows = np.unique(keys_of(found.words), return_inverse=True)
        pairs = np.unique(rows * len(texts) + found.texts.repeat(found.lengths))
        rows, owners = np.divmod(pairs, len(texts))
        uses = np.bincount(rows, minlength=len(keys))
        kept = np.sort(np.argsort(-uses, kind="stable")[: MOST_RATES // len(texts)])
        rows = rows_in(kept.astype(np.uint64), rows.astype(np.uint64))
        weights = np.zeros((len(texts), len(kept)), _F)
        weights[owners[rows >= 0], rows[rows >= 0]] = 1
        commonest = np.argsort(-uses[kept], kind="stable")[:_MOST_KINDS]
        self.kinds = weights.T[commonest[uses[kept][commonest] >= _FEWEST_IN_A_KIND]]
        weights = unit(weights * np.log(len(texts) / uses[kept]).astype(_F))
        self.keys, self.weights = keys[kept], weights.T.copy()
        self.near, self._likeness = nearest(weights @ weights.T, _NEAR)

    def effects(self, patients: Floats) -> Floats:
        """By condition and kind. Rates times this are what each word adds, by ridge regression."""
        trusted = self.kinds * (patients / (patients + _F(_KNOWN_BY)))
        spread = trusted @ self.kinds.T + _DOUBT * np.eye(len(trusted))
        return np.linalg.solve(spread, trusted).T.astype(_F)

    def likeness(self, found: Floats, patients: Floats) -> Floats:
        """Of each name to the `near` ones, given how alike their findings were `found` to be."""
        kinds, trust = self.kinds.T.astype(bool), np.square(patients / (patients + _F(_KNOWN_BY)))

        def shared(rank: int) -> Floats:
            return np.column_stack([kinds & kinds[self.near[:, rank]], self._likeness[:, rank]])

        ranks, unexplained = range(self.near.shape[1]), _FOUND_TIMES * found - self._likeness
        spread, pulls = _DOUBT * np.eye(len(self.kinds) + 1), np.zeros(len(self.kinds) + 1)
        for rank, pairs in enumerate(map(shared, ranks)):
            trusted = pairs.T * (trust * trust[self.near[:, rank]])
            spread += trusted @ pairs
            pulls += trusted @ unexplained[:, rank]
        worths = np.linalg.solve(spread, pulls).astype(_F)
        learnt: Floats = self._likeness + np.transpose([shared(each) @ worths for each in ranks])
        return learnt.clip(0, 1)


def nearest(likeness: Floats, count: int) -> tuple[Integers, Floats]:
    """For each row, so many of the others that are most like it, and how like. It spoils that."""
    np.fill_diagonal(likeness, 0)
    count = min(count, len(likeness))
    near = np.array([np.argpartition(-row, count - 1)[:count].copy() for row in likeness])
    return near, np.take_along_axis(likeness, near, axis=1)
