"""Estimated sizes from a folder of 40 nodes' levels, as `benchmarks/ramps.py` reads them."""

from pathlib import Path

import numpy as np

from benchmarks.ramps import tables_in
from concordance.hub.muting.estimate import Estimate
from concordance.hub.muting.forecast import _thinning
from concordance.merge.levels import FULL_REACH
from concordance.merge.rank import paid_rank

QUESTIONS = 2000
DRAWS = [np.random.default_rng(seed).permutation(40)[:8] for seed in (0, 1)]


class Scores:
    """By node: `answers` and `later` answers, and weighted `columns` for the candidates."""

    def __init__(self, folder):
        self.known, heldout = tables_in(Path(folder))
        self.heldout = heldout = heldout.take(range(5000))
        self.answers, self.later = self.known.answer_levels, heldout.answer_levels
        self.conditions = heldout.levels.shape[2]
        levels = heldout.levels[:QUESTIONS].swapaxes(0, 1).reshape(40, -1)
        order, starts = _thinning(
            sum(FULL_REACH - e.clip(max=FULL_REACH).astype(int) for e in levels)
        )
        self.columns = levels[:, order[starts]]
        self.questions, self.places = divmod(order[starts], self.conditions)
        self.weights = np.diff(starts, append=len(order)) / QUESTIONS
        self.cases = np.bincount(self.known.answers, minlength=self.conditions)
        self.rare = np.argsort(self.cases[heldout.answers], kind="stable")[:500]
        self.strongest = np.argsort(-self.known.right_support)

    def size(self, answers, cast, rank, whole=(), stalled=3):
        """The nodes that give hard answers least are stalled."""
        hard, cast = np.argsort(answers.sum(axis=0, dtype=int))[: 2 * rank], cast.copy()
        weakest = [e for e in np.argsort(answers[:, hard].mean(axis=1)) if e not in whole]
        cast[[*whole, *weakest[:stalled]]] = 1024
        return self.weights @ Estimate(answers, 8, rank).keeps(cast)

    def report(self, name, *levels):
        """At the step that is best after a zero calibration, with no discount."""
        rank = paid_rank(levels[0].shape[1], 0.05, nodes=40, budget=8, muted=0, parts=26)
        first, rows = int(np.quantile(np.median(levels[0], axis=0), 0.96)), []
        for middle in range(first, first + 28, 4):
            answers, cast, later = (
                (((middle + 4.0 - each) / 8).clip(0, 1) * 1024).astype(np.uint16) for each in levels
            )
            zeros = [
                self.size(answers * ~np.isin(range(40), liars)[:, None], cast, rank, liars)
                for liars in DRAWS
            ]
            calm, flood = (self.size(answers, cast, rank, *e) for e in (((), 0), (DRAWS[0], 3)))
            rare = Estimate(answers, 8, rank).keeps(later)[self.rare].mean()
            rows.append((np.mean(zeros), flood, calm, rare))
        text = "{:30} zero {:.1f}, honest {:.1f}, calm {:.1f}, rare {:.1%}"
        print(text.format(name, *min(rows)), flush=True)
