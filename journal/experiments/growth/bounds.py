"""Compares ways to put a floor under the smallest cutoff, by the set size that each would give.

    python journal/experiments/growth/bounds.py WORKLOAD BUDGET

Needs SciPy and a C compiler. Rows marked "at best" are not proofs: they estimate the most that a
proof of that kind could reach.
"""

import ctypes
import subprocess
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path

import numpy as np
from scipy.optimize import minimize

from concordance.lab.scores import load_scores
from concordance.lab.scoring import score_workload
from concordance.merge import _kernel
from concordance.merge.certify import WORK, certify_floor
from concordance.merge.sharpening import sharpen
from concordance.merge.slopes import cutoff

QUESTIONS, RANK, POWER = 2000, 71, 2
ROW_SEARCH_STEPS = 100_000_000  # for each attempt: more time than the shipped search gets


def local_minimum(rows: np.ndarray, budget: int, measure: Callable) -> int:
    """The least `measure` that swapping one left-out row at a time finds, from several starts."""
    dice, sums, least = np.random.default_rng(0), rows.sum(axis=0), np.inf
    for _ in range(6):
        left_out = dice.permutation(len(rows))[:budget].tolist()
        for _ in range(5 * budget):
            rest = left_out[1:]
            options = measure(sums - rows[rest].sum(axis=0) - rows).astype(float)
            options[rest] = np.inf
            left_out, least = [*rest, options.argmin()], min(least, options.min())
    return int(least)


def highest(holds: Callable[[int], bool], low: int, high: int) -> int:
    """Bisects to within 1% of the range."""
    enough = (high - low) // 100 + 1
    while high - low > enough:
        middle = (low + high) // 2
        low, high = (middle, high) if holds(middle) else (low, middle)
    return low


def row_search(rows: np.ndarray, budget: int) -> Callable[[int], bool]:
    with tempfile.TemporaryDirectory() as scratch:
        source, library = Path(__file__).with_name("row_search.c"), Path(scratch) / "search.so"
        subprocess.run(["cc", "-O3", "-shared", "-fPIC", source, "-o", library], check=True)
        search = ctypes.CDLL(library).holds
    support = np.ascontiguousarray(rows[np.argsort(rows.sum(axis=1))].T, np.int32)
    most = np.zeros((len(support), len(rows) + 1, budget + 1), np.int32)
    for m in range(len(rows)):
        most[:, m + 1, 1:] = np.maximum(most[:, m, 1:], most[:, m, :-1] + support[:, m, None])

    def holds(floor: int) -> bool:
        gaps = support.sum(axis=1) - floor + 1
        standing = np.flatnonzero(gaps > 0)
        stack = np.zeros(((budget + 2) * len(gaps), 2), np.int32)
        stack[: len(standing)] = np.stack([standing, gaps[standing]], axis=1)
        needed, steps = RANK - int((gaps <= 0).sum()), ctypes.c_int64(ROW_SEARCH_STEPS)
        arrays, size = (support.ctypes, most.ctypes), (len(rows), budget)
        return search(
            *arrays, *size, stack.ctypes, len(standing), *size, needed, ctypes.byref(steps)
        )

    return holds


def credits_at_root(rows: np.ndarray, budget: int) -> Callable[[int], bool]:
    """The shipped search with work for one step, so that it can't branch."""
    takes = np.ascontiguousarray(rows.T, np.int16)
    by_take = np.argsort(-takes, axis=1).astype(np.uint16)
    one_step = (len(takes) + budget + 8) * (len(rows) + 64)
    sums = rows.sum(axis=0, dtype=np.int32)
    return lambda floor: _kernel.prove(takes, by_take, sums - floor + 1, budget, RANK, one_step)[0]


def quadratic(rows: np.ndarray, budget: int) -> Callable[[int], bool]:
    """The semidefinite relaxation of Cantelli's bound on each question, by low-rank ascent."""
    nodes, width, penalty = len(rows), 16, 20
    sums, most = rows.sum(axis=0), np.sort(rows, axis=0)[-budget:].sum(axis=0)

    def loss(flat: np.ndarray, shares: np.ndarray) -> tuple[float, np.ndarray]:
        lengths = np.linalg.norm(flat.reshape(nodes, width), axis=1, keepdims=True)
        units = flat.reshape(nodes, width) / lengths
        chosen = (units + np.eye(width)[0]) / 2
        taken = shares.T @ chosen
        short, variance = np.maximum(1 - taken[:, 0], 0), (taken[:, 1:] ** 2).sum(axis=1) + 1e-6
        spread = variance + short**2
        by_taken = 2 * taken * (short**2 / spread**2)[:, None]
        by_taken[:, 0] = 2 * variance * short / spread**2
        excess = chosen.sum(axis=0) - budget * np.eye(width)[0]
        slope = (shares @ by_taken - 2 * penalty * excess) / 2
        slope = (slope - units * (slope * units).sum(axis=1, keepdims=True)) / lengths
        return penalty * excess @ excess - (variance / spread).sum(), -slope.ravel()

    def holds(floor: int) -> bool:
        gaps = sums - floor + 1
        open_ = (gaps > 0) & (gaps <= most)
        start = np.random.default_rng(0).normal(0, 0.2, (nodes, width))
        start[:, 0] = 2 * budget / nodes - 1
        shares = np.minimum(rows[:, open_] / gaps[open_], 1)
        found = minimize(loss, start.ravel(), (shares,), "L-BFGS-B", True, options={"maxiter": 600})
        return (gaps <= 0).sum() - found.fun < RANK

    return holds


def main(folder: Path, budget: int) -> None:
    pooled = (load_scores if any(folder.glob("*.scores")) else score_workload)(folder).pooled()
    support = sharpen(pooled.support, POWER)
    rows = pooled.of_answer(support)[:, :QUESTIONS].astype(np.int32)
    totals = support[-1500:].sum(axis=1)
    lows = np.sort(rows, axis=0)[:-budget].sum(axis=0)
    rows = rows[:, lows <= cutoff(rows.sum(axis=0), RANK)]
    pairs = rows[np.argsort(rows.sum(axis=1))]
    pairs = pairs[: len(rows) // 2] + pairs[::-1][: len(rows) // 2]
    low, high = int(cutoff(lows, RANK)), local_minimum(rows, budget, lambda s: cutoff(s, RANK))
    flat = np.zeros(len(rows), np.int32)
    for name, floor in {
        "local search, at best": high,
        "row bound": low,
        "mean of the lowest rows, at best": local_minimum(
            rows, budget, lambda sums: np.partition(sums, RANK - 1)[:, :RANK].mean(axis=1)
        ),
        "blocks of two nodes, at best": local_minimum(pairs, budget, lambda s: cutoff(s, RANK)),
        "row bound with branching": highest(row_search(rows, budget), low, high),
        "credits with no branching": highest(credits_at_root(rows, budget), low, high),
        "quadratic, at best": highest(quadratic(rows, budget), low, high),
        "as shipped": certify_floor(rows.astype(np.uint16), flat, budget, RANK, WORK),
    }.items():
        print(f"{name:36}floor {floor:6}  set {(totals >= floor).sum(axis=1).mean():5.1f}")


if __name__ == "__main__":
    main(Path(sys.argv[1]), int(sys.argv[2]))
