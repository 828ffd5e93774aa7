"""Exact set sizes for several shapes of vote, from the arrays that to_score_files.py describes.

    python shapes.py SCORES.npz lin:0:8 lin:2:8 log:3:10 pow:0.5:256

A shape is `lin:LOW:HIGH`, `log:LOW:HIGH` or `pow:EXPONENT:HIGH`, in 1,024ths. `lin:0:N` is a plain
cap, and `lin:0:1024` is none. Each but that one pays for a choice among 8.
"""

import sys
from concurrent.futures import ProcessPoolExecutor

import numpy as np

from concordance.merge.rank import paid_rank
from concordance.merge.rule import Rule

LIARS, ABSENT, HELD = list(range(1, 37, 5)), [3, 18, 29], 600
arrays = dict(np.load(sys.argv[1]))
places, support, labelled = arrays["places"], arrays["support"], int(arrays["n"])
right = (support * (places == arrays["answers"][:, None, None])).sum(axis=2)[:labelled].T
columns, weights = [], []
for named, given in zip(places[labelled:][:HELD], support[labelled:], strict=False):
    table = np.zeros((40, arrays["size"]), np.uint16)
    table[np.nonzero(given)[0], named[given > 0]] = given[given > 0]
    columns += [table := table[:, table.any(axis=0)], np.zeros((40, 1), np.uint16)]
    weights += [1] * table.shape[1] + [arrays["size"] - table.shape[1]]
columns, weights = np.concatenate(columns, axis=1), np.array(weights) / HELD


def figures(shape):
    kind, *ends = shape.split(":")
    (low, high), given = map(float, ends), np.arange(1025.0).clip(1e-9)
    share = {
        "lin": lambda: (given - low) / (high - low),
        "log": lambda: np.log(given / low) / np.log(high / low),
        "pow": lambda: (given / high) ** low,
    }[kind]()
    vote = (1024 * share.clip(0, 1)).astype(np.uint16)
    rank = paid_rank(labelled, 0.05, nodes=40, budget=8, muted=0, parts=1 if high == 1024 else 8)
    line, calibration = shape, vote[right]
    for name in ("honest", "zeros"):
        rule = Rule(calibration, budget=8, rank=rank, spare=3, threads=1)
        cases = ([], []), (LIARS[:2], []), (LIARS, []), (LIARS, ABSENT)
        sizes = (weights[rule.kept_against(vote[columns], *case)].sum() for case in cases)
        line += f" | {name}: calm {next(sizes):.1f}, 2 unfinished {next(sizes):.1f}, "
        line += "bound {:.1f}, with 3 absent {:.1f}".format(*sizes)
        calibration[LIARS] = 0
    return line


if __name__ == "__main__":
    with ProcessPoolExecutor() as pool:
        print(*pool.map(figures, sys.argv[2:]), sep="\n")
