"""The table of every group's cutoff, for the exact rule. The kernel fills and searches it."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from concordance.merge import _kernel
from concordance.merge.slopes import common_divisor, cutoff, fit_slopes, sample_drops
from concordance.merge.workers import BuildThreads

CUTOFFS_PER_TASK = 1 << 20
# In percent of the fitted slope. A bound is tightest where its slope resembles the live votes.
_SLOPES = (0, 30, 60, 100)
# A cutoff past this percentage of the median question's total is *crowded*: the budget could take
# most questions down to it. Filling such a table in the usual way takes minutes.
_CROWDED = 60


class Table:
    """`values` has an entry for each set of nodes left out, with the nodes taken in `order`.

    `saved` is those two from an earlier build.
    """

    def __init__(
        self,
        votes: NDArray[np.uint16],
        budget: int,
        rank: int,
        entries: int,
        workers: BuildThreads,
        saved: tuple[NDArray[np.intp], NDArray[np.int16]] | None,
    ) -> None:
        totals, drops = votes.sum(axis=0, dtype=np.int32), sample_drops(votes, budget, rank)
        base, middle = int(cutoff(totals, rank)), len(totals) // 2 + 1
        usual, order = np.zeros(len(votes), np.int32), by_weight(drops)
        if 100 * base > _CROWDED * int(cutoff(totals, middle)):
            usual = cutoff(votes.astype(np.int32), middle)
            order = by_weight(votes.T - usual)
        self.order, self.values = order, values = saved or (order, np.empty(entries, np.int16))
        slopes = fit_slopes(drops[:, order], _SLOPES)
        self._layout = order.astype(np.int32).tobytes(), budget, base, slopes.tobytes(), values
        self._tree = _kernel.tree(*self._layout)
        if not saved:
            self._fill(votes[order], usual[order], rank, workers)
        self.smallest = _kernel.summarise(self._tree)

    def __getstate__(self) -> dict[str, Any]:
        return vars(self) | {"_tree": None}

    def __setstate__(self, state: dict[str, Any]) -> None:
        vars(self).update(state)
        self._tree = _kernel.tree(*self._layout)
        _kernel.summarise(self._tree)

    def keep(self, votes: NDArray[np.uint16], is_left_out: NDArray[np.bool_]) -> NDArray[np.bool_]:
        """Whether some group reaches its cutoff, for each candidate."""
        kept = np.empty(votes.shape[1], np.bool_)
        _kernel.keep(self._tree, votes, is_left_out.tobytes(), kept)
        return kept

    def shortfalls(self, votes: NDArray[np.uint16]) -> NDArray[np.int32]:
        """What the group nearest to its cutoff lacks, for each candidate."""
        found = np.empty(votes.shape[1], np.int32)
        _kernel.shortfalls(self._tree, votes, bytes(len(votes)), found)
        return found

    def _fill(
        self, votes: NDArray[np.uint16], usual: NDArray[np.int32], rank: int, workers: BuildThreads
    ) -> None:
        scale = common_divisor(votes, usual)
        support = np.ascontiguousarray(votes // np.uint16(scale))
        questions = _kernel.questions(self._tree, support, rank, scale, (usual // scale).tobytes())

        def fill_from(first: int) -> None:
            _kernel.fill(questions, first, first + CUTOFFS_PER_TASK)

        list(workers.map(fill_from, range(0, len(self.values), CUTOFFS_PER_TASK)))


def by_weight(effects: NDArray[np.int32]) -> NDArray[np.intp]:
    """The nodes, which are columns, from the least sum of squares to the most.

    The walk and the search settle the last nodes first. Those should be the ones that move cutoffs
    most, or most unevenly, so that what is left is close to a plane.
    """
    return np.argsort((effects * effects).sum(axis=0, dtype=np.int64), kind="stable")
