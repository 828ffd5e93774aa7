"""Coverage when the best-informed nodes are cut off, and sizes when others stall, by treatment.

python journal/experiments/silence/cut_off.py SCORES
"""

import random
import sys
from pathlib import Path

import numpy as np

from concordance.epoch.record import Calibration
from concordance.epoch.rule import EpochRule, Responses, support_for_answers
from concordance.lab.first_epoch import first_epoch
from concordance.measure.score_files import load_scores

NODES, BUDGET, SPARE = 40, 8, 3
TREATMENTS = {
    "no votes": lambda gone: [],
    "votes if over 3": lambda gone: sorted(gone) if len(gone) > SPARE else [],
    "all votes": sorted,
}


def measure(rule, asked, absent, credit, liars=()):
    covered = size = 0
    for question, gone in zip(asked, absent, strict=True):
        replies = [
            None if at in gone else bytes(len(each)) if at in liars else each
            for at, each in enumerate(question.replies)
        ]
        kept = rule.decision(Responses(replies, credit(gone)), len(question.asked.candidates)).kept
        covered += question.asked.answer in dict(kept)
        size += len(kept)
    return f"{covered / len(asked):6.1%} {size / len(asked):4.1f}"


def trimmed(rule, record, calibration, asked, absent, depth):
    """The same for a second cutoff, on answers' totals without their `depth` strongest nodes."""
    most = int(1024 * record.cap)
    answers = np.sort(np.minimum(support_for_answers(calibration.cutoff, 1), most), axis=0)
    cutoff = np.sort(answers[:-depth].sum(axis=0))[record.rank - 1]
    covered = size = 0
    for question, gone in zip(asked, absent, strict=True):
        replies = [None if at in gone else each for at, each in enumerate(question.replies)]
        rows = np.minimum([np.frombuffer(each, "<u2") for each in replies if each], most)
        kept = {*np.flatnonzero(rows.sum(axis=0) >= cutoff), *dict(rule.decide(replies, 50))}
        covered += question.asked.answer in kept
        size += len(kept)
    return f"{covered / len(asked):6.1%} {size / len(asked):4.1f}"


def main():
    parts = load_scores(Path(sys.argv[1])).parts
    calibration, asked = Calibration(tuple(parts["calibration"]), ()), parts["heldout"][:1500]
    record = first_epoch(calibration, BUDGET)
    rule, dice = EpochRule(record, calibration), random.Random(0)
    print(sys.argv[1], "cap", record.cap, "size_bound", rule.size_bound, list(TREATMENTS))
    order = np.argsort(-support_for_answers(asked, 1).astype(int), axis=0).T.tolist()
    rows = {
        f"{count} at random": ([dice.sample(range(NODES), count) for _ in asked], ())
        for count in (0, 1, 2, 3, 4, 8)
    }
    rows |= {f"best {count}": ([each[:count] for each in order], ()) for count in (1, 2, 3, 4, 8)}
    for count, lying in ((1, 7), (2, 6), (3, 5), (4, 4), (6, 2), (3, 8)):
        liars = range(lying)
        best = [[at for at in each if at not in liars][:count] for each in order]
        rows[f"best {count}, {len(liars)} liars"] = best, liars
    for title, (absent, liars) in rows.items():
        cells = (measure(rule, asked, absent, each, liars) for each in TREATMENTS.values())
        second = [] if liars else [trimmed(rule, record, calibration, asked, absent, BUDGET)]
        print(f"{title:18}", " | ".join([*cells, *second]))


if __name__ == "__main__":
    main()
