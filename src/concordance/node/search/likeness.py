"""Finds each condition's look-alikes, from its cells and names. A rare one borrows from them."""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np

from concordance.node.search import _scoring
from concordance.node.search.arithmetic import Floats, Integers, log
from concordance.node.search.cells import Cells
from concordance.node.search.index import Features
from concordance.node.search.model import postings_of
from concordance.node.search.vectors import ENTRY

_LENDERS = 12
_NAME_SHARE = 0.6  # beside the cells, which weigh 1
_ENOUGH_PATIENTS = 15  # a perfect look-alike is worth at most so many of a condition's own
_ORDINARY_PATIENTS = 3  # imagined in each group


class Table(NamedTuple):
    """A sparse table of conditions and features."""

    features: Features
    conditions: Integers
    weights: Floats

    def where(self, kept: np.ndarray) -> "Table":
        """The entries that a mask picks."""
        return Table(self.features[kept], self.conditions[kept], self.weights[kept])


def joined(tables: Sequence[Table]) -> Table:
    """The entries of them all."""
    return Table._make(map(np.concatenate, zip(*tables, strict=True)))


class Lenders(NamedTuple):
    """A row for each condition."""

    conditions: Integers
    worth: Floats  # in patients
    likeness: Floats  # the share of its lender's trust that each worth is


def find_lenders(cells: Cells, names: Table) -> Lenders:
    """Only a condition that has patients lends. One that has none is known by its names alone."""
    patients, size = cells.patients, len(cells.patients)
    usual, among = cells.usual[cells.rows], cells.counted * patients[cells.groups]
    shares = (cells.having + _ORDINARY_PATIENTS * usual) / (among + _ORDINARY_PATIENTS)
    marks = Table(cells.vocabulary[cells.rows], cells.groups, log(shares / usual) * np.sqrt(shares))
    _, rows, uses = np.unique(names.features, return_inverse=True, return_counts=True)
    by_marks = _cosines(marks.where(cells.are_marked), size)
    by_names = _cosines(names.where(uses[rows] > 1), size)

    trust = _ENOUGH_PATIENTS * patients / (_ENOUGH_PATIENTS + patients)
    count = min(_LENDERS, size)
    lenders = Lenders(np.zeros((size, count), np.int64), *np.zeros((2, size, count)))
    for condition, (marked, named) in enumerate(zip(by_marks, by_names, strict=True)):
        likeness = (marked + _NAME_SHARE * named) / (marked[condition] + _NAME_SHARE)
        likeness[condition] = likeness[patients == 0] = 0
        rows = np.flatnonzero(likeness >= max(np.partition(likeness, -count)[-count], 1e-6))
        rows = rows[np.argsort(-likeness[rows], kind="stable")[:count]]
        squares = likeness[rows] * likeness[rows]
        lenders.conditions[condition, : len(rows)] = rows
        lenders.worth[condition, : len(rows)] = trust[rows] * squares * squares / squares[:1]
        lenders.likeness[condition, : len(rows)] = squares * squares / squares[:1]
    return lenders


def _cosines(table: Table, size: int) -> Iterator[Floats]:
    """For each condition, its cosine with each."""
    squares = np.bincount(table.conditions, table.weights * table.weights)
    weights = table.weights / np.sqrt(np.maximum(squares, 1e-12))[table.conditions]
    postings = postings_of(table.features, table.conditions, weights)
    order = np.argsort(table.conditions, kind="stable")
    entries = np.empty(len(order), ENTRY)
    entries["feature"], entries["weight"] = table.features[order], weights[order]
    for vector in np.split(entries, table.conditions[order].searchsorted(np.arange(1, size))):
        yield np.frombuffer(_scoring.match_catalogue(vector.tobytes(), postings, size))
