"""How liars answer calibration questions, which sets the price of every later lie."""

from dataclasses import dataclass

import numpy as np

from concordance.lab.liars.simple import all_on, hide
from concordance.lab.liars.turn import Turn
from concordance.lab.scored import UNKNOWN_ANSWER, Integers, Scored, Support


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


def _ease(scored: Scored, liars: Integers) -> Integers:
    ease: Integers = np.delete(scored.answer_support, liars, 0).sum(axis=0, dtype=int)
    return ease
