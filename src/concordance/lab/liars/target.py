"""What it costs liars to lift a candidate into the set, in one epoch.

The exact price is a minimum over 100 million groups, and a live liar can't afford that table. It
tries a few promising groups instead. Each gives a price that is certainly enough, so a liar that
pays the lowest of them always gets its candidate.
"""

from collections.abc import Collection
from typing import Protocol

import numpy as np
from numpy.typing import NDArray

from concordance.lab.liars.pricing import cost
from concordance.measure.support_table import Integers, Support
from concordance.merge.ramps import Ramp
from concordance.merge.scaling import UNIT
from concordance.merge.votes import Levels, votes

Floats = NDArray[np.float32]
Mask = NDArray[np.bool_]

_GROUPS_PER_ROUND = 512
_SEARCH_ROUNDS = 8
_GROUPS_KEPT = 48
_SUPPORT_THAT_MATTERS = UNIT // 16  # of a vote
_CELLS_AT_ONCE = 1 << 20


class Target(Protocol):
    """A merging rule as liars see it."""

    @property
    def ramp(self) -> Ramp:
        """The vote for each level."""

    @property
    def muted(self) -> Collection[int]:
        """The nodes whose scores the rule leaves out."""

    @property
    def limits_totals(self) -> bool:
        """Whether a node has only one unit to spend over all the candidates."""

    def price(self, levels: Levels, payers: Integers) -> Support:
        """What each of `payers` must give a candidate for it to be kept: (questions, candidates).

        The payers' rows name no candidate. A candidate that is kept anyway costs 0, and one that
        is out of reach costs more than a vote.
        """


class GroupTarget:
    """The product's rule, under which a candidate is kept if any large group vouches for it.

    The `missing` nodes cast whole votes, which lowers every price.
    """

    def __init__(
        self,
        answers: Levels,
        liars: Collection[int],
        *,
        budget: int,
        rank: int,
        ramp: Ramp,
        muted: Collection[int] = (),
        missing: Collection[int] = (),
    ) -> None:
        self.ramp = ramp
        self.limits_totals = True
        self.muted = frozenset(muted)
        self._rank = rank
        everyone = np.arange(len(answers))
        self._counted = ~np.isin(everyone, list(muted))
        self._missing, self._budget = list(missing), budget
        self._hard = self._hardest(self._votes(answers) * self._counted[:, None])
        is_liar = np.isin(everyone, list(liars))
        # Liars that calibrated well raise the cutoff, so some of the best groups leave them out.
        self._worth, with_liars = self._search(self._counted & ~is_liar)
        self._groups = np.concatenate([with_liars, self._search(self._counted)[1]])
        self._group_cutoffs = self._cutoffs(self._groups)

    def price(self, levels: Levels, payers: Integers) -> Support:
        """The lowest price among the groups tried, which is certainly enough."""
        questions, nodes, candidates = levels.shape
        columns = self._votes(levels.transpose(0, 2, 1).reshape(-1, nodes))
        columns[:, self._missing] = UNIT
        payers = np.setdiff1d(payers, self._missing)
        step = max(1, _CELLS_AT_ONCE // self._hard.shape[1])
        prices = np.full(len(columns), np.inf, np.float32)
        most = columns.sum(axis=1) + UNIT * len(payers)
        in_reach = np.flatnonzero(most >= self._group_cutoffs.min())
        for some in np.split(in_reach, range(step, len(in_reach), step)):
            prices[some] = cost(self._price_columns(columns[some], payers), self.ramp)
        return prices.reshape(questions, candidates)

    def _votes(self, levels: Levels) -> Floats:
        return votes(levels, self.ramp).astype(np.float32)

    def _price_columns(self, columns: Floats, payers: Integers) -> Floats:
        shortfall = self._group_cutoffs - columns @ self._groups.T
        prices: Floats = _share(shortfall, self._groups[:, payers].sum(axis=1)).min(axis=1)
        # A candidate with real support has a best group of its own, which keeps its supporters.
        strongest = np.delete(columns, self._missing, axis=1).max(axis=1)
        supported = np.flatnonzero((prices > 0) & (strongest > _SUPPORT_THAT_MATTERS))
        tailored = self._leave_out(self._worth - columns[supported])
        shortfall = self._cutoffs(tailored) - (columns[supported] * tailored).sum(axis=1)
        own_prices = _share(shortfall, tailored[:, payers].sum(axis=1))
        prices[supported] = np.minimum(prices[supported], own_prices)
        return prices

    def _hardest(self, answer_support: Floats) -> Floats:
        """Drops the easy questions. That can only raise a cutoff, so prices stay high enough."""
        weakest = np.sort(answer_support, axis=0)[: len(answer_support) - self._budget].sum(axis=0)
        difficulty = weakest + answer_support.sum(axis=0) / 2
        return answer_support[:, np.argsort(difficulty, kind="stable")[: 4 * self._rank + 32]]

    def _cutoffs(self, groups: Floats) -> Floats:
        return np.partition(groups @ self._hard, self._rank - 1, axis=1)[:, self._rank - 1]

    def _leave_out(self, worth: Floats) -> Floats:
        """For each row, the group without the nodes of most worth, as ones and zeros."""
        distinct = worth - np.arange(worth.shape[1]) / 1024  # so that ties go one way
        strongest_to_stay = np.sort(distinct, axis=1)[:, -self._budget - 1, None]
        return np.asarray(self._counted & (distinct <= strongest_to_stay), np.float32)

    def _search(self, may_leave: Mask) -> tuple[Floats, Floats]:
        """Returns how much leaving each node out lowers a cutoff, and the lowest groups found."""
        generator = np.random.default_rng(0)  # fixed, so that liars in separate processes agree
        shape = (_GROUPS_PER_ROUND, len(may_leave))
        barred = np.where(may_leave, 0, -np.inf).astype(np.float32)
        worth = np.zeros(len(may_leave), np.float32)
        found = np.empty((0, len(may_leave)), np.float32)
        for _ in range(_SEARCH_ROUNDS):
            noise = generator.normal(0, 0.7 * worth.std() + 1, shape).astype(np.float32)
            found = np.concatenate([found, self._leave_out(worth + noise + barred)])
            worth = self._fit(found[-3 * _GROUPS_PER_ROUND :]) * may_leave
        lowest = self._lowest(found)
        for _ in range(_SEARCH_ROUNDS):
            swapped = [_swaps(group, may_leave) for group in lowest[:3]]
            lowest = self._lowest(np.concatenate([lowest, *swapped]))
        return worth + barred, lowest

    def _fit(self, groups: Floats) -> Floats:
        """A ridge fit of cutoffs to membership, rounded so that its last bits decide nothing."""
        centred = (groups - groups.mean(axis=0)).astype(np.float64)
        normal = centred.T @ centred + np.eye(groups.shape[1])
        slopes = np.linalg.solve(normal, centred.T @ self._cutoffs(groups)).round()
        return slopes.astype(np.float32)

    def _lowest(self, groups: Floats) -> Floats:
        _, firsts = np.unique(np.packbits(groups > 0, axis=1), axis=0, return_index=True)
        distinct = groups[firsts]
        return distinct[np.argsort(self._cutoffs(distinct), kind="stable")[:_GROUPS_KEPT]]


def _swaps(group: Floats, may_leave: Mask) -> Floats:
    """Every group that differs from this one by one node leaving and one coming back."""
    leaving, returning = np.nonzero(np.outer(may_leave & (group > 0), may_leave & (group == 0)))
    swapped = np.tile(group, (len(leaving), 1))
    swapped[np.arange(len(leaving)), leaving] = 0
    swapped[np.arange(len(leaving)), returning] = 1
    return swapped


def _share(shortfall: Floats, payers: Floats) -> Floats:
    """Splits a shortfall among the payers in a group. With none, the price is out of reach."""
    return np.asarray(np.maximum(shortfall, 0) / np.maximum(payers, 1e-6), np.float32)
