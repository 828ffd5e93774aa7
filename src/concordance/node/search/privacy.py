"""What a group of patients may show of itself. journal/privacy.md has the reason for each rule.

A snooper can read a profile outright, one word at a time. So a profile must look much the same with
any one patient as without them. A floor of 1 turns every rule off.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

from concordance.node.search import _features
from concordance.node.search.arithmetic import Floats, log, log_chance_of
from concordance.node.search.index import Features, Index
from concordance.node.search.patients import Group

# How many of one patient's features may enter a profile by coincidence, on average, at most.
_COINCIDENCES = 0.3
LEAST_LIFT = 1.5
_TYPICAL_SHARE = 0.4
IMAGINED_PATIENTS = 50


class Shown(NamedTuple):
    """The features that mark a group out, and roughly what share of its patients has each."""

    features: Features
    shares: Floats
    is_typical: NDArray[np.bool_]


def shown_by(index: Index, group: Group, floor: int) -> Shown:
    """A feature is shown if all of these hold.

    - `floor` patients in the hospital have it, and more than half as many in the group.
    - The group has it half as often again as other patients do, beyond chance, and even with one
      of those who have it left out. Longer notes have more coincidences, and get a stricter test.
    """
    corpus = index.terms, index.marks, index.ends, index.patients
    found, counts, uses = _features.tally(*corpus, group.segments, floor // 2 + 1)
    features, having = np.frombuffer(found, np.uint64), np.frombuffer(counts, np.int64)
    if floor > 1:
        users = index.users(features)
        rates = LEAST_LIFT * (users - having + 0.5) / (population(index) - group.sampled)
        by_chance = log_chance_of(having - 1, group.sampled - 1, np.minimum(rates, 0.999))
        kept = (users >= floor) & (by_chance < log(_COINCIDENCES * group.sampled / max(uses, 1)))
        features, having = features[kept], having[kept]
    shares = coarse(having, floor) / coarse(group.sampled, floor)
    return Shown(features, shares, having >= _TYPICAL_SHARE * group.sampled)


def population(index: Index) -> int:
    """The hospital's patients and a few who have nothing, since a tiny ward is not the world."""
    return index.patient_count + IMAGINED_PATIENTS


def coarse(patients: ArrayLike, floor: int) -> Floats:
    """A count rounded down to the floor times a power of 2, and at least the floor."""
    if floor == 1:
        return np.asarray(patients, np.float64)
    _, exponents = np.frexp(np.maximum(np.divide(patients, floor), 1))
    rounded: Floats = np.ldexp(floor / 2, exponents)
    return rounded
