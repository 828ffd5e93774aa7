"""Whom to suppose lying and absent, for the bound on the mean set size (P7).

Liars do most harm in place of the nodes that vote least, since a whole vote then adds most. Absence
does most harm at the nodes that hold the cutoffs up. A long search does up to 4% better.
"""

from collections.abc import Iterator, Sequence

import numpy as np
from numpy.typing import NDArray

from concordance.merge.votes import votes

_WEIGHTS_OF_ANSWERS = (0, 0.25, 0.5, 0.75, 1)
# Candidates' totals, as shares of the cutoff of all the nodes.
NEAR_MISSES = 1 / 3, 1
LONG_SHOTS = 1 / 8, 1 / 2  # about as far as liars' votes reach, under a cap that bounds the sets


def mean_votes_near_cutoff(
    answers: NDArray[np.uint16],
    candidates: NDArray[np.uint16],
    cap: float,
    rank: int,
    short: tuple[float, float],
) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
    """Each node's vote for the hardest answers, and for candidates that fall this `short`.

    Both tables hold support, with a row for each node. Each result is a multiple of its mean.
    """
    answers, candidates = votes(answers, cap), votes(candidates, cap)
    totals = answers.sum(axis=0, dtype=np.int32)
    hardest = np.argsort(totals, kind="stable")[: 2 * rank]
    cutoff, reached = totals[hardest[rank - 1]], candidates.sum(axis=0, dtype=np.int32)
    near = candidates[:, (reached > short[0] * cutoff) & (reached <= short[1] * cutoff)]
    held, lifted = (each.sum(axis=1) + 1.0 for each in (answers[:, hardest], near))
    return held / held.mean(), lifted / lifted.mean()


def worst_cases(
    held: NDArray[np.float64],
    lifted: NDArray[np.float64],
    nodes: Sequence[int],
    budget: int,
    spare: int,
) -> Iterator[tuple[list[int], list[int]]]:
    """Yields liars and absent nodes to try, from `mean_votes_near_cutoff` of these `nodes`."""
    for weight in _WEIGHTS_OF_ANSWERS:
        liars = np.argsort(weight * held + (1 - weight) * lifted, kind="stable")[:budget]
        others = [at for at in np.argsort(lifted - held, kind="stable") if at not in liars]
        for absent in range(spare + 1) if weight == 0.5 else [spare]:
            yield [nodes[at] for at in liars], [nodes[at] for at in others[:absent]]
