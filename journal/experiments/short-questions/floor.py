"""The least that 95% at each length could cost, with no liars, no missing node and endless cases.

    python floor.py SCORES

A set is every condition whose total chance over all the nodes reaches a threshold. That is fitted
to the very questions that it is judged on, so a real rule of this kind can only do worse.
"""

import sys
from pathlib import Path

import numpy as np

from concordance.epoch.shapes import shape_of
from concordance.measure.score_files import load_scores
from concordance.merge.levels import UNNAMED
from concordance.merge.votes import gather

RANGES = (0, 16), (16, 20), (20, 24), (24, 32), (32, 40), (40, 999)

scores = load_scores(Path(sys.argv[1]))
cases, everything = scores.parts["calibration"], range(len(scores.catalogue))
levels = (gather(each.replies, everything)[1] for each in cases)
totals = np.array([np.where(e == UNNAMED, 0, 2.0 ** (e / -8)).sum(axis=0) for e in levels])
right = totals[range(len(cases)), [each.asked.answer for each in cases]]
lengths = np.array([shape_of(each.asked.question).length for each in cases])
pooled, own = (totals >= np.quantile(right, 0.05)).sum(axis=1), np.zeros(len(cases))
print("words | cases | pooled: covered, size | own threshold: size")
for least, under in RANGES:
    at = (least <= lengths) & (lengths < under)
    own[at] = (totals[at] >= np.quantile(right[at], 0.05)).sum(axis=1)
    covered = np.mean(right[at] >= np.quantile(right, 0.05))
    cells = f"{covered:.1%}, {pooled[at].mean():.1f} | {own[at].mean():.1f}"
    print((least, under), at.sum(), cells, sep=" | ")
print(f"all | {len(cases)} | {pooled.mean():.1f} | {own.mean():.1f}")
