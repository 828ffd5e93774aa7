"""Would another map of each node's support, or a weight for each node, beat sharpening?

    python journal/experiments/muting/score_maps.py SCORES

Each map is applied to honest scores, and the bare rule gives the mean size with no attack. Weights
come from the set-aside questions.
"""

import sys
from pathlib import Path

import numpy as np

from concordance import Merger
from concordance.lab.compare.trial import make_draw
from concordance.lab.scores import load_scores

SET_ASIDE = 500


def scaled(weights: np.ndarray) -> np.ndarray:
    return weights * 1024 / np.maximum(weights.sum(axis=-1, keepdims=True), 1e-9)


def main() -> None:
    pooled = load_scores(Path(sys.argv[1])).pooled()
    budget = pooled.support.shape[1] // 5
    draw = make_draw(pooled, budget, 0, 0)
    aside = draw.calibration.take(range(SET_ASIDE))
    cutoff = draw.calibration.take(range(SET_ASIDE, len(draw.calibration)))
    right = aside.of_answer(scaled(aside.support.astype(float) ** 2))
    hard = right[:, np.argsort(right.sum(axis=0))[:100]].mean(axis=1, keepdims=True)
    overall = right.mean(axis=1, keepdims=True)
    maps = {
        **{f"power {p}": lambda x, p=p: scaled(x**p) for p in (1, 1.5, 2, 4)},
        "squared, not scaled again": lambda x: x * x / 1024,
        "the best three only": lambda x: scaled(x * (x >= np.sort(x)[..., -3:-2])),
        "squared, capped at half": lambda x: np.minimum(scaled(x * x), 512),
        "weight by hard answers": lambda x: scaled(x * x) * hard / hard.max(),
        "weight by all answers": lambda x: scaled(x * x) * (overall / overall.max()) ** 2,
        "level the strong nodes": lambda x: scaled(x * x) * np.minimum(1, np.median(hard) / hard),
    }
    for name, mapped in maps.items():
        calibration = cutoff.of_answer(mapped(cutoff.support.astype(float)).astype(np.uint16))
        merger = Merger(calibration, budget=budget)
        live = mapped(draw.heldout.support.astype(float)).astype(np.uint16)
        print(f"{name:26} {np.mean([merger.keep(each).sum() for each in live]):.2f}", flush=True)


if __name__ == "__main__":
    main()
