"""Times the rule: the build of an epoch's cutoffs, ordinary questions, and the hardest ones.

    python benchmarks/merge.py FOLDER [--budget 8] [--questions 2000]

FOLDER is a workload, or the scores that `concordance node score` recorded. Times are the CPU
time of the thread, so that other work on the machine disturbs them less.
"""

import argparse
import time
from collections.abc import Iterator
from pathlib import Path

import numpy as np
from boundary import straddle

from concordance import Merger
from concordance.lab.liars.band import Band
from concordance.lab.liars.target import GroupTarget
from concordance.lab.scoring import score_workload
from concordance.measure.score_files import load_scores
from concordance.measure.support_table import SupportTable
from concordance.merge.ramps import capped
from concordance.merge.rank import rank
from concordance.merge.rule import Rule
from concordance.merge.votes import support_of

LIVE_QUESTIONS = 1500
BOUNDARY_QUESTIONS = 8  # of each shape, with 50 candidates each


def read_scores(folder: Path) -> SupportTable:
    return (load_scores if any(folder.glob("*.scores")) else score_workload)(folder).pooled()


def time_decisions(rule: Rule, support: np.ndarray, missing: range = range(0)) -> str:
    times_us, sizes = [], []
    for rows in support:
        start_ns = time.thread_time_ns()
        sizes.append(rule.judge(rows, missing)[0].sum())
        times_us.append((time.thread_time_ns() - start_ns) / 1000)
    median, p99, worst = np.percentile(times_us, [50, 99, 100])
    return f"p50 {median:.0f} us, p99 {p99:.0f} us, worst {worst:.0f} us, set {np.mean(sizes):.2f}"


def build(label: str, answers: np.ndarray, budget: int, muted: range = range(0)) -> Rule:
    start_s = time.process_time()
    rule = Rule(answers, budget=budget, rank=rank(answers.shape[1]), muted=muted)
    print(f"{label:44}build {time.process_time() - start_s:.2f} core-s", flush=True)
    return rule


def ordinary(calibration: SupportTable, live: SupportTable, budget: int) -> None:
    support = support_of(live.levels)
    rule = build("no attack", support_of(calibration.answer_levels), budget)
    print(f"{'  50 candidates':44}{time_decisions(rule, support)}")
    print(f"{'  3 nodes missing':44}{time_decisions(rule, support, range(min(3, budget)))}")
    print(f"{'  2 candidates':44}{time_decisions(rule, support[:, :, :2])}")
    # Ten questions' lists side by side. Each gets a tenth of the unit.
    long_lists = np.concatenate([np.roll(support, shift, 0) for shift in range(10)], 2) // 10
    print(f"{'  500 candidates':44}{time_decisions(rule, long_lists)}")
    build(
        "the budget's worth of nodes muted",
        support_of(calibration.answer_levels),
        budget,
        range(budget),
    )
    for lie in ("flood:honest", "flood:zero", "flood:sly"):
        band = Band(lie, range(budget), calibration, next_cap=1)
        answers = band.calibrate(calibration).answer_levels
        rule = build(lie, support_of(answers), budget)
        band.aim_at(
            GroupTarget(
                answers, band.liars, budget=budget, rank=rank(len(calibration)), ramp=capped(1)
            )
        )
        print(f"{'  50 candidates':44}{time_decisions(rule, support_of(band.reply(live).levels))}")


def hostile_calibrations(honest: np.ndarray, budget: int) -> Iterator[tuple[str, np.ndarray]]:
    """The liars' rows are chosen to make cutoffs uneven, which is what defeats the bounds."""
    dice = np.random.default_rng(0)
    shape = (budget, honest.shape[1])
    turn = np.arange(shape[1]) % budget == np.arange(budget)[:, None]
    hardest = honest[budget:].sum(axis=0) < np.quantile(honest[budget:].sum(axis=0), 0.1)
    for name, rows in {
        "honest": honest[:budget],
        "zero": np.zeros(shape),
        "coin": 1024 * dice.integers(0, 2, shape),
        "turns": 1024 * turn,
        "hardest": 1024 * hardest * dice.integers(0, 2, shape),
    }.items():
        yield name, np.vstack([rows, honest[budget:]]).astype(np.uint16)


def boundary(calibration: SupportTable, budget: int) -> None:
    """Every candidate is one unit short. No node's single unit could pay for 50 of these."""
    dice = np.random.default_rng(0)
    for name, answers in hostile_calibrations(support_of(calibration.answer_levels), budget):
        start_s = time.process_time()
        merger = Merger(answers, budget)
        print(f"{'calibration: ' + name:44}build {time.process_time() - start_s:.2f} core-s")
        rule = Rule(answers, budget=budget, rank=merger.rank)
        near = answers[:, np.argsort(answers.sum(axis=0))[: 2 * merger.rank]]
        shape = (len(answers), 50 * BOUNDARY_QUESTIONS)
        for label, shapes in {
            "random": dice.exponential(size=shape),
            "even": dice.uniform(0.9, 1, shape),
            "like a hard question": near[:, dice.integers(0, near.shape[1], shape[1])] + 0.1,
            "like the hard questions' mean": (near.mean(axis=1, keepdims=True) + 0.1)
            * dice.uniform(0.9, 1, shape),
        }.items():
            dropped, _ = straddle(merger, shapes)
            questions = np.stack(np.split(dropped.astype(np.uint16), BOUNDARY_QUESTIONS, axis=1))
            print(
                f"{'  at the boundary, ' + label:50}{time_decisions(rule, questions)}", flush=True
            )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("folder", type=Path)
    parser.add_argument("--budget", type=int, default=8)
    parser.add_argument("--questions", type=int, default=2000, help="for calibration")
    parser.add_argument("--only", choices=["ordinary", "boundary"])
    options = parser.parse_args()
    pooled = read_scores(options.folder)
    if len(pooled) < options.questions + LIVE_QUESTIONS:
        parser.error(f"{options.folder} has only {len(pooled)} questions")
    calibration = pooled.take(range(options.questions))
    if options.only != "boundary":
        ordinary(calibration, pooled.take(range(-LIVE_QUESTIONS, 0)), options.budget)
    if options.only != "ordinary":
        boundary(calibration, options.budget)


if __name__ == "__main__":
    main()
