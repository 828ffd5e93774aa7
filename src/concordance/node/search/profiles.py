"""Makes each candidate's profile: a vector that is close to the questions about that condition.

journal/scorer.md says how the weights here were chosen.
"""

import math
from collections.abc import Sequence
from functools import lru_cache, partial
from typing import NamedTuple

import numpy as np

from concordance.node.search.arithmetic import length, log
from concordance.node.search.candidates import IndexedCandidate, Name
from concordance.node.search.index import Index
from concordance.node.search.labelling import Scope
from concordance.node.search.patients import find_group
from concordance.node.search.privacy import coarse, shown_by
from concordance.node.search.rarity import Rarities
from concordance.node.search.vectors import EMPTY, Vector, combined
from concordance.reading.rules import steps_of

_MOST_FEATURES = 384
_CACHED_GROUPS = 4096
_FINDINGS_PIVOT = 20.0
_NAME_PIVOT = 1.0
# Beside a known candidate's findings, which weigh 1.
_NAME_WEIGHT = 0.5
_BORROWED_WEIGHT = 0.5
_DOUBTED_PRIOR = 0.15  # for a name whose few patients may all have longer ones
_PRIOR_POWER = 0.2
_LEAST_WEIGHT = 0.5
_FEW_PATIENTS = 10
_RAISED_COST = 0.7
_MOST_RAISED_SHARE = 0.6
_NONE: frozenset[bytes] = frozenset()


class ConditionProfile(NamedTuple):
    """A candidate is *known* if at least the floor's number of patients have it as a label."""

    vector: bytes  # packed
    is_known: bool
    log_prior: float


class _Findings(NamedTuple):
    """All that is used of a group of patients. It has passed the privacy floor."""

    vector: Vector
    typical: Vector  # those of its features that many of the patients have
    patients: float  # coarse
    certainty: float


_Named = tuple[Name, _Findings]


class _Longer(NamedTuple):
    """The candidates beside one whose names contain its name."""

    known: frozenset[bytes]  # spelled
    any_unknown: bool


class Profiler:
    """Profiles one candidate at a time, and caches the findings of the groups that it has seen.

    Threads may share one.
    """

    def __init__(self, index: Index, rarities: Rarities, floor: int) -> None:
        self._rarities = rarities
        self._floor = floor
        self._has_codes = index.has_codes
        findings = partial(_findings, index, rarities, floor)
        self._findings = lru_cache(_CACHED_GROUPS)(findings)

    def profile(self, candidate: IndexedCandidate, *others: IndexedCandidate) -> ConditionProfile:
        """`others` are the candidates beside it whose names contain its name.

        Only a known name takes mentions from a shorter one. A rarer name could be chosen to take
        one patient's.
        """
        known = [[name.spelled for name, _ in self._labelled(each, _NONE)] for each in others]
        return self._profile(candidate, _Longer(_NONE.union(*known), not all(known)))

    def _profile(self, candidate: IndexedCandidate, longer: _Longer) -> ConditionProfile:
        """Unknown is not excluded: such a candidate borrows weaker findings where it can."""
        names = [self._rarities.of(each).normalised(_NAME_PIVOT) for each in candidate.wordings]
        name = combined(names, np.maximum)
        labelled = self._labelled(candidate, longer.known)
        patients = sum(each.patients for _, each in labelled)
        # A few patients with "asthma" may all have forms of it that are too rare to be told apart.
        needed = 2 * self._floor if longer.any_unknown and self._floor > 1 else self._floor
        if patients >= needed:
            certainty = max(each.certainty for _, each in labelled)
            log_prior = _PRIOR_POWER * log(patients / self._floor) + log(certainty)
            findings, cost = self._raised(self._own(labelled, name), patients)
            return _profile(findings, name, True, float(log_prior - cost))
        doubtful = labelled or [
            (each, found)
            for each in candidate.names
            if (found := self._mentioning(each.spelled, longer.known))
        ]
        if doubtful:
            findings = self._own(doubtful, name).normalised(_FINDINGS_PIVOT)
        else:
            findings = self._borrowed(candidate.parts)
        prior = _DOUBTED_PRIOR if labelled else 0
        return _profile(findings.times(_BORROWED_WEIGHT), name, prior=prior)

    def _labelled(self, candidate: IndexedCandidate, longer: frozenset[bytes]) -> list[_Named]:
        """Each of its names that passes the floor by itself."""
        each = (
            (name, self._findings(name.spelled, longer, name.scope)) for name in candidate.names
        )
        return [(name, found) for name, found in each if found]

    def _mentioning(self, spelled: bytes, longer: frozenset[bytes]) -> _Findings | None:
        """Those whose notes mention a name, even where coded diagnoses are the notes' labels."""
        return self._findings(spelled, longer, None) if self._has_codes else None

    def _own(self, named: list[_Named], name: Vector) -> Vector:
        """The mean of its names' findings, in which each weighs as its patients do."""
        weights = [each.patients * each.certainty for _, each in named]
        vectors = [self._within_family(*each) for each in named]
        mean = combined(list(map(Vector.times, vectors, np.divide(weights, sum(weights)))))
        return mean.without(name).heaviest(2 * _MOST_FEATURES)

    def _raised(self, own: Vector, patients: float) -> tuple[Vector, float]:
        """Normalised, but with no word worth much less than naive Bayes would make it.

        Otherwise a condition that shows itself in many ways could never match a question well. It
        pays for that in its prior, as a question has more chances to match it. A word that most of
        its patients have is left alone: it may be their ward's template, which no question has.
        """
        even = own.normalised(_FINDINGS_PIVOT)
        rarities = np.maximum(self._rarities.of(own.features).weights, 1)
        usual = self._rarities.shares(own.features)
        lifts = np.square(1 + own.weights / rarities / np.sqrt(usual))
        trust = patients / (patients + _FEW_PATIENTS)
        least = _LEAST_WEIGHT * trust * log(lifts) / rarities
        may_rise = (own.features < 1 << 32) & (usual * lifts < _MOST_RAISED_SHARE)
        rows = np.flatnonzero(may_rise & (least > even.weights))
        shares = (usual * (lifts - 1))[rows] * (1 - even.weights[rows] / least[rows])
        even.weights[rows] = least[rows]
        return even, _RAISED_COST * trust * math.sqrt(math.fsum(shares.tolist()))

    def _within_family(self, name: Name, own: _Findings) -> Vector:
        """What is typical of the name's family takes its weight from there.

        The forms of a disease share most findings. Whether a small group happens to show one of
        those says nothing about medicine, and something about who is in the group.
        """
        relatives = self._findings(name.family, _NONE, name.scope) if self._floor > 1 else None
        inherited = relatives.typical if relatives else EMPTY
        return combined([own.vector.without(inherited), inherited])

    def _borrowed(self, parts: Sequence[bytes]) -> Vector:
        """The parts' findings together. The rarer a part, the more it says about the name."""
        each = (
            self._findings(part, _NONE, Scope()) or self._mentioning(part, _NONE) for part in parts
        )
        found = list(filter(None, each))
        rarities = np.maximum(self._rarities.of_count([part.patients for part in found]), 0.01)
        shares = rarities * np.sqrt(rarities)
        shares /= length(shares, 0) or 1
        vectors = [part.vector.normalised(_FINDINGS_PIVOT) for part in found]
        mixed = combined(list(map(Vector.times, vectors, shares))).heaviest(_MOST_FEATURES)
        # Two words of one name have the same patients, and must not outweigh that name.
        longest = max((length(each.weights, 0) for each in vectors), default=1)
        return mixed.times(longest / max(longest, length(mixed.weights, 1e-12)))


def _profile(
    findings: Vector, name: Vector, is_known: bool = False, prior: float = 0
) -> ConditionProfile:
    return ConditionProfile(
        combined([findings, name.times(_NAME_WEIGHT)]).packed(), is_known, prior
    )


def _findings(
    index: Index,
    rarities: Rarities,
    floor: int,
    spelled: bytes,
    longer: frozenset[bytes],
    scope: Scope | None,
) -> _Findings | None:
    group = find_group(index, spelled, list(longer), floor, scope)
    if group is None:
        return None
    features, shares, is_typical = shown_by(index, group, floor)
    # Without this, a broad group such as "syndrome" would resemble every long question.
    usual = rarities.shares(features)
    beyond_usual = np.maximum(np.sqrt(shares) - np.sqrt(usual), 0)
    vector = Vector(features, rarities.of(features).weights * beyond_usual)
    terms = sorted({step.key for steps in steps_of(spelled) for step in steps})
    itself = rarities.of(np.array(terms, np.uint64))
    return _Findings(
        vector.without(itself).heaviest(_MOST_FEATURES),
        vector.where(is_typical).without(itself).heaviest(_MOST_FEATURES),
        float(coarse(group.in_hospital, floor)),
        group.certainty,
    )
