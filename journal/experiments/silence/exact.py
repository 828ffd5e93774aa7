"""Floors against two exact methods, for groups that leave out 8 nodes and some absent ones.

Usage: python journal/experiments/silence/exact.py SCORES

Runs at cda541e or later. The exact methods are a table for each set of absent nodes, and a proof
at question time for each candidate that the floors keep and the exact rule drops.
"""

import sys
import time
from pathlib import Path

import numpy as np

from concordance import Merger
from concordance.measure.score_files import load_scores
from concordance.merge import _kernel
from concordance.merge.certify import certify_floor
from concordance.merge.rank import rank
from concordance.merge.sharpening import sharpen
from concordance.merge.slopes import fit_slopes, sample_drops

BUDGET, QUESTIONS, LIVE, PERCENTS = 8, 2000, 500, (0, 30, 60, 100)
RANK = rank(QUESTIONS)


def timed(work, *arguments):
    start_s = time.process_time()
    return work(*arguments), time.process_time() - start_s


def passes(live, present, slopes, floor):
    """Whether a plane under the cutoffs lets each candidate through: (questions, candidates)."""
    gains = np.sort(slopes[present, None] - live[:, present], axis=1)[:, -BUDGET:].clip(0)
    return live[:, present].sum(axis=1) + slopes[~present].sum() + gains.sum(axis=1) >= floor


def disprove(answers, column):
    takes = np.ascontiguousarray(answers.T.astype(int) - column, np.int16)
    by_take = np.argsort(-takes, axis=1, kind="stable").astype(np.uint16)
    return _kernel.prove(takes, by_take, takes.sum(axis=1, dtype=np.int32), BUDGET, RANK, 10**11)


def main():
    pooled = load_scores(Path(sys.argv[1])).pooled()
    order = np.random.default_rng(0).permutation(len(pooled))
    calibration = pooled.take(order[:QUESTIONS])
    answers = calibration.of_answer(sharpen(calibration.support, 2))
    live = sharpen(pooled.take(order[-LIVE:]).support, 2).astype(int)
    for absent in (1, 3):
        present = np.random.default_rng(0).permutation(len(answers)) >= absent
        table, spent_s = timed(Merger, answers[present], BUDGET)
        exact = np.array([table.keep(rows[present]) for rows in live])
        print(f"{absent} absent: exact {exact.sum(axis=1).mean():.2f}, table {spent_s:.1f} core-s")
        planes = fit_slopes(sample_drops(answers, BUDGET + absent, RANK), PERCENTS)
        for work in (3 * 10**8, 3 * 10**9, 3 * 10**10):
            floors = [timed(certify_floor, answers, s, BUDGET + absent, RANK, work) for s in planes]
            each = [passes(live, present, s, f) for s, (f, _) in zip(planes, floors, strict=True)]
            for name, kept in (("flat", each[0]), ("four planes", np.all(each, axis=0))):
                size, equal = kept.sum(axis=1).mean(), (kept == exact).all(axis=1).mean()
                print(f"  work {work:.0e}, {name}: {size:.2f}, equal {equal:.0%}")
            print(f"    the flat floor took {floors[0][1]:.1f} core-s")
        extra = np.argwhere(each[0] & ~exact)[:40]
        times_s = [timed(disprove, answers[present], live[q, present, y])[1] for q, y in extra]
        print(
            "  ms to disprove one, p50 and most:", 1000 * np.percentile(times_s or [0], [50, 100])
        )


if __name__ == "__main__":
    main()
