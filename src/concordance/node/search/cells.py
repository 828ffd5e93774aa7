"""Chooses the pairs of a name and a feature that may have a weight. No other pair ever gets one.

docs/privacy.md has the attacks behind each rule. A floor of 1 turns them off.
"""

import zlib
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from concordance.node.reading import Reading
from concordance.node.search.arithmetic import Floats, Integers, Lots, log, places_among
from concordance.node.search.cases import Cases, count_patients
from concordance.node.search.index import Features, Index
from concordance.node.search.privacy import IMAGINED_PATIENTS, LEAST_LIFT, coarse
from concordance.node.search.wording import Counter, rows_in

_ORDINARY_PATIENTS = 3  # imagined in each group
_SMALL_COUNT = 8  # times the floor
_LEFT_OUT = 0.15  # of a group's patients
_SURVEYED_TERMS = 30_000_000
_SURVEYED_PER_PATIENT = 4  # passages
_TELLING = 1.1  # times the logarithm of the notes: a surprise that chance hardly ever gives


class Cells(NamedTuple):
    """The pairs that may have a weight, in order of features. All counts are rounded."""

    features: Features
    names: Integers
    having: Floats  # how many of the name's patients have the feature
    shares: Floats  # that, as a share
    is_marginal: NDArray[np.bool_]  # under the floor, so with one patient fewer it may not be here
    usual: Floats  # the share of all notes that have it
    patients: Floats  # for each name, or 0 if it has too few
    shared: list[Features]  # for each name, all that enough of its patients have


class CellChooser:
    """What is usual comes from the whole hospital, so that no catalogue can change it."""

    def __init__(self, index: Index, floor: int, seed: int) -> None:
        self._floor, self._seed = floor, seed
        patients = index.patients.astype(np.int64)
        passages = np.flatnonzero(places_among(patients) < _SURVEYED_PER_PATIENT)
        passages = passages[: index.lengths(2 * passages).cumsum().searchsorted(_SURVEYED_TERMS)]
        segments = Reading(index.terms, index.marks, index.ends)
        self._common = Counter(segments, patients.repeat(2)).count(2 * passages, floor)[0]
        found, notes = Counter(segments, np.arange(len(index.ends))).count(2 * passages, floor)
        self._notes = notes[found.searchsorted(self._common)]
        self._surveyed = len(passages) + IMAGINED_PATIENTS
        index.page_out()

    def choose(self, cases: Cases) -> Cells:
        """The cells of all the cases' names."""
        floor = self._floor
        patients = count_patients(cases.names, cases.patients, len(cases.owners))
        order = np.argsort(cases.names, kind="stable")
        groups = np.split(order, cases.names[order].searchsorted(np.arange(1, len(patients))))
        counter = Counter(cases.texts, cases.patients)
        counted = (group[self._is_counted(cases.patients[group])] for group in groups)
        tallies = [counter.count(each, floor // 2 + 1) for each in counted]
        features, having = map(np.concatenate, zip(*tallies, strict=True))
        names = np.arange(len(tallies)).repeat([len(each) for each, _ in tallies])

        notes = np.append(self._notes, 0)[rows_in(self._common, features)]
        expected = np.maximum(notes, having) / self._surveyed * patients[names]
        is_lifted = ((notes > 0) | (having >= floor)) & (having >= LEAST_LIFT * expected)
        # A job or a drug is common in some groups by chance, but far beyond chance in none.
        surprise = having * log(having / expected) - having + expected
        is_telling = is_lifted & (surprise > _TELLING * log(self._surveyed))
        kept = np.flatnonzero(is_lifted & np.isin(features, features[is_telling]))
        kept = kept[np.argsort(features[kept], kind="stable")]

        sizes = self._rounded(patients) * (patients >= floor)
        rounded, usual = self._rounded(having[kept]), self._rounded(notes[kept]) / self._surveyed
        shares = (rounded + _ORDINARY_PATIENTS * usual) / (sizes[names[kept]] + _ORDINARY_PATIENTS)
        shared, marginal = [each for each, _ in tallies], having[kept] < floor
        return Cells(features[kept], names[kept], rounded, shares, marginal, usual, sizes, shared)

    def _is_counted(self, patients: Integers) -> NDArray[np.bool_]:
        """A group leaves out a few patients, by lots that change with any one of them.

        So two snapshots, or two groups one patient apart, differ in more than that patient.
        """
        distinct, rows = np.unique(patients, return_inverse=True)
        if self._floor == 1 or len(distinct) < self._floor:
            return np.full(len(patients), len(distinct) >= self._floor)
        lots = Lots(zlib.crc32(distinct.tobytes(), self._seed))
        return (lots.draw(len(distinct)) >= _LEFT_OUT)[rows]

    def _rounded(self, counts: Integers) -> Floats:
        """A typical count among those that `coarse` makes alike. Large ones have finer steps."""
        if self._floor == 1:
            return np.maximum(counts, 0.5)
        least = coarse(counts, self._floor)
        small = least * np.where(counts < self._floor, 0.7, 1.3)
        large = (np.floor(4 * counts / least) + 0.5) * least / 4
        return np.where(counts < _SMALL_COUNT * self._floor, small, large)
