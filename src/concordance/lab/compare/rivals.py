"""Rival ways to merge support: each boils a candidate's support down to one number.

All get the product's rank and its scaled support, so only the merging differs. A rival keeps a
candidate whose number reaches the cutoff that the same number gave at calibration.
"""

from collections.abc import Callable, Collection
from dataclasses import dataclass

import numpy as np

from concordance.lab.liars.band import Replies
from concordance.lab.liars.target import Floats, Mask
from concordance.measure.support_table import SUPPORT_OF_LEVEL, Integers, Support, SupportTable
from concordance.merge.levels import FULL_REACH
from concordance.merge.ramps import NO_CAP, Ramp, capped
from concordance.merge.rank import rank
from concordance.merge.scaling import UNIT
from concordance.merge.votes import Levels

# From support of shape (..., nodes), and the budget.
Statistic = Callable[[Support, int], Floats]

_HISTOGRAM_BINS = 16
_PROPORTIONAL = capped(NO_CAP)


def mean(support: Support, budget: int) -> Floats:
    """The mean over the last axis, which is the nodes. The budget plays no part."""
    # Such a sum is exact, so that a tie with the cutoff stays a tie.
    return np.asarray(support.sum(axis=-1, dtype=np.float64) / support.shape[-1], np.float32)


def median(support: Support, budget: int) -> Floats:
    """The median over the nodes. The budget plays no part."""
    return trimmed(support, (support.shape[-1] - 1) // 2)


def trimmed(support: Support, budget: int) -> Floats:
    """The mean without the `budget` highest and the `budget` lowest nodes."""
    return mean(np.sort(support)[..., budget : support.shape[-1] - budget], budget)


def lowest(support: Support, budget: int) -> Floats:
    """No more than the honest nodes' mean, whoever lies."""
    return mean(np.sort(support)[..., : support.shape[-1] - budget], budget)


def highest(support: Support, budget: int) -> Floats:
    """No less than the honest nodes' mean, whoever lies."""
    return mean(np.sort(support)[..., budget:], budget)


@dataclass(frozen=True)
class Rival:
    """It is also the liars' `Target`, so that a flood is priced against this very rule."""

    statistic: Statistic
    cutoff: float
    budget: int
    muted: Collection[int] = ()
    ramp: Ramp = _PROPORTIONAL
    limits_totals: bool = True

    def keep(self, replies: Replies) -> Mask:
        """A missing reply is zero support, as it is at calibration."""
        heard = replies.support * (replies.delay <= 1)[:, :, None]
        counted = np.delete(heard, list(self.muted), axis=1)
        return self.statistic(counted.transpose(0, 2, 1), self.budget) >= self.cutoff

    def price(self, levels: Levels, payers: Integers) -> Support:
        """What each payer must give each candidate for it to be kept, found by bisection."""
        nodes = np.delete(np.arange(levels.shape[1]), list(self.muted))
        columns = SUPPORT_OF_LEVEL.take(levels[:, nodes].transpose(0, 2, 1))
        enough, too_low = (np.full(columns.shape[:2], level) for level in (-1, FULL_REACH + 1))
        while (is_open := too_low - enough > 1).any():
            middle = (too_low + enough) // 2
            columns[:, :, np.isin(nodes, payers)] = SUPPORT_OF_LEVEL[middle, None]
            kept = self.statistic(columns, self.budget) >= self.cutoff
            enough = np.where(is_open & kept, middle, enough)
            too_low = np.where(is_open & ~kept, middle, too_low)
        return np.where(enough < 0, np.inf, SUPPORT_OF_LEVEL[enough])


def calibrated(
    calibration: SupportTable,
    budget: int,
    statistic: Statistic,
    *,
    live: Statistic | None = None,
    dropped: Collection[int] = (),
) -> Rival:
    """A rival whose cutoff comes from `statistic`. `live` replaces that on live questions."""
    numbers = statistic(np.delete(calibration.answer_support, list(dropped), axis=0).T, budget)
    cutoff = float(np.sort(numbers)[rank(len(calibration)) - 1])
    return Rival(live or statistic, cutoff, budget, dropped)


def outliers(calibration: SupportTable, budget: int) -> list[int]:
    """The nodes whose histograms of support for the answer lie farthest from their neighbours'."""
    bins = calibration.answer_support.astype(int) * _HISTOGRAM_BINS // (UNIT + 1)
    histograms = np.stack([np.bincount(row, minlength=_HISTOGRAM_BINS) for row in bins])
    distances = np.linalg.norm(histograms[:, None] - histograms[None], axis=2)
    to_neighbours = np.sort(distances)[:, 1 : len(bins) - budget].sum(axis=1)
    return [int(node) for node in np.argsort(-to_neighbours, kind="stable")[:budget]]
