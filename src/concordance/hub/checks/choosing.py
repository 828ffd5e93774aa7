"""What to check next: the findings that would best tell a set's conditions apart.

It rests on the labelled cases alone, and asks no node. So liars can write no finding and turn no
direction. They can move a set's order, and so which true advice is chosen. What the clinician then
learns is therefore never asked as a question: it only reorders the conditions that were given.

A condition's weight falls with its place. Each finding that was learnt multiplies that by the share
of its cases that agree. The next checks are those whose results would say most about the condition,
each given the results of those before it. journal/checks.md has the rivals.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from concordance.hub.checks.case_counts import FLOOR, CaseCounts, Key, results_in
from concordance.reading.findings import Finding, in_words
from concordance.reading.values.in_questions import with_sure_levels
from concordance.wire.api import Check, Checks
from concordance.wire.catalogue import fold

Floats = NDArray[np.float64]

CHECKS = 3
_FALL = 1.5  # the power of a place that gives its weight
_RAREST, _COMMONEST = 0.003, 0.8  # shares: no finding rules a condition out
_MOST_COMPARED = 200
_MOST_NAMED = 3
_LEAST_BITS = 0.01  # that a check must tell
_CLEARLY = 2  # times the share


def checks_for(
    counts: CaseCounts,
    epoch: int,
    conditions: Sequence[str],
    reading: Sequence[Finding],
    learned: Sequence[Finding],
) -> Checks:
    """`conditions` is the first set, in its order, and `reading` is what it already weighs."""
    names, settled = list(map(fold, conditions)), set[Key]().union(*map(results_in, reading))
    weights = np.arange(1.0, len(names) + 1) ** -_FALL
    levelled, unweighed = with_sure_levels(learned, beside=reading)
    before = weights / weights.sum()
    known = _Known(counts, names)
    for finding in levelled:
        results = {} if finding.past else results_in(finding)
        if not (keys := [key for key in results if key in known.keys and key not in settled]):
            unweighed.append(in_words(finding))
        for key in keys:
            [shares] = known.shares([key], before)[0]
            weights *= shares if results[key] else 1 - shares
            weights /= weights.max()
        settled.update(results)
    order = np.argsort(-weights, kind="stable").tolist()
    first = order[:_MOST_COMPARED]
    known = _Known(counts, [names[at] for at in first])
    checks = _best(known, [conditions[at] for at in first], weights[first], settled)
    return Checks(epoch, [conditions[at] for at in order], checks, unweighed)


class _Known:
    """The counts of some conditions."""

    def __init__(self, counts: CaseCounts, names: Sequence[str]) -> None:
        self.counts = counts
        self.patients = np.array([counts.patients.get(each, 0) for each in names])
        self._having = {at: own for at, e in enumerate(names) if (own := counts.having.get(e))}
        self.keys = set[Key]().union(*self._having.values())

    def shares(self, keys: Sequence[Key], weights: Floats) -> tuple[Floats, NDArray[np.bool_]]:
        """By finding and condition: the share of its patients, and whether cases show that.

        If they don't, it is the set's average, so that few cases alone move no condition down.
        """
        rows, having = {key: at for at, key in enumerate(keys)}, np.zeros((len(keys), len(weights)))
        for column, own in self._having.items():
            for key in own.keys() & rows.keys():
                having[rows[key], column] = own[key]
        shown = np.minimum(having / (self.patients + 1), _COMMONEST)
        usual = np.array([self.counts.users[key] for key in keys]) / self.counts.cases
        average = usual + (shown * weights).sum(axis=1)
        hidden = np.minimum(average[:, None], FLOOR / 2 / (self.patients + 1))
        return np.where(having > 0, shown, hidden).clip(_RAREST, _COMMONEST), having > 0


def _best(known: _Known, texts: list[str], weights: Floats, settled: set[Key]) -> list[Check]:
    wordings, weights = known.counts.wordings, weights / weights.sum()
    if not (keys := sorted(known.keys - settled, key=wordings.__getitem__)):
        return []
    shares, are_shown = known.shares(keys, weights)
    # A finding is *for* the conditions where it is about at its commonest.
    highest = (shares * are_shown).max(axis=1, keepdims=True)
    are_for = are_shown & (_CLEARLY * shares > highest)
    at_most = np.where(are_shown, shares, (FLOOR - 1) / np.maximum(known.patients, 1))
    are_against = _CLEARLY * at_most <= highest
    is_open = np.ones(len(keys), np.bool_)
    doubts = (_entropy(shares) * weights).sum(axis=1)  # that would stay, were the condition known
    cases, checks = weights[None], list[Check]()  # a row for each way that the checks may turn out
    while len(checks) < CHECKS:
        chances = cases.sum(axis=1)
        present = np.einsum("rc,fc->fr", cases, shares) / chances
        gains = ((_entropy(present) * chances).sum(axis=1) - doubts) * is_open
        if gains[best := int(gains.argmax())] < _LEAST_BITS:
            break
        is_open[best] = False
        sides = (np.flatnonzero(each[best])[:_MOST_NAMED] for each in (are_for, are_against))
        checks.append(Check(wordings[keys[best]], *([texts[at] for at in e] for e in sides)))
        cases = np.vstack([cases * shares[best], cases * (1 - shares[best])])
    return checks


def _entropy(chance: Floats) -> Floats:
    return -chance * np.log2(chance) - (1 - chance) * np.log2(1 - chance)
