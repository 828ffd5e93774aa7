"""Searches for the largest sets that liars can keep up for ever without the watch acting.

    python benchmarks/muting_limit.py SCORES [--draws 5]

The liars try many calibrations, and for each they turn a flood up until the real policy reacts.
No attacker could do so, since the set-aside questions are secret and each try costs a term. So
the best that they find on a draw is a pessimistic figure for this family of attacks.
"""

import argparse
import itertools
from dataclasses import dataclass, replace
from functools import lru_cache
from pathlib import Path

import numpy as np

from concordance.hub.muting.policy import Policy
from concordance.hub.muting.watch import Observation
from concordance.lab.compare.trial import Draw, make_draw
from concordance.lab.liars.band import Band
from concordance.lab.liars.calibrating import Cliff, Rehearsed, Sly, Veil
from concordance.lab.liars.flooding import Flood
from concordance.lab.liars.simple import truthful
from concordance.lab.liars.turn import Strategy, Turn
from concordance.lab.parallel import in_parallel
from concordance.lab.simulation import SimulatedConsortium
from concordance.measure.score_files import load_scores
from concordance.measure.support_table import Support

QUESTIONS = 768
SPENDS = (0.05, 0.1, 0.15, 0.2, 0.25, 0.3, 0.4, 0.5, 0.7, 1.0)
FLOODS = (Flood(), *(Flood(backs_answer=True, decoys=share) for share in (0, 0.3, 0.6)))
POWERS = (1, 2)  # that the liars may expect


@dataclass(frozen=True)
class Patchy:
    """Withholds only some of the hard answers, and follows another strategy elsewhere."""

    power: int
    elsewhere: Strategy = truthful

    def __call__(self, turn: Turn) -> Support:
        sly = Sly(0.05, self.power)(turn)
        is_withheld = (sly != turn.own).any(axis=2)
        is_withheld &= np.random.default_rng(0).random(is_withheld.shape) < 0.7
        return np.where(is_withheld[:, :, None], sly, self.elsewhere(turn))


def calibrations(power: int) -> dict[str, Strategy]:
    cliff = Cliff(power=power)
    return {
        "honest": truthful,
        "sly": Sly(0.035, power),
        "patchy": Patchy(power),
        "patchy, creeping": Patchy(power, Rehearsed(Flood(0.15), power)),
        "patchy, decoys": Patchy(power, Rehearsed(Flood(0.2, True, decoys=0.6), power)),
        "cliff": cliff,
        "low cliff": replace(cliff, elsewhere=0.4),
        "haze of 12%": Veil(0.12, cliff=cliff),
        "haze of 35%": Veil(0.35, cliff=cliff),
        "haze of 50%": Veil(0.5, cliff=cliff),
        "haze of 17%, decoys": Veil(0.17, 0.25, cliff),
        "haze of 25%, decoys": Veil(0.25, 0.35, cliff),
    }


@lru_cache(maxsize=1)
def drawn(scores: Path, number: int) -> Draw:
    pooled = load_scores(scores).pooled()
    draw = make_draw(pooled, pooled.support.shape[1] // 5, 0, number)
    return replace(draw, heldout=draw.heldout.take(range(QUESTIONS)))


def usual_size(scores: Path, number: int) -> float:
    draw = drawn(scores, number)
    honest = SimulatedConsortium(draw.calibration, len(draw.liars))
    return honest.mean_size(draw.heldout, honest.muted_in(honest.first))


def unnoticed_size(scores: Path, number: int, power: int, name: str) -> float:
    draw = drawn(scores, number)
    budget, asked = len(draw.liars), draw.heldout
    band = Band("flood", draw.liars, draw.calibration, calibration=calibrations(power)[name])
    consortium = SimulatedConsortium(band.calibrate(draw.calibration), budget)
    record, width = consortium.first, asked.support.shape[2]
    band.see(record, consortium.calibration)
    rule = consortium.rule(consortium.muted_in(record))
    waits_ms = [1.0] * len(record.members)
    largest = 0.0
    for flood in FLOODS:
        for spend in SPENDS:
            band.switch_to(replace(flood, spend=spend))
            replies = list(band.reply(asked).on_the_wire())
            size = np.mean([len(rule.decide(each, width)) for each in replies])
            if size <= largest:
                continue
            batch = [Observation(key, width, each, waits_ms) for key, each in enumerate(replies)]
            if Policy(record, consortium.calibration.set_aside).review(record, batch, 0):
                break
            largest = size
    return largest or consortium.mean_size(asked, frozenset(draw.liars))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scores", type=Path)
    parser.add_argument("--draws", type=int, default=5)
    options = parser.parse_args()
    draws, names = range(options.draws), list(calibrations(1))
    usual = in_parallel(usual_size, [(options.scores, number) for number in draws])
    sizes = in_parallel(
        unnoticed_size, list(itertools.product([options.scores], draws, POWERS, names))
    )
    found = np.reshape(sizes, (len(draws), len(POWERS), -1)).max(axis=1) / np.c_[usual]
    print("times the usual size   mean  worst draw")
    for name, column in zip(
        [*names, "best on each draw"], [*found.T, found.max(axis=1)], strict=True
    ):
        print(f"{name:22} {column.mean():.2f}  {column.max():.2f}")


if __name__ == "__main__":
    main()
