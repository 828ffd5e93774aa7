"""Whom to suppose lying and missing, for the bound on the mean set size (P7).

Either kind casts a whole vote, which adds most in place of the nodes that vote least. Liars stay
the same from one question to the next, but an attacker may cut off other nodes for each.
"""

from collections.abc import Iterable, Iterator

import numpy as np
from numpy.typing import NDArray

from concordance.merge.votes import Votes

_WEIGHTS_OF_ANSWERS = (0, 0.25, 0.5, 0.75, 1)
# Candidates' totals, as shares of the cutoff of all the nodes.
NEAR_MISSES = 1 / 3, 1
LONG_SHOTS = 1 / 8, 1 / 2  # about as far as liars' votes reach, under a ramp that bounds the sets


class NearCutoff:
    """Each node's vote for the hardest answers, and for candidates that fall this `short`.

    Every table has a row for each node. `held` and `lifted` are multiples of their means.
    """

    def __init__(
        self, answers: Votes, candidates: Iterable[Votes], rank: int, short: tuple[float, float]
    ) -> None:
        totals = answers.sum(axis=0, dtype=np.int32)
        hardest = np.argsort(totals, kind="stable")[: 2 * rank]
        self._least, self._most = (share * totals[hardest[rank - 1]] for share in short)
        held, lifted = answers[:, hardest].sum(axis=1) + 1.0, np.ones(len(answers))
        for block in candidates:
            lifted += block[:, self._is_near(block)].sum(axis=1)
        self.held: NDArray[np.float64] = held / held.mean()
        self.lifted: NDArray[np.float64] = lifted / lifted.mean()

    def worst_cases(
        self, candidates: Votes, starts: NDArray[np.intp], liars: int, missing: int
    ) -> Iterator[NDArray[np.bool_]]:
        """Marks the whole votes of so many nodes. `starts` has each question's first column."""
        cast = candidates * self._is_near(candidates)
        by_question = np.add.reduceat(cast, starts, axis=1, dtype=np.int32)
        by_question = by_question / by_question.mean(axis=0).clip(1)
        widths = np.diff(starts, append=candidates.shape[1])
        for weight in _WEIGHTS_OF_ANSWERS:
            order = np.argsort(weight * self.held + (1 - weight) * self.lifted, kind="stable")
            is_whole = np.zeros(candidates.shape, np.bool_)
            is_whole[order[: liars + missing]] = True
            yield is_whole
            others = order[liars:]
            worth = weight * self.held[others, None] + (1 - weight) * by_question[others]
            cut_off = others[np.argsort(worth, axis=0, kind="stable")[:missing]]
            is_whole = np.zeros(by_question.shape, np.bool_)
            is_whole[order[:liars]] = True
            np.put_along_axis(is_whole, cut_off, True, axis=0)
            yield np.repeat(is_whole, widths, axis=1)

    def _is_near(self, candidates: Votes) -> NDArray[np.bool_]:
        reached = candidates.sum(axis=0, dtype=np.int32)
        is_near: NDArray[np.bool_] = (reached > self._least) & (reached <= self._most)
        return is_near
