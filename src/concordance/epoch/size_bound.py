"""Whom to suppose lying and missing, for the bound on the mean set size (P7).

Either kind casts a whole vote, which adds most in place of the nodes that vote least. Liars stay
the same from one question to the next, but an attacker may cut off other nodes for each.
"""

from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from concordance.merge.limits import slack_of
from concordance.merge.votes import Votes

_WEIGHTS_OF_ANSWERS = (0, 0.25, 0.5, 0.75, 1)
# Candidates' totals, as shares of the cutoff of all the nodes.
NEAR_MISSES = 1 / 3, 1
LONG_SHOTS = 1 / 8, 1 / 2  # about as far as liars' votes reach, under a ramp that bounds the sets


def mean_votes_near_cutoff(
    answers: Votes, candidates: Votes, rank: int, short: tuple[float, float]
) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
    """Each node's vote for the hardest answers, and for candidates that fall this `short`.

    Both tables have a row for each node. Each result is a multiple of its mean.
    """
    hardest, is_near = _near_cutoff(answers, candidates, rank, short)
    near = candidates[:, is_near]
    held, lifted = (each.sum(axis=1) + 1.0 for each in (answers[:, hardest], near))
    return held / held.mean(), lifted / lifted.mean()


def worst_cases(
    answers: Votes,
    candidates: Votes,
    starts: NDArray[np.intp],
    rank: int,
    budget: int,
) -> Iterator[NDArray[np.bool_]]:
    """Marks the whole votes, in `candidates`, of a `budget` of liars and its slack of the rest.

    `starts` has the first column of each question.
    """
    held, lifted = mean_votes_near_cutoff(answers, candidates, rank, LONG_SHOTS)
    cast = candidates * _near_cutoff(answers, candidates, rank, LONG_SHOTS)[1]
    missing = slack_of(budget)
    by_question = np.add.reduceat(cast, starts, axis=1, dtype=np.int32)
    by_question = by_question / by_question.mean(axis=0).clip(1)
    widths = np.diff(starts, append=candidates.shape[1])
    for weight in _WEIGHTS_OF_ANSWERS:
        order = np.argsort(weight * held + (1 - weight) * lifted, kind="stable")
        is_whole = np.zeros(candidates.shape, np.bool_)
        is_whole[order[: budget + missing]] = True
        yield is_whole
        others = order[budget:]
        worth = weight * held[others, None] + (1 - weight) * by_question[others]
        cut_off = others[np.argsort(worth, axis=0, kind="stable")[:missing]]
        is_whole = np.zeros(candidates.shape, np.bool_)
        is_whole[order[:budget]] = True
        np.put_along_axis(is_whole, np.repeat(cut_off, widths, axis=1), True, axis=0)
        yield is_whole


def _near_cutoff(
    answers: Votes,
    candidates: Votes,
    rank: int,
    short: tuple[float, float],
) -> tuple[NDArray[np.intp], NDArray[np.bool_]]:
    """The hardest answers, and whether each candidate falls this `short`."""
    totals = answers.sum(axis=0, dtype=np.int32)
    hardest = np.argsort(totals, kind="stable")[: 2 * rank]
    cutoff, reached = totals[hardest[rank - 1]], candidates.sum(axis=0, dtype=np.int32)
    return hardest, (reached > short[0] * cutoff) & (reached <= short[1] * cutoff)
