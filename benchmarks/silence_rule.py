"""Measures the rule's coverage and sets when nodes are absent or unfinished, with no cluster.

    python benchmarks/silence_rule.py FOLDER [--draws 3] [--cap SHARE] [--min-patients 5]

FOLDER is a workload, or the scores that `concordance node score` recorded. Each draw takes 2,000
calibration questions and 8 possible liars at random, and holds out up to 1,500 questions. Nobody
is muted. Each case is run on the plain rule and on the default, which has 3 spare places.
"""

import argparse
import time
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

import numpy as np

from concordance.epoch.record import Calibration
from concordance.lab.first_epoch import first_epoch
from concordance.lab.liars.band import Band
from concordance.lab.liars.target import GroupTarget
from concordance.lab.scoring import score_workload
from concordance.measure.score_files import load_scores
from concordance.measure.support_table import SupportTable
from concordance.merge.limits import default_spare
from concordance.merge.rule import Rule

BUDGET = 8
CALIBRATION_QUESTIONS = 2000
HELDOUT_QUESTIONS = 1500
# For each lie and number of liars: (absent at random, unfinished because they know the answer best)
CASES = {
    (None, 0): [(0, 0), (1, 0), (2, 0), (3, 0), (0, 1), (0, 3), (0, 8)],
    ("hide", 6): [(3, 0)],
    ("hide", 8): [(0, 0), (1, 0), (3, 0), (0, 3)],
    ("flood", 8): [(0, 0), (3, 0)],
}
COLUMNS = "plain: coverage, size | default: coverage, size, without precautions, exact, p99 us"


def measure(rule: Rule, live: SupportTable, absent: np.ndarray, unfinished: np.ndarray) -> list:
    rows = []
    for support, answer, gone, failed in zip(
        live.support, live.answers, absent.tolist(), unfinished.tolist(), strict=True
    ):
        replies = [None if n in gone + failed else row.tobytes() for n, row in enumerate(support)]
        start_ns = time.thread_time_ns()
        decision = rule.decision(replies, support.shape[1], failed)
        took_us = (time.thread_time_ns() - start_ns) / 1000
        size, covered = len(decision.kept), answer in dict(decision.kept)
        rows.append((covered, size, size - len(decision.precautions), decision.exact, took_us))
    return [*np.mean(rows, axis=0)[:4], np.percentile([row[4] for row in rows], 99)]


def run_draw(pooled: SupportTable, number: int, cap: float | None) -> Iterator[tuple[tuple, list]]:
    dice = np.random.default_rng(number)
    order, nodes = dice.permutation(len(pooled)), dice.permutation(pooled.support.shape[1])
    honest = pooled.take(order[:CALIBRATION_QUESTIONS])
    heldout = pooled.take(order[CALIBRATION_QUESTIONS:][:HELDOUT_QUESTIONS])
    for (lie, count), silences in CASES.items():
        liars, others = nodes[:count].tolist(), nodes[count:]
        band = Band(lie, liars, honest, next_cap=cap) if lie else None
        calibration = band.calibrate(honest) if band else honest
        answers = calibration.answer_support
        record = first_epoch(Calibration(calibration.as_records(), ()), BUDGET, cap)
        settings = {"budget": BUDGET, "rank": record.rank, "cap": record.cap}
        plain, start_s = Rule(answers, **settings), time.process_time()
        default = Rule(answers, **settings, spare=default_spare(BUDGET))
        print(f"{lie}, {count}: built in {time.process_time() - start_s:.1f} core-s", flush=True)
        informed = others[np.argsort(-heldout.answer_support[others].T.astype(int), kind="stable")]
        drawn = dice.permuted(np.tile(others, (len(heldout), 1)), axis=1)
        for absent, unfinished in silences:
            figures = []
            for rule, depth in ((plain, BUDGET - absent), (default, BUDGET + absent)):
                live = heldout
                if band:  # it prices a flood against the lowest groups that the rule may use
                    band.target = GroupTarget(answers, liars, **settings | {"budget": depth})
                    live = SupportTable(heldout.questions, band.reply(heldout).support)
                figures += measure(rule, live, drawn[:, :absent], informed[:, :unfinished])
            yield (lie, count, absent, unfinished), figures[:2] + figures[5:]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("folder", type=Path)
    parser.add_argument("--draws", type=int, default=3)
    parser.add_argument("--cap", type=float, help="by default, a hub's choice")
    parser.add_argument("--min-patients", type=int, default=5, help="for a workload")
    options = parser.parse_args()
    if any(options.folder.glob("*.scores")):
        scores = load_scores(options.folder)
    else:
        scores = score_workload(options.folder, min_patients=options.min_patients)
    pooled, results = scores.pooled(), defaultdict(list)
    for number in range(options.draws):
        for case, figures in run_draw(pooled, number, options.cap):
            results[case].append(figures)
    print("lie, liars, absent, unfinished |", COLUMNS)
    for case, draws in results.items():
        cells = "{:.1%} {:.2f} | {:.1%} {:.2f} {:.2f} {:.0%} {:.0f}".format(*np.mean(draws, axis=0))
        print(", ".join(map(str, case)), "|", cells)


if __name__ == "__main__":
    main()
