"""A consortium with two kinds of scorer, beside each of its halves alone.

    python -m benchmarks.model_halves SCORES... [--spoil sure flat noisy blind]

SCORES is as for ramps.py, whose sizes these are. The even nodes have one scorer and the odd ones
another, as in the `mixed` folder of model_sizes.py. Or `--spoil` makes the odd ones worse.
A half has half the budget, and so meets half as many liars.
"""

import argparse
import tempfile
from pathlib import Path

import numpy as np

from benchmarks.ramps import COLUMNS, row
from concordance.lab.workload import PARTS
from concordance.merge.levels import FULL_REACH, UNNAMED

SPOILT = {
    "sure": lambda levels, dice: 2.5 * levels,
    "flat": lambda levels, dice: 0.3 * levels,
    "noisy": lambda levels, dice: levels + dice.normal(0, 24, levels.shape),
    "blind": lambda levels, dice: dice.permutation(levels),
}
GROUPS = {"all": slice(None), "even": slice(0, None, 2), "odd": slice(1, None, 2)}


def spoilt(levels: np.ndarray, way: str, dice: np.random.Generator) -> np.ndarray:
    levels = SPOILT[way](levels.clip(max=FULL_REACH).astype(np.float32), dice)
    levels = np.ceil(levels + 8 * np.log2(np.exp2(-levels / 8).sum(axis=1, keepdims=True)))
    return np.where(levels < FULL_REACH, levels, UNNAMED).astype(np.uint8)


def write_group(scores: Path, group: str, spoil: str, questions: int, folder: Path) -> None:
    for number, path in list(enumerate(sorted(scores.glob("*.npz"))))[GROUPS[group]]:
        names, stored = [*PARTS, *(f"{part}_answers" for part in PARTS)], np.load(path)
        arrays, dice = {e: stored[e][:questions] for e in names}, np.random.default_rng(number)
        if spoil and number % 2:
            arrays |= {part: spoilt(arrays[part], spoil, dice) for part in PARTS}
        np.savez(folder / path.name, **arrays)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("scores", type=Path, nargs="+")
    parser.add_argument("--spoil", nargs="+", choices=SPOILT, default=[""])
    parser.add_argument("--groups", nargs="+", choices=GROUPS, default=GROUPS)
    parser.add_argument("--ways", nargs="+", default=["honest", "zero"])
    parser.add_argument("--questions", type=int, default=2500, help="of each part, at most")
    parser.set_defaults(seed=2, strongest=False, weakest=False, cap=None, muting=False)
    options = parser.parse_args()
    for scores in options.scores:
        print(f"\n{scores}\nnodes | {COLUMNS}")
        for spoil, group in ((s, g) for s in options.spoil for g in options.groups):
            with tempfile.TemporaryDirectory() as folder:
                write_group(scores, group, spoil, options.questions, Path(folder))
                for way in options.ways:
                    print(group, spoil, "|", row(Path(folder), way, options), flush=True)


if __name__ == "__main__":
    main()
