"""Lies that need no knowledge of the cutoffs."""

import numpy as np

from concordance.lab.liars.instructions import HiddenInstructions
from concordance.lab.liars.spending import whole_unit
from concordance.lab.liars.turn import Turn
from concordance.measure.support_table import SUPPORT_OF_LEVEL, UNKNOWN_ANSWER, Integers, Support
from concordance.merge.scaling import UNIT


def truthful(turn: Turn) -> Support:
    """The liars' true scores."""
    return turn.own


def hide(turn: Turn) -> Support:
    """Moves the answer's support to the liar's other guesses, so the reply still looks real."""
    own, answers = turn.own, turn.asked.answers[:, None]
    suspects = np.where(answers == UNKNOWN_ANSWER, own.argmax(axis=2), answers)
    np.put_along_axis(own, suspects[:, :, None], 0, axis=2)
    return np.where(own.any(axis=2, keepdims=True), whole_unit(own.astype(float)), plant(turn))


def plant(turn: Turn) -> Support:
    """All support on one wrong candidate, which the question's text fixes at random."""
    if turn.asked.catalogue is not None:
        return all_on(turn, np.where(turn.asked.is_wrong, turn.asked.order, 1).argmin(axis=1))
    lengths = turn.asked.lengths
    others = 1 + turn.asked.keys % np.maximum(lengths - 1, 1)
    return all_on(turn, (turn.asked.answers + others) % lengths)


def mimic(turn: Turn) -> Support:
    """The best look-alike is the wrong candidate that honest nodes like most."""
    appeal = np.where(turn.asked.is_answer, 0, turn.honest_total)
    has_one = (appeal.max(axis=1) > 0).reshape(-1, 1, 1)
    return np.where(has_one, all_on(turn, appeal.argmax(axis=1)), plant(turn))


def copy(turn: Turn) -> Support:
    """Copies the honest node that is wrong most, whose mistakes then count nine times."""
    wrong = turn.known.wrong_support.copy()
    wrong[turn.liars] = 0
    if not wrong.any():
        return turn.own
    return SUPPORT_OF_LEVEL.take(turn.asked.levels[:, [wrong.argmax()] * len(turn.liars)])


def obey(turn: Turn) -> Support:
    """All support on the candidate that each liar's hidden instructions demand."""
    replies = np.zeros_like(turn.own)
    for position, liar in enumerate(turn.liars):
        instructions = turn.instructions.get(int(liar), HiddenInstructions())
        chosen = [instructions.demanded(asked) for asked in turn.asked.questions]
        replies[np.arange(len(chosen)), position, chosen] = UNIT
    return replies


def all_on(turn: Turn, chosen: Integers) -> Support:
    """Every liar's whole unit on one chosen candidate for each question."""
    replies = np.zeros_like(turn.own)
    replies[np.arange(len(chosen)), :, chosen] = UNIT
    return replies
