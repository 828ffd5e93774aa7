"""Fits how far to trust each kind of evidence, on patients whom the model has not seen.

The *blend* has a number for each `Kind` of evidence and each *trait* of a condition. A condition's
gains are its traits times the blend.
"""

from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from concordance.node.search.arithmetic import Floats, Integers, Lots, exp, log
from concordance.node.search.model import Kind

_RARE = 20  # patients
_RIVALS = 30  # about so many likely ones stand for the rest, and as many at random
_TRUST = 10.0  # in the usual blend, against the held-out patients
_STEPS = 8
_SHARPNESS = 1.15  # a question tells more than a scrap of as many words
_PREVALENCE = 0.8
# A row for each trait: every condition, being rare, and being unknown.
_USUAL = np.array(
    [[0, 1, 0.15, 0, 0, 0], [0, -0.6, 0.8, 0.05, 0.6, 0.1], [0, 0, 0.1, 0.1, 0.2, 0.2]]
)


class Traits(NamedTuple):
    """What the blend knows of each condition."""

    rows: Floats
    log_patients: Floats
    unshown: Floats


def traits_of(patients: Floats, unshown: Floats, floor: int) -> Traits:
    """`patients` is 0 for an unknown condition, which is taken to have a third of the floor."""
    rows = np.stack([np.ones(len(patients)), _RARE / (_RARE + patients), patients == 0])
    return Traits(rows, log(np.maximum(patients, floor / 3)), unshown * rows[1])


def gains_of(traits: Traits, blend: Floats) -> Floats:
    """A row for each `Kind`. Other clinics ask the questions, so the hospital's mix counts less."""
    return _SHARPNESS * _gains(traits, blend, _PREVALENCE)


def _gains(traits: Traits, blend: Floats, prevalence: float) -> Floats:
    by_trait = blend[:-1].reshape(_USUAL.shape)
    gains: Floats = (by_trait[:, :, None] * traits.rows[:, None]).sum(axis=0)
    gains[Kind.CONSTANT] += blend[-1] * traits.unshown + prevalence * traits.log_patients
    return gains


def fit_blend(
    trials: Iterable[tuple[Floats, int]], traits: Traits, possible: Integers, lots: Lots
) -> Floats:
    """A trial is some evidence and the right condition, which is one of the `possible`."""
    usual = np.append(_USUAL, 0)
    usual_gains = _gains(traits, usual, 1)[:, possible]
    evidence, conditions, chances, rights = [], [], [], []
    for rows, right in trials:
        logits = (rows[:, possible] * usual_gains).sum(axis=0)
        odds = exp(logits - logits.max())
        chance = np.minimum(_RIVALS * (odds / odds.sum() + 1 / len(odds)), 1)
        taken = np.flatnonzero((lots.draw(len(chance)) < chance) | (possible == right))
        evidence.append(rows[:, possible[taken]])
        conditions.append(possible[taken])
        chances.append(chance[taken])
        rights.append(possible[taken] == right)
    sizes, rivals = np.array([len(each) for each in rights]), np.concatenate(conditions)
    terms = traits.rows[:, None, rivals] * np.concatenate(evidence, axis=1)
    terms = np.vstack([terms.reshape(_USUAL.size, -1), traits.unshown[rivals]])
    offsets = traits.log_patients[rivals] - log(np.concatenate(chances))  # undoes the sampling
    return _newton(np.ascontiguousarray(terms), offsets, np.concatenate(rights), sizes, usual)


def _newton(
    terms: Floats, offsets: Floats, is_right: np.ndarray, sizes: Integers, usual: Floats
) -> Floats:
    """Minimises the log loss. It calls no BLAS, whose sums differ between machines."""
    firsts, right = sizes.cumsum() - sizes, terms[:, is_right].sum(axis=1)

    def judge(blend: Floats) -> tuple[float, Floats]:
        logits = (terms * blend[:, None]).sum(axis=0) + offsets
        tops = np.maximum.reduceat(logits, firsts)
        odds = exp(logits - tops.repeat(sizes))
        totals = np.add.reduceat(odds, firsts)
        penalty = _TRUST / 2 * np.square(blend - usual).sum()
        loss = (tops + log(totals)).sum() - (right * blend).sum() + penalty
        return loss, odds / totals.repeat(sizes)

    blend, (loss, shares) = usual, judge(usual)
    for _ in range(_STEPS):
        means = np.add.reduceat(terms * shares, firsts, axis=1)
        spread = (terms - means.repeat(sizes, axis=1)) * np.sqrt(shares)
        curvature = np.array([(spread * row).sum(axis=1) for row in spread])
        slope = means.sum(axis=1) - right + _TRUST * (blend - usual)
        step = _solve(curvature + _TRUST * np.eye(len(blend)), slope)
        for _ in range(_STEPS):
            if (tried := judge(blend - step))[0] < loss:
                break
            step /= 2
        gain = loss - tried[0]
        if gain > 0:
            blend, (loss, shares) = blend - step, tried
        if gain < 1:
            break
    return blend


def _solve(matrix: Floats, target: Floats) -> Floats:
    """Gauss-Jordan elimination, which needs no pivoting as the matrix is positive definite."""
    rows = np.column_stack([matrix, target])
    for at in range(len(rows)):
        pivot = rows[at] / rows[at, at]
        rows -= rows[:, at, None] * pivot
        rows[at] = pivot
    return rows[:, -1]
