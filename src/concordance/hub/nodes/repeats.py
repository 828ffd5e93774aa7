"""Tells rounding from change, when a node is asked a calibration question again.

Noise in a weight's last bits can move its support to the next value that rounding allows, and no
further. It does so rarely, and up as often as down, except that breaking an exact tie only lowers.
"""

import numpy as np

from concordance.epoch.record import CalibrationQuestion, ScoredQuestion
from concordance.merge.binomial import binomial_at_most
from concordance.merge.sparse import MOST_NAMED, pairs

_FEWEST_STEPS = 16  # in any support that is rounded, as in merge/scaling.py
_LARGEST_STEP = 16  # that a node can be set to
_BY_CHANCE = 0.001  # so ten shifts down, and none up, are a lean


def differs(reply: bytes, recorded: bytes, asked: CalibrationQuestion) -> bool:
    """Whether two replies to one question are further apart than rounding could put them."""
    if reply == recorded:
        return False
    now, then = _support(reply, asked), _support(recorded, asked)
    # Two that nearly tie can swap the last place of a full sparse reply.
    unnamed_now, unnamed_then = (
        min(each.values()) if len(each) == MOST_NAMED else 0 for each in (now, then)
    )
    for place in now.keys() | then.keys():
        lower, higher = sorted((now.get(place, unnamed_now), then.get(place, unnamed_then)))
        if higher - lower > _step_from(lower):
            return True
    return False


class Lean:
    """Which way one node's support for each question's right answer has last shifted.

    A scorer whose whole range is a step or two can change entirely within rounding. Coverage rests
    on the right answers' support, so that is where such a change must not pass. Only a fall can
    cost coverage. A rise is also what happens if ties were broken at calibration, and now are not.
    """

    def __init__(self) -> None:
        self._shifts: dict[CalibrationQuestion, tuple[int, ScoredQuestion]] = {}

    def note(self, reply: bytes, recorded: bytes, probe: ScoredQuestion) -> bool:
        """Replaces what is known of this question. Returns whether its answer's support shifted."""
        asked = probe.asked
        self._shifts.pop(asked, None)
        if reply != recorded:
            now, then = (_support(each, asked).get(asked.answer, 0) for each in (reply, recorded))
            if now != then:
                self._shifts[asked] = (1 if now > then else -1), probe
        return asked in self._shifts

    def suspects(self) -> list[ScoredQuestion]:
        """The questions that shifted down, longest known first, unless chance explains them."""
        down = [probe for way, probe in self._shifts.values() if way < 0]
        chance = binomial_at_most(len(self._shifts) - len(down), len(self._shifts), 0.5)
        return [] if chance >= _BY_CHANCE else down


def _support(reply: bytes, asked: CalibrationQuestion) -> dict[int, int]:
    if asked.candidates:
        return dict(enumerate(np.frombuffer(reply, "<u2").tolist()))
    return dict(pairs(reply))


def _step_from(support: int) -> int:
    step = 1
    while 2 * step <= _LARGEST_STEP and 2 * step * _FEWEST_STEPS <= support:
        step *= 2
    return step
