"""Puts the tables in the same terms: without the agreed fillers, and with synonyms joined."""

from collections.abc import Callable, Iterable, Sequence
from typing import NamedTuple

import numpy as np

from concordance.shared_model.features import (
    ALONE,
    IS_DENIED,
    IS_WORD,
    MOST_WORDS,
    Features,
    Floats,
    Integers,
    Keys,
    falling,
    rows_in,
)
from concordance.shared_model.synonyms import Alike, is_said_phrase, meanings_of
from concordance.shared_model.table import Table, largest

MOST_RATES = 40_000_000  # features times conditions, which bounds the memory of a build
_FREE_RATES = 8_000_000  # which a build has whatever the tables are
_TIMES_HONEST = 2
_MOST_WORDINGS = 300_000
_MOST_CONDITIONS = 1_500  # that show synonyms. The rest have few cells.
_FIRST_PLACES = 100


class Vocabulary(NamedTuple):
    """A *wording* is a feature as some hospital has it. Those that mean the same share a row."""

    fillers: tuple[int, ...]
    wordings: Features
    keys: Keys  # of those
    rows: Integers  # for each wording, or -1 if no cell has its meaning
    heads: Integers  # for each row, one of its wordings

    def rows_of(self, keys: Keys) -> Integers:
        """Each feature's row, or -1."""
        return np.append(self.rows, -1)[rows_in(self.keys, keys)]

    def rows_for(self, table: Table) -> Integers:
        """The row of each of the table's features, or -1."""
        return self.rows_of(_without(table.features, self.fillers).keys)

    @property
    def kinds(self) -> np.ndarray:
        """Each row's."""
        return self.wordings.kinds[self.heads]

    @property
    def is_alone(self) -> np.ndarray:
        """Whether each row is a number or a sex."""
        return np.asarray(self.wordings.words[self.heads, 0] >= ALONE)

    @property
    def denials(self) -> Integers:
        """For each row, that of its denial, or -1."""
        said = np.flatnonzero((self.wordings.kinds & IS_DENIED == 0) & (self.rows >= 0))
        denials = np.full(len(self.heads), -1)
        np.maximum.at(
            denials, self.rows[said], self.rows_of(self.keys[said] | np.uint64(IS_DENIED))
        )
        return denials


def vocabulary_of(
    tables: Sequence[Table],
    having: Callable[[], Iterable[Floats]],
    patients: Floats,
    budget: int,
    alike: Alike,
) -> Vocabulary:
    """`having` gives each table's cells, and `patients` each condition's, once they are capped."""
    fillers = _agreed_fillers(tables, budget)
    stated = [_without(each.features, fillers).keys for each in tables]
    wordings, priorities = _ranked(tables, fillers, stated, having())
    keys, size = wordings.keys, len(tables[0].counted)

    rows = [rows_in(keys, each) for each in stated]
    held = [
        np.unique(each[(np.bincount(table.rows, minlength=len(each)) > 0) & (each >= 0)])
        for each, table in zip(rows, tables, strict=True)
    ]
    counted = _best(
        priorities * _holders(held, len(keys)).clip(max=1), _room(held, budget, size, 3)
    )
    said = counted[is_said_phrase(wordings.some(counted))]
    known = largest(patients, _MOST_CONDITIONS)
    places, columns = _numbered(said, len(keys) + 1), _numbered(known, size)
    halves = np.zeros((len(said), 2, len(known)), np.float32)
    for node, (table, its_rows, counts) in enumerate(zip(tables, rows, having(), strict=True)):
        row, column = places[its_rows].take(table.rows), columns.take(table.conditions)
        cells, is_in = (2 * row + node % 2) * len(known) + column, (row >= 0) & (column >= 0)
        np.add.at(halves.ravel(), cells[is_in], counts[is_in])

    meant = meanings_of(wordings, said, halves, alike)
    _, heads, meanings = np.unique(meant, return_index=True, return_inverse=True)
    worth = np.bincount(meanings[counted], priorities[counted], len(heads))
    kept = _best(worth, _room([np.unique(meanings[each]) for each in held], budget, size, 1))
    return Vocabulary(fillers, wordings, keys, _numbered(kept, len(heads))[meanings], heads[kept])


def _numbered(kept: Integers, count: int) -> Integers:
    """The place among the `kept` of each of so many, or -1."""
    numbers = np.full(count, -1)
    numbers[kept] = np.arange(len(kept))
    return numbers


def _holders(held: Sequence[Integers], count: int = 0) -> Integers:
    return np.bincount(np.concatenate(held), minlength=count)


def _room(held: Sequence[Integers], budget: int, conditions: int, times: int) -> int:
    """How many rows to keep, given those in which each table has cells.

    A build's time and memory go with its rows, so liars must not set their number. A row's holders
    share the credit for it, and all but the `budget` largest credits are at most the honest rows.
    """
    shares = 1 / _holders(held).clip(1)
    honest = sum(sorted((shares[each].sum() for each in held), reverse=True)[budget:])
    rates = max(_TIMES_HONEST * honest * conditions, times * _FREE_RATES)
    return int(min(rates, times * MOST_RATES) // conditions)


def _agreed_fillers(tables: Sequence[Table], budget: int) -> tuple[int, ...]:
    words, votes = np.unique(np.concatenate([e.fillers for e in tables]), return_counts=True)
    return tuple(words[votes > min(2 * budget, len(tables) // 2)].tolist())


def _without(features: Features, fillers: tuple[int, ...]) -> Features:
    words = features.words * (
        rows_in(np.array(fillers, np.uint64), features.words.astype(np.uint64)) < 0
    )
    return features._replace(words=falling(words))


def _ranked(
    tables: Sequence[Table], fillers: tuple[int, ...], stated: list[Keys], having: Iterable[Floats]
) -> tuple[Features, np.ndarray]:
    """Each table has an equal say in what is kept, so no liar can crowd out the others' words."""
    says = []
    for table, counts in zip(tables, having, strict=True):
        order = np.lexsort((-table.users, -np.bincount(table.rows, counts, len(table.users))))
        says.append(1 / (_FIRST_PLACES + order.argsort()))
    keys = np.unique(np.concatenate([np.unique(each) for each in stated]))
    priorities = np.zeros(len(keys))
    for each, its_says in zip(stated, says, strict=True):
        np.add.at(priorities, keys.searchsorted(each), its_says)
    priorities[keys <= IS_DENIED | IS_WORD] = 0  # they had only fillers
    kept = _best(priorities, _MOST_WORDINGS)
    wordings = Features(np.empty(len(kept), np.uint8), np.empty((len(kept), MOST_WORDS), np.uint32))
    for table, each in zip(tables, stated, strict=True):
        rows = rows_in(keys[kept], each)
        found = _without(table.features.some(rows >= 0), fillers)
        wordings.kinds[rows[rows >= 0]], wordings.words[rows[rows >= 0]] = found
    return wordings, priorities[kept]


def _best(values: np.ndarray, count: int) -> Integers:
    """The places of the largest that are over 0, rising."""
    best = np.argsort(-values, kind="stable")[:count]
    return np.sort(best[values[best] > 0])
