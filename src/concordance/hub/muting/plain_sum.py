"""What a cap would cost the honest nodes alone, where liars have calibrated to make it look costly.

Sizes here come from a plain sum over one group. They are rougher than an `Estimate`'s, but so quick
that many groups can be tried, and a lie that is aimed just over the rule's cutoffs misses them.
"""

import numpy as np
from numpy.typing import NDArray

from concordance.hub.muting.evidence import Floats
from concordance.merge.votes import votes

_HARD = 6  # times the rank. Easier answers don't move a cutoff.
_WEAK = 0.5  # of the cutoff without the strongest nodes. Weaker candidates are not kept.


class PlainSum:
    """Mean set sizes under one cap. Both tables hold support, with a row for each node."""

    def __init__(
        self,
        answers: NDArray[np.uint16],
        candidates: NDArray[np.uint16],
        weights: Floats,
        cap: float,
        rank: int,
        budget: int,
    ) -> None:
        answers, candidates = votes(answers, cap), votes(candidates, cap)
        # Liars can move a total far, so the strongest nodes have no say in what is hard or weak.
        totals = np.sort(answers, axis=0)[: len(answers) - budget].sum(axis=0)
        order = np.argsort(totals, kind="stable")
        matters = candidates.sum(axis=0) >= _WEAK * totals[order[rank - 1]]
        self.hard = answers[:, order[: _HARD * rank]].astype(np.float32)
        self._candidates = candidates[:, matters].astype(np.float32)
        self._weights = weights[matters].astype(np.float32)
        # A mean of the totals about the rank has no cliff for liars to build, and less noise.
        self._ranks = slice(3 * rank // 4, 5 * rank // 4 + 1)

    def sizes(self, groups: NDArray[np.float32]) -> Floats:
        """For each row, which is a group as ones and zeros."""
        cutoffs = np.sort(groups @ self.hard)[:, self._ranks].mean(axis=1, keepdims=True)
        sizes: Floats = ((groups @ self._candidates >= cutoffs) @ self._weights).clip(1)
        return sizes


def least_cost(capped: PlainSum, uncapped: PlainSum, budget: int) -> float:
    """The least ratio of sizes that a search finds, over groups that leave out `budget` nodes.

    The honest nodes are such a group, so liars can raise this only by hiding from the search.
    """
    each = np.eye(len(capped.hard), dtype=np.float32)
    # Liars that back every answer mask each other, so some searches start without the strongest.
    strongest = np.argsort(-uncapped.hard.sum(axis=1))

    def search(head_start: int) -> float:
        groups = 1 - each[strongest[:head_start]].sum(axis=0, keepdims=True)
        for _ in range(budget - head_start):
            best = groups[np.argmin(capped.sizes(groups) / uncapped.sizes(groups))]
            groups = (best - each)[best > 0]
        return float(np.min(capped.sizes(groups) / uncapped.sizes(groups)))

    return min(map(search, {0, budget // 2, budget}))
