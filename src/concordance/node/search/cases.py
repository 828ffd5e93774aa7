"""Finds what a model learns from: each note's main condition, and its text as a question's.

A *case* is a passage with one name or code that it is about. Whether it is one never depends on the
catalogue's other conditions, but for longer names that pass the floor. Otherwise a chosen entry
could take one patient out of a group. For the same reason, another name of its own condition counts
only if the floor's number of patients have the two together, and in the same way.
"""

from collections.abc import Iterator, Sequence
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from concordance.node.search.arithmetic import Integers, places_among, ranges
from concordance.node.search.candidates import Name
from concordance.node.search.diagnoses import LEADING, are_out_of_order
from concordance.node.search.index import MOST_PER_PATIENT, Index
from concordance.node.search.labelling import OTHER_DIAGNOSES, in_scope
from concordance.node.search.patients import find_group, is_shared_with_twins
from concordance.node.search.verdicts import find_verdicts
from concordance.reading.rules import BREAK, SENTENCE, Names, Reading, steps_of

_PASSAGES_AT_ONCE = 20_000
MOST_PASSAGES = 4_000_000  # past that, more would cost memory and hardly change a rate
_MOST_PER_NAME = 6000
_MOST_TERMS = 150_000_000  # of all cases
_SHARE_STEPS = 16
EARLY = 0.4  # a name in this share of a note is no assessment

_FOUND = np.dtype(
    [
        ("passage", np.int64),
        ("name", np.int64),
        ("is_coded", np.bool_),
        ("is_first", np.bool_),
        ("is_past", np.bool_),  # the text has the condition as history, whatever else it says
        ("told", np.float32),  # the weight of the text's best mention of the condition
        ("start", np.int64),  # and the sentence that has it
        ("stop", np.int64),
    ]
)
_MENTION = np.dtype(
    [
        ("passage", np.int64),
        ("name", np.int64),
        ("weight", np.float32),
        ("opener", np.int64),  # the first term of its sentence
        ("start", np.int64),  # of that sentence
        ("stop", np.int64),
    ]
)


class Cases(NamedTuple):
    """A fair sample of each name's cases, in order of patients."""

    texts: Reading
    names: Integers
    patients: Integers
    sampled: NDArray[np.float64]  # for each name, about what share of its cases are here
    owners: list[list[int]]  # for each name, the conditions that have it
    leading: Integers  # for each case, its passage, or -1 if another diagnosis comes first there

    def groups(self) -> list[Integers]:
        """The rows of each name's cases, rising."""
        order = np.argsort(self.names, kind="stable")
        return np.split(order, self.names[order].searchsorted(np.arange(1, len(self.owners))))


def find_cases(index: Index, conditions: Sequence[Sequence[Name]], floor: int) -> Cases:
    """Reads the index, or a fair sample of a huge one. A name needs `floor` patients there."""
    owned: dict[Name, list[int]] = {}
    for place, its_names in enumerate(conditions):
        for name in its_names:
            owned.setdefault(name, []).append(place)
    names = [name for name in owned if find_group(index, name.spelled, [], floor, None)]
    owners = [owned[name] for name in names]
    # Names of one condition tell of each other: its words say whether a code is the main one.
    kin = np.array([each[0] for each in owners], np.int64)
    blocks = [(np.empty(0, _FOUND), np.empty(0, _MENTION)), *_labels(index, names, kin)]
    found, mentions = map(np.concatenate, zip(*blocks, strict=True))
    del blocks
    tellers = _note_mentions(index, found, mentions, kin, floor)
    found = found[_is_shared(index, found, floor)]
    found = found[_is_main(index, found, len(names))]
    found = found[places_among(found["name"] << 32 | _patients(index, found)) < MOST_PER_PATIENT]
    found = found[count_patients(found["name"], _patients(index, found))[found["name"]] >= floor]
    every = np.bincount(found["name"], minlength=len(names))
    found = _sample(index, found)
    words = [
        name << 32 | step.key
        for name, teller in tellers
        for steps in steps_of(names[teller].spelled)
        for step in steps
    ]
    texts = _texts(index, found, np.unique(np.array(words, np.int64)))
    sampled = np.maximum(np.bincount(found["name"], minlength=len(names)), 1) / np.maximum(every, 1)
    fractions, exponents = np.frexp(sampled)  # an exact share would give the exact count
    sampled = np.ldexp(np.rint(_SHARE_STEPS * fractions) / _SHARE_STEPS, exponents)
    named, passages = (
        found["name"].copy(),
        np.where(found["is_first"] | ~found["is_coded"], found["passage"], -1),
    )
    return Cases(texts, named, _patients(index, found), sampled, owners, passages)


def count_patients(names: Integers, patients: Integers, least_length: int = 0) -> Integers:
    """How many patients each name has."""
    return np.bincount(np.unique(names << 32 | patients) >> 32, minlength=least_length)


def _patients(index: Index, found: np.ndarray) -> Integers:
    patients: Integers = index.patients[found["passage"]].astype(np.int64)
    return patients


def _labels(
    index: Index, names: list[Name], kin: Integers
) -> Iterator[tuple[np.ndarray, np.ndarray]]:
    """Every mention that labelling.py counts as a label, once for each passage and name.

    With those come all that their passages' texts have of their conditions.
    """
    finder = Names([name.spelled for name in names])
    scopes = {scope: at for at, scope in enumerate(dict.fromkeys(name.scope for name in names))}
    scope_of = np.array([scopes[name.scope] for name in names], np.int64)
    for first in range(0, min(len(index.ends), 2 * MOST_PASSAGES), 2 * _PASSAGES_AT_ONCE):
        start = int(index.ends[first - 1]) if first else 0
        ends = index.ends[first : first + 2 * _PASSAGES_AT_ONCE] - start
        terms, marks = (each[start : start + ends[-1]] for each in (index.terms, index.marks))
        opens = np.append(marks & SENTENCE > 0, True)
        opens[0] = opens[ends] = True
        bounds = np.flatnonzero(opens)
        sentences, named, weights = finder.find(terms, marks, bounds[1:].copy())
        segments = ends.searchsorted(bounds[sentences], side="right")
        is_coded = segments % 2 == 1

        is_label = weights >= np.where(is_coded, 0.5, 1)
        for scope, number in scopes.items():
            rows = is_label & (scope_of[named] == number)
            is_label[rows] = in_scope(index, first + segments[rows], scope)
        rows = np.flatnonzero(is_label)
        rows = rows[np.unique(segments[rows] >> 1 << 32 | named[rows], return_index=True)[1]]
        found = np.zeros(len(rows), _FOUND)
        found["passage"], found["name"] = first + segments[rows] >> 1, named[rows]
        found["is_coded"] = is_coded[rows]
        others = np.flatnonzero(terms == OTHER_DIAGNOSES)
        before = others.searchsorted(ends[segments[rows] - 1])
        found["is_first"] = others.searchsorted(bounds[sentences[rows]]) == before

        conditions = segments >> 1 << 32 | kin[named]
        told = np.flatnonzero(~is_coded & np.isin(conditions, conditions[rows]))
        mentions = np.zeros(len(told), _MENTION)
        mentions["passage"], mentions["name"] = first + segments[told] >> 1, named[told]
        mentions["weight"] = weights[told]
        mentions["opener"] = terms[bounds[sentences[told]]]
        mentions["start"] = start + bounds[sentences[told]]
        mentions["stop"] = start + bounds[sentences[told] + 1]
        index.page_out()
        yield found, mentions


def _note_mentions(
    index: Index, found: np.ndarray, mentions: np.ndarray, kin: Integers, floor: int
) -> list[tuple[int, int]]:
    """Fills in what each label's text says of its condition, and returns the pairs of names used.

    A surname beside a code would otherwise change the case of the one patient who has both.
    """
    conditions = mentions["passage"] << 32 | kin[mentions["name"]]
    # Of the surest mentions in a text, the last is the likeliest to be its assessment.
    order = np.lexsort((-mentions["start"], -mentions["weight"], conditions))
    sought = found["passage"] << 32 | kin[found["name"]]
    firsts, lasts = (conditions[order].searchsorted(sought, side) for side in ("left", "right"))
    rows = np.arange(len(found)).repeat(lasts - firsts)
    told = mentions[order[ranges(firsts, lasts - firsts)]]

    names = found["name"][rows]
    pairs = names * len(kin) + told["name"]
    manners = 8 * found["is_first"][rows] + (4 * told["weight"]).astype(np.int64)
    ways = np.unique(pairs << 4 | manners, return_inverse=True)[1]
    is_common = count_patients(ways, _patients(index, told))[ways] >= floor
    counts = is_common | (names == told["name"])
    rows, told = rows[counts], told[counts]

    told["weight"][_is_listed(index, told, pairs[counts], found["is_first"][rows], floor)] /= 4
    order = np.lexsort((-told["weight"], rows))
    rows, told = rows[order], told[order]
    found["is_past"][rows[told["weight"] < 0.5]] = True
    rows, best = np.unique(rows, return_index=True)
    for field, source in (("told", "weight"), ("start", "start"), ("stop", "stop")):
        found[field][rows] = told[source][best]
    return [divmod(pair, len(kin)) for pair in np.unique(pairs[counts]).tolist()]


def _is_listed(
    index: Index, mentions: np.ndarray, pairs: Integers, is_first: np.ndarray, floor: int
) -> NDArray[np.bool_]:
    """Whether each mention is under a heading for comorbidities, which no cue need know.

    After "Background", the condition is seldom coded first, though after another word it mostly is.
    """
    keys, ways = np.unique(pairs << 32 | mentions["opener"], return_inverse=True)
    firsts, others = (
        count_patients(ways[some], _patients(index, mentions[some]), len(keys))
        for some in (is_first, ~is_first)
    )
    has_verdict = np.isin(keys >> 32, keys[firsts >= np.maximum(others, floor)] >> 32)
    is_list: NDArray[np.bool_] = has_verdict & (firsts >= floor) & (others >= 2 * firsts)
    return is_list[ways]


def _is_shared(index: Index, found: np.ndarray, floor: int) -> NDArray[np.bool_]:
    order, is_shared = np.argsort(found["name"], kind="stable"), np.empty(len(found), np.bool_)
    for rows in np.split(order, np.flatnonzero(np.diff(found["name"][order])) + 1):
        is_shared[rows] = is_shared_with_twins(index, found["passage"][rows], floor)
    return is_shared


def _is_main(index: Index, found: np.ndarray, count: int) -> NDArray[np.bool_]:
    """A note's first diagnosis is its main one, unless its text or its other codes say otherwise.

    A condition that is seldom first is a comorbidity. It isn't main where the text has it as
    history, or where the codes are out of order and the text is silent. Any other is main wherever
    the text gives it as present, or the codes are out of order and texts seldom name it.
    """
    coded = found[found["is_coded"]]
    coded = coded[index.are_heard(coded["name"], coded["passage"])]
    kinds = coded["is_first"], coded["told"] > 0, None
    firsts, told, uses = (np.bincount(coded["name"], each, count) for each in kinds)
    leads, is_told = (firsts >= LEADING * uses)[found["name"]], found["told"] == 1
    is_muddled = are_out_of_order(index, min(len(index.patients), MOST_PASSAGES))[found["passage"]]
    is_main = np.where(
        found["is_first"],
        leads | ~found["is_past"] & (is_told | ~is_muddled),
        leads & ~found["is_past"] & (is_told | is_muddled & (2 * told < uses)[found["name"]]),
    )
    return np.where(found["is_coded"], is_main, True)


def _sample(index: Index, found: np.ndarray) -> np.ndarray:
    """Each name's last cases, as many as there is room for. Patients are stored shuffled."""
    places = places_among(found["name"][::-1])[::-1]
    terms = np.bincount(places, index.lengths(2 * found["passage"])).cumsum()
    sample: np.ndarray = found[places <= min(int(terms.searchsorted(_MOST_TERMS)), _MOST_PER_NAME)]
    return sample


def _texts(index: Index, found: np.ndarray, words: Integers) -> Reading:
    """A question has neither its answer's name nor what follows an assessment, so those go."""
    stops, lengths = index.ends[2 * found["passage"]], index.lengths(2 * found["passage"])
    starts = stops - lengths
    is_assessment = (found["told"] >= 0.5) & (found["stop"] - starts > EARLY * lengths)
    lengths = np.where(is_assessment, found["stop"] - starts, lengths)
    # A note may word its verdict in a way that the catalogue doesn't know.
    unnamed = np.flatnonzero(~is_assessment)
    headings = find_verdicts(index, found["passage"][unnamed]).headings
    lengths[unnamed] = np.maximum(headings, found["stop"][unnamed]) - starts[unnamed]
    total = int(lengths.sum())
    texts = Reading(np.empty(total, np.uint32), np.empty(total, np.uint8), lengths.cumsum())
    size = 0
    for first, last in pairwise([*range(0, len(found), _PASSAGES_AT_ONCE), len(found)]):
        some, ends = found[first:last], lengths[first:last].cumsum()
        places = ranges(starts[first:last], lengths[first:last])
        terms, marks = index.terms[places], index.marks[places]
        offsets = ends - lengths[first:last]
        naming = some["stop"] - some["start"]
        near = ranges(offsets + some["start"] - starts[first:last], naming)[::-1]
        case = np.arange(len(some)).repeat(naming)[::-1]
        # An earlier use of a word in the sentence may be a finding.
        lasts = np.unique(case << 32 | terms[near], return_index=True)[1]
        is_name = np.isin(some["name"][case[lasts]] << 32 | terms[near[lasts]], words)
        dropped = np.sort(near[lasts[is_name]])
        opens = np.zeros(len(terms) + 1, np.bool_)
        opens[offsets] = opens[dropped + 1] = True
        marks[opens[:-1]] |= BREAK
        kept = slice(size, size + len(terms) - len(dropped))
        texts.terms[kept], texts.marks[kept] = np.delete(terms, dropped), np.delete(marks, dropped)
        texts.ends[first:last] = size + ends - dropped.searchsorted(ends)
        size = kept.stop
        index.page_out()
    return Reading(texts.terms[:size], texts.marks[:size], texts.ends)
