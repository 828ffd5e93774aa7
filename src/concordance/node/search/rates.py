"""Estimates how often each condition's patients have each feature, and weighs features by that.

It is naive Bayes, with three repairs. A condition's counts are shrunk toward its look-alikes', and
theirs toward the hospital's. A count that the floor hides is taken at its expected value, and not
as 0. And a feature that repeats another, as a pair may repeat its words, has a smaller *scale*.

The constants here are the same in every hospital. journal/counted-scorer.md says how they were
chosen, and recipes.py has those that a fit sets.
"""

from typing import NamedTuple

import numpy as np

from concordance.node.search.arithmetic import Floats, Integers, exp, log, total
from concordance.node.search.cells import Cells
from concordance.node.search.index import Features
from concordance.node.search.likeness import Lenders, Table, joined
from concordance.node.search.recipes import Recipe
from concordance.node.search.traits import ratios_of
from concordance.node.search.wording import halves_of, is_affirmed, is_past, rows_in, words_of

_BORROWED_PATIENTS = 9.0  # what its look-alikes' rates are worth to a condition
_ORDINARY_PATIENTS = 4.0  # and the hospital's to those
_STRAY, _STRAY_IF_RARE = 0.1, 0.3  # times the usual rate, added to every rate
_FEW = 20  # patients, at which a condition is half rare
_NEGLIGIBLE = 0.2  # a smaller logarithm of a ratio of rates is dropped
_CELLS_AT_ONCE = 100_000
_TYPICAL_RATE = 0.05
# A scale, and how its logarithm changes with the traits in `scales_of`.
_SCALE, _IF_USUAL, _IF_PAIRED, _IF_BOUND, _IF_IMPLIED = 1.6, 0.05, 0.6, 0.7, 0.8


class Weights(NamedTuple):
    """A question's *length* is the sum of its features' weights, each times its scale."""

    table: Table
    scales: Floats  # for each of the vocabulary
    slopes: Floats  # what each condition gains with the length


def rarities_of(patients: Floats) -> Floats:
    """From 1 for a condition that nobody has, down to 0."""
    return _FEW / (_FEW + patients)


def weigh(cells: Cells, lenders: Lenders, recipe: Recipe) -> Weights:
    """The cells' groups must be conditions."""
    scales, background = scales_of(cells), cells.background()
    rarities = rarities_of(cells.patients)
    strays = (_STRAY + _STRAY_IF_RARE * rarities)[:, None]
    found = [Table(cells.vocabulary[:0], cells.groups[:0], scales[:0])]
    totals = np.full((2, len(strays)), 1e-9)
    own, lent, against, if_typical, if_shown = _gains(cells.vocabulary, recipe)
    shown = (cells.rows * len(strays) + cells.groups).astype(np.uint64)
    step = max(_CELLS_AT_ONCE // len(strays), 1)
    for first in range(0, len(scales), step):
        some = slice(first, first + step)
        ordinary, stray = background[some], strays * cells.usual[some]
        rates = _rates(cells, lenders, first, ordinary) + stray
        totals += [(each * scales[some]).sum(axis=1) for each in (rates, ordinary + stray)]
        ratios = log(rates / (ordinary + stray))
        conditions, rows = np.nonzero(np.abs(ratios) > _NEGLIGIBLE)
        ratios, rises = ratios[conditions, rows], (rates - stray)[conditions, rows] + _TYPICAL_RATE
        rows += first
        keys = (rows * len(strays) + conditions).astype(np.uint64)
        is_shown = (rows_in(shown, keys) < len(shown)) & (ratios > 0)
        ratios *= np.select([is_shown, ratios > 0], [own[rows], lent[rows]], against[rows])
        ratios += if_typical[rows] * log(rises / (background[rows] + _TYPICAL_RATE))
        ratios += if_shown[rows] * is_shown
        found.append(Table(cells.vocabulary[rows], conditions, ratios * scales[rows]))
    for trait in cells.traits:
        ratios = ratios_of(trait, lenders.conditions, lenders.likeness)
        conditions, rows = np.nonzero(np.abs(ratios) > _NEGLIGIBLE / 2)
        found.append(
            Table(trait.features[rows], conditions, recipe.trait * ratios[conditions, rows])
        )
    slopes = recipe.slope_if_wordy * log(totals[1] / totals[0]) + recipe.slope_if_rare * rarities
    return Weights(joined(found), scales, slopes)


def _gains(features: Features, recipe: Recipe) -> Floats:
    """A row for each of five of the recipe's gains, and a column for each feature."""
    by_kind = [
        (recipe.word, recipe.lent_word, recipe.word * recipe.against),
        (recipe.pair, recipe.lent_pair, recipe.pair * recipe.against),
        (recipe.past,) * 3,
        (recipe.denied,) * 3,
    ]
    added = (recipe.typical_word, recipe.shown_word), (recipe.typical_pair, recipe.shown_pair)
    is_pair = words_of(features)[0] > 0
    kinds = np.select([is_affirmed(features), is_past(features)], [1 * is_pair, 2], 3)
    gains: Floats = np.hstack([by_kind, [*added, (0, 0), (0, 0)]])[kinds].T
    return gains


def lift_of(cells: Cells) -> float:
    """The mean logarithm of how much commoner a feature is in a condition that it marks out."""
    rates = (cells.having / (cells.counted * cells.patients[cells.groups])).clip(max=1)
    uses = cells.having * scales_of(cells)[cells.rows] * cells.are_marked
    return total(uses * log(rates / cells.usual[cells.rows])) / max(total(uses), 1)


def scales_of(cells: Cells) -> Floats:
    """Less for a word that is mostly in pairs, or in one, and for a pair that a word implies."""
    usual, size = np.append(cells.usual, np.inf), len(cells.usual) + 1
    pairs = np.flatnonzero(words_of(cells.vocabulary)[0])
    paired, bound, implied = np.zeros((3, size))
    for half in halves_of(cells.vocabulary[pairs]):
        words = rows_in(cells.vocabulary, half)
        shares = np.minimum(usual[pairs] / usual[words], 1)
        paired += np.bincount(words, shares, size)
        bound += np.bincount(words, shares * shares, size)
        implied[pairs] += shares
    repeated = _IF_PAIRED * np.minimum(paired, 1.5)
    repeated += _IF_BOUND * log(1 + bound) + _IF_IMPLIED * log(1 + implied)
    return _SCALE * exp(_IF_USUAL * log(np.minimum(cells.usual, 1)) - repeated[:-1])


def _rates(cells: Cells, lenders: Lenders, first: int, background: Floats) -> Floats:
    """A row for each condition, and a column for each of some features from the `first` on."""
    counted = cells.counted * cells.patients[:, None]
    some = slice(*cells.rows.searchsorted([first, first + len(background)]))
    bars = cells.bar.given(counted * cells.by_chance[first : first + len(background)])

    def counts_given(rates: Floats) -> Floats:
        counts = _mean_below(bars, counted * rates)
        counts[cells.groups[some], cells.rows[some] - first] = cells.having[some]
        return counts

    own = counts_given(background) / np.maximum(counted, 1)
    borrowed = np.tile(_ORDINARY_PATIENTS * background, (len(counted), 1))
    for conditions, worth in zip(lenders.conditions.T, lenders.worth.T, strict=True):
        borrowed += worth[:, None] * own[conditions]
    borrowed /= _ORDINARY_PATIENTS + lenders.worth.sum(axis=1, keepdims=True)
    return (counts_given(borrowed) + _BORROWED_PATIENTS * borrowed) / (counted + _BORROWED_PATIENTS)


def _mean_below(limit: Integers, means: Floats) -> Floats:
    """About the mean of a Poisson count that is known to be under the limit."""
    most = limit - 1
    found: Floats = most * means / np.sqrt(means * (means + most / 2) + most * most + 1e-9)
    return found
