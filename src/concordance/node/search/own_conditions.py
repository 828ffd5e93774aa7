"""Finds the conditions that a hospital's notes are about, and their names, with no catalogue.

An *own condition* is a code or a wording that several patients have as their first diagnosis, or as
the verdict of a note that has no diagnoses. Its *name* is the words that those patients' first
diagnoses and verdicts share. So a bare code gets the name that the notes give it.
"""

import math
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from concordance.node.search.arithmetic import Integers, log_chance_of, places_among, ranges
from concordance.node.search.candidates import Name
from concordance.node.search.cases import MOST_PASSAGES, Cases, count_patients
from concordance.node.search.diagnoses import first_diagnoses, sentences_in
from concordance.node.search.index import Features, Index, tally
from concordance.node.search.labelling import Scope
from concordance.node.search.likeness import Table, joined
from concordance.node.search.privacy import IMAGINED_PATIENTS, LEAST_LIFT, coarse
from concordance.node.search.verdicts import find_verdicts
from concordance.node.search.wording import rows_in
from concordance.reading.rules import SENTENCE, Step, packed, steps_of

_MOST_CONDITIONS = 10_000
_NAMING_CASES = 300  # of each condition
_LEAST_SHARE, _USUAL = 0.05, 0.7  # of those, for a word of its name
_TYPICAL = 0.4  # with a smaller share, a word must be beyond chance
_LOG_COINCIDENCE = -6.0


def find_own(index: Index, floor: int) -> list[Name]:
    """`find_cases` then holds each to the floor."""
    passages = np.arange(min(len(index.patients), MOST_PASSAGES))
    starts, stops = first_diagnoses(index, passages)
    uncoded = np.flatnonzero(index.lengths(2 * passages + 1) == 0)
    _, starts[uncoded], stops[uncoded] = find_verdicts(index, uncoded)
    found = sentences_in(index, starts, stops)
    _, examples, kinds = np.unique(found["key"], return_index=True, return_inverse=True)
    patients = count_patients(kinds, index.patients[found["span"]].astype(np.int64))
    # A diagnosis is stored with its signs and its code's ancestors. Those are seldom its rarest.
    rows = np.flatnonzero(patients[kinds] > floor // 2)
    rows = rows[np.lexsort((kinds[rows], patients[kinds[rows]]))]
    rows = rows[np.unique(found["span"][rows], return_index=True)[1]]
    rarest = kinds[rows][index.are_heard(kinds[rows], found["span"][rows])]
    uses = np.bincount(kinds[index.are_heard(kinds, found["span"])])
    kept = np.flatnonzero(2 * np.bincount(rarest, minlength=len(patients)) >= uses)
    kept = kept[np.argsort(-patients[kept], kind="stable")[:_MOST_CONDITIONS]]
    # In order of their keys, since ties between conditions must not show their exact counts.
    spans = found[examples[np.sort(kept)]][["start", "length"]].tolist()
    return [_name(index.terms[start : start + length].tolist()) for start, length in spans]


def names_of(index: Index, own: list[Name], cases: Cases, floor: int) -> Table:
    """Each word passes the rule for a cell. It weighs 1 if it is usual, or its coarse share.

    A verdict may open with a surname, an age or a job. So an unusual word must be beyond chance.
    """
    sample = np.flatnonzero(cases.leading >= 0)
    sample = sample[places_among(cases.names[sample]) < _NAMING_CASES]
    sample = sample[np.argsort(cases.names[sample], kind="stable")]
    passages, patients = cases.leading[sample], cases.patients[sample].astype(np.uint32)
    # As an index, in which each case has its first diagnosis and then its verdict.
    spans = np.array([first_diagnoses(index, passages), find_verdicts(index, passages)[1:]])
    starts, stops = spans.transpose(1, 2, 0).reshape(2, -1)
    places = ranges(starts, stops - starts)
    corpus = index.terms[places], index.marks[places], (stops - starts).cumsum()
    # Signs and codes stand alone, and are no words that a name could have more than another.
    labels = sentences_in(index, *spans[0])
    lone, notes = set(labels["key"][labels["length"] == 1]), np.arange(len(sample), dtype=np.uint32)
    tables, bounds = [], cases.names[sample].searchsorted(np.arange(len(cases.owners) + 1))
    everyone = int(count_patients(cases.names[sample], cases.patients[sample]).sum())
    in_any, uses = tally((*corpus, patients), np.arange(2 * len(sample)), least := floor // 2 + 1)
    for (condition,), (first, last) in zip(cases.owners, pairwise(bounds), strict=True):
        segments, size = np.arange(2 * first, 2 * last), len(np.unique(patients[first:last]))
        features, having = tally((*corpus, patients), segments, least)
        shares = np.minimum(coarse(having, floor), np.where(having < floor, floor / 2, np.inf))
        shares = np.minimum(shares / coarse(size, floor), 0.5)
        kept = (features < 1 << 32) & (shares >= _LEAST_SHARE) & (index.users(features) >= floor)
        if floor > 1:
            elsewhere = uses[in_any.searchsorted(features)] - having
            kept &= _are_marked(features, having, size, elsewhere, everyone - size)
        words = dict(zip(features[kept].tolist(), shares[kept].tolist(), strict=True))
        usual, _ = tally((*corpus, notes), segments, math.ceil(_USUAL * (last - first)))
        spelled = {step.key for step in next(steps_of(own[condition].spelled))}
        words |= dict.fromkeys(spelled, 0.5)
        words |= dict.fromkeys((words.keys() & usual.tolist() | spelled) - lone, 1.0)
        owner = np.full(len(words), condition)
        tables.append(Table(np.array([*words], np.uint64), owner, np.array([*words.values()])))
    return joined(tables)


def _are_marked(
    features: Features, having: Integers, size: int, elsewhere: Integers, others: int
) -> NDArray[np.bool_]:
    """As in privacy.py, but against other verdicts, and a word may pass as half of a pair.

    Only a pair whose words mostly come together counts, or a rare name would carry any neighbour.
    """
    rates = np.minimum(LEAST_LIFT * (elsewhere + 0.5) / (others + IMAGINED_PATIENTS), 0.999)
    is_marked = log_chance_of(having - 1, max(size - 1, 0), rates) < _LOG_COINCIDENCE
    halves = np.concatenate(np.divmod(features, 1 << 32))
    apart = np.append(having, 0)[rows_in(features, halves)].reshape(2, -1).max(axis=0)
    marked = halves[np.tile(is_marked & (apart <= 2 * having), 2)]
    return np.isin(features, marked) | (having >= _TYPICAL * size)


def _name(terms: list[int]) -> Name:
    steps = [Step(term, forbidden=SENTENCE * (at > 0)) for at, term in enumerate(terms)]
    return Name(packed(steps), Scope(), b"")
