"""Searches for the few tables without which the hardest answers would get least from a model."""

import numpy as np

from concordance.shared_model.evidence import TERMS, Asked, stray_of
from concordance.shared_model.features import Floats, Integers
from concordance.shared_model.pool import Pool
from concordance.shared_model.rates import Rates
from concordance.shared_model.teaching import Weights

_F = np.float32
_ROUNDS = 3
_HARDEST_SHARE = 0.1


class Backing:
    """The cells that speak for each case's answer, and each table's share of them."""

    def __init__(
        self, pool: Pool, rates: Rates, weights: Weights, asked: Asked, answers: Integers
    ) -> None:
        chosen = [
            (asked.uses[term.channel], weight)
            for term, weight in zip(TERMS, weights.terms, strict=True)
            if term.matrix == "own"
        ]
        self._count = len(answers)
        self._cases = np.concatenate([uses.questions for uses, _ in chosen])
        self._times = np.concatenate([uses.shares * weight for uses, weight in chosen])
        self._times *= weights.gains(asked.affirmed)[self._cases]
        rows, places = np.concatenate([uses.rows for uses, _ in chosen]), answers[self._cases]
        self._own = rates.own[rows, places]
        exposure = rates.worth((rows, places)) / self._own
        self._stray = stray_of(rates)[rows, 0]
        cells, zeros = rows * pool.shape[1] + places, np.zeros(rates.own.size, _F)
        self._having = np.array([e.at(cells, zeros) for e in pool.parts]) / (self._own * exposure)
        seen = (1 - pool.borrowed / exposure).clip(0) / rates.counted[places].clip(1e-9)
        self._exposed = pool.counted[:, places] * seen

    def lost(self, groups: Floats) -> Floats:
        """By group and case, about what the answer's log odds lose without that group's tables."""
        having, exposed = (1 - groups @ each for each in (self._having, self._exposed))
        rates = self._own * having.clip(0) / exposed.clip(1e-6)
        return self._by_case(np.log((self._own + self._stray) / (rates + self._stray)))

    def credits(self) -> Floats:
        """By table and case. Unlike `lost`, this shows tables that repeat each other."""
        return self._by_case((self._having - self._exposed) * self._own / (self._own + self._stray))

    def _by_case(self, logs: Floats) -> Floats:
        return np.array([np.bincount(self._cases, e * self._times, self._count) for e in logs], _F)


def hardest(logs: Floats) -> Floats:
    """The mean of the least of the answers' log chances, along the last axis."""
    found: Floats = np.sort(logs)[..., : _most(logs)].mean(axis=-1)
    return found


def leaned_on(backing: Backing, logs: Floats, answers: Integers, count: int) -> Integers:
    """Starts from each table's own cases, and goes back and forth between cases and tables."""
    is_right = np.arange(logs.shape[1]) == answers[:, None]
    odds = logs[is_right] - np.logaddexp.reduce(np.where(is_right, -1e4, logs), axis=1)
    credits, found = backing.credits(), list[tuple[float, np.ndarray]]()
    cases = np.argsort(-credits)[:, : _most(odds)]
    for _ in range(_ROUNDS):
        ranks = np.argsort(np.argsort(-credits[:, cases].sum(axis=-1).T))
        groups = np.unique(ranks < count, axis=0)
        left = -np.logaddexp(0, backing.lost(groups.astype(_F)) - odds)
        cases = np.argsort(left)[:, : _most(odds)]
        found += zip(hardest(left), groups, strict=True)
    return np.flatnonzero(min(found, key=lambda each: each[0])[1])


def _most(logs: Floats) -> int:
    return max(int(_HARDEST_SHARE * logs.shape[-1]), 1)
