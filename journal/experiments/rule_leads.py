"""The trials of journal/leads-rule.md. From the project's root:

python -m journal.experiments.rule_leads SCORES [TRIAL...]
"""

import argparse
import asyncio
import itertools
import random
import sys
from pathlib import Path
from unittest.mock import patch

import numpy as np

from benchmarks import ramps
from benchmarks.ramps import Trial, tables_in
from concordance.epoch.labelled_sample import sample_blocks
from concordance.epoch.record import Calibration, CalibrationQuestion, ScoredQuestion
from concordance.epoch.rule import EpochRule
from concordance.hub.calibration.report import mean_size
from concordance.lab.first_epoch import first_epoch
from concordance.measure.support_table import SupportTable
from concordance.merge.levels import FULL_REACH, UNNAMED
from concordance.merge.quadratic import quadratic_floor
from concordance.merge.ramps import sloped
from concordance.merge.rank import paid_rank, rank
from concordance.merge.votes import votes
from tests.hub.test_noise import ASKED, Noisy
from tests.known_issues.test_unseen_changes import is_flagged
from tests.replies import pack


def bound(folder):
    """Climbs from the least useful 11 nodes to the 11 whose whole votes give the largest sets."""
    for way, is_weak in ("honest", False), ("brink", False), ("hush", True), ("high", True):
        options = {"split": 0, "questions": 1, "seed": 11, "strongest": False, "cap": None}
        hubs = Trial(folder, way, argparse.Namespace(weakest=is_weak, **options)).hubs
        rule = hubs.rule(frozenset())
        print(way, rule.size_bound, f"{climbed(hubs, rule):.2f}")


def climbed(hubs, rule):
    blocks = [*sample_blocks(hubs.calibration, reach=rule.reach)]
    cast = votes(np.hstack([e.levels for e in blocks]), hubs.first.ramp, hubs.first.steps)
    weights, dice = np.hstack([e.weights for e in blocks]), random.Random(0)
    nodes = sorted(rule.table.unmuted, key=lambda at: cast[at].sum())

    def size(band):
        whole = cast.copy()
        whole[band] = 1024
        return weights[rule.table.keeps(whole)].sum()

    best = size(nodes[:11]), nodes[:11]
    for _ in range(250):
        band = [*dice.sample(best[1], 10), dice.choice([e for e in nodes if e not in best[1]])]
        best = max(best, (size(band), band))
    return best[0]


def lists(folder):
    """Each question's list has its answer and the 49 candidates that the nodes like best."""
    tables = [*map(as_lists, tables_in(folder))]
    options = {"split": 0, "questions": 2_000, "seed": 11, "weakest": False, "cap": None}
    with patch.object(ramps, "tables_in", lambda *_: tables):
        for way, is_strong in itertools.product(("honest", "brink", "scapegoat"), (False, True)):
            terms = argparse.Namespace(strongest=is_strong, no_flood=True, muting=False, **options)
            print(is_strong, ramps.row(folder, way, terms))


def as_lists(table):
    asked, rows, texts = [], [], tuple(f"candidate {at:02}" for at in range(50))
    for each, levels, places, answer in zip(
        table.questions, table.levels, table.places, table.answer_levels.T, strict=True
    ):
        chances = np.exp2(np.c_[answer, levels[:, places != each.answer]] / -8)
        best = chances[:, [0, *1 + np.argsort(-chances[:, 1:].sum(axis=0))[:49]]]
        own = np.ceil(-8 * np.log2(best / best.sum(axis=1, keepdims=True)))
        rows.append(np.where(own < FULL_REACH, own, UNNAMED).astype(np.uint8))
        asked.append(CalibrationQuestion(each.question, texts, 0))
    return SupportTable(tuple(asked), np.stack(rows))


def shared_drift(folder):
    """32 honest nodes have a noise of 5 levels, and some fall by 10 on the hardest eighth."""
    known, heldout = (e.answer_levels[8:].astype(int) for e in tables_in(folder))

    def totals(levels):
        return votes(levels.clip(0, 200).astype(np.uint8), sloped(72, 8), ()).sum(axis=0)

    paid = paid_rank(known.shape[1], 0.05, nodes=40, budget=8, muted=0, parts=26)
    cutoff = np.sort(totals(known + 5))[paid - 1]
    is_hard = totals(heldout) <= np.quantile(totals(heldout), 1 / 8)
    for nodes in 0, 13, 32:
        fall = 10 * np.outer(np.arange(32) < nodes, is_hard)
        print(nodes, f"{(totals(heldout + fall) >= cutoff).mean():.2%}")


def moved_cut(_):
    """How often some start of the period, of those that liars can pick, gives under 95%."""
    misses = (np.random.default_rng(0).random((20_000, 2_000), np.float32) < 0.05).cumsum(axis=1)
    for parts in 1, 26:
        sizes = {"nodes": 40, "budget": 8, "muted": 0, "parts": parts}
        is_bold = misses[:, 999:] < [paid_rank(n, 0.05, **sizes) for n in range(1_000, 2_001)]
        print(parts, [f"{is_bold[:, -span:].any(axis=1).mean():.3%}" for span in (1, 20, 1_000)])


def quadratic(_):
    """The quadratic proof alone, against every group."""
    dice, raised, unsound = np.random.default_rng(0), 0, 0
    for _ in range(40):
        nodes, budget, place = int(dice.integers(10, 15)), int(dice.integers(2, 5)), rank(600)
        chances = dice.beta(4, 1, (600, 1)) * dice.uniform(0.6, 1, nodes)
        cast = (chances - dice.random((600, nodes))) * dice.choice([2_000, 50_000])
        cast = cast.clip(0, 1024).astype(np.int16)
        takes = cast - dice.integers(0, dice.choice([1, 500]), nodes).astype(np.int16)
        totals = cast.sum(axis=1, dtype=np.int32)
        least = totals - np.sort(takes.clip(0))[:, -budget:].sum(axis=1, dtype=np.int32)
        groups = (g for k in range(budget + 1) for g in itertools.combinations(range(nodes), k))
        truth = min(np.sort(totals - takes[:, g].sum(axis=1))[place - 1] for g in groups)
        floor = quadratic_floor(takes, totals, least, budget, place, int(truth) + 500)
        raised, unsound = raised + (floor > np.sort(least)[place - 1]), unsound + (floor > truth)
    print(f"raised {raised} of 40 floors, and {unsound} too far")


def false_alarms(_):
    """Unchanged nodes whose answer jumps either way on one call in 200, over 2,000 replays."""
    for is_twice in False, True:
        print(is_twice, sum(is_flagged(Noisy(0.5, seed=seed), is_twice) for seed in range(60)))


def expected_size(_):
    """Sets that no attack can swell, of which one in 30 is full."""
    for seed in range(6):
        dice = random.Random(seed)
        weights = ([1] * 50 if dice.random() < 1 / 30 else [1] + [0] * 49 for _ in range(1_200))
        cases = (ScoredQuestion(a, (pack(w),) * 7) for a, w in zip(ASKED * 4, weights, strict=True))
        stored = Calibration(tuple(cases), ())
        rule = EpochRule(first_epoch(stored, 1, 1 / 64), stored)
        print(asyncio.run(mean_size(stored, rule)), rule.size_bound)


if __name__ == "__main__":
    for trial in expected_size, moved_cut, shared_drift, quadratic, false_alarms, bound, lists:
        if trial.__name__ in sys.argv[2:] or not sys.argv[2:]:
            print(f"{trial.__name__}:", flush=True)
            trial(Path(sys.argv[1]))
