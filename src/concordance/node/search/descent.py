"""Fits the cells' weights, by logistic regression on scraps of the cases.

A cell's weight is naive Bayes's, times a scale for its feature, plus a correction of its own. The
scales learn which features repeat each other, and the corrections what tells look-alikes apart.

A scrap keeps only the features that enough of its own name's patients share. Otherwise one
patient's postcode would weigh less for their village if the catalogue had their diagnosis.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from concordance.node.search import _descent
from concordance.node.search.arithmetic import Floats, Lots, log
from concordance.node.search.cases import Cases
from concordance.node.search.cells import Cells
from concordance.node.search.index import Features
from concordance.node.search.wording import little_words, rows_in

_MOST_PASSES = 6
_ENOUGH_SCRAPS = 2_000_000
_PLENTY = 300  # past so many cases, a name's scraps grow only as the root of their number
_FIRST_SCALE = 0.25
_RATES = 0.2, 0.1, 0.1, 0.05  # for corrections, scales, biases and slopes
_TERMS_AT_ONCE = 2_000_000
_FEWEST_CORRECTED = 20  # patients in a cell

# As in _descent.c.
_CELL = np.dtype([("name", "u4"), ("ratios", "f4", 2), ("correction", "f4"), ("squares", "f4")])
_FEATURE = np.dtype([("first_cell", "u4"), ("scale", "f4"), ("squares", "f4")])


class Weights(NamedTuple):
    """One for each cell. Each name also has a bias, and a slope in the question's length."""

    cells: Floats
    biases: Floats
    slopes: Floats


def descend(cases: Cases, cells: Cells, lots: Lots) -> Weights:
    """The biases leave out how common each name is."""
    vocabulary = np.unique(cells.features)
    known = np.flatnonzero(cells.patients)
    renumbered = np.cumsum(cells.patients > 0) - 1
    chosen = np.flatnonzero(cells.patients[cases.names])
    labels = renumbered[cases.names[chosen]]
    counts = np.bincount(labels, minlength=len(known))
    taken = np.minimum(1, np.sqrt(_PLENTY / (counts * cases.sampled[known])))
    count = min(max(_ENOUGH_SCRAPS // max(int(taken[labels].sum()), 1), 2), _MOST_PASSES)
    passes = [np.flatnonzero(lots.draw(len(labels)) < taken[labels]) for _ in range(count)]
    order = np.concatenate([each[lots.order(len(each))] for each in passes])
    paces = (1 - np.arange(len(order)) / max(len(order), 1)).astype(np.float32)

    by_cell = np.zeros(len(cells.names), _CELL)
    ratios = log(cells.shares / cells.usual)
    by_cell["name"] = renumbered[cells.names]
    by_cell["ratios"] = np.column_stack([ratios, _without_one(cells)])
    by_cell["squares"] = np.where(cells.having >= _FEWEST_CORRECTED, 1, np.inf)
    by_feature = np.ones(len(vocabulary) + 1, _FEATURE)
    by_feature["first_cell"] = np.append(cells.features.searchsorted(vocabulary), len(by_cell))
    by_feature["scale"] = _FIRST_SCALE
    priors = log(counts * taken)
    by_name = np.zeros((3, len(known)), np.float32)
    by_name[0], by_name[2] = priors - _unshown(cells)[known], 10

    shared = np.array([_bits(vocabulary, cells.shared[name]) for name in known.tolist()], np.uint8)
    numbers = by_feature, by_cell, by_name
    at_once = max(_TERMS_AT_ONCE * len(cases.names) // max(len(cases.texts.terms), 1), 1)
    for first in range(0, len(order), at_once):
        some = order[first : first + at_once]
        scraps = *cases.scraps(chosen[some], lots), little_words(), labels[some].astype(np.uint32)
        _descent.descend(*scraps, paces[first:], vocabulary, shared, *numbers, _RATES)

    scales = by_feature["scale"][vocabulary.searchsorted(cells.features)]
    biases, slopes = np.zeros((2, len(cells.patients)))
    biases[known], slopes[known] = by_name[0] - priors, by_name[1]
    weights = scales * ratios + by_cell["correction"]
    return Weights(weights.astype(np.float64), biases, slopes)


def _without_one(cells: Cells) -> Floats:
    """Each cell's ratio without one of its patients, for that patient's own scraps.

    Otherwise the fit would trust small cells, which always match the patients who made them.
    """
    ratios = log(np.maximum(cells.shares * (1 - 1 / cells.having) / cells.usual, 1))
    return np.where(cells.is_marginal, ratios / 2, ratios)


def _bits(vocabulary: Features, features: Features) -> NDArray[np.uint8]:
    """A bit for each of the vocabulary, which is set if it is among the features."""
    is_set = np.zeros(len(vocabulary) + 1, np.bool_)
    is_set[rows_in(vocabulary, features)] = True
    return np.packbits(is_set, bitorder="little")


def _unshown(cells: Cells) -> Floats:
    """What each name loses if a question has none of its features."""
    lost = 0.1 * np.bincount(cells.names, cells.shares - cells.usual, len(cells.patients))
    return lost.astype(np.float64)
