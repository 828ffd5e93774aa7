"""Gives each node a *step* of its own in place of the ramp, where scorers are far from alike.

One ramp can't suit both a scorer that is far too sure and one that is not. So each node's step is
put where it approves the same mean number of candidates, the *breadth*.

A step rests only on that node's replies to a few cases, which the rank then doesn't count. So no
liar can move an honest node's, and the rank need pay only for the choice of breadth. A node that
missed any of those cases gets no vote, which is paid for as a discount is.

Liars can add to the cases of a period, and so move any that are picked by their place. With a
period, those cases are therefore one of two fixed sets, and the rank pays for both.
"""

import hashlib
from collections.abc import Collection, Sequence

import numpy as np
from numpy.typing import NDArray

from concordance.epoch.labelled_sample import cases_to_sample
from concordance.epoch.record import Calibration, CalibrationQuestion, EpochRecord
from concordance.merge.levels import ENTRY_BYTES, FULL_REACH
from concordance.merge.ramps import STEP_WIDTH, Steps

CASES_FOR_STEPS = 64
BREADTHS = tuple(2 ** (third / 3) for third in range(20))
PARTS_FOR_STEPS = 2 * len(BREADTHS)  # so all of them together have half of one ramp's risk
_FAR_APART = 16  # levels, which is a factor of 4
_LEAST_SHARE_APART = 1 / 3  # of the breadths. Like scorers can be far apart at one or two.


def lot_of(case: CalibrationQuestion) -> bytes:
    """When only some of the files' cases stay, they are those with the lowest lots."""
    return hashlib.sha256(case.id.encode()).digest()


def sets_of_cases(draft: EpochRecord) -> int:
    """Among how many liars may have chosen the cases for steps."""
    return 2 if draft.confirmed and draft.confirmed.until_ms else 1


def whole_cases(draft: EpochRecord, cutoff: Sequence[CalibrationQuestion]) -> Collection[int]:
    """Those whose whole replies a calibration keeps, which include the cases for steps."""
    spread = cases_to_sample(len(cutoff), len(draft.members))
    return set([*dict.fromkeys([*_fixed_cases(draft, cutoff), *reversed(spread)])][: len(spread)])


def _fixed_cases(draft: EpochRecord, cutoff: Sequence[CalibrationQuestion]) -> Sequence[int]:
    """The last to be dropped of the files' cases, or else of the confirmed ones."""
    if not (draft.confirmed and draft.confirmed.until_ms):
        return ()
    confirmed = draft.confirmed.cases
    if len(filed := range(confirmed, len(cutoff))) < CASES_FOR_STEPS:
        return range(confirmed)[-CASES_FOR_STEPS:]
    return sorted(filed, key=lambda at: lot_of(cutoff[at]))[:CASES_FOR_STEPS]


def steps_to_try(draft: EpochRecord, calibration: Calibration) -> list[Steps]:
    """For each breadth at which over a budget of nodes are far from over a budget of others."""
    cases = calibration.sample(len(calibration.cutoff))
    cases = cases[:: max(len(cases) // CASES_FOR_STEPS, 1)][:CASES_FOR_STEPS]
    if fixed := _fixed_cases(draft, [each.asked for each in calibration.cutoff]):
        cases = [calibration.cutoff[at] for at in fixed]
        if not all(each.replies for each in cases):  # an older release kept others
            return []
    most = np.mean([calibration.choices(each.asked) for each in cases]) / 2
    wanted = [each * len(cases) for each in BREADTHS if each <= most]
    steps = np.zeros((len(draft.members), len(wanted)), np.intp)
    for seat, replies in enumerate(zip(*(each.replies for each in cases), strict=True)):
        if None not in replies:
            levels = np.frombuffer(b"".join(replies), np.uint8)[ENTRY_BYTES - 1 :: ENTRY_BYTES]
            middles = np.bincount(levels).cumsum().searchsorted(wanted)  # or past the last named
            steps[seat] = np.minimum(middles + STEP_WIDTH // 2, FULL_REACH)
    is_counted = np.array([each.name not in draft.left_out for each in draft.members])
    apart = [each for each in steps.T if _spread(each[is_counted], draft.budget) >= _FAR_APART]
    is_mixed = len(apart) >= _LEAST_SHARE_APART * len(wanted)
    return list(dict.fromkeys(tuple(each.tolist()) for each in apart if is_mixed))


def _spread(steps: NDArray[np.intp], budget: int) -> int:
    """Without a budget of nodes at either end."""
    rising = np.sort(steps[steps > 0])
    return int(rising[-budget - 1] - rising[budget]) if len(rising) > budget else 0
