"""Estimates a rule's sets in milliseconds, where its table would take seconds.

The rule tries every group. The estimate tries those with the lowest cutoffs, and one more for each
candidate that keeps its supporters. It can miss a group with a low cutoff, and is then too small.
Nothing here decides a set, so floats are safe.
"""

import numpy as np
from numpy.typing import NDArray

from concordance.merge.votes import Votes

Floats = NDArray[np.floating]

_GROUPS = 256  # at most, drawn in each round of the search for low cutoffs


class Estimate:
    """The rule with groups that leave out `budget` nodes."""

    def __init__(self, answers: Votes, budget: int, rank: int) -> None:
        """`answers` is each node's vote for the calibration's answers."""
        self._budget, self._rank = min(budget, len(answers) - 1), rank
        votes = answers.astype(np.float32)
        weakest = np.sort(votes, axis=0)[: len(votes) - self._budget].sum(axis=0)
        self._hard = votes[:, np.argsort(2 * weakest + votes.sum(axis=0))[: 4 * rank + 32]]
        # How far each node's absence lowers a cutoff, fitted ever closer to the lowest groups.
        dice, groups = np.random.default_rng(0), np.empty((0, len(votes)), np.float32)
        self._worth: Floats = np.zeros(len(votes))
        count = min(_GROUPS, 7 * len(votes))
        for _ in range(3):
            noise = dice.normal(0, 0.7 * self._worth.std() + 1, (count, len(votes)))
            groups = np.concatenate([groups[-count:], self._without_best(self._worth + noise)])
            cutoffs, centred = self._cutoffs(groups), groups - groups.mean(axis=0)
            normal = centred.T @ centred + np.eye(len(votes))
            self._worth = np.linalg.solve(normal, centred.T @ cutoffs)
        self._lowest = groups[np.argsort(cutoffs)[: _GROUPS // 8]]
        self._lowest_cutoffs = self._cutoffs(self._lowest)
        self._offset = float(np.mean(cutoffs - groups @ self._worth))
        self._of_all = np.partition(votes.sum(axis=0), rank - 1)[rank - 1]

    def keeps(self, votes: Votes) -> NDArray[np.bool_]:
        """Which candidates are kept, from (nodes, candidates)."""
        lowest, totals = self._lowest_cutoffs, votes.sum(axis=0, dtype=np.int32)
        kept: NDArray[np.bool_] = totals >= self._of_all
        unsure = np.flatnonzero(~kept & (totals >= lowest[0]))
        heard = votes.T[unsure].astype(np.float32)
        # A candidate's own best group is taken to have its cutoff on the fitted plane.
        own = np.sort(heard - self._worth)[:, self._budget :].sum(axis=1) >= self._offset
        kept[unsure] = own | (heard @ self._lowest.T >= lowest).any(axis=1)
        return kept

    def _without_best(self, worth: Floats) -> Floats:
        """For each row, the group that lacks the nodes of most worth, as ones and zeros."""
        groups = np.ones(worth.shape, np.float32)
        np.put_along_axis(groups, np.argsort(-worth)[:, : self._budget], 0, axis=1)
        return groups

    def _cutoffs(self, groups: Floats) -> Floats:
        return np.partition(groups @ self._hard, self._rank - 1)[:, self._rank - 1]
