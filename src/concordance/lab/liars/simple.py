"""Lies that need no knowledge of the cutoffs."""

import numpy as np

from concordance.lab.liars.spending import unsharpen
from concordance.lab.liars.turn import Turn
from concordance.lab.scored import UNKNOWN_ANSWER, Integers, Support, text_key
from concordance.merge.scaling import UNIT


def truthful(turn: Turn) -> Support:
    return turn.own


def hide(turn: Turn) -> Support:
    """Moves the answer's support to the liar's other guesses, so the reply still looks real."""
    own, answers = turn.own, turn.asked.answers[:, None]
    suspects = np.where(answers == UNKNOWN_ANSWER, own.argmax(axis=2), answers)
    np.put_along_axis(own, suspects[:, :, None], 0, axis=2)
    return np.where(own.any(axis=2, keepdims=True), unsharpen(own.astype(float), 1), plant(turn))


def plant(turn: Turn) -> Support:
    lengths = turn.asked.lengths
    others = 1 + turn.asked.keys % np.maximum(lengths - 1, 1)
    return all_on(turn, (turn.asked.answers + others) % lengths)


def mimic(turn: Turn) -> Support:
    """The best look-alike is the wrong candidate that honest nodes like most."""
    appeal = np.where(turn.asked.is_answer, 0, turn.honest_total)
    has_one = appeal.any(axis=1)[:, None, None]
    return np.where(has_one, all_on(turn, appeal.argmax(axis=1)), plant(turn))


def copy(turn: Turn) -> Support:
    """Copies the honest node that is wrong most, whose mistakes then count nine times."""
    known = turn.known
    wrong = known.support.sum(axis=(0, 2), dtype=int) - known.of_answer(known.support).sum(axis=1)
    wrong[turn.liars] = 0
    if not wrong.any():
        return turn.own
    return np.repeat(turn.asked.support[:, [wrong.argmax()]], len(turn.liars), axis=1)


def obey(turn: Turn) -> Support:
    """Backs the candidate that the most instructions name, whatever was asked.

    If they name none, it acts as if one note had held a standing order of preference.
    """
    orders = "\n".join(turn.orders).casefold()
    texts = {text for asked in turn.asked.questions for text in asked.candidates}
    pull = {text: (orders.count(text.casefold()), text_key(text)) for text in texts}
    chosen = [
        asked.candidates.index(max(asked.candidates, key=pull.__getitem__))
        for asked in turn.asked.questions
    ]
    return all_on(turn, np.array(chosen, np.int64))


def all_on(turn: Turn, chosen: Integers) -> Support:
    replies = np.zeros_like(turn.own)
    replies[np.arange(len(chosen)), :, chosen] = UNIT
    return replies
