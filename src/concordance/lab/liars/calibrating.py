"""How liars answer calibration questions, which sets the price of every later lie."""

from dataclasses import dataclass

import numpy as np

from concordance.lab.liars.simple import all_on, hide, plant
from concordance.lab.liars.turn import Turn
from concordance.lab.scored import UNKNOWN_ANSWER, Integers, Scored, Support
from concordance.merge.scaling import UNIT


def high(turn: Turn) -> Support:
    answers = turn.asked.answers
    return np.where((answers == UNKNOWN_ANSWER)[:, None, None], turn.own, all_on(turn, answers))


@dataclass(frozen=True)
class Sly:
    """Hides the answer only where that lowers a cutoff: on the hardest share of the questions."""

    share: float = 0.05

    def __call__(self, turn: Turn) -> Support:
        if not len(turn.known):
            return turn.own
        limit = np.quantile(_ease(turn.known, turn.liars), self.share)
        is_hard = _ease(turn.asked, turn.liars) <= limit
        return np.where(is_hard[:, None, None], hide(turn), turn.own)


def blend(turn: Turn) -> Support:
    """Raises the cutoffs, while each liar's histogram stays that of the average honest node."""
    if not len(turn.known):
        return turn.own
    eases = np.sort(_ease(turn.known, turn.liars))
    honest = np.delete(turn.known.answer_support, turn.liars, 0)
    falling = np.sort(honest, axis=None)[::-1][:: len(honest)]
    places = np.searchsorted(eases, _ease(turn.asked, turn.liars)).clip(max=len(eases) - 1)
    given = falling[places][:, None, None]
    rest = (plant(turn) > 0) * (UNIT - given)
    return np.asarray(np.where(turn.asked.is_answer[:, None], given, rest), np.uint16)


def _ease(scored: Scored, liars: Integers) -> Integers:
    ease: Integers = np.delete(scored.answer_support, liars, 0).sum(axis=0, dtype=int)
    return ease
