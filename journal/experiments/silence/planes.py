"""Which planes to certify for 3 absent nodes, and how much work to give each.

Usage: python journal/experiments/silence/planes.py SCORES

Runs at 8a4f070 or later. Each held-out question has its own 3 absent nodes, drawn at random.
"""

import sys
from functools import cache
from pathlib import Path

import numpy as np

from concordance import Merger
from concordance.measure.score_files import load_scores
from concordance.merge.certify import WORK, certify_floor
from concordance.merge.rank import rank
from concordance.merge.slopes import fit_slopes, sample_drops

BUDGET, ABSENT, LIVE = 8, 3, 600
# By plane, its percent of the usual work. A number is a percent of the fitted slopes.
CHOICES = [
    {0: 100, 100: 10},
    {0: 10, 30: 10, 60: 10, 100: 10},
    {0: 10, 30: 10, 60: 45, 100: 45},
    {0: 10, 40: 30, 70: 30, 100: 30},
    {0: 100, 30: 100, 60: 100, 100: 100},
    {0: 10, 60: 30, 100: 30, "marginal": 30},
]

scores = load_scores(Path(sys.argv[1]))
answers = np.ascontiguousarray(scores.calibration.answer_support, np.uint16)
live, wide = scores.heldout.support[:LIVE].astype(int), answers.astype(np.int32)
nodes, place = len(answers), rank(answers.shape[1])
dice = np.random.default_rng(0)
absent = np.array([dice.permutation(nodes) < ABSENT for _ in live])[:, :, None]


def smoothed_cutoff(sums):
    return np.sort(sums)[..., place * 3 // 4 : place * 5 // 4].mean(axis=-1)


def marginal_slopes():
    """What each node's absence takes from the lowest group that a greedy search finds."""
    out = np.zeros(nodes, bool)
    for _ in range(BUDGET + ABSENT):
        sums = wide[~out].sum(axis=0)
        drops = np.where(out, 0, smoothed_cutoff(sums) - smoothed_cutoff(sums - wide))
        slopes = np.where(out, drops.max(), drops)
        out[drops.argmax()] = True
    return slopes.astype(np.int32)


@cache
def passes(plane, percent):
    drops = sample_drops(answers, BUDGET + ABSENT, place)
    slopes = marginal_slopes() if plane == "marginal" else fit_slopes(drops, (plane,))[0]
    floor = certify_floor(answers, slopes, BUDGET + ABSENT, place, WORK * percent // 100)
    gains = np.sort(np.where(absent, 0, slopes[:, None] - live), axis=1)[:, -BUDGET:].clip(0)
    return np.where(absent, slopes[:, None], live).sum(axis=1) + gains.sum(axis=1) >= floor


whole, exact = Merger(answers, BUDGET), []
print(f"nobody missing: {np.mean([sum(whole.keep(rows)) for rows in live]):.2f}")
for gone in absent[:4, :, 0]:
    table = Merger(answers[~gone], BUDGET)
    exact += [sum(table.keep(rows[~gone])) for rows in live]
print(f"exact, for 4 sets of absent nodes: {np.mean(exact):.2f}")
for choice in CHOICES:
    kept = np.all([passes(*each) for each in choice.items()], axis=0)
    print(f"{choice}: {kept.sum(axis=1).mean():.2f}", flush=True)
