"""How close the flood comes to one that knows every exact price, and what weaker floods reach.

Usage: python journal/experiments/adversary/exact_prices.py WORKLOAD_OR_SCORES
"""

import sys
from pathlib import Path

import numpy as np

from concordance import Merger
from concordance.lab.compare.trial import make_draw
from concordance.lab.liars.band import Band
from concordance.lab.liars.target import GroupTarget
from concordance.lab.scores import load_scores
from concordance.lab.scoring import score_workload
from concordance.merge.scaling import UNIT
from concordance.merge.sharpening import sharpen

BUDGET = 8
QUESTIONS = 300


def exact(merger, support, liars, answer):
    """The most candidates that liars paying equal shares can keep, with no loss to rounding."""
    low, high = np.full(support.shape[1], -1), np.full(support.shape[1], UNIT)
    while (high - low > 1).any():
        support[liars] = middle = (low + high + 1) // 2
        kept = merger.keep(support)
        low, high = np.where(kept, low, middle), np.where(kept, middle, high)
    return (np.sort(np.delete(high, answer)).cumsum() <= UNIT).sum() + (high[answer] == 0)


def evenly(merger, support, liars, width):
    """Liars that don't know the cutoffs share their unit among the best `width` candidates."""
    support[liars] = 0
    support[np.ix_(liars, np.argsort(-support.sum(axis=0, dtype=int))[:width])] = UNIT // width
    return merger.keep(support).sum()


def sizes(draw, way, power):
    band, heldout = Band(f"flood:{way}", draw.liars, draw.calibration), draw.heldout
    heldout, recorded = heldout.take(range(QUESTIONS)), band.calibrate(draw.calibration)
    answers = recorded.of_answer(sharpen(recorded.support, power))
    merger, honest = Merger(answers, BUDGET), sharpen(heldout.support, power)

    def size(replies):
        return np.mean([merger.keep(each).sum() for each in sharpen(replies, power)])

    band.target = GroupTarget(answers, draw.liars, budget=BUDGET, rank=merger.rank, power=power)
    flood = size(band.reply(heldout).support)
    band.target.power = 1
    unaware = size(band.reply(heldout).support)
    pairs = zip(honest, heldout.answers, strict=True)
    best = np.mean([exact(merger, each.copy(), draw.liars, answer) for each, answer in pairs])
    even = max(
        np.mean([evenly(merger, each.copy(), draw.liars, width) for each in honest])
        for width in range(2, 25)
    )
    return size(heldout.support), even, unaware, flood, best


def main():
    folder = Path(sys.argv[1])
    scores = load_scores(folder) if any(folder.glob("*.scores")) else score_workload(folder)
    draw = make_draw(scores.pooled(), BUDGET, 0, 0)
    print("calibration, power | true replies | even | unaware of the power | flood | exact")
    for way, power in (("honest", 1), ("zero", 1), ("honest", 2), ("zero", 2), ("zero", 4)):
        print(f"{way}, {power}", *(f"{each:.2f}" for each in sizes(draw, way, power)), sep=" | ")


if __name__ == "__main__":
    main()
