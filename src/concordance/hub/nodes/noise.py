"""Tells a noisy scorer from one that has changed. There is no I/O and no clock here.

Noise that is drawn alike at calibration and live leaves a question's votes exchangeable with the
cases', so it costs no coverage. But it hides a small shift, which would. So a calibration measures
each node's *noise*, in levels, and sets the cutoffs as if its chances were all that much lower.
The replays then need only catch what that does not pay for:

- a fall in the right answers that averages over half the noise;
- replies that move much more than they did, in any direction;
- large falls on a few cases, with too few large rises to be chance;
- a far fall on even one case, every time that it is asked;
- a fall that many nodes share on the hardest cases, which are those that set the cutoffs.

journal/noisy-models.md has the argument, and the simulations behind each limit.
"""

import math
from collections import Counter, deque
from collections.abc import Collection, Sequence
from itertools import islice
from statistics import fmean
from typing import NamedTuple

import numpy as np

from concordance.epoch.labelled_sample import levels_for_answers
from concordance.epoch.record import ScoredQuestion
from concordance.hub.nodes.repeats import Lean, paired_levels
from concordance.merge.levels import FULL_REACH, UNNAMED, entries
from concordance.merge.ramps import Ramp, Steps
from concordance.merge.votes import votes

WINDOW = 64  # replays. The mean of so many falls varies by an eighth of the noise at most.

_JUMP = 24  # levels, which is eightfold
_MOST_JUMPING = 0.1  # of the repeats
_LAST_BITS = 0.02  # a mean square that rounding alone gives
# The next six are in units of a node's noise.
_LARGE, _FAR = 3, 12
_MOST_FALL = 0.5
_MOST_SQUARE = 2  # in one window, which a run of outliers can give. So a second is asked.
_MOST_LASTING_SQUARE = 1.75  # in the two together
_WILDEST = 12  # the most that one square counts for, so that one wrong reply in five is too many
_AFTER_AN_ODD_ONE, _AFTER_A_LARGE_FALL, _AFTER_A_FAR_FALL = 4, 2 * WINDOW, 16 * WINDOW  # replays
_FALLS_OF_A_LOSS = 5  # far ones in a row, on one case
_DEVIATIONS = 4
_DEVIATIONS_ALONE = 2.5  # which one unchanged node in 160 passes
_BY_CHANCE, _SHARE_BY_CHANCE = 3, 1 / 16  # more nodes than that pass it in one window of a million
_HARD_SHARE = 0.125


class Move(NamedTuple):
    """How a reply differs from the recorded one, in levels."""

    fall: int  # of the right answer's chance
    square: float  # that of the fall, or the mean for all the candidates if that is more
    largest: int


def move_of(reply: bytes, recorded: bytes, probe: ScoredQuestion) -> Move:
    """For a node that sends levels."""
    if reply == recorded:
        return Move(0, 0, 0)
    pairs = paired_levels(reply, recorded, probe.asked)
    gaps = {place: now - then for place, (now, then) in pairs.items()}
    fall = gaps.get(probe.asked.answer, 0)
    square = max(fall**2, fmean([each**2 for each in gaps.values()]))
    return Move(fall, square, max(map(abs, gaps.values())))


def noise_of(moves: Sequence[Move]) -> int | None:
    """From a calibration's repeats. It is 0 for an exact node, and None for too wild a one."""
    if sum(each.largest > _JUMP for each in moves) > _MOST_JUMPING * len(moves):
        return None
    square = fmean([each.square for each in moves] or [0])
    if square <= _LAST_BITS and all(each.largest <= 1 for each in moves):
        return 0
    return math.ceil(math.sqrt(square))


def far_for(noise: int) -> int:
    """A fall of more levels than this is a lost answer, or else an outlier."""
    return max(_FAR * noise, _JUMP)


def lowered(case: ScoredQuestion, noises: dict[int, int]) -> ScoredQuestion:
    """With these seats' levels for the answer as the cutoffs are to see them. Replies stay."""
    levels = bytearray(case.answer_levels)
    for seat, noise in noises.items():
        if (level := levels[seat]) < FULL_REACH:
            levels[seat] = level + noise if level + noise < FULL_REACH else UNNAMED
    return ScoredQuestion(case.asked, case.replies, bytes(levels))


def hardest(cases: Sequence[ScoredQuestion], ramp: Ramp, steps: Steps, budget: int) -> set[str]:
    """The questions whose answers got the fewest votes, and then the lowest median chance.

    Each one's lowest votes are left out, or liars could pass easy cases off as hard ones.
    """
    levels = levels_for_answers(cases)
    totals = np.sort(votes(levels, ramp, steps), axis=0)[budget:].sum(axis=0)
    order = np.lexsort((-np.median(levels, axis=0), totals))
    return {cases[at].asked.as_read for at in order[: int(_HARD_SHARE * len(cases))]}


class _Replay(NamedTuple):
    """In units of the noise, and limited, so that no one reply decides."""

    fall: float
    is_hard: bool


class NoiseWatch:
    """One noisy node's latest replays."""

    def __init__(self, noise: int, *, was_scored_twice: bool = False) -> None:
        """Unless it `was_scored_twice`, any one recorded reply may be a lucky outlier."""
        self.noise, self.was_scored_twice = noise, was_scored_twice
        self.doubted = Counter[ScoredQuestion]()  # with how often in a row each has fallen far
        self._latest = deque[_Replay](maxlen=WINDOW)
        self._squares = deque[float](maxlen=2 * WINDOW)
        large, far = _LARGE * noise, far_for(noise)
        self.lean = Lean(large, far)
        self.wanted = 0  # further replays, to settle a doubt
        self._after_a_fall = {large: _AFTER_A_LARGE_FALL, far: _AFTER_A_FAR_FALL}
        self._most_falls = dict.fromkeys(self._after_a_fall, 0)

    def note(self, reply: bytes, recorded: bytes, probe: ScoredQuestion, is_hard: bool) -> None:
        """Takes one replay."""
        move = move_of(reply, recorded, probe)
        if max(move.fall, self.lean.shift(probe)) < -far_for(self.noise):
            self.wanted = max(self.wanted - 1, 0)
            return  # a far rise again: the record is an outlier, and that has been counted
        fall, square = move.fall / self.noise, min(move.square / self.noise**2, _WILDEST)
        if probe.replies:  # one that is known only by its answer would dilute the window
            self._latest.append(_Replay(min(max(fall, -_LARGE), _LARGE), is_hard))
            self._squares.appendleft(square)
        # An answer that a full reply leaves out has no vote, though it seems to fall less far.
        is_unnamed = probe.asked.answer not in dict(entries(reply))
        most = _LARGE * self.noise if is_unnamed else far_for(self.noise)
        if self.was_scored_twice and probe.replies and move.fall > most:
            self.doubted[probe] += 1
        elif self.doubted:
            del self.doubted[probe]
        self.wanted = max(self.wanted - 1, _AFTER_AN_ODD_ONE * (square > 2 * _MOST_SQUARE))
        if sum(islice(self._squares, WINDOW)) > _MOST_SQUARE * WINDOW:
            self.wanted = max(self.wanted, WINDOW)
        if self.lean.note(reply, recorded, probe):
            for beyond, replays in self._after_a_fall.items():
                if (falls := self.lean.net_falls(beyond)) > self._most_falls[beyond]:
                    self._most_falls[beyond], self.wanted = falls, max(self.wanted, replays)

    @property
    def has_changed(self) -> bool:
        """The limits are those of a full window, so a few replays must show more."""
        return (
            sum(each.fall for each in self._latest) > _MOST_FALL * WINDOW
            or sum(self._squares) > _MOST_LASTING_SQUARE * 2 * WINDOW
            or _FALLS_OF_A_LOSS in self.doubted.values()
        )

    @property
    def is_wide(self) -> bool:
        """Whether a second window like the latest would show a change."""
        return sum(islice(self._squares, WINDOW)) > _MOST_LASTING_SQUARE * WINDOW

    @property
    def hard_falls(self) -> list[float]:
        """Those on the hardest cases."""
        return [each.fall for each in self._latest if each.is_hard]

    def falls_with(self, everyone: Collection["NoiseWatch"], budget: int) -> bool:
        """Whether the hardest cases have fallen here, and at the noisy nodes taken together.

        The budget's worth that fell most are left out, so that liars can't take honest nodes away.
        But their rises can cancel a sum. So it is also enough that many nodes each fell clearly.
        """
        if sum(own := self.hard_falls) <= _MOST_FALL * len(own):
            return False
        by_node = [each.hard_falls for each in everyone]
        by_chance = _BY_CHANCE + _SHARE_BY_CHANCE * len(by_node)
        if sum(_is_a_fall(each, _DEVIATIONS_ALONE) for each in by_node) > budget + by_chance:
            return True
        rest = sorted(by_node, key=lambda each: _MOST_FALL * len(each) - sum(each))[budget:]
        return _is_a_fall([fall for each in rest for fall in each], _DEVIATIONS)


def _is_a_fall(falls: Sequence[float], deviations: float) -> bool:
    return sum(falls) > max(_MOST_FALL * len(falls), deviations * math.sqrt(len(falls)))
