"""Finds each condition's look-alikes, from its cells and names. A rare one borrows from them."""

from typing import NamedTuple

import numpy as np

from concordance.node.search import _scoring
from concordance.node.search.arithmetic import Floats, Integers
from concordance.node.search.index import Features
from concordance.node.search.model import postings_of
from concordance.node.search.vectors import ENTRY

_LENDERS = 15
_NAME_SHARE = 0.5  # beside the cells, which weigh 1
_ENOUGH_PATIENTS = 200  # to be as good a lender as any


class Table(NamedTuple):
    """A sparse table of conditions and features."""

    features: Features
    conditions: Integers
    weights: Floats

    def with_length(self, length: float) -> "Table":
        """Scaled so that each condition's weights have this length."""
        squares = np.bincount(self.conditions, self.weights * self.weights)
        factors = length / np.sqrt(np.maximum(squares, 1e-12))
        return self._replace(weights=self.weights * factors[self.conditions])

    def plus(self, other: "Table") -> "Table":
        """The entries of both."""
        return Table(
            np.append(self.features, other.features),
            np.append(self.conditions, other.conditions),
            np.append(self.weights, other.weights),
        )


def find_lenders(cells: Table, names: Table, patients: Floats) -> bytes:
    """`Lender`s in blending.h. Only a condition that has patients lends."""
    whole = cells.with_length(1).plus(names.with_length(_NAME_SHARE)).with_length(1)
    size, lends = len(patients), patients[whole.conditions] > 0
    postings = postings_of(whole.features[lends], whole.conditions[lends], whole.weights[lends])
    order = np.argsort(whole.conditions, kind="stable")
    entries = np.empty(len(order), ENTRY)
    entries["feature"], entries["weight"] = whole.features[order], whole.weights[order]
    vectors = np.split(entries, whole.conditions[order].searchsorted(np.arange(1, size)))
    trust = np.sqrt(np.minimum(patients, _ENOUGH_PATIENTS))
    lenders = np.zeros((size, min(_LENDERS, size), 2), np.uint16)
    for condition, vector in enumerate(vectors):
        cosines = np.frombuffer(_scoring.match_catalogue(vector.tobytes(), *postings, size)[0])
        likeness = cosines * cosines * cosines * trust
        likeness[condition] = 0
        least = np.partition(likeness, -lenders.shape[1])[-lenders.shape[1]]
        rows = np.flatnonzero(likeness >= max(least, 1e-12))
        rows = rows[np.argsort(-likeness[rows], kind="stable")[:_LENDERS]]
        shares = likeness[rows] / likeness[rows].sum()
        lenders[condition, : len(rows)] = np.column_stack([rows, shares * 65535])
    return lenders.tobytes()
