"""Estimated sizes for many ramps, each alone.

    python journal/experiments/ramps/shapes.py LEVELS [--shift]

LEVELS is a folder of .npz files, as benchmarks/ramps.py reads them. Each row has the sizes with 0
and 3 whole votes after an honest calibration, and then with 11 after the liars calibrated zero.
"""

import argparse
from pathlib import Path

import numpy as np

from concordance.hub.muting.estimate import Estimate
from concordance.hub.muting.forecast import _thinning
from concordance.merge.ramps import sloped
from concordance.merge.votes import votes

parser = argparse.ArgumentParser()
parser.add_argument("levels", type=Path)
parser.add_argument("--names", type=int, default=256)
parser.add_argument("--rank", type=int, default=406)
parser.add_argument("--shift", type=float, default=0, help="equalise this quantile of the answers")
parser.add_argument("--strongest", action="store_true")
args = parser.parse_args()

right, table = [], []
for path in sorted(args.levels.glob("*.npz")):
    file = np.load(path)
    levels, answers = file["calibration"], file["calibration_answers"]
    if args.names < levels.shape[1]:
        levels[levels >= np.partition(levels.astype("i2"), args.names)[:, [args.names]]] = 255
    right.append(levels[np.arange(len(answers)), answers])
    table.append(levels[:1000].ravel())
right, table = np.array(right), np.array(table)
if args.shift:
    own = np.quantile(right, args.shift, axis=1, keepdims=True)
    shifts = (own - np.median(own)).clip(-24, 24)
    right, table = (
        np.where(e < 255, (e - shifts).clip(0, 254), e).astype("u1") for e in (right, table)
    )
order, starts = _thinning(table)
table, weights = table[:, order[starts]], np.diff(starts, append=len(order)) / 1000
nodes = np.random.default_rng(2).permutation(40)
if args.strongest:
    nodes = np.argsort(right.clip(max=128).mean(axis=1))
liars, others = nodes[:8], nodes[8:]


def sizes(ramp):
    answers, cast = votes(right, ramp), votes(table, ramp)
    keeps = Estimate(answers, 8, args.rank).keeps
    found, stalled = [weights @ keeps(cast)], cast.copy()
    stalled[others[14:17]] = 1024
    found.append(weights @ keeps(stalled))
    cast[others[np.argsort(cast[others] @ weights)[:3]]] = cast[liars] = 1024
    answers[liars] = 0
    return *found, weights @ Estimate(answers, 8, args.rank).keeps(cast)


def curved(middle, width, power):
    return tuple(max(int(1024 * (each / 1024) ** power), 1) for each in sloped(middle, width))


def halving(whole, every):
    return tuple(min(1024, int(1024 * 2 ** ((whole - at) / every))) for at in range(160))


def concave(middle, width):
    return tuple(1024 - (1024 - each) ** 2 // 1024 for each in sloped(middle, width))


SHAPES = {f"slope over {w}": lambda m, w=w: sloped(m, w) for w in (2, 8, 16, 32, 64, 128)}
SHAPES |= {f"halving every {e}": lambda m, e=e: halving(m, e) for e in (8, 24)}
SHAPES |= {f"concave over {w}": lambda m, w=w: concave(m, w) for w in (64, 128)}
SHAPES |= {"convex over 64": lambda m: curved(m, 64, 2)}
for name, shape in SHAPES.items():
    rows = {middle: sizes(shape(middle)) for middle in range(64, 140, 6)}
    best = sorted(rows, key=lambda m: rows[m][1] * rows[m][2])[:3]
    cells = ("{}: {:.1f} {:.1f} {:.1f}".format(m, *rows[m]) for m in best)
    print(f"{name:18}", *cells, sep=" | ", flush=True)
