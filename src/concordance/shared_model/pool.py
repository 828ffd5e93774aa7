"""The tables' sums, with a bound on what any node can claim.

With at most `budget` liars, the claim that ranks just after the `budget` largest is no more than
some honest node's. Every cap is set from that one.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from concordance.shared_model.features import Floats, Integers
from concordance.shared_model.table import Table
from concordance.shared_model.vocabulary import vocabulary_of

_ROW_CAP, _ROW_SLACK = 2, 20  # a row counts for at most so many times that claim, and patients
_PATIENTS_CAP, _PATIENTS_SLACK = 2, 10
_WORDINESS_CAP, _USERS_CAP = 2, 3


class Part(NamedTuple):
    """One node's cells, each once, rising."""

    cells: Integers  # its row times the conditions, and its condition
    having: Floats


class Pool:
    """Arrays are by node, by row of the vocabulary and by condition, in that order."""

    def __init__(self, tables: Sequence[Table], budget: int) -> None:
        self.budget = budget = min(budget, (len(tables) - 1) // 2)
        self.claimed = np.array([each.counted for each in tables], np.float32)
        self.counted = self._capped(self.claimed, _ROW_CAP, _ROW_SLACK)
        patients = np.array([each.patients for each in tables], np.float32)
        self.patients = self._capped(patients, _PATIENTS_CAP, _PATIENTS_SLACK)
        self.floors = self._capped(np.array([each.floor for each in tables], np.float32), 1, 0)
        having = self._having(tables)
        self.vocabulary = vocabulary_of(tables, having, budget)
        self.shape = len(self.vocabulary.heads), self.counted.shape[1]
        rows = [self.vocabulary.rows_for(each) for each in tables]
        self.parts = list(map(self._part, tables, rows, having, self.counted))
        self.usual, self.focus = self._usage(tables, rows)

    def sums(self, nodes: Integers) -> Floats:
        """Of these nodes' cells."""
        sums = np.zeros(self.shape, np.float32)
        for node in nodes:
            sums.ravel()[self.parts[node].cells] += self.parts[node].having
        return sums

    def _capped(self, claims: Floats, times: float, slack: float) -> Floats:
        capped: Floats = claims.clip(max=times * np.sort(claims, axis=0)[-self.budget - 1] + slack)
        return capped

    def _having(self, tables: Sequence[Table]) -> list[Floats]:
        """Each row shrinks to its cap, and further if its patients have far too much to say."""
        size = self.counted.shape[1]
        having = [np.minimum(e.having, e.counted[e.conditions]).astype(np.float32) for e in tables]
        totals = [np.bincount(e.conditions, h, size) for e, h in zip(tables, having, strict=True)]
        wordiness = np.array(totals, np.float32) / self.claimed.clip(1)
        wordiest = _WORDINESS_CAP * np.sort(wordiness.max(axis=1))[-self.budget - 1]
        shares = self.counted / self.claimed.clip(1) * (wordiest / wordiness.clip(1e-9)).clip(max=1)
        return [
            each * its_shares[table.conditions]
            for table, each, its_shares in zip(tables, having, shares, strict=True)
        ]

    def _part(self, table: Table, rows: Integers, having: Floats, counted: Floats) -> Part:
        kept = rows[table.rows] >= 0
        cells = (rows[table.rows] * self.shape[1] + table.conditions)[kept]
        cells, at = np.unique(cells, return_inverse=True)
        sums = np.bincount(at, having[kept]).astype(np.float32)
        return Part(cells, np.minimum(sums, counted[cells % self.shape[1]]))

    def _usage(self, tables: Sequence[Table], rows: list[Integers]) -> tuple[Floats, Floats]:
        """For each row, the share of cases that have it, and of those that share their wording."""
        usual, squares = np.zeros((2, len(tables), self.shape[0]), np.float32)
        for node, (table, its_rows) in enumerate(zip(tables, rows, strict=True)):
            kept = its_rows >= 0
            shares = (table.users[kept] / max(table.everyone, 1)).clip(max=1)
            usual[node] = np.bincount(its_rows[kept], shares, self.shape[0])
            squares[node] = np.bincount(its_rows[kept], shares * shares, self.shape[0])
        sizes = self._capped(np.array([each.everyone + 1 for each in tables], np.float32), 1, 0)
        focus = np.median(np.where(usual > 0, squares / (usual * usual).clip(1e-30), 1), axis=0)
        mean = sizes @ self._capped(usual.clip(max=1), _USERS_CAP, 0) / sizes.sum()
        return mean, focus.astype(np.float32)
