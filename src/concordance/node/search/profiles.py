"""Makes each candidate's profile: a vector that is close to the questions about that condition."""

from collections.abc import Collection, Sequence
from functools import lru_cache, partial
from typing import NamedTuple

import numpy as np

from concordance.node.reading import Reading, steps_of
from concordance.node.search.arithmetic import Floats, length, log
from concordance.node.search.candidates import Candidate
from concordance.node.search.index import Features, Index
from concordance.node.search.patients import Group, find_group
from concordance.node.search.privacy import coarse, population, shown_by
from concordance.node.search.vectors import EMPTY, Vector, combined, features_of

_MOST_FEATURES = 256
_MOST_PARTS = 3
_CACHED_PARTS = 8192
_PAIR_WEIGHT = 0.5
_PROFILE_PIVOT = 20.0
_QUESTION_PIVOT = 5.0
_NAME_PIVOT = 1.0
_PARTS_PIVOT = 0.1
_NAME_WEIGHT = 0.3
_UNCODED_WEIGHT = 0.8
_PARTS_WEIGHT = 0.6
_PRIOR_POWER = 0.2


class Profile(NamedTuple):
    """A candidate is *known* if the floor's number of patients have it as a label."""

    vector: bytes  # packed
    is_known: bool
    log_prior: float


class _Part(NamedTuple):
    """The patients who have one word of a name, or a parent of its code."""

    vector: Vector  # normalised
    typical: Vector  # not normalised
    rarity: float


class Rarities:
    """Weighs features by how few patients have them. Under the floor, all look equally rare."""

    def __init__(self, index: Index, floor: int) -> None:
        self._index = index
        self._floor = floor
        self._patients = max(population(index), 2 * floor)

    def of_count(self, users: np.ndarray | float) -> Floats:
        return log(self._patients / (np.maximum(users, self._floor) + 0.5))

    def of(self, features: Features) -> Vector:
        return self._weighed(features, self._index.users(features))

    def of_question(self, question: Reading) -> Vector:
        """A feature under the floor can match a name, and has no other effect."""
        features = features_of(question)
        users = self._index.users(features)
        vector = self._weighed(features, users)
        return vector.times(1 / length(vector.weights[users >= self._floor], _QUESTION_PIVOT))

    def _weighed(self, features: Features, users: np.ndarray) -> Vector:
        is_pair = features >= 1 << 32
        return Vector(features, self.of_count(users) * np.where(is_pair, _PAIR_WEIGHT, 1.0))


class Profiler:
    """Makes profiles from one index at one floor. Threads may share one."""

    def __init__(self, index: Index, floor: int) -> None:
        self.rarities = Rarities(index, floor)
        self._index = index
        self._floor = floor
        self._part = lru_cache(_CACHED_PARTS)(partial(_part, index, self.rarities, floor))

    def is_known(self, candidate: Candidate) -> bool:
        return self._group(candidate, (), labels_only=True) is not None

    def profile(self, candidate: Candidate, longer: Collection[Candidate]) -> Profile:
        """`longer` are the known candidates beside it whose names contain its own.

        Unknown is not excluded. An unknown candidate borrows a weaker profile: from the coded notes
        that mention it, or else from its parts.
        """
        names = [self.rarities.of(each).normalised(_NAME_PIVOT) for each in candidate.wordings]
        name = combined(names, np.maximum)
        parts = [*filter(None, map(self._part, candidate.parts[:_MOST_PARTS]))]
        known = self._group(candidate, longer, labels_only=True)
        if known:
            findings = self._findings(known, name, parts)
        elif mentioning := self._group(candidate, longer, labels_only=False):
            findings = self._findings(mentioning, name, parts).times(_UNCODED_WEIGHT)
        else:
            findings = _mixed(parts).times(_PARTS_WEIGHT)
        vector = combined([findings.heaviest(_MOST_FEATURES), name.times(_NAME_WEIGHT)])
        return Profile(vector.packed(), known is not None, self._log_prior(known) if known else 0)

    def _group(
        self, candidate: Candidate, longer: Collection[Candidate], *, labels_only: bool
    ) -> Group | None:
        covering = [each.spelled for each in longer]
        return find_group(
            self._index, candidate.spelled, covering, self._floor, labels_only=labels_only
        )

    def _findings(self, group: Group, name: Vector, parts: Sequence[_Part]) -> Vector:
        """What is typical of the rarest part takes its weight from there.

        The forms of a disease share most findings. Whether a small group happens to show one of
        those says nothing about medicine, and something about who is in the group.
        """
        own, _ = _vector(self._index, self.rarities, self._floor, group)
        inherited = parts[0].typical if parts and self._floor > 1 else EMPTY
        findings = combined([own.without(inherited), inherited]).without(name)
        return findings.heaviest(_MOST_FEATURES).normalised(_PROFILE_PIVOT)

    def _log_prior(self, group: Group) -> float:
        often = log(coarse(group.in_hospital, self._floor) / self._floor)
        return float(_PRIOR_POWER * often + log(group.certainty))


def _vector(index: Index, rarities: Rarities, floor: int, group: Group) -> tuple[Vector, Vector]:
    """The features that a group shows, and those of them that are typical of it."""
    features, shares, is_typical = shown_by(index, group, floor)
    vector = Vector(features, rarities.of(features).weights * np.sqrt(shares))
    return vector, vector.where(is_typical)


def _part(index: Index, rarities: Rarities, floor: int, spelled: bytes) -> _Part | None:
    labelled = find_group(index, spelled, (), floor, labels_only=True)
    group = labelled or find_group(index, spelled, (), floor, labels_only=False)
    if group is None:
        return None
    terms = sorted({step.key for steps in steps_of(spelled) for step in steps})
    itself = rarities.of(np.array(terms, np.uint64))
    vector, typical = (
        each.without(itself).heaviest(_MOST_FEATURES)
        for each in _vector(index, rarities, floor, group)
    )
    rarity = float(rarities.of_count(coarse(group.in_hospital, floor)))
    return _Part(
        vector.normalised(_PROFILE_PIVOT), typical if labelled else EMPTY, max(rarity, 0.01)
    )


def _mixed(parts: Sequence[_Part]) -> Vector:
    """The parts' profiles together. The rarer a part, the more it says about the name."""
    shares = np.array([part.rarity * part.rarity for part in parts])
    shares /= length(shares, 0) or 1
    weighed = [part.vector.times(share) for part, share in zip(parts, shares, strict=True)]
    return combined(weighed).normalised(_PARTS_PIVOT)
