"""Counts the patients of each name who have each feature. A fit learns nothing else from its cases.

So whatever a model shows of a patient's diagnosis, these counts show. journal/privacy.md has the
attacks behind each rule. A floor of 1 turns them off.
"""

import zlib
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from concordance.node.search.arithmetic import Floats, Integers, Lots, log
from concordance.node.search.cases import Cases, count_patients
from concordance.node.search.index import Features, Index
from concordance.node.search.privacy import IMAGINED_PATIENTS, LEAST_LIFT, coarse
from concordance.node.search.survey import Survey
from concordance.node.search.wording import Counter, rows_in

_SMALL_COUNT = 8  # times the floor
_LEFT_OUT = 0.25  # of a group's patients
_SURVEYED_TERMS = 30_000_000
_TELLING = 1.1  # times the logarithm of the notes: a surprise that chance hardly ever gives


class Cells(NamedTuple):
    """A *cell* is a group and a feature that enough of its patients have. Counts are rounded."""

    vocabulary: Features  # rising. Each marks out some name.
    usual: Floats  # for each of those, the share of all notes that have it
    rows: Integers  # for each cell, its feature's place in the vocabulary, rising
    groups: Integers
    having: Floats
    patients: Floats  # for each group, or 0 if it has too few
    counted: float  # about what share of those were asked for their features
    least: int  # a feature that fewer of them have has no cell


class CellChooser:
    """What is usual comes from the whole hospital, so that no catalogue can change it."""

    def __init__(self, index: Index, lexicon: bytes, floor: int, seed: int) -> None:
        self._lexicon, self._floor, self._seed = lexicon, floor, seed
        survey = Survey(index, _SURVEYED_TERMS)
        self._common, self._notes = survey.passages(lexicon, floor)
        self._surveyed = len(survey.segments) + IMAGINED_PATIENTS
        index.page_out()

    def choose(self, cases: Cases) -> Cells:
        """With a group for each of the cases' names."""
        floor, least = self._floor, self._floor // 2 + 1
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
        kept = np.flatnonzero(rows < len(vocabulary))
        kept = kept[np.argsort(rows[kept], kind="stable")]
        # As if each group had its rounded size, or its many counts would show the true one.
        sizes, share = self._rounded(patients) * (patients >= floor), 1 - _LEFT_OUT * (floor > 1)
        return Cells(
            vocabulary,
            usual=self._rounded(self._notes_with(vocabulary)) / self._surveyed,
            rows=rows[kept],
            groups=names[kept],
            having=self._rounded(having[kept] * (share * sizes / asked)[names[kept]]),
            patients=sizes,
            counted=share,
            least=least,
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
