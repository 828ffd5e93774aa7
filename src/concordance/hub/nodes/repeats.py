"""Tells rounding from change, when a node is asked a calibration question again.

Noise in a weight's last bits can move its chance to the next level, and no further. It does so
rarely, and up as often as down, except that breaking an exact tie only lowers.
"""

import math

from concordance.epoch.record import CalibrationQuestion, ScoredQuestion
from concordance.merge.binomial import binomial_at_most
from concordance.merge.levels import FULL_REACH, MOST_NAMED, entries, levels_at, reply_of

_BY_CHANCE = 0.001  # so ten shifts down, and none up, are a lean
_FAR_BY_CHANCE = 0.05  # five and none, since noise alone seldom gives even one such shift


def differs(reply: bytes, recorded: bytes, asked: CalibrationQuestion) -> bool:
    """Whether two replies to one question are further apart than rounding could put them."""
    if reply == recorded:
        return False
    return any(abs(now - then) > 1 for now, then in paired_levels(reply, recorded, asked).values())


def paired_levels(
    reply: bytes, recorded: bytes, asked: CalibrationQuestion
) -> dict[int, tuple[int, int]]:
    """Both levels, for each place that either reply names."""
    now, then = dict(entries(reply)), dict(entries(recorded))
    # Two that nearly tie can swap the last place of a full reply.
    most = _most_named(asked)
    unnamed_now, unnamed_then = (
        max(each.values()) if len(each) == most else FULL_REACH for each in (now, then)
    )
    return {at: (now.get(at, unnamed_now), then.get(at, unnamed_then)) for at in now | then}


def with_answer_at(level: int, reply: bytes, asked: CalibrationQuestion) -> bytes:
    """Stands for a recorded reply of which only the answer's level was kept."""
    named = dict(entries(reply))
    if asked.answer not in named and len(named) == _most_named(asked):
        del named[max(named, key=named.__getitem__)]  # which took the answer's place
    return reply_of(sorted((named | {asked.answer: level}).items()))


def _most_named(asked: CalibrationQuestion) -> int | None:
    return None if asked.candidates else MOST_NAMED


class Lean:
    """Which way one node's support for each question's right answer has last shifted.

    A scorer whose whole range is a step or two can change entirely within rounding. Coverage rests
    on the right answers' support, so that is where such a change must not pass. Only a fall can
    cost coverage. A rise is also what happens if ties were broken at calibration, and now are not.
    """

    def __init__(self, beyond: int = 0, far: float = math.inf) -> None:
        self._beyond = beyond  # a shift of only so many levels is not counted
        self._far = far  # shifts of more are also counted apart
        self._falls: dict[CalibrationQuestion, tuple[int, ScoredQuestion]] = {}

    def note(self, reply: bytes, recorded: bytes, probe: ScoredQuestion) -> bool:
        """Replaces what is known of this question. Returns whether its answer's support shifted."""
        asked = probe.asked
        self._falls.pop(asked, None)
        if reply != recorded:
            now, then = levels_at((reply, recorded), asked.answer)
            if abs(fall := min(now, FULL_REACH) - min(then, FULL_REACH)) > self._beyond:
                self._falls[asked] = fall, probe
        return asked in self._falls

    def shift(self, probe: ScoredQuestion) -> int:
        """How far its answer's support fell when it was last asked. A rise is negative."""
        return self._falls.get(probe.asked, (0,))[0]

    def net_falls(self, beyond: float) -> int:
        """How many more questions have shifted so far down than up."""
        down, shifted = self._down(beyond)
        return 2 * len(down) - shifted

    def suspects(self) -> list[ScoredQuestion]:
        """The questions that shifted down, longest known first, unless chance explains them."""
        for beyond, by_chance in (self._beyond, _BY_CHANCE), (self._far, _FAR_BY_CHANCE):
            down, shifted = self._down(beyond)
            if down and binomial_at_most(shifted - len(down), shifted, 0.5) < by_chance:
                return down
        return []

    def _down(self, beyond: float) -> tuple[list[ScoredQuestion], int]:
        """Those that fell so far, and how many moved so far either way."""
        shifts = [each for each in self._falls.values() if abs(each[0]) > beyond]
        return [probe for fall, probe in shifts if fall > 0], len(shifts)
