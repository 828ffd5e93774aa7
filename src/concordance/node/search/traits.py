"""Age and sex, which every patient has, so that no cell of them would pass a test of coincidence.

A group shows only its mean of each, and only if it has several times the floor's patients. The mean
is rounded by lot, in steps of twice its own standard error. A condition's mean then leans on its
look-alikes', as its rates do. journal/unshared-scorer.md has what that gains and leaks.
"""

from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np

from concordance.node.search.arithmetic import Floats, Integers, exp, log, total
from concordance.node.search.index import Features
from concordance.node.search.wording import affirmed, rows_in
from concordance.reading.meanings import ages, sexes

_FEWEST = 3  # times the floor, who are counted
_MOST_CASES = 400  # of a group
_STEP = 2
_LEAST_TOLD = 0.05  # of the notes
# What a condition's look-alikes are worth to it, and the hospital to those, in patients.
_BORROWED_FOR_AGE, _BORROWED_FOR_SEX = 6, 20
_STRAY_AGE, _STRAY_SEX = 0.1, 0.06  # the share of its patients who are like any others
_LEAST_WITHIN = 0.2  # of the variance of ages, which is within conditions


class Trait(NamedTuple):
    """What the groups show of one."""

    features: Features  # rising. Each passes the floor.
    values: Floats  # that each stands for
    usual: Floats  # the share of the hospital that has each
    patients: Floats  # about how many each group's mean is of, or 0 if it shows none
    sums: Floats  # those times that mean

    @property
    def mean(self) -> float:
        """The hospital's."""
        return total(self.usual * self.values)

    @property
    def variance(self) -> float:
        """Likewise."""
        return total(self.usual * np.square(self.values - self.mean))


def features_of_traits() -> Features:
    """They get no cells."""
    return affirmed([*ages(), *sexes()])


def measure_traits(
    groups: Sequence[Integers],
    sizes: Floats,
    lots: Sequence[Floats],
    count: Callable[[Integers, int], tuple[Features, Integers]],
    usual: Callable[[Features], Floats],
    floor: int,
) -> list[Trait]:
    """Each group has its counted cases, about how many patients those are, and two lots."""
    shown = np.flatnonzero(sizes >= _FEWEST * floor).tolist()
    tallies, traits = [count(groups[each][:_MOST_CASES], 1) for each in shown], []
    for turn, meanings in enumerate((ages(), sexes())):
        features, values = (
            affirmed(sorted(meanings)),
            np.array([meanings[e] for e in sorted(meanings)]),
        )
        shares = usual(features)
        told, kept = total(shares), shares > 0
        if told < _LEAST_TOLD or kept.sum() < 2:
            continue
        trait = Trait(features[kept], values[kept], shares[kept] / told, *np.zeros((2, len(sizes))))
        for group, (found, having) in zip(shown, tallies, strict=True):
            having = np.append(having, 0)[rows_in(found, trait.features)]
            patients = min(sizes[group], _MOST_CASES) * min(told, 1)
            if having.sum() >= 2 * floor:
                step = _STEP * np.sqrt(trait.variance / patients)
                steps = (total(having * trait.values) / having.sum() - trait.mean) / step
                trait.patients[group] = patients
                trait.sums[group] = patients * (
                    trait.mean + step * np.floor(steps + lots[turn][group])
                )
        traits.append(trait)
    return traits


def ratios_of(trait: Trait, lenders: Integers, likeness: Floats) -> Floats:
    """For each condition, the logarithm of how much likelier it makes each of the features."""
    is_sex = trait.values.max() <= 1
    borrowed = _BORROWED_FOR_SEX if is_sex else _BORROWED_FOR_AGE
    patients, excess = trait.patients, trait.sums - trait.patients * trait.mean
    trust, lent, worth = borrowed / (borrowed + patients), np.zeros(len(patients)), borrowed / 5
    for conditions, alike in zip(lenders.T, likeness.T, strict=True):
        lent += alike * (trust * excess)[conditions]
        worth += alike * (trust * patients)[conditions]
    means = trait.mean + (excess + borrowed * lent / worth) / (patients + borrowed)
    if is_sex:
        shares = np.where(trait.values > 0, means[:, None], 1 - means[:, None]).clip(0, 1)
        return log(_STRAY_SEX + (1 - _STRAY_SEX) * shares / trait.usual)
    # Each mean's own error and its rounding add about one and a half variances.
    squares = excess * excess / patients.clip(1) - 1.5 * trait.variance * (patients > 0)
    between = np.clip(
        total(squares) / (total(patients) + 1), 0, (1 - _LEAST_WITHIN) * trait.variance
    )
    variances = trait.variance - between + between * trust * (0.3 + 0.7 * borrowed / 5 / worth)
    chances = _bell(trait.values - means[:, None], variances[:, None])
    everyone = _bell(trait.values - trait.mean, np.array(trait.variance))
    return log(_STRAY_AGE + (1 - _STRAY_AGE) * chances / (everyone + 1e-4))


def _bell(distances: Floats, variances: Floats) -> Floats:
    heights: Floats = exp(-distances * distances / (2 * variances)) / np.sqrt(variances)
    return heights
