"""Searches for the largest sets that liars can keep up for ever without the watch acting.

    python benchmarks/muting_limit.py SCORES [--draws 5]

The liars try many calibrations, and for each they turn a flood up until the real policy reacts.
No attacker could do so, since the set-aside questions are secret and each try costs a term. So
the best that they find on a draw is a pessimistic figure for this family of attacks.
"""

import argparse
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from concordance.hub.muting.policy import Policy
from concordance.hub.muting.watch import Observation
from concordance.lab.compare.trial import Draw, make_draw
from concordance.lab.liars.band import Band
from concordance.lab.liars.calibrating import Cliff, Rehearsed, Sly
from concordance.lab.liars.flooding import Flood
from concordance.lab.liars.simple import truthful
from concordance.lab.liars.turn import Strategy, Turn
from concordance.lab.parallel import in_parallel
from concordance.lab.scored import Support
from concordance.lab.scores import load_scores
from concordance.lab.timeline import Consortium

QUESTIONS = 768
SPENDS = (0.05, 0.1, 0.15, 0.2, 0.25, 0.3, 0.4, 0.5, 0.7, 1.0)


@dataclass(frozen=True)
class Patchy:
    """Withholds only some of the hard answers, and follows another strategy elsewhere."""

    elsewhere: Strategy = truthful

    def __call__(self, turn: Turn) -> Support:
        sly = Sly(0.05)(turn)
        is_withheld = (sly != turn.own).any(axis=2)
        is_withheld &= np.random.default_rng(0).random(is_withheld.shape) < 0.7
        return np.where(is_withheld[:, :, None], sly, self.elsewhere(turn))


CALIBRATIONS: dict[str, Strategy] = {
    "honest": truthful,
    "sly on 5%": Sly(0.05),
    "sly on 3.5%": Sly(0.035),
    "patchy": Patchy(),
    "patchy, creeping": Patchy(Rehearsed(Flood(spend=0.2))),
    "patchy, creeping more": Patchy(Rehearsed(Flood(spend=0.3))),
    "cliff": Cliff(),
    "low cliff": Cliff(elsewhere=0.4),
}


def unnoticed_size(draw: Draw, name: str) -> float:
    budget, asked = len(draw.liars), draw.heldout.take(range(QUESTIONS))
    band = Band("flood", draw.liars, draw.calibration)
    band.calibration = CALIBRATIONS[name]
    consortium = Consortium(band.calibrate(draw.calibration), budget)
    record, width = consortium.first, asked.support.shape[2]
    band.see(record, consortium.calibration)
    rule = consortium.rule(consortium.muted_in(record))
    waits_ms = [1.0] * len(record.members)
    largest = 0.0
    for backs_answer in (False, True):
        for spend in SPENDS:
            band.strategy = Flood(spend, backs_answer)
            replies = list(band.reply(asked).on_the_wire())
            batch = [Observation(key, width, each, waits_ms) for key, each in enumerate(replies)]
            if Policy(record, consortium.calibration.set_aside).review(record, batch, 0):
                break
            largest = max(largest, np.mean([len(rule.decide(each, width)) for each in replies]))
    return largest or consortium.mean_size(asked, frozenset(draw.liars))


def ratios(scores: Path, number: int) -> list[float]:
    pooled = load_scores(scores).pooled()
    draw = make_draw(pooled, pooled.support.shape[1] // 5, 0, number)
    honest = Consortium(draw.calibration, len(draw.liars))
    usual = honest.mean_size(draw.heldout.take(range(QUESTIONS)), honest.muted_in(honest.first))
    return [unnoticed_size(draw, name) / usual for name in CALIBRATIONS]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scores", type=Path)
    parser.add_argument("--draws", type=int, default=5)
    options = parser.parse_args()
    found = np.array(in_parallel(ratios, [(options.scores, n) for n in range(options.draws)]))
    print("times the usual size   mean  worst draw")
    for name, column in zip(
        [*CALIBRATIONS, "best on each draw"], [*found.T, found.max(axis=1)], strict=True
    ):
        print(f"{name:22} {column.mean():.2f}  {column.max():.2f}")


if __name__ == "__main__":
    main()
