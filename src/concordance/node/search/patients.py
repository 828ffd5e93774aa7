"""Finds the patients who have a condition. The work is bounded, whatever the corpus's size."""

from collections.abc import Iterator, Sequence
from itertools import compress, pairwise
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from concordance.node.search import _features, layout
from concordance.node.search.arithmetic import Integers
from concordance.node.search.index import Index
from concordance.node.search.labelling import Scope, in_scope
from concordance.reading.rules import BREAK, Names, Step, steps_of

_SEARCHED_TERMS_PER_FLOOR = 40_000
_SEARCHED_FIRST = 320  # segments, which are often enough
_SAMPLED_TERMS = 50_000
_SAMPLED_PATIENTS = 150
_FEWEST_SAMPLED_PER_FLOOR = 4  # however long their notes are
_USUAL_FLOOR = 5
_NOWHERE = np.empty(0, np.uint32)


class Group(NamedTuple):
    """A sample of the patients who have a condition."""

    segments: Integers  # the text of their notes about it, patient by patient
    sampled: int
    in_hospital: float  # an estimate, if the search stopped before the last patient
    certainty: float  # the weight of their mentions: less for "possible" and for a history


def places_to_look(
    index: Index, spellings: Sequence[Sequence[Step]], floor: int
) -> list[NDArray[np.uint32]]:
    """For each spelling of a name, the postings of its rarest word or pair.

    The work must not show that a few notes have a phrase. So the index's table of features is asked
    first, and a name that can't reach the floor there is treated as if no note had its rare pairs.
    """
    keys = list(map(_words_and_pairs, spellings))
    users = list(map(index.users_as_written, keys))
    # Where the index stopped taking new pairs, one that it lacks may be in any note.
    lacking = 0 if index.has_every_pair else index.patient_count
    is_rare = sum(np.where(each, each, lacking).min() for each in users) < floor
    if is_rare and index.has_every_pair:
        return [_NOWHERE] * len(spellings)
    places = []
    for own, counts in zip(keys, users, strict=True):
        is_word = np.array(own, np.uint64) < 1 << 32
        is_used = is_word | (counts >= (floor if is_rare else 1)) | index.has_every_pair
        lists = index.postings(list(compress(own, is_used)))
        # Of two full lists, the rarer feature's reaches further.
        places.append(min(lists, key=lambda each: (len(each), -int(each[-1]) if len(each) else 0)))
    return places


def _words_and_pairs(steps: Sequence[Step]) -> list[int]:
    pairs = [layout.pair_of(a.key, b.key) for a, b in pairwise(steps) if b.forbidden & BREAK]
    return [step.key for step in steps] + pairs


def find_group(
    index: Index,
    spelled: bytes,
    longer: Sequence[bytes],
    floor: int,
    scope: Scope | None,
) -> Group | None:
    """The patients with a name, if there are `floor` of them. The surest mentions come first.

    A mention inside one of the `longer` names doesn't count. With a `scope`, neither does one
    that is not a label.
    """
    lists = places_to_look(index, list(steps_of(spelled)), floor)
    if sum(map(len, lists)) < floor:
        return None
    segments = (np.unique(np.concatenate(lists)) if lists[1:] else lists[0]).astype(np.int64)
    segments = segments if scope is None else segments[in_scope(index, segments, scope)]
    budget = _SEARCHED_TERMS_PER_FLOOR * max(floor, _USUAL_FLOOR)
    affordable = segments[: index.lengths(segments).cumsum().searchsorted(budget) + 1]
    notes, weights, searched = _mentions(index, Names([spelled, *longer]), affordable, floor)
    # A phrase of common pairs may still be rare. Which notes were read did not depend on that.
    if len(set(index.patients[notes >> 1].tolist())) < floor:
        return None
    # Up to this segment, no mention was passed over.
    reach = min(
        [len(index.ends) if searched == len(segments) else int(segments[searched - 1])]
        + [int(each[-1]) for each in lists if len(each) == layout.POSTINGS_PER_FEATURE]
    )
    for certainty in _falling(weights):
        passages = notes[weights >= certainty] >> 1
        passages = passages[is_shared_with_twins(index, passages, floor)]
        counted = _running_count(index.patients[passages])
        if counted[-1] >= floor:
            within = counted[2 * passages <= reach].max(initial=0)
            in_hospital = max(counted[-1], within * len(index.ends) / (reach + 1))
            taken = _sample_size(index.lengths(2 * passages), counted, floor)
            return Group(2 * passages[:taken], int(counted[taken - 1]), in_hospital, certainty)
    return None


def is_shared_with_twins(index: Index, passages: Integers, floor: int) -> NDArray[np.bool_]:
    """For each of a group's passages, in order, whether its patient is in all the group's twins.

    A *twin* is a word, pair or code whose patients differ from the group's by fewer than the floor.
    Comparing the two would show those few. So both leave them out, unless too few would remain.
    """
    patients = index.patients[passages]
    kept = members = set(patients.tolist())
    if 1 < floor < len(members) < layout.POSTINGS_PER_FEATURE:
        firsts = 2 * passages[_running_count(patients) < 2 * floor]  # a twin has most of these
        corpus = index.terms, index.marks, index.ends, index.patients
        found = _features.tally(*corpus, np.add.outer(firsts, [0, 1]).ravel(), floor)[0]
        features = np.frombuffer(found, np.uint64)
        users = index.users(features).astype(np.int64)
        near = abs(users - len(members)) < floor
        postings = index.postings(features[near].tolist())
        for count, segments in zip(users[near], postings, strict=True):
            shared = members.intersection(index.patients[segments >> 1].tolist())
            if len(members) + count - 2 * len(shared) < floor:
                kept = kept & shared
    if len(members) > len(kept) >= floor:
        return np.isin(patients, list(kept))
    return np.ones(len(patients), np.bool_)


def _mentions(
    index: Index, names: Names, segments: Integers, floor: int
) -> tuple[Integers, NDArray[np.float32], int]:
    """Where the first name is mentioned and how surely, and how many segments were searched."""
    notes, weights, searched = np.empty(0, np.int64), np.empty(0, np.float32), 0
    for some in (segments[:_SEARCHED_FIRST], segments[_SEARCHED_FIRST:]):
        enough = max(_SAMPLED_PATIENTS, _FEWEST_SAMPLED_PER_FLOOR * floor)
        if not len(some) or len(set(index.patients[notes[weights == 1] >> 1].tolist())) >= enough:
            break
        found = names.find(index.terms, index.marks, index.ends, some)
        notes = np.concatenate([notes, found.notes[found.names == 0]])
        weights = np.concatenate([weights, found.weights[found.names == 0]])
        searched += len(some)
    return notes, weights, searched


def _falling(weights: NDArray[np.float32]) -> Iterator[float]:
    while len(weights):
        yield (highest := float(weights.max()))
        weights = weights[weights < highest]


def _running_count(patients: NDArray[np.uint32]) -> Integers:
    """For each passage, how many patients there are up to and including its own."""
    return np.concatenate([[True], patients[1:] != patients[:-1]]).cumsum()


def _sample_size(lengths: Integers, counted: Integers, floor: int) -> int:
    """How many of the passages to take. Each patient is taken whole or not at all."""
    affordable = int(counted.take(lengths.cumsum().searchsorted(_SAMPLED_TERMS), mode="clip"))
    patients = max(min(affordable, _SAMPLED_PATIENTS), _FEWEST_SAMPLED_PER_FLOOR * floor)
    return int(counted.searchsorted(patients, side="right"))
