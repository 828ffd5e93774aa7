"""A mixed consortium against its halves, and with each node's levels scaled to the same breadth.

    python -m journal.experiments.discount.scales SCORES...

The odd nodes have one scorer, and the even ones another. Cells are estimates, each at its own best
ramp: calm, with a slack of nodes stalled, and with a budget of liars too.
"""

import sys
from pathlib import Path

import numpy as np

from benchmarks.ramps import tables_in
from concordance.hub.muting.estimate import Estimate
from concordance.hub.muting.ramps import choices
from concordance.merge.limits import slack_of
from concordance.merge.ramps import capped, sloped
from concordance.merge.rank import paid_rank
from concordance.merge.votes import votes

QUESTIONS, SET_ASIDE = 300, 64
RAMPS = [slope or capped(cap) for cap, slope, _ in choices(2000)]
MORE = [sloped(middle, width) for middle in range(24, 110, 8) for width in (8, 48)]


def report(name, answers, columns, ramps=RAMPS, parts=26):
    budget, rows = len(answers) // 5, []
    rank = paid_rank(answers.shape[1], 0.05, nodes=40, budget=8, muted=0, parts=parts)
    for ramp in ramps:
        keeps, cast = Estimate(votes(answers, ramp), budget, rank).keeps, votes(columns, ramp)
        for whole in (0, slack_of(budget), slack_of(budget) + budget):
            cast[np.random.default_rng(2).permutation(len(answers))[:whole]] = 1024
            rows.append(keeps(cast).sum() / QUESTIONS)
    print(f"{name:12}", np.reshape(rows, (-1, 3)).min(axis=0).round(1))


for folder in map(Path, sys.argv[1:]):
    known, heldout = tables_in(folder)
    levels = known.answer_levels, heldout.levels[:QUESTIONS, :, :-1].swapaxes(0, 1).reshape(40, -1)
    print(folder)
    report("all", *levels)
    report("even half", *(each[::2] for each in levels))
    report("odd half", *(each[1::2] for each in levels))
    some = known.levels[:SET_ASIDE].swapaxes(0, 1)
    named = np.array([np.bincount(each.ravel(), minlength=256).cumsum() for each in some])
    scales = (16 * np.log2(named / SET_ASIDE + 0.5)).clip(0, 159).astype(np.uint8)
    scales[:, 160:] = 255
    answers, columns = (np.take_along_axis(scales, each.astype(int), 1) for each in levels)
    report("scaled", answers[:, SET_ASIDE:], columns, RAMPS + MORE, 52)
