"""The tables' sums, with a bound on what any node can claim.

With at most `budget` liars, the claim that ranks just after the `budget` largest is no more than
some honest node's. Most caps are set from that one.

Liars could also hide a condition, by claiming a great many patients of it who lack its findings.
That harms so few cases that teaching may not notice. So the `budget` largest rows of a condition
are scaled down, until they have no more of its weight than of the seats. What the condition borrows
counts toward the whole, so one that few hospitals know leans more on its look-alikes.
"""

from collections.abc import Iterator, Sequence
from itertools import repeat
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from concordance.shared_model.features import ALONE, Floats, Integers
from concordance.shared_model.synonyms import STRICT, Alike
from concordance.shared_model.table import Table
from concordance.shared_model.vocabulary import vocabulary_of

# The patients that a condition's family is worth to it. Counts that floors have cut say less.
_BORROWED_PER_FLOOR, _MOST_BORROWED = 12, 50
_LEAST_SHARE = 0.2  # of a condition's weight, which a smaller budget's rows may still have
_TYPICAL_RATE = 0.1  # of a finding in one wording
_UNSEEN_PER_FLOOR = 4  # patients that are added to each row, for its prevalence
_WORDINESS_CAP, _USERS_CAP = 1.3, 1
_KINDS = 5  # of feature, with numbers and sexes as the last


def share_shown(means: Floats, bars: Floats, floors: Floats | float) -> Floats:
    """The share of a Poisson count that is in cells which reach the bar. A floor of 1 has none."""
    others = (bars - 1).clip(1)
    # Wilson and Hilferty's cube root makes the count about normal.
    scores = (np.cbrt(means / others) - 1 + 1 / (9 * others)) * 3 * np.sqrt(others)
    normal = 0.5 + 0.5 * np.tanh(0.8 * scores + 0.036 * scores**3)
    return np.where(floors > 1, normal, 1).astype(np.float32)


def _by_kind(table: Table) -> tuple[Integers, Floats]:
    """For each cell, its kind times the conditions and its condition, and then its count."""
    kinds = np.where(table.features.words[:, 0] >= ALONE, _KINDS - 1, table.features.kinds)
    groups = (kinds.astype(np.int64) * len(table.counted)).take(table.rows) + table.conditions
    having = table.having.astype(np.float32)
    return groups, np.minimum(having, table.counted.astype(np.float32).take(table.conditions))


class Part(NamedTuple):
    """One node's cells. One comes again for each further wording that the node has."""

    cells: NDArray[np.int32]  # its row times the conditions, and its condition
    having: Floats

    def at(self, cells: np.ndarray, zeros: Floats) -> Floats:
        """Its sums in these. `zeros` has room for every cell, and is left as it was."""
        np.add.at(zeros, self.cells, self.having)
        found: Floats = zeros.take(cells)
        zeros[self.cells] = 0
        return found


class Pool:
    """Arrays are by node, by row of the vocabulary and by condition, in that order."""

    def __init__(self, tables: Sequence[Table], budget: int, alike: Alike = STRICT) -> None:
        self.budget = budget = min(budget, (len(tables) - 1) // 2)
        self.claimed = np.array([each.counted for each in tables], np.float32)
        floors = np.array([each.floor for each in tables], np.float32)
        self.floors = floors.clip(*np.sort(floors)[[budget, -budget - 1]])
        floor = float(np.median(self.floors))
        self.borrowed = min(_BORROWED_PER_FLOOR * floor, _MOST_BORROWED)
        self.prevalences = self._prevalences(tables, floor)
        self.counted = self._counted()
        shares = self._shares(tables)

        def having() -> Iterator[Floats]:
            """One table's at a time, since all of them may not fit in memory."""
            for table, its_shares in zip(tables, shares, strict=True):
                groups, counts = _by_kind(table)
                yield counts * its_shares.take(groups)

        self.vocabulary = vocabulary_of(tables, having, self.counted.sum(axis=0), budget, alike)
        self.shape = len(self.vocabulary.heads), self.counted.shape[1]
        rows = [self.vocabulary.rows_for(each) for each in tables]
        zeros = repeat(np.zeros(self.shape, np.float32).ravel())
        self.parts = list(map(self._part, tables, rows, having(), self.counted, zeros))
        self.usual, self.focus = self._usage(tables, rows)

    def sums(self, nodes: Integers) -> Floats:
        """Of these nodes' cells."""
        sums = np.zeros(self.shape, np.float32)
        for node in nodes:
            np.add.at(sums.ravel(), *self.parts[node])
        return sums

    def _capped(self, claims: Floats, times: float, slack: float) -> Floats:
        capped: Floats = claims.clip(max=times * np.sort(claims, axis=0)[-self.budget - 1] + slack)
        return capped

    def _prevalences(self, tables: Sequence[Table], floor: float) -> Floats:
        """Logarithms, as if each hospital had the median size, and each within the honest range.

        So a hospital has the same small say whatever it claims, and rare conditions differ little.
        """
        sizes = np.array([[each.everyone + 1] for each in tables], np.float32)
        patients = np.array([e.patients for e in tables], np.float32) * (np.median(sizes) / sizes)
        least, most = np.sort(patients, axis=0)[[self.budget, -self.budget - 1]]
        logs: Floats = np.log(patients.clip(least, most) + np.float32(_UNSEEN_PER_FLOOR * floor))
        return logs

    def _counted(self) -> Floats:
        """The weight of each row. What counts is its patients whose findings could have shown."""
        floors = self.floors[:, None]
        seen = share_shown(_TYPICAL_RATE * self.claimed, floors // 2 + 1, floors) * self.claimed
        falling, share = np.sort(seen, axis=0)[::-1], max(self.budget / len(seen), _LEAST_SHARE)
        # The highest cap at which the largest rows stay within their share, found by halving.
        low, high = np.zeros_like(seen[0]), np.log1p(falling[0])
        for _ in range(16):
            capped = falling.clip(max=np.expm1(middle := (low + high) / 2))
            fits = capped[: self.budget].sum(axis=0) <= share * (capped.sum(axis=0) + self.borrowed)
            low, high = np.where(fits, middle, low), np.where(fits, high, middle)
        counted: Floats = self.claimed * (np.expm1(high) / seen.clip(1e-9)).clip(max=1)
        return counted

    def _shares(self, tables: Sequence[Table]) -> Floats:
        """Each row shrinks to its cap, and further if its patients have too much to say.

        That is judged for each kind of feature, since a wordy condition seems less likely.
        """
        size = self.counted.shape[1]
        totals = np.array([np.bincount(*_by_kind(e), _KINDS * size) for e in tables], np.float32)
        totals, claimed = totals.reshape(-1, _KINDS, size), self.claimed.clip(1)[:, None]
        usual = totals.sum(axis=2) / self.claimed.sum(axis=1, keepdims=True).clip(1)
        usual, own = (np.sort(e, axis=0)[-self.budget - 1] for e in (usual, totals / claimed))
        wordiest = np.maximum(_WORDINESS_CAP * usual[:, None], own) * claimed
        shares: Floats = (
            self.counted[:, None] / claimed * (wordiest / totals.clip(1e-9)).clip(max=1)
        )
        return shares

    def _part(
        self, table: Table, rows: Integers, having: Floats, counted: Floats, zeros: Floats
    ) -> Part:
        """However many wordings it has, a cell has no more than its row's patients."""
        cells = (rows * self.shape[1]).astype(np.int32).take(table.rows) + table.conditions
        is_joined = (np.bincount(rows + 1)[rows + 1] > 1) & (rows >= 0)
        some = np.flatnonzero(is_joined.take(table.rows))
        sums = Part(cells[some], having[some]).at(cells[some], zeros)
        having[some] *= (counted[table.conditions[some]] / sums.clip(1e-9)).clip(max=1)
        return Part(cells[cells >= 0].astype(np.int32, copy=False), having[cells >= 0])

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
