"""The invented medicine behind a workload: conditions, their findings, and who treats them.

Diseases come in five forms that share most findings, so the wrong candidates are look-alikes. A
case shows each finding only by chance. Some cases therefore can't be told from a sibling with any
amount of evidence, which keeps the task equally hard at every corpus size.
"""

from dataclasses import dataclass
from itertools import chain

import numpy as np
from numpy.typing import NDArray

from concordance.lab.synth.vocabulary import CLUES, FORMS, GENERAL_COMPLAINTS, SPECIALITIES

Integers = NDArray[np.int64]
Floats = NDArray[np.float64]

FORMS_PER_DISEASE = 5
MIN_DISEASES = 10
MISCODED_SHARE = 0.06
COMPLAINTS = [complaints for _, complaints in SPECIALITIES]
FINDINGS = [*chain.from_iterable(COMPLAINTS), *GENERAL_COMPLAINTS, *CLUES]
ABSENT = len(FINDINGS)

_PER_SPECIALITY = len(COMPLAINTS[0])
_FIRST_GENERAL = _PER_SPECIALITY * len(SPECIALITIES)
_FIRST_CLUE = _FIRST_GENERAL + len(GENERAL_COMPLAINTS)
_DOCUMENTS_PER_DISEASE = 40
# The chance that a case shows each of its disease's findings, each of its form's, and each stray.
_SHARED = (0.8, 0.7, 0.6, 0.5, 0.4)
_OWN = (0.5, 0.38, 0.28, 0.18)
_STRAY = (0.5, 0.3, 0.4, 0.4)
_DENIED = 0.4  # the chance that each finding which was looked for in vain is written down
_DENIALS = ["No", "Denies", "Negative for"]
_SHARE_OF_CASES = {"common": 0.888, "uncommon": 0.1, "rare": 0.012}


class Dice:
    """Every draw derives from PCG64's uniform numbers, which NumPy keeps the same over releases."""

    def __init__(self, *seed: int) -> None:
        self._generator = np.random.Generator(np.random.PCG64(seed))

    def uniform(self, *shape: int) -> Floats:
        """Numbers from 0 up to 1. Every other draw is made from these."""
        return self._generator.random(shape)

    def below(self, limit: int, *shape: int) -> Integers:
        """Whole numbers from 0 to `limit` - 1, each as likely as the others."""
        return np.asarray(self.uniform(*shape) * limit, dtype=np.int64)

    def shuffled(self, count: int) -> Integers:
        """The numbers from 0 to `count` - 1, in random order."""
        return np.argsort(self.uniform(count), kind="stable").astype(np.int64)

    def weighted(self, weights: Floats, count: int) -> Integers:
        """Places in `weights`, each drawn in proportion to its weight."""
        edges = np.cumsum(weights)
        chosen: Integers = np.searchsorted(edges, self.uniform(count) * edges[-1], side="right")
        return chosen


@dataclass(frozen=True)
class World:
    """Condition c is a form of disease c // 5, and disease d belongs to speciality d % 10."""

    seed: int
    names: list[str]
    groups: list[str]
    prevalence: Floats
    profiles: Integers
    case_mix: Floats
    sizes: list[int]
    words: tuple[str, ...] = tuple(FINDINGS)  # how its writer puts each finding
    miscoded_share: float = MISCODED_SHARE
    told_share: float = 0.8  # of the findings after its first two, which a short question tells

    def findings(self, conditions: Integers, dice: Dice) -> Integers:
        """One row of indexes into FINDINGS for each case, with ABSENT where one doesn't show."""
        count = len(conditions)
        strays = [
            _FIRST_GENERAL + dice.below(len(GENERAL_COMPLAINTS) // 2, count) * 2,
            _FIRST_GENERAL + dice.below(len(GENERAL_COMPLAINTS) // 2, count) * 2 + 1,
            dice.below(_FIRST_GENERAL, count),
            _FIRST_CLUE + dice.below(len(CLUES), count),
        ]
        possible = np.column_stack([self.profiles[conditions], *strays])
        shown = dice.uniform(*possible.shape) < np.array([*_SHARED, *_OWN, *_STRAY])
        shown[:, 0] |= ~shown[:, : len(_SHARED)].any(axis=1)
        return np.where(shown, possible, ABSENT)

    def denials(self, conditions: Integers, shown: Integers, dice: Dice) -> list[str]:
        """For each case, any findings that it lacks: of the disease, and of two look-alikes."""
        count = len(conditions)
        usual = self.profiles[conditions, dice.below(len(_SHARED), count)]
        clues = [self.profiles[sibling(conditions, dice), len(_SHARED) + clue] for clue in range(2)]
        sought = np.column_stack([usual, *clues])
        lacking = (sought[:, :, None] != shown[:, None, :]).all(axis=2)
        denied = np.where(lacking & (dice.uniform(*sought.shape) < _DENIED), sought, ABSENT)
        lists = (" or ".join(self.words[e] for e in row if e != ABSENT) for row in denied.tolist())
        openings = (_DENIALS[at] for at in dice.below(len(_DENIALS), count))
        return [each and f" {no} {each}." for no, each in zip(openings, lists, strict=True)]


def make_world(hospitals: int, documents: int, seed: int) -> World:
    """Small corpora get fewer diseases, so that each hospital has still seen most of them."""
    dice = Dice(seed, 0)
    most = sum(len(diseases) for diseases, _ in SPECIALITIES)
    diseases = min(most, max(MIN_DISEASES, documents // _DOCUMENTS_PER_DISEASE))
    names = [name for disease in range(diseases) for name in _names(disease, dice)]
    groups = _groups(len(names), dice)
    prevalence = _prevalence(groups, dice)
    profiles = np.concatenate([_profiles(disease, dice) for disease in range(diseases)])
    sizes = np.linspace(0.5, 1.5, hospitals)[dice.shuffled(hospitals)] * documents
    case_mix = _case_mix(hospitals, groups, dice) * prevalence
    return World(seed, names, groups, prevalence, profiles, case_mix, [round(s) for s in sizes])


def speciality_of(disease: Integers) -> Integers:
    """Each disease's place in `SPECIALITIES`."""
    return disease % len(SPECIALITIES)


def leanings(hospitals: int, conditions: int, dice: Dice) -> Floats:
    """How much each hospital draws each condition. It draws its own speciality four times over."""
    mix = 0.4 + 1.2 * dice.uniform(hospitals, conditions)
    specialities = speciality_of(np.arange(conditions) // FORMS_PER_DISEASE)
    mix[speciality_of(np.arange(hospitals))[:, None] == specialities] *= 4
    return mix


def sibling(conditions: Integers, dice: Dice) -> Integers:
    """Another form of each condition's disease."""
    step = 1 + dice.below(FORMS_PER_DISEASE - 1, len(conditions))
    forms: Integers = (conditions + step) % FORMS_PER_DISEASE
    return conditions - conditions % FORMS_PER_DISEASE + forms


def _names(disease: int, dice: Dice) -> list[str]:
    position, speciality = divmod(disease, len(SPECIALITIES))
    plain = SPECIALITIES[speciality][0][position]
    forms = dice.shuffled(len(FORMS))[: FORMS_PER_DISEASE - 1]
    return [plain, *(f"{FORMS[form]} {plain}" for form in forms)]


def _profiles(disease: int, dice: Dice) -> Integers:
    first = disease % len(SPECIALITIES) * _PER_SPECIALITY
    shared = first + dice.shuffled(_PER_SPECIALITY)[: len(_SHARED)]
    own = _FIRST_CLUE + dice.shuffled(len(CLUES))[: FORMS_PER_DISEASE * len(_OWN)]
    return np.hstack([np.tile(shared, (FORMS_PER_DISEASE, 1)), own.reshape(FORMS_PER_DISEASE, -1)])


def _groups(conditions: int, dice: Dice) -> list[str]:
    tenths = dice.shuffled(conditions) * 10 // conditions
    return ["rare" if tenth == 0 else "uncommon" if tenth < 3 else "common" for tenth in tenths]


def _prevalence(groups: list[str], dice: Dice) -> Floats:
    weights = 1 / (0.15 + dice.uniform(len(groups)))
    for group, share in _SHARE_OF_CASES.items():
        members = np.array(groups) == group
        weights[members] *= share / weights[members].sum()
    return weights


def _case_mix(hospitals: int, groups: list[str], dice: Dice) -> Floats:
    """How much more often than average each hospital sees each condition."""
    mix = leanings(hospitals, len(groups), dice)
    knowing = {"common": hospitals, "uncommon": -(-hospitals * 3 // 4), "rare": -(-hospitals // 7)}
    for condition, group in enumerate(groups):
        mix[dice.shuffled(hospitals)[knowing[group] :], condition] = 0
        mix[:, condition] *= hospitals / knowing[group]
    return mix
