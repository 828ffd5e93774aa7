"""Exact sizes under every cap, which the hub's choice is held against. See cap-choice.md.

python journal/experiments/cap-choice/every_cap.py SCORES
"""

import sys
from pathlib import Path

import numpy as np

from concordance.lab.liars.band import Replies
from concordance.measure.score_files import load_scores
from concordance.merge.rank import paid_rank
from concordance.merge.rule import Rule

scores = load_scores(Path(sys.argv[1]))
asked, nodes = scores.heldout.take(range(300)), np.random.default_rng(2).permutation(40).tolist()


def sizes(answers, cap, muted, *wholes):
    terms = {"nodes": 40, "budget": 8, "muted": len(muted), "parts": 26 if cap < 1024 else 2}
    rank = paid_rank(answers.shape[1], 0.05, **terms)
    rule = Rule(answers, budget=8, rank=rank, cap=cap / 1024, muted=muted)
    for whole in wholes:
        kept = Replies.honest(asked.with_rows(whole, 1024)).kept_by(rule)
        yield f"{asked.set_sizes(kept).mean():.1f}"


print("calibration, cap, sizes with 0, 3, 7 and 11 whole votes, and with 0 and 3 after muting")
for way in ("honest", "zero"):
    answers = scores.calibration.answer_support.copy()
    answers[nodes[: 8 * (way == "zero")]] = 0
    for cap in (1, 2, 3, 4, 6, 8, 12, 16, 32, 64, 128, 256, 1024):
        unmuted = sizes(answers, cap, [], [], nodes[8:11], nodes[4:11], nodes[:11])
        print(way, cap, *unmuted, *sizes(answers, cap, nodes[:8], [], nodes[8:11]), flush=True)
