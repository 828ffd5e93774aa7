"""Makes the table of counts that a hospital gives for the shared model.

It depends only on the snapshot, the catalogue and the floor, so a hospital can see it beforehand
and no hub can steer it. Its cells pass the rules of cells.py, name by name, as a fit's do, and
those of blurring.py. How usual a feature is, and which words are fillers, come from the whole
hospital: judged within a catalogue, they would show one condition's words to whoever chose it.
Every word leaves through `_Floor`.
"""

from collections.abc import Sequence
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from concordance.node.search.arithmetic import Integers, ranges
from concordance.node.search.blurring import chooser_for_a_table
from concordance.node.search.candidates import CandidateReader
from concordance.node.search.cases import Cases, find_cases
from concordance.node.search.cells import Usual, by_condition, rounded
from concordance.node.search.diagnoses import first_diagnoses, sentences_in
from concordance.node.search.index import Index
from concordance.node.search.layout import term_of
from concordance.node.search.privacy import IMAGINED_PATIENTS
from concordance.node.search.survey import Survey
from concordance.node.search.verdicts import find_verdicts
from concordance.reading.rules import Reader, Reading
from concordance.shared_model.features import (
    ALONE,
    IS_WORD,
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

METHOD = f"table-4 {FORMAT}"  # change it with anything that could alter a table

_SURVEYED_TERMS, _TERMS_AT_ONCE = 30_000_000, 1_000_000
_COMMON = 10  # times the floor: the hubs get the rate of such a feature, though it has no cell
_FEWEST_FOR_A_FILLER = 40  # likewise
_MOST_SPREAD = 0.02  # of a filler among the diagnoses, beyond chance: chi-squared for each use
_MOST_JUDGING = 400  # notes of one diagnosis


class Notes(NamedTuple):
    """Texts and their patients, in order of patients."""

    texts: Reading
    patients: Integers
    about: Integers  # a key for each one's main diagnosis, or 0

    def some(self, rows: Integers) -> "Notes":
        """Those in these rising rows."""
        terms, marks, ends = self.texts
        lengths = ends[rows] - ends[rows - 1] * (rows > 0)
        places = ranges(ends[rows] - lengths, lengths)
        texts = Reading(terms[places], marks[places], lengths.cumsum())
        return Notes(texts, self.patients[rows], self.about[rows])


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
    passed = _Floor(floor)
    fillers = _fillers(sample, passed)
    counter = _PhraseCounter(Notes(cases.texts, cases.patients, cases.names + 1), fillers, passed)
    usual = counter.usual(sample)

    def is_wanted(keys: Keys) -> np.ndarray:
        """An age or a sex marks out few names in one hospital, but many in the sum."""
        features = passed.features()
        return np.isin(keys, features.keys[features.words[:, 0] >= ALONE]) | (floor == 1)

    chosen = chooser_for_a_table(usual, floor, shuffle).choose(cases, counter.count, is_wanted)
    cells, patients = by_condition(cases, chosen, size)
    keys, having = cells.vocabulary[cells.rows], _whole(cells.having)
    shown = np.union1d(keys, usual.features[usual.notes >= _COMMON * floor])
    kept = np.argsort(cells.groups, kind="stable")
    table = Table(
        floor,
        int(_whole(rounded(np.array(usual.surveyed), floor))),
        passed.spelled(shown),
        fillers,
        users=_whole(rounded(usual.notes_with(shown), floor)),
        patients=_whole(patients),
        counted=_whole(cells.counted * cells.patients),
        conditions=cells.groups[kept],
        rows=shown.searchsorted(keys[kept]),
        having=having[kept],
    )
    return cut_to(table, MOST_FEATURES, MOST_CELLS)


class _Floor:
    """The only source of a table's words. It keeps those that enough distinct patients have."""

    def __init__(self, floor: int) -> None:
        self.floor = floor
        self._passed = [_as_features(np.empty(0, np.uint32))]

    def admit(self, features: Features, patients: Integers) -> NDArray[np.bool_]:
        """Which of them pass, given how many distinct patients have each."""
        self._passed.append(features.some(passes := patients >= self.floor))
        return passes

    def features(self) -> Features:
        """All that have passed."""
        passed = joined(self._passed)
        self._passed = [passed.some(np.unique(passed.keys, return_index=True)[1])]
        return self._passed[0]

    def spelled(self, keys: Keys) -> Features:
        """Those of them that have these keys."""
        return (passed := self.features()).some(np.isin(passed.keys, keys))


class _PhraseCounter:
    """Counts distinct patients by feature, and shows each count to the floor."""

    def __init__(self, cases: Notes, fillers: Words, passed: _Floor) -> None:
        self._cases, self._fillers, self._passed = cases, fillers, passed

    def count(self, chosen: Integers, least: int) -> tuple[Keys, Integers]:
        """The features that `least` patients have in these cases, rising, and how many do."""
        if len(chosen) < least:
            return np.empty(0, np.uint64), np.empty(0, np.int64)
        features, patients, _ = self._tally(self._cases.some(chosen))
        self._passed.admit(features, patients)
        return features.some(patients >= least).keys, patients[patients >= least]

    def usual(self, sample: Notes) -> Usual:
        """How many of the sample's notes have each feature that passes the floor there."""
        ends = sample.texts.ends
        cuts = sample.patients[ends.searchsorted(range(0, ends.max(initial=0), _TERMS_AT_ONCE))]
        bounds = [0, *sample.patients.searchsorted(cuts[1:]).tolist(), len(ends)]
        parts = [self._tally(sample.some(np.arange(*each))) for each in pairwise(bounds)]
        found, patients, notes = zip(*parts, strict=True)
        features = joined(found)
        keys, firsts, rows = np.unique(features.keys, return_index=True, return_inverse=True)
        having = _whole(np.bincount(rows, np.concatenate(patients)))  # no patient is in two parts
        is_kept = self._passed.admit(features.some(firsts), having)
        counts = _whole(np.bincount(rows, np.concatenate(notes)))
        return Usual(keys[is_kept], counts[is_kept], len(ends) + IMAGINED_PATIENTS)

    def _tally(self, notes: Notes) -> tuple[Features, Integers, Integers]:
        """Their features, and how many patients and notes have each."""
        texts, rows, features = features_in(notes.texts, self._fillers)
        rows, texts = np.divmod(_distinct(rows << 32 | texts), 1 << 32)
        is_new = np.diff(rows << 32 | notes.patients[texts], prepend=-1) != 0
        return features, np.bincount(rows[is_new]), np.bincount(rows)


def sample_of(index: Index) -> Notes:
    """A fair sample of the hospital's notes, each without its verdict, as a case is.

    The verdict's heading stays, as in most cases. Otherwise it would seem to mark out every name.
    """
    segments = Survey(index, _SURVEYED_TERMS).segments
    starts = index.ends[segments] - index.lengths(segments)
    verdicts = find_verdicts(index, segments >> 1)
    lengths = verdicts.starts - starts
    places = ranges(starts, lengths)
    texts = Reading(index.terms[places], index.marks[places], lengths.cumsum())
    is_coded = index.lengths(segments + 1) > 0
    mains = np.where(is_coded, first_diagnoses(index, segments >> 1), verdicts[1:])
    found = sentences_in(index, *mains)
    about = _whole(np.bincount(found["span"], found["key"], len(segments)))
    return Notes(texts, index.patients[segments >> 1].astype(np.int64), about)


def _fillers(sample: Notes, passed: _Floor) -> Words:
    """The common words that the patients of all main diagnoses use about equally, rising."""
    order = np.flatnonzero(sample.about)
    order = order[np.argsort(sample.about[order], kind="stable")]
    tallies, said = [], []
    for group in np.split(order, np.flatnonzero(np.diff(sample.about[order])) + 1):
        if (size := len(set(sample.patients[group[:_MOST_JUDGING]]))) >= passed.floor:
            judging = sample.some(group[:_MOST_JUDGING])
            phrases = phrases_in(judging.texts)
            patients = judging.patients[phrases.texts].repeat(phrases.lengths)
            said.append(_distinct((patients << 32 | phrases.words)[phrases.words < ALONE]))
            words, having = np.unique(said[-1].astype(np.uint32), return_counts=True)
            tallies.append((words, having, np.full(len(words), size)))
    if len(tallies) < 2:
        return np.empty(0, np.uint32)
    everyone = sum(int(sizes.max(initial=0)) for _, _, sizes in tallies)
    words, having, sizes = map(np.concatenate, zip(*tallies, strict=True))
    words, rows = np.unique(words, return_inverse=True)
    uses = np.bincount(rows, having)  # a patient is in as many groups as the sample has their notes
    spread = np.bincount(rows, having * having / sizes) * everyone / uses - uses - len(tallies)
    is_flat = (uses >= _FEWEST_FOR_A_FILLER * passed.floor) & (spread < _MOST_SPREAD * uses)
    flat: Words = words[is_flat][largest(uses[is_flat], MOST_FILLERS)]
    pairs = np.concatenate(said)
    users = _distinct(pairs[np.isin(pairs.astype(np.uint32), flat)]).astype(np.uint32)
    return flat[passed.admit(_as_features(flat), np.unique(users, return_counts=True)[1])]


def _as_features(words: Words) -> Features:
    padded = np.pad(words[:, None], [(0, 0), (0, MOST_WORDS - 1)])
    return Features(np.full(len(words), IS_WORD, np.uint8), padded)


def _distinct(values: Integers) -> Integers:
    """Rising. Sorting is several times quicker here than the hashing of `np.unique`."""
    values = np.sort(values)
    distinct: Integers = values[np.diff(values, prepend=-1) != 0]
    return distinct


def _whole(counts: np.ndarray) -> Integers:
    whole: Integers = np.rint(counts).astype(np.int64)
    return whole
