"""Counts the patients of each name who have each feature. A fit learns nothing else from its cases.

So whatever a model shows of a patient's diagnosis, these counts show. journal/privacy.md has the
attacks behind each rule. A floor of 1 turns them off.
"""

import zlib
from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from concordance.node.search.arithmetic import Floats, Integers, Lots, log, log_chance_of, ranges
from concordance.node.search.cases import Cases, count_patients
from concordance.node.search.index import Features, Index
from concordance.node.search.privacy import IMAGINED_PATIENTS, LEAST_LIFT, coarse
from concordance.node.search.survey import Survey
from concordance.node.search.traits import Trait, features_of_traits, measure_traits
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
    def beyond_chance(cls, floor: int, chance: float = _COINCIDENCE) -> "Bar":
        """Enough that, with any one of them left out, chance would seldom give the rest."""
        least, trials = floor // 2 + 1, 1000 * floor
        means = np.cumprod(np.full(400, 1.05)) / 10_000
        means = means[means < _LARGE_CELL * floor]
        rises_at = [
            means[log_chance_of(np.array(count - 1), trials, means / trials) < log(chance)]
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
    traits: Sequence[Trait] = ()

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


class Usual(NamedTuple):
    """It comes from the whole hospital, so that no catalogue can change it."""

    features: Features  # rising. Each passes the floor.
    notes: Integers  # that have each
    surveyed: int  # the notes that those are out of

    def notes_with(self, features: Features) -> Integers:
        """0 for a feature that is under the floor."""
        notes: Integers = np.append(self.notes, 0)[rows_in(self.features, features)]
        return notes


def choose_cells(index: Index, cases: Cases, lexicon: bytes, floor: int, seed: int) -> Cells:
    """Of the features of wording.py, for a fit."""
    bar = (Bar.beyond_chance if floor > 1 and index.tests_cells else Bar.flat)(floor)
    survey = Survey(index, _SURVEYED_TERMS)
    usual = Usual(*survey.passages(lexicon, floor), len(survey.segments) + IMAGINED_PATIENTS)
    index.page_out()
    counter = Counter(cases.texts, cases.patients, lexicon)
    chooser = CellChooser(usual, bar, floor, seed)
    if not index.tests_cells:
        return chooser.choose(cases, counter.count)
    apart = features_of_traits()

    def count(chosen: Integers, least: int) -> tuple[Features, Integers]:
        features, having = counter.count(chosen, least)
        kept = ~np.isin(features, apart, kind="sort")
        return features[kept], having[kept]

    cells = chooser.choose(cases, count)
    return cells._replace(traits=chooser.traits(cases, cells, counter.count))


class CellChooser:
    """Applies the privacy rules to counts of any kind of feature."""

    _left_out = _LEFT_OUT

    def __init__(self, usual: Usual, bar: Bar, floor: int, seed: int) -> None:
        self._usual, self._bar, self._floor, self._seed = usual, bar, floor, seed

    def choose(
        self,
        cases: Cases,
        count: Callable[[Integers, int], tuple[Features, Integers]],
        is_wanted: Callable[[Features], NDArray[np.bool_]] | None = None,
    ) -> Cells:
        """With a group for each of the cases' names. `count` is like that of a `Counter`.

        A feature that is wanted needs only to pass the floor, and need mark out no name.
        """
        floor, surveyed = self._floor, self._usual.surveyed
        counted = self._counted(cases)
        asked = np.array([max(len(np.unique(cases.patients[each])), 1) for each in counted])
        tallies = [count(each, self._bar.least) for each in counted]
        features, having = map(np.concatenate, zip(*tallies, strict=True))
        names = np.arange(len(tallies)).repeat([len(each) for each, _ in tallies])

        notes = self._usual.notes_with(features)
        expected = np.maximum(notes, having) / surveyed * asked[names]
        passes = (notes > 0) | (having >= floor)
        # A job or a drug is common in some groups by chance, but far beyond chance in none.
        surprise = having * log(having / expected) - having + expected
        tells = (having >= LEAST_LIFT * expected) & (surprise > _TELLING * log(surveyed))
        tells |= is_wanted(features) if is_wanted else False
        vocabulary = np.unique(features[passes & tells])
        rows = rows_in(vocabulary, features)
        usual = rounded(self._usual.notes_with(vocabulary), floor) / surveyed
        # As if each group had its rounded size, or its many counts would show the true one.
        sizes, share = self._sizes(cases, asked), 1 - self._left_out * (floor > 1)
        kept = np.flatnonzero((rows < len(vocabulary)) & (sizes[names] > 0))
        kept = kept[np.argsort(rows[kept], kind="stable")]
        rows, names, having = rows[kept], names[kept], having[kept]
        scaled = having * (share * sizes / asked)[names]
        shown = rounded(scaled, floor)
        every = Cells(vocabulary, usual, rows, names, shown, sizes, share, self._bar, usual)
        by_chance = every.background()
        kept = np.flatnonzero(having >= self._bar.given(by_chance[rows] * share * sizes[names]))
        passed = every._replace(rows=rows[kept], groups=names[kept], having=scaled[kept])
        return self._rounded(cases, passed._replace(by_chance=by_chance))

    def traits(
        self,
        cases: Cases,
        cells: Cells,
        count: Callable[[Integers, int], tuple[Features, Integers]],
    ) -> list[Trait]:
        """Of the same patients as those cells."""

        def usual(features: Features) -> Floats:
            notes = self._usual.notes_with(features)
            return rounded(notes, self._floor) * (notes > 0) / self._usual.surveyed

        sizes, lots = cells.counted * cells.patients, [self._draws(cases, e) for e in (3, 4)]
        return measure_traits(self._counted(cases), sizes, lots, count, usual, self._floor)

    def _counted(self, cases: Cases) -> list[Integers]:
        return [group[self._is_counted(cases.patients[group])] for group in cases.groups()]

    def _draws(self, cases: Cases, turn: int) -> Floats:
        """One for each group, from its lots after those that leave patients out."""
        groups = [np.unique(cases.patients[each]) for each in cases.groups()]
        return np.array([self._lots(each).draw(len(each) + turn)[-1] for each in groups])

    def _rounded(self, cases: Cases, cells: Cells) -> Cells:
        return cells._replace(having=rounded(cells.having, self._floor))

    def _sizes(self, cases: Cases, asked: Integers) -> Floats:
        """About how many patients each group has, or 0 if it is to show nothing."""
        patients = count_patients(cases.names, cases.patients, len(cases.owners))
        return rounded(patients, self._floor) * (patients >= self._floor)

    def _lots(self, distinct_patients: Integers) -> Lots:
        return Lots(zlib.crc32(distinct_patients.tobytes(), self._seed))

    def _is_counted(self, patients: Integers) -> NDArray[np.bool_]:
        """A group leaves out a few patients, by lots that change with any one of them.

        So two snapshots, or two groups one patient apart, differ in more than that patient.
        """
        distinct, rows = np.unique(patients, return_inverse=True)
        if self._floor == 1 or len(distinct) < self._floor:
            return np.full(len(patients), len(distinct) >= self._floor)
        return (self._lots(distinct).draw(len(distinct)) >= self._left_out)[rows]


def rounded(counts: Integers | Floats, floor: int) -> Floats:
    """A typical count among those that `coarse` makes alike. Large ones have finer steps."""
    if floor == 1:
        return np.maximum(counts, 0.5)
    least = coarse(counts, floor)
    small = least * np.where(counts < floor, 0.7, 1.3)
    large = (np.floor(4 * counts / least) + 0.5) * least / 4
    return np.where(counts < _SMALL_COUNT * floor, small, large)


def by_condition(cases: Cases, cells: Cells, size: int) -> tuple[Cells, Floats]:
    """The sum of each condition's names' cells, and about how many patients it has in all."""
    counts = np.array([len(each) for each in cases.owners], np.int64)
    name = np.arange(len(counts)).repeat(counts)
    condition = np.array([place for each in cases.owners for place in each], np.int64)
    links = ranges((counts.cumsum() - counts)[cells.groups], counts[cells.groups])
    cell = np.arange(len(cells.groups)).repeat(counts[cells.groups])
    keys, merged = np.unique(cells.rows[cell] * size + condition[links], return_inverse=True)

    def summed(by_name: Floats) -> Floats:
        return np.bincount(condition, by_name[name], size).astype(np.float64)

    traits = [e._replace(patients=summed(e.patients), sums=summed(e.sums)) for e in cells.traits]
    every = summed(cells.patients / cases.sampled)
    cells = cells._replace(patients=summed(cells.patients), traits=traits)
    having = np.bincount(merged, cells.having[cell]).astype(np.float64)
    rows, groups = np.divmod(keys, size)
    return cells._replace(rows=rows, groups=groups, having=having), every
