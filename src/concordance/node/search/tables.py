"""Makes the table of counts that a hospital gives for the shared model.

It depends only on the snapshot, the catalogue and the floor, so a hospital can see it beforehand
and no hub can steer it. Its cells pass the rules of cells.py, name by name, as a fit's do, and
those of blurring.py. How usual a feature is comes from the whole hospital: counted within a
catalogue, it would show one condition's rare words to whoever chose that catalogue.
"""

from collections.abc import Sequence
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from concordance.node.search.arithmetic import Integers, ranges
from concordance.node.search.blurring import chooser_for_a_table
from concordance.node.search.candidates import CandidateReader
from concordance.node.search.cases import Cases, find_cases
from concordance.node.search.cells import Usual, by_condition, rounded
from concordance.node.search.index import Index
from concordance.node.search.layout import term_of
from concordance.node.search.privacy import IMAGINED_PATIENTS
from concordance.node.search.survey import Survey
from concordance.node.search.verdicts import find_verdicts
from concordance.reading.rules import Reader, Reading
from concordance.shared_model.features import (
    ALONE,
    MOST_WORDS,
    Features,
    Keys,
    Words,
    features_in,
    joined,
    phrases_in,
)
from concordance.shared_model.table import (
    FORMAT,
    MOST_CELLS,
    MOST_FEATURES,
    MOST_FILLERS,
    Table,
    cut_to,
    largest,
)
from concordance.wire.catalogue import Condition

METHOD = f"table-3 {FORMAT}"  # change it with anything that could alter a table

_SURVEYED_TERMS, _TERMS_AT_ONCE = 30_000_000, 1_000_000
_COMMON = 10  # times the floor: the hubs get the rate of such a feature, though it has no cell
_FEWEST_FOR_A_FILLER = 40  # likewise
_MOST_SPREAD = 0.02  # of a filler among the names, beyond chance: chi-squared for each use
_MOST_JUDGING = 400  # cases of one name


class Notes(NamedTuple):
    """Texts and their patients, in order of patients."""

    texts: Reading
    patients: Integers

    def some(self, rows: Integers) -> "Notes":
        """Those in these rising rows."""
        terms, marks, ends = self.texts
        lengths = ends[rows] - ends[rows - 1] * (rows > 0)
        places = ranges(ends[rows] - lengths, lengths)
        return Notes(Reading(terms[places], marks[places], lengths.cumsum()), self.patients[rows])


def table_of(index: Index, conditions: Sequence[Condition], floor: int, shuffle: int) -> Table:
    """`shuffle` draws the lots. No catalogue may change it, or they could be averaged away."""
    cases = cases_in(index, conditions, floor)
    return table_from(cases, sample_of(index), len(conditions), floor, shuffle)


def cases_in(index: Index, conditions: Sequence[Condition], floor: int) -> Cases:
    """Their owners are places in the catalogue."""
    read = CandidateReader(index, Reader(term_of, edition=index.reading), floor).read
    return find_cases(index, [read(e.text, e.id, e.synonyms).names for e in conditions], floor)


def table_from(cases: Cases, sample: Notes, size: int, floor: int, shuffle: int) -> Table:
    """For a catalogue of this size, given a fair sample of the whole hospital."""
    counter = _PhraseCounter(Notes(cases.texts, cases.patients), _fillers(cases, floor))
    usual = counter.usual(sample, floor)

    def is_wanted(keys: Keys) -> np.ndarray:
        """An age or a sex marks out few names in one hospital, but many in the sum."""
        return (counter.spelled(keys).words[:, 0] >= ALONE) | (floor == 1)

    chosen = chooser_for_a_table(usual, floor, shuffle).choose(cases, counter.count, is_wanted)
    cells, patients = by_condition(cases, chosen, size)
    keys, having = cells.vocabulary[cells.rows], _whole(cells.having)
    shown = np.union1d(keys, usual.features[usual.notes >= _COMMON * floor])
    kept = np.argsort(cells.groups, kind="stable")
    table = Table(
        floor,
        int(_whole(rounded(np.array(usual.surveyed), floor))),
        counter.spelled(shown),
        counter.fillers,
        users=_whole(rounded(usual.notes_with(shown), floor)),
        patients=_whole(patients),
        counted=_whole(cells.counted * cells.patients),
        conditions=cells.groups[kept],
        rows=shown.searchsorted(keys[kept]),
        having=having[kept],
    )
    return cut_to(table, MOST_FEATURES, MOST_CELLS)


class _PhraseCounter:
    """Counts patients by feature, and remembers the words of those that it has returned."""

    def __init__(self, cases: Notes, fillers: Words) -> None:
        self._cases, self.fillers = cases, fillers
        self._met = [Features(np.empty(0, np.uint8), np.empty((0, MOST_WORDS), np.uint32))]

    def count(self, chosen: Integers, least: int) -> tuple[Keys, Integers]:
        """The features that `least` patients have in these cases, rising, and how many do."""
        if len(chosen) < least:
            return np.empty(0, np.uint64), np.empty(0, np.int64)
        features, patients, _ = self._tally(self._cases.some(chosen))
        self._met.append(features.some(patients >= least))
        return self._met[-1].keys, patients[patients >= least]

    def usual(self, sample: Notes, floor: int) -> Usual:
        """How many of the sample's notes have each feature that passes the floor there."""
        ends = sample.texts.ends
        cuts = sample.patients[ends.searchsorted(range(0, ends.max(initial=0), _TERMS_AT_ONCE))]
        bounds = [0, *sample.patients.searchsorted(cuts[1:]).tolist(), len(ends)]
        parts = [self._tally(sample.some(np.arange(*each))) for each in pairwise(bounds)]
        found, patients, notes = zip(*parts, strict=True)
        features = joined(found)
        keys, firsts, rows = np.unique(features.keys, return_index=True, return_inverse=True)
        is_kept = np.bincount(rows, np.concatenate(patients)) >= floor
        self._met.append(features.some(firsts[is_kept]))
        counts = _whole(np.bincount(rows, np.concatenate(notes)))
        return Usual(keys[is_kept], counts[is_kept], len(ends) + IMAGINED_PATIENTS)

    def spelled(self, keys: Keys) -> Features:
        """The features that have these keys."""
        met = joined(self._met)
        known, firsts = np.unique(met.keys, return_index=True)
        self._met = [met.some(firsts)]
        return self._met[0].some(known.searchsorted(keys))

    def _tally(self, notes: Notes) -> tuple[Features, Integers, Integers]:
        """Their features, and how many patients and notes have each."""
        texts, rows, features = features_in(notes.texts, self.fillers)
        rows, texts = np.divmod(_distinct(rows << 32 | texts), 1 << 32)
        is_new = np.diff(rows << 32 | notes.patients[texts], prepend=-1) != 0
        return features, np.bincount(rows[is_new]), np.bincount(rows)


def sample_of(index: Index) -> Notes:
    """A fair sample of the hospital's notes, each without its verdict, as a case is."""
    segments = Survey(index, _SURVEYED_TERMS).segments
    starts = index.ends[segments] - index.lengths(segments)
    lengths = find_verdicts(index, segments >> 1).headings - starts
    places = ranges(starts, lengths)
    texts = Reading(index.terms[places], index.marks[places], lengths.cumsum())
    return Notes(texts, index.patients[segments >> 1].astype(np.int64))


def _fillers(cases: Cases, floor: int) -> Words:
    """The common words that all names' patients use about equally, rising."""
    notes, tallies = Notes(cases.texts, cases.patients), []
    for group in cases.groups():
        if len(group) >= floor:
            judging = notes.some(group[:_MOST_JUDGING])
            phrases = phrases_in(judging.texts)
            patients = judging.patients[phrases.texts].repeat(phrases.lengths)
            uses = _distinct(patients << 32 | phrases.words).astype(np.uint32)
            words, having = np.unique(uses[uses < ALONE], return_counts=True)
            tallies.append((words, having, np.full(len(words), len(set(judging.patients)))))
    if not tallies:
        return np.empty(0, np.uint32)
    everyone = sum(int(sizes.max(initial=0)) for _, _, sizes in tallies)
    words, having, sizes = map(np.concatenate, zip(*tallies, strict=True))
    words, rows = np.unique(words, return_inverse=True)
    users = np.bincount(rows, having)
    spread = np.bincount(rows, having * having / sizes) * everyone / users - users - len(tallies)
    is_flat = (users >= _FEWEST_FOR_A_FILLER * floor) & (spread < _MOST_SPREAD * users)
    flat: Words = words[is_flat][largest(users[is_flat], MOST_FILLERS)]
    return flat


def _distinct(values: Integers) -> Integers:
    """Rising. Sorting is several times quicker here than the hashing of `np.unique`."""
    values = np.sort(values)
    distinct: Integers = values[np.diff(values, prepend=-1) != 0]
    return distinct


def _whole(counts: np.ndarray) -> Integers:
    whole: Integers = np.rint(counts).astype(np.int64)
    return whole
