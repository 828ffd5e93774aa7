"""How high a bar may be, if liars are to take little from the conditions of their choice.

Liars can't have more than their share of a condition's weight. But where that is enough to take its
usual answers under the bar, they choose who is missed, and the cases may never show it. So this
strikes out each condition's largest rows, and finds a bar at which rare answers lose little by it.
Answers are those that the model itself expects, since the cases have too few rare ones to count.
"""

import numpy as np

from concordance.shared_model.features import Floats, Integers
from concordance.shared_model.pool import Pool
from concordance.shared_model.rates import Rates

_F = np.float32
_RARE_SHARE = 0.1  # of the answers
_MISSED = 0.035  # about the share of all answers that a bar leaves out
_MOST_TAKEN = 0.15  # of the rare answers: see journal/smaller-sets.md
_LOWEST, _STEP = -7.0, 0.05  # a log chance. No bar saves a condition that only the liars know.


def struck(rates: Rates, pool: Pool, nodes: Integers) -> Rates:
    """As if each condition's largest rows had none of the features that mark it out."""
    largest = np.sort(pool.counted[nodes], axis=0)[::-1][: pool.budget].sum(axis=0)
    borrowed = rates.family * (_F(pool.borrowed) / rates.exposure)
    lost = (rates.own - np.maximum(borrowed, rates.background)).clip(0)
    return rates._replace(own=rates.own - lost * (largest / rates.counted.clip(1e-9)))


def ceiling_for(logs: Floats, losses: Floats, prevalences: Floats) -> float:
    """A log chance, or 0 if the usual bar will do. `losses` are what each log odds would lose."""
    chances = np.exp(logs)
    shares, order = chances.sum(axis=0), np.argsort(prevalences, kind="stable")
    rare = order[shares[order].cumsum() - shares[order] < _RARE_SHARE * len(logs)]
    before, expected = logs[:, rare], chances[:, rare]
    after = before - losses[:, rare]
    after -= np.log(1 - expected.clip(max=1) + np.exp(after) + _F(1e-30))
    bars = np.arange(_LOWEST, 0, _STEP)

    def missed(some: Floats, weights: Floats) -> np.ndarray:
        below = np.bincount(bars.searchsorted(some.ravel(), "right"), weights.ravel(), len(bars))
        shares: np.ndarray = below.cumsum()[: len(bars)] / weights.sum()
        return shares

    is_high = missed(after, expected) - missed(before, expected) > _MOST_TAKEN
    is_high &= missed(logs, chances) < 2 * _MISSED
    return float(bars[is_high.argmax()]) if is_high.any() else 0
