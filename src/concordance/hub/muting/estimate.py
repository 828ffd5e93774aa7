"""Estimates the sets of any muting in milliseconds, where its table would take seconds.

The rule tries every group. The estimate tries those with the lowest cutoffs, and one more for each
candidate that keeps its supporters. Nothing here decides a set, so floats are safe.
"""

import numpy as np
from numpy.typing import NDArray

from concordance.hub.muting.evidence import Floats, Sample

Nodes = frozenset[int]

_GROUPS = 256  # drawn in each round of the search for low cutoffs
_NEAR = 0.15  # of a cutoff. A flood aims at the cutoff itself, which an estimate may just miss.


class Estimate:
    """The rule with some nodes muted, and with groups that leave out `depth` of the others."""

    def __init__(self, answers: NDArray[np.uint16], muted: Nodes, depth: int, rank: int) -> None:
        """`answers` is each member's votes for the calibration's answers."""
        self._depth, self._rank = depth, rank
        self._heard = np.delete(np.arange(len(answers)), list(muted))
        support = answers[self._heard].astype(np.float32)
        weakest = np.sort(support, axis=0)[: len(support) - depth].sum(axis=0)
        self._hard = support[:, np.argsort(2 * weakest + support.sum(axis=0))[: 4 * rank + 32]]
        # How far each node's absence lowers a cutoff, fitted ever closer to the lowest groups.
        dice, groups = np.random.default_rng(0), np.empty((0, len(support)), np.float32)
        self._worth: Floats = np.zeros(len(support))
        for _ in range(3):
            noise = dice.normal(0, 0.7 * self._worth.std() + 1, (_GROUPS, len(support)))
            groups = np.concatenate([groups[-_GROUPS:], self._without_best(self._worth + noise)])
            cutoffs, centred = self._cutoffs(groups), groups - groups.mean(axis=0)
            normal = centred.T @ centred + np.eye(len(support))
            self._worth = np.linalg.solve(normal, centred.T @ cutoffs)
        self._lowest = groups[np.argsort(cutoffs)[: _GROUPS // 8]]
        self._offset = float(np.mean(cutoffs - groups @ self._worth))

    def keeps(self, votes: NDArray[np.uint16]) -> NDArray[np.bool_]:
        """Which candidates are kept, from (candidates, members). It is quick and has no margin."""
        lowest, heard = self._cutoffs(self._lowest), votes[:, self._heard].astype(np.float32)
        kept: NDArray[np.bool_] = heard.sum(axis=1) >= lowest[0]
        # A candidate's own best group is taken to have its cutoff on the fitted plane.
        own = np.sort(heard[kept] - self._worth)[:, self._depth :].sum(axis=1) >= self._offset
        kept[kept] = own | (heard[kept] @ self._lowest.T >= lowest).any(axis=1)
        return kept

    def sizes(self, sample: Sample) -> Floats:
        """The estimated size of each sampled question's set, which is at least 1."""
        if not self._cutoffs(self._lowest[:1]):
            return sample.choices
        kept = ((self._reach(sample) - 1) / _NEAR + 1).clip(0, 1)
        # An empty set is no better than one answer, and must not count as a saving.
        return np.bincount(sample.question, kept, len(sample.seen)).clip(1)

    def suspicion(self, sample: Sample) -> Floats:
        """Signs of lifting candidates just over their cutoffs, as (signs, members).

        A node supports such candidates more than other nodes do, or more than it supports weaker
        candidates. Liars can hide from any one sign. Each is in robust standard deviations above
        the median node that is not muted, and counts for less the more often a node is silent.
        """
        reach, support = self._reach(sample), sample.support
        weights = sample.weights[sample.question]
        # Liars can calibrate so that few groups have a low cutoff, and the estimate misses those.
        reach = np.where(sample.is_served, reach.clip(1), reach)
        replied = sample.replied[sample.question]

        def mean(values: Floats, level: float) -> Floats:
            """For each member, over the candidates of about this reach that it scored."""
            counted = weights * (abs(reach - level) < _NEAR)
            means: Floats = (counted @ values) / (counted @ replied).clip(1e-9)
            return means

        shares = support / support[:, self._heard].sum(axis=1, keepdims=True).clip(1)
        # Roots show liars that each give a little to many candidates, or unusually many nothing.
        roots = np.sqrt(shares)
        signs = np.array(
            [
                *(mean(each, 1) for each in (shares, roots, -roots)),
                *(mean(each, 1) - mean(each, 0.5) for each in (shares, roots)),
            ]
        )
        signs -= np.median(signs[:, self._heard], axis=1, keepdims=True)
        spread = 1.48 * np.median(abs(signs[:, self._heard]), axis=1, keepdims=True)
        scores: Floats = signs / (spread + 1e-9) * sample.replied.mean(axis=0)
        return scores

    def _reach(self, sample: Sample) -> Floats:
        """Each candidate's support in its best group, as a share of that group's cutoff."""
        support = sample.support[:, self._heard]
        reach: Floats = (support @ self._lowest.T / self._cutoffs(self._lowest).clip(1)).max(axis=1)
        most = support.sum(axis=1) / self._cutoffs(self._lowest[:1]).clip(1)
        unsure = np.flatnonzero((most > 1 - _NEAR) & (reach < 1 + _NEAR))
        own = self._without_best(self._worth - support[unsure])
        own_reach = (support[unsure] * own).sum(axis=1) / self._cutoffs(own).clip(1)
        reach[unsure] = np.maximum(reach[unsure], own_reach)
        return reach

    def _without_best(self, worth: Floats) -> Floats:
        """For each row, the group that lacks the nodes of most worth, as ones and zeros."""
        groups = np.ones(worth.shape, np.float32)
        np.put_along_axis(groups, np.argsort(-worth)[:, : self._depth], 0, axis=1)
        return groups

    def _cutoffs(self, groups: Floats) -> Floats:
        return np.partition(groups @ self._hard, self._rank - 1)[:, self._rank - 1]


def ranked(suspicion: Floats, muted: Nodes) -> list[list[int]]:
    """For each sign, the unmuted nodes with the most suspect first. The clearest sign is first."""
    signs = suspicion[np.argsort(-suspicion.clip(0).sum(axis=1))]
    return [[n for n in order if n not in muted] for order in np.argsort(-signs).tolist()]
