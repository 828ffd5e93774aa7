"""Measures the rule without its table: how much larger the certified sets are, and their cost.

    python benchmarks/merge_growth.py FOLDER [--budget 8]

Where the table fits, sets are compared with the exact ones. Elsewhere they are compared with the
candidates for which a greedy search finds a witness, which the exact rule must keep too.
"""

import argparse
import time
from pathlib import Path

import numpy as np
from merge import LIVE_QUESTIONS, read_scores

from concordance import Merger
from concordance.lab.liars.band import Band
from concordance.lab.liars.target import GroupTarget
from concordance.measure.support_table import SupportTable
from concordance.merge.limits import table_entries
from concordance.merge.ramps import capped
from concordance.merge.slopes import cutoff, fit_slopes, sample_drops
from concordance.merge.votes import support_of

CALIBRATION_QUESTIONS = 2000
SWAP_ROUNDS = 2


class Witnesses:
    """Finds groups that keep a candidate, by swapping one node at a time."""

    def __init__(self, answers: np.ndarray, budget: int, rank: int, missing: list[int]) -> None:
        self.present = np.delete(np.arange(len(answers)), missing)
        self.budget, self.rank = budget - len(missing), rank
        rows = answers[self.present].astype(np.int32)
        least = np.sort(rows, axis=0)[: len(rows) - self.budget].sum(axis=0)
        self.rows = np.ascontiguousarray(rows[:, least <= cutoff(rows.sum(axis=0), rank)])
        self.sums = self.rows.sum(axis=0, dtype=np.int32)
        self.slopes = fit_slopes(sample_drops(self.rows, self.budget, rank), (100,))[0]
        self.lowest = self.climb(np.zeros(len(rows), np.int32), -self.slopes, 20)[1]

    def keeps(self, column: np.ndarray) -> bool:
        live = column[self.present].astype(np.int32)
        if live.sum() - live[self.lowest].sum() >= self.cutoff_without(self.lowest):
            return True
        return self.climb(live, live - self.slopes, SWAP_ROUNDS)[0] <= live.sum()

    def cutoff_without(self, left_out: list[int]) -> int:
        return int(cutoff(self.sums - self.rows[left_out].sum(axis=0), self.rank))

    def climb(self, live: np.ndarray, guess: np.ndarray, rounds: int) -> tuple[int, list[int]]:
        left_out = np.argsort(guess)[: self.budget].tolist()
        needed = self.cutoff_without(left_out) + live[left_out].sum()
        for _ in range(rounds * self.budget):
            if needed <= live.sum():
                break
            rest = left_out[1:]
            sums = self.sums - self.rows[rest].sum(axis=0, dtype=np.int32)
            options = cutoff(sums - self.rows, self.rank) + live + live[rest].sum()
            options[rest] = options.max() + 1
            needed, left_out = options.min(), [*rest, int(options.argmin())]
        return needed, left_out


def compare(
    label: str, answers: np.ndarray, live: SupportTable, merger: Merger, missing: list[int]
) -> None:
    support = support_of(live.levels)
    certified, times_us = [], []
    for rows in support:
        start_ns = time.thread_time_ns()
        certified.append(merger.keep(rows, missing))
        times_us.append((time.thread_time_ns() - start_ns) / 1000)
    size = np.sum(certified) / len(support)
    if table_entries(merger.nodes, merger.budget):
        exact = Merger(answers, merger.budget)
        kept = np.array([exact.keep(rows, missing) for rows in support])
        least, basis = kept.sum() / len(support), f"exact, {(kept > certified).sum()} lost"
    else:
        witnesses = Witnesses(answers, merger.budget, merger.rank, missing)
        columns = support.transpose(0, 2, 1)[np.array(certified)]
        least, basis = sum(map(witnesses.keeps, columns)) / len(support), "witnessed"
    print(
        f"  {label:22}{size:6.2f} / {least:5.2f} {basis} = {size / least:.2f}; "
        f"keep p50 {np.median(times_us):.0f} us, p99 {np.percentile(times_us, 99):.0f} us",
        flush=True,
    )


def build(label: str, answers: np.ndarray, budget: int) -> Merger:
    start_s = time.process_time()
    merger = Merger(answers, budget, table=False)
    spent_s = time.process_time() - start_s
    print(f"{label}: build {spent_s:.1f} core-s, floor {merger.smallest_cutoff}", flush=True)
    return merger


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("folder", type=Path)
    parser.add_argument("--budget", type=int, default=8)
    parser.add_argument("--live", type=int, default=LIVE_QUESTIONS, help="questions to decide")
    options = parser.parse_args()
    pooled, budget = read_scores(options.folder), options.budget
    calibration = pooled.take(range(CALIBRATION_QUESTIONS))
    live = pooled.take(range(-options.live, 0))
    answers = support_of(calibration.answer_levels)
    merger = build("honest calibration", answers, budget)
    compare("no attack", answers, live, merger, [])
    compare("half the budget lost", answers, live, merger, list(range(budget // 2)))
    for calibrating in ("zero", "high"):
        band = Band(f"flood:{calibrating}", range(budget), calibration)
        answers = support_of(levels := band.calibrate(calibration).answer_levels)
        merger = build(f"{calibrating} calibration", answers, budget)
        band.aim_at(
            GroupTarget(levels, band.liars, budget=budget, rank=merger.rank, ramp=capped(1))
        )
        flooded = SupportTable(live.questions, band.reply(live).levels)
        compare("flood", answers, flooded, merger, [])
        compare("liars cut off", answers, live, merger, band.liars)


if __name__ == "__main__":
    main()
