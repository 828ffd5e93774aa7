"""Proves a plane's floor where the budget is too large to branch on.

A question *falls* when leaving out X takes its sum, with the slopes of X, under the floor. The
floor holds if no X fells `rank` questions. Give each question a linear form in X that is at least
one wherever it falls. The sum of the forms' squares is then at least the number that fall, and
semidefinite.py bounds that sum for every X at once.

A form is Cantelli's, 1 + steepness * (what X takes - the gap), plus a *bend* that uses the fact
that no node is left out twice. One ascent fits the forms against the worst X, and moves the floor
until their squares just fit under the rank. Its mean forms are then made sound in whole numbers.
Poor settings below can only give a lower floor.
"""

from copy import copy

import numpy as np
from numpy.typing import NDArray

from concordance.merge.exact_floats import Floats, dots, on_grid, product, total
from concordance.merge.semidefinite import FIRST, Relaxation, stays_under
from concordance.merge.slopes import cutoff

Integers = NDArray[np.int64]

ONE = 1 << 16  # of a form, in whole numbers
FINER = 1024  # a whole number of steepness is so many times finer
_STEPS = 100  # in a turn, after which the forms are checked
_TURNS = 9
_MOST_SCORES = 5_000_000  # in reach of the floor. Each needs about 60 bytes.
_BITS = 22  # of steepness and bends
_DECAY = 0.04  # of the bends, which otherwise fit the ascent's vectors and fail the check


def quadratic_floor(
    takes: NDArray[np.int16],
    totals: NDArray[np.int32],
    least: NDArray[np.int32],
    budget: int,
    rank: int,
    ceiling: int,
) -> int:
    """A proved floor, of at most `ceiling`. If no proof is found, it is the `least` sums' own.

    `takes` is votes less slopes, as (questions, nodes). `least` is each question's lowest sum.
    """
    lowest = int(cutoff(least, rank))
    if (most := _MOST_SCORES // takes.shape[1]) < len(least):
        ceiling = min(ceiling, int(cutoff(least, most)))
    if ceiling <= lowest:
        return lowest
    near = least < ceiling
    ascent = _Ascent(takes[near], totals[near], least[near], budget, rank, (lowest, ceiling))
    margin = 0.05 + rank / 300  # questions kept back for the check
    ascent.turn(rank - margin)
    for turn in range(_TURNS - 1):
        floor, forms = ascent.turn(rank - margin)
        if floor == lowest:
            break
        is_proved, worst = stays_under(forms, 2 * ONE, budget, rank, copy(ascent.worst))
        if is_proved:
            return floor
        margin += min(max(worst - rank, 0), rank / 40) + (rank << turn) / 400
    return lowest


class _Ascent:
    def __init__(
        self,
        takes: NDArray[np.int16],
        totals: NDArray[np.int32],
        least: NDArray[np.int32],
        budget: int,
        rank: int,
        limits: tuple[int, int],
    ) -> None:
        # Idle nodes pad each X to exactly the budget. Centring a row then changes nothing.
        # If no take is negative, the worst X spends it all anyway, and they would loosen the bound.
        padded = np.pad(takes, ((0, 0), (0, budget if takes.min() < 0 else 0))).astype(np.int64)
        middle = padded.sum(axis=1, keepdims=True) // padded.shape[1]
        self._takes = (padded - middle).astype(np.float64)
        self._sums = totals[:, None] - budget * middle
        self._least, self._budget, self._limits = least, budget, limits
        self._floor, self._bends = sum(limits) // 2, np.zeros_like(self._takes)
        self.worst = Relaxation(padded.shape[1], budget, rank)

    def turn(self, target: float) -> tuple[int, Integers]:
        """The mean floor of some steps, and sound forms for the questions that can fall."""
        bends, steepness, floors = np.zeros_like(self._bends), np.zeros(self._sums.shape), 0
        for _ in range(_STEPS):
            bends += self._bends
            floors += self._floor
            steepness += self._step(target)
        floor = floors // _STEPS
        rows = np.rint((steepness * self._takes + bends) * (ONE / _STEPS))
        rows -= rows.sum(axis=1, keepdims=True) // rows.shape[1]  # as the ascent saw them
        rise = np.rint(steepness * (FINER * ONE / _STEPS))
        can_fall, gaps = self._least < floor, self._sums - floor + 1
        whole = (each[can_fall].astype(np.int64) for each in (self._takes, gaps, rows, rise))
        return floor, sound_forms(self._budget, *whole)

    def _step(self, target: float) -> Floats:
        takes, bends, (lowest, ceiling) = self._takes, self._bends, self._limits
        left_out = _centred(self.worst.left_out) + self._budget / takes.shape[1] * FIRST
        slack, rest = product(takes, 0, left_out), product(bends, _BITS, left_out)
        slack[:, :1] -= self._sums - self._floor + 1
        rest[:, 0] += 1 - np.minimum(bends, 0).sum(axis=1)  # exact, on their grid
        steepness = on_grid((-dots(slack, rest) / (dots(slack, slack) + 1)).clip(0, 1 / 4), _BITS)
        forms = on_grid((rest + steepness * slack).clip(-16, 16), 12)
        rows = steepness * takes
        rows += bends

        pace = 1.5 / self._budget  # of a proximal step
        bends *= 1 - _DECAY * pace
        bends -= product(forms, 12, left_out.T * pace)
        bends -= bends.clip(-pace * np.maximum(forms[:, :1], 0), 0)
        self._bends = on_grid(bends, _BITS)

        forms[self._least >= self._floor] = 0  # only now, since the mean floor may be higher
        self.worst.climb(_centred(product(rows.T, _BITS, forms)), 1, 0)
        growth = 2 * total(steepness * forms[:, :1].clip(0)) + 1e-9
        stride = (ceiling - lowest) // 16 + 1
        step = min(max(round((target - total(forms * forms)) / growth), -stride), stride)
        self._floor = min(max(self._floor + step, lowest), ceiling)
        return steepness


def sound_forms(
    budget: int, takes: Integers, gaps: Integers, rows: Integers, rise: Integers
) -> Integers:
    """Form j times the signs z is at least 2 * ONE wherever `budget` nodes take all of gap j.

    That holds whatever the `rows` are, and for any `rise` that is not negative.
    """
    bends = np.partition(FINER * rows - rise * takes, budget - 1)
    assured = (rise * gaps + bends[:, :budget].sum(axis=1, keepdims=True)) // FINER
    return np.hstack([2 * (ONE - assured) + rows.sum(axis=1, keepdims=True), rows])


def _centred(values: Floats) -> Floats:
    centred: Floats = values - total(values, 0) / len(values)
    return centred
