"""Other ways to make a level from one node's chances, each with its best step.

    python journal/experiments/ramps/replies.py LEVELS

Each row has the step, the estimated size with 3 stalled, and that with 11 whole votes after the
liars calibrated zero. The last is the mean over three draws of the liars.
"""

import sys
from pathlib import Path

import numpy as np

from concordance.hub.muting.estimate import Estimate
from concordance.hub.muting.forecast import _thinning
from concordance.merge.ramps import sloped
from concordance.merge.votes import votes


def best(count, level, rank, **_):
    return np.where(rank <= count, level, 255)


WAYS = {f"best {n}": lambda n=n, **k: best(n, **k) for n in (256, 128, 64, 32)}
WAYS |= {
    f"level + {w} log rank": lambda level, rank, w=w, **_: (
        (level + w * 8 * np.log2(rank)) / (1 + w / 2)
    )
    for w in (0.25, 0.5, 1)
}
WAYS |= {
    f"level + {w} entropy": lambda level, entropy, w=w, **_: level + w * entropy
    for w in (-0.25, 0.25)
}
WAYS["mass of all less likely"] = lambda tail, **_: tail + 32

facts = []
for path in sorted(Path(sys.argv[1]).glob("*.npz")):
    file = np.load(path)
    levels, answers = file["calibration"].astype(np.intp), file["calibration_answers"]
    rows = np.arange(len(levels))[:, None]
    counts = np.bincount((256 * rows + levels).ravel(), minlength=256 * len(rows)).reshape(-1, 256)
    mass = counts * 2.0 ** (np.arange(256) / -8)
    tails = -8 * np.log2(mass[:, ::-1].cumsum(axis=1)[:, ::-1] + 1e-12)
    row = np.concatenate([rows[:, 0], np.repeat(np.arange(500), levels.shape[1])])
    level = np.concatenate([levels[rows[:, 0], answers], levels[:500].ravel()])
    found = (
        level,
        counts.cumsum(axis=1)[row, level],
        tails[row, level],
        (mass @ np.arange(256))[row],
    )
    facts.append(np.array(found, np.float32))
known = dict(zip(("level", "rank", "tail", "entropy"), np.stack(facts, axis=1), strict=True))


def sizes(right, table, weights, ramp):
    found = []
    for seed in range(3):
        liars, others = np.split(np.random.default_rng(seed).permutation(40), [8])
        cast, given = votes(table, ramp), votes(right, ramp)
        cast[others[:3]] = 1024
        stalled = weights @ Estimate(given, 8, 414).keeps(cast)
        cast[liars], given[liars] = 1024, 0
        found.append((stalled, weights @ Estimate(given, 8, 414).keeps(cast)))
    return np.mean(found, axis=0)


for name, way in WAYS.items():
    sent = best(256, way(**known).round().clip(0, 255), known["rank"]).astype(np.uint8)
    right, table = np.split(sent, [len(answers)], axis=1)
    order, starts = _thinning(table)
    sample = table[:, order[starts]], np.diff(starts, append=len(order)) / 500
    by_step = {step: sizes(right, *sample, sloped(step, 8)) for step in range(56, 108, 4)}
    steps = sorted(by_step, key=lambda step: by_step[step][1])[:3]
    print(f"{name:24}", *("{}: {:.1f} {:.1f}".format(e, *by_step[e]) for e in steps), sep=" | ")
