"""Counts the patients of each name who have each feature. A fit learns nothing else from its cases.

So whatever a model shows of a patient's diagnosis, these counts show. journal/privacy.md has the
attacks behind each rule. A floor of 1 turns them off.
"""

import zlib
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from concordance.node.search.arithmetic import Floats, Integers, Lots, log, log_chance_of
from concordance.node.search.cases import Cases, count_patients
from concordance.node.search.index import Features, Index
from concordance.node.search.privacy import IMAGINED_PATIENTS, LEAST_LIFT, coarse
from concordance.node.search.survey import Survey
from concordance.node.search.wording import Counter, rows_in

_SMALL_COUNT = 8  # times the floor
_LEFT_OUT = 0.25  # of a group's patients
_SURVEYED_TERMS = 30_000_000
_TELLING = 1.1  # times the logarithm of the notes: a surprise that chance hardly ever gives
_MARKED = 2  # times the usual share
_LEAST_BACKGROUND = 0.15  # likewise
_COINCIDENCE = 0.01  # at most, the chance that one patient's stray feature makes a small cell
_LARGE_CELL = 3  # times the floor: one patient is lost in the rounding of such a count
_COMMON = 1.5  # likewise: where chance gives so many, one more says little and none says much


class Bar(NamedTuple):
    """How many of a group's patients must have a feature for it to get a cell.

    It rises with the number that chance would give, so a coincidence makes no cell.
    """

    least: int
    rises_at: Floats  # each expected number past which it is one higher
    until: float  # from this expected number on, it is the least again

    @classmethod
    def flat(cls, floor: int) -> "Bar":
        """More than half of the floor, whatever is expected."""
        return cls(floor // 2 + 1, np.zeros(0), 0)

    @classmethod
    def beyond_chance(cls, floor: int) -> "Bar":
        """Enough that, with any one of them left out, chance would seldom give the rest."""
        least, trials = floor // 2 + 1, 1000 * floor
        means = np.cumprod(np.full(400, 1.05)) / 10_000
        means = means[means < _LARGE_CELL * floor]
        rises_at = [
            means[log_chance_of(np.array(count - 1), trials, means / trials) < log(_COINCIDENCE)]
            for count in range(least, _LARGE_CELL * floor)
        ]
        lifted = np.array([each.max(initial=0) for each in rises_at])
        return cls(least, lifted / LEAST_LIFT, _COMMON * floor)

    def given(self, expected: Floats) -> Integers:
        """The bar for each of these numbers that chance would give."""
        return self.least + self.rises_at.searchsorted(expected) * (expected < self.until)


class Cells(NamedTuple):
    """A *cell* is a group and a feature that enough of its patients have. Counts are rounded."""

    vocabulary: Features  # rising. Each marks out some name.
    usual: Floats  # for each of those, the share of all notes that have it
    rows: Integers  # for each cell, its feature's place in the vocabulary, rising
    groups: Integers
    having: Floats
    patients: Floats  # for each group, or 0 if it has too few
    counted: float  # about what share of those were asked for their features
    bar: Bar  # a feature that fewer of them have has no cell
    by_chance: Floats  # for each of the vocabulary, the rate that sets its bar

    @property
    def are_marked(self) -> NDArray[np.bool_]:
        """Whether each cell's group has its feature far more often than is usual."""
        expected = self.usual[self.rows] * self.counted * self.patients[self.groups]
        return self.having > _MARKED * expected

    def background(self) -> Floats:
        """About how often each feature turns up in the groups that it doesn't mark out."""
        counted, marked = self.counted * self.patients, self.are_marked
        having, among = (
            np.bincount(self.rows[marked], each[marked], len(self.usual))
            for each in (self.having, counted[self.groups])
        )
        rates = (self.usual * counted.sum() - having) / (counted.sum() - among + 1)
        clipped: Floats = np.clip(rates, _LEAST_BACKGROUND * self.usual, self.usual)
        return clipped


class CellChooser:
    """What is usual comes from the whole hospital, so that no catalogue can change it."""

    def __init__(self, index: Index, lexicon: bytes, floor: int, seed: int) -> None:
        self._lexicon, self._floor, self._seed = lexicon, floor, seed
        self._bar = (Bar.beyond_chance if floor > 1 and index.tests_cells else Bar.flat)(floor)
        survey = Survey(index, _SURVEYED_TERMS)
        self._common, self._notes = survey.passages(lexicon, floor)
        self._surveyed = len(survey.segments) + IMAGINED_PATIENTS
        index.page_out()

    def choose(self, cases: Cases) -> Cells:
        """With a group for each of the cases' names."""
        floor, least = self._floor, self._bar.least
        patients = count_patients(cases.names, cases.patients, len(cases.owners))
        order = np.argsort(cases.names, kind="stable")
        groups = np.split(order, cases.names[order].searchsorted(np.arange(1, len(patients))))
        counter = Counter(cases.texts, cases.patients, self._lexicon)
        counted = [group[self._is_counted(cases.patients[group])] for group in groups]
        asked = np.array([max(len(np.unique(cases.patients[each])), 1) for each in counted])
        tallies = [counter.count(each, least) for each in counted]
        features, having = map(np.concatenate, zip(*tallies, strict=True))
        names = np.arange(len(tallies)).repeat([len(each) for each, _ in tallies])

        notes = self._notes_with(features)
        expected = np.maximum(notes, having) / self._surveyed * asked[names]
        is_lifted = ((notes > 0) | (having >= floor)) & (having >= LEAST_LIFT * expected)
        # A job or a drug is common in some groups by chance, but far beyond chance in none.
        surprise = having * log(having / expected) - having + expected
        vocabulary = np.unique(features[is_lifted & (surprise > _TELLING * log(self._surveyed))])
        rows = rows_in(vocabulary, features)
        usual = self._rounded(self._notes_with(vocabulary)) / self._surveyed
        # As if each group had its rounded size, or its many counts would show the true one.
        sizes, share = self._rounded(patients) * (patients >= floor), 1 - _LEFT_OUT * (floor > 1)
        kept = np.flatnonzero(rows < len(vocabulary))
        kept = kept[np.argsort(rows[kept], kind="stable")]
        rows, names, having = rows[kept], names[kept], having[kept]
        rounded = self._rounded(having * (share * sizes / asked)[names])
        every = Cells(vocabulary, usual, rows, names, rounded, sizes, share, self._bar, usual)
        by_chance = every.background()
        kept = np.flatnonzero(having >= self._bar.given(by_chance[rows] * share * sizes[names]))
        return every._replace(
            rows=rows[kept], groups=names[kept], having=rounded[kept], by_chance=by_chance
        )

    def _notes_with(self, features: Features) -> Integers:
        notes: Integers = np.append(self._notes, 0)[rows_in(self._common, features)]
        return notes

    def _is_counted(self, patients: Integers) -> NDArray[np.bool_]:
        """A group leaves out a few patients, by lots that change with any one of them.

        So two snapshots, or two groups one patient apart, differ in more than that patient.
        """
        distinct, rows = np.unique(patients, return_inverse=True)
        if self._floor == 1 or len(distinct) < self._floor:
            return np.full(len(patients), len(distinct) >= self._floor)
        lots = Lots(zlib.crc32(distinct.tobytes(), self._seed))
        return (lots.draw(len(distinct)) >= _LEFT_OUT)[rows]

    def _rounded(self, counts: Integers | Floats) -> Floats:
        """A typical count among those that `coarse` makes alike. Large ones have finer steps."""
        if self._floor == 1:
            return np.maximum(counts, 0.5)
        least = coarse(counts, self._floor)
        small = least * np.where(counts < self._floor, 0.7, 1.3)
        large = (np.floor(4 * counts / least) + 0.5) * least / 4
        return np.where(counts < _SMALL_COUNT * self._floor, small, large)
