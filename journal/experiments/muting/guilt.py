"""Could a node be proved guilty by its own replies, and so be counted as missing?

    python journal/experiments/muting/guilt.py SCORES

A statistic of one reply gets a conformal p-value from the same node's set-aside replies. A node is
convicted if too many of 500 live replies are extreme. If live questions are exchangeable with the
set-aside ones, that count is beta-binomial, and an honest node is convicted with chance 1e-9.
"""

import math
import sys
from pathlib import Path

import numpy as np

from concordance.lab.compare.trial import make_draw
from concordance.lab.liars.band import Band
from concordance.lab.scores import load_scores
from concordance.lab.timeline import Consortium

QUESTIONS, EXTREME, RISK = 500, 50, 1e-9
STATISTICS = {
    "top": lambda support: support.max(axis=2),
    "breadth": lambda support: (support > 0).sum(axis=2),
}


def limit() -> int:
    """The fewest live replies beyond the 50th most extreme set-aside one that convict."""

    def log_beta(a: float, b: float) -> float:
        return math.lgamma(a) + math.lgamma(b) - math.lgamma(a + b)

    a, b, tail = EXTREME, QUESTIONS + 1 - EXTREME, 0.0
    for count in range(QUESTIONS, 0, -1):
        log_ways = math.log(math.comb(QUESTIONS, count))
        tail += math.exp(log_ways + log_beta(a + count, b + QUESTIONS - count) - log_beta(a, b))
        if tail > RISK / (2 * len(STATISTICS)):
            return count + 1
    return 1


def convicted(set_aside: np.ndarray, live: np.ndarray) -> set[int]:
    guilty = np.zeros(live.shape[1], bool)
    for statistic in STATISTICS.values():
        then, now = np.sort(statistic(set_aside), axis=0), statistic(live)
        for beyond in (now < then[EXTREME - 1], now > then[-EXTREME]):
            guilty |= beyond.sum(axis=0) >= limit()
    return set(np.flatnonzero(guilty).tolist())


def shortened(support: np.ndarray, keep: int) -> np.ndarray:
    cut = support[:, :, :keep].astype(float)
    return (cut * 1024 / np.maximum(cut.sum(axis=2, keepdims=True), 1)).astype(np.uint16)


def main() -> None:
    pooled = load_scores(Path(sys.argv[1])).pooled()
    budget = pooled.support.shape[1] // 5
    draw = make_draw(pooled, budget, 0, 0)
    consortium = Consortium(draw.calibration, budget)
    set_aside, live = draw.calibration.support[:QUESTIONS], draw.heldout.take(range(QUESTIONS))
    rule, width = consortium.rule(frozenset()), live.support.shape[2]
    cut_off = [
        [None if node in draw.liars else row.tobytes() for node, row in enumerate(rows)]
        for rows in live.support
    ]
    print(
        f"size: no attack {consortium.mean_size(live, frozenset()):.2f}, "
        f"liars missing {np.mean([len(rule.decide(each, width)) for each in cut_off]):.2f}, "
        f"liars muted {consortium.mean_size(live, frozenset(draw.liars)):.2f}"
    )
    for lie in ("flood", "creep", "some", "flood:same"):
        band = Band(lie, draw.liars, draw.calibration)
        lying = band.calibrate(draw.calibration)
        epoch = Consortium(lying, budget)
        band.see(epoch.first, epoch.calibration)
        guilty = convicted(lying.support[:QUESTIONS], band.reply(live).support)
        print(
            f"{lie}: {len(guilty & set(draw.liars))} liars, {len(guilty - set(draw.liars))} honest"
        )

    asked = draw.heldout
    answers = np.array([each.candidates[each.answer] for each in asked.questions])
    topics = np.isin(answers, np.random.default_rng(0).permutation(np.unique(answers))[:10])
    hardest = np.argsort(asked.answer_support.sum(axis=0))[:QUESTIONS]
    drifts = {
        "no drift": live.support,
        "the hardest third": asked.support[hardest],
        "ten topics, repeated": asked.support[np.resize(np.flatnonzero(topics), QUESTIONS)],
        "lists of 20, not 50": shortened(live.support, 20),
    }
    for name, support in drifts.items():
        print(f"honest traffic, {name}: {len(convicted(set_aside, support))} convicted")


if __name__ == "__main__":
    main()
