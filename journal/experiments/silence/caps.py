"""Caps each node's support for one candidate, so that an unfinished node is worth only the cap.

Usage: python journal/experiments/silence/caps.py SCORES

Runs at 6121d44 or later. A cap reserves none of the rank, since it applies to every reply, at
calibration too. Sets are exact. The flood is priced on the capped scores, and then capped.
"""

import sys
from pathlib import Path

import numpy as np

from concordance.lab.liars.band import Band
from concordance.lab.liars.target import GroupTarget
from concordance.measure.score_files import load_scores
from concordance.measure.support_table import SupportTable
from concordance.merge.rank import rank
from concordance.merge.rule import Rule

BUDGET, LIVE = 8, 600


def size(rule, support):
    return np.mean([len(rule.decide([*map(bytes, rows)], rows.shape[1])) for rows in support])


scores = load_scores(Path(sys.argv[1]))
calibration, live = scores.calibration, scores.heldout.take(np.arange(LIVE))
liars = np.random.default_rng(0).permutation(40)[:BUDGET].tolist()
informed = np.argsort(-live.answer_support.T.astype(int), kind="stable")
settings = {"budget": BUDGET, "rank": rank(len(calibration))}
print("cap | mean size: calm, the best 1 and 3 unfinished, a flood")
for cap in (1024, 512, 256, 128, 64):
    answers, capped = calibration.answer_support.clip(0, cap), live.support.clip(0, cap)
    rule, band = Rule(answers, **settings), Band("flood", liars, calibration)
    band.target = GroupTarget(answers, liars, **settings)
    cases = [capped, capped.copy(), capped.copy()]
    for case, count in zip(cases, (0, 1, 3), strict=True):
        case[np.arange(LIVE)[:, None], informed[:, :count]] = cap
    cases.append(band.reply(SupportTable(live.questions, capped)).support.clip(0, cap))
    print(cap, "|", *(f"{size(rule, case):.2f}" for case in cases), flush=True)
