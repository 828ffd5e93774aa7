"""Finds the nodes that hold a calibration's cutoffs down. It reads only their votes for answers.

Liars need withhold their votes from only the few cases near the rank, and can look better than
honest nodes on all the others. So no mean of one node's votes shows them. But they can't hide the
effect: without them, the rest come much nearer to a whole vote each on the case at the rank.
"""

import numpy as np
from numpy.typing import NDArray

from concordance.merge.scaling import UNIT
from concordance.merge.votes import Votes

Floats = NDArray[np.floating]
Rows = NDArray[np.intp]

_ROUNDS = 6


class Dragging:
    """A node is a row of `answers`."""

    def __init__(self, answers: Votes, rank: int) -> None:
        withheld = (UNIT - answers).astype(np.float32) / UNIT
        totals = withheld.sum(axis=0)
        counts = np.argsort(-totals, kind="stable")[: max(np.count_nonzero(totals), 3 * rank)]
        self._withheld, self._rank = withheld[:, counts], rank
        hard = self._withheld[:, :rank]
        # Votes withheld where most of the others gave one. A search from there finds other liars.
        alone = hard @ (1 - np.quantile(hard, 0.7, axis=0)) ** 2
        self._starts = self._drags(np.empty(0, np.intp))[1], alone / (alone.max() + 1e-9)
        self.order: Rows = np.argsort(-self._starts[0], kind="stable")  # the worst first

    def worst(self, count: int) -> Rows:
        """So many nodes without which the cutoff is nearest to whole, by a local search."""
        found = {}
        for drags in self._starts:
            for _ in range(_ROUNDS):
                out = np.sort(np.argsort(-drags, kind="stable")[:count])
                if (key := tuple(out)) not in found:
                    found[key] = self._drags(out)
                drags = (drags + found[key][1]) / 2
        return np.array(min(found, key=lambda out: found[out][0]), np.intp)

    def _drags(self, out: Rows) -> tuple[float, Floats]:
        """What all but these withhold at the rank, and what each node adds to that, or would."""
        signs = np.ones(len(self._withheld), np.float32)
        signs[out] = -1
        totals = signs.clip(0) @ self._withheld
        hard = np.argsort(-totals, kind="stable")[: 3 * self._rank]
        toggled = totals[hard] - signs[:, None] * self._withheld[:, hard]
        toggled[out] = np.sort(totals + self._withheld[out])[:, -len(hard) :]
        now = self._at_rank(totals[hard])
        return float(now), signs * (now - self._at_rank(toggled))

    def _at_rank(self, totals: Floats) -> Floats:
        """The mean of the last few up to it, since ties would hide a small change."""
        at_rank: Floats = np.sort(totals)[..., -self._rank :][..., : self._rank // 5 + 1].mean(-1)
        return at_rank
