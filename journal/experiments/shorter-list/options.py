"""Sizes and build times of the ways to get an 80% list: python options.py SCORES..."""

import argparse
import runpy
import sys
import time
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from concordance.epoch.labelled_sample import levels_for_answers
from concordance.epoch.rule import rank_in
from concordance.merge import certify
from concordance.merge.ramps import sloped
from concordance.merge.rule import Rule
from concordance.merge.votes import votes

Trial = runpy.run_path(Path(__file__).parents[3] / "benchmarks/ramps.py")["Trial"]
for folder in map(Path, sys.argv[1:]):
    trial = Trial(folder, "honest", argparse.Namespace(seed=2, strongest=False, cap=None))
    record, few = trial.record, trial.few
    answers = levels_for_answers(trial.hubs.calibration.cutoff)
    rank = rank_in(replace(record, alpha=0.2), answers.shape[1])
    levels, reach = few.levels.transpose(1, 0, 2), len(record.ramp)
    print(folder.name, "95%:", trial.size(few, [[]] * len(few)), "reach", reach, "rank", rank)
    for name, ramp, table, work in (
        ("table", record.ramp, True, 0),
        ("planes", record.ramp, False, 20_000_000_000),
        ("quick planes", record.ramp, False, 200_000_000),
        ("quick planes, linear", sloped(reach // 2, reach // 2 * 2), False, 200_000_000),
    ):
        certify.WORK, started = work, time.process_time()
        rule = Rule(votes(answers, ramp), budget=8, rank=rank, table=table)
        cells = [f"{time.process_time() - started:.2f} s"]
        for whole in (0, 3, 11):
            cast = votes(levels, ramp).reshape(40, -1)
            cast[np.random.default_rng(0).permutation(40)[:whole]] = 1024
            cells.append(f"{rule.keeps(cast).sum() / len(few):.2f}")
        hidden = votes(trial.heldout.answer_levels, ramp)
        cells.append(f"{rule.keeps(hidden).mean():.1%}")
        hidden[trial.liars] = 0
        print(" ", name, *cells, f"{rule.keeps(hidden).mean():.1%}", sep=" | ", flush=True)
    for miss, share in ((0.2, 0), (0.15, 0), (0.15, 1)):
        rank = rank_in(replace(record, alpha=miss), answers.shape[1])
        height = (reach - np.arange(256)).clip(0)
        usual = share * height[answers].mean(axis=1, keepdims=True).astype(int)
        floor = np.sort(np.sort(height[answers] - usual, axis=0)[:32].sum(axis=0))[rank - 1]
        cells = []
        for whole in (0, 3, 11):
            cast = height[levels].reshape(40, -1)
            cast[np.random.default_rng(0).permutation(40)[:whole]] = reach
            kept = np.sort(cast - usual, axis=0)[8:].sum(axis=0) >= floor
            cells.append(f"{kept.sum() / len(few):.2f}")
        hidden = height[trial.heldout.answer_levels]
        for _ in range(2):
            cells.append(f"{(np.sort(hidden - usual, axis=0)[8:].sum(axis=0) >= floor).mean():.1%}")
            hidden[trial.liars] = 0
        print(" ", f"trimmed sums, miss {miss}, centred {share}", *cells, sep=" | ", flush=True)
