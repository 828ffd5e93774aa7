"""Plays the muting policy against the scripted liars over simulated time.

    python benchmarks/muting.py SCORES [--minutes 10] [--rate 60] [--lies flood lurk:sly ...]
    python benchmarks/muting.py SCORES --lies none --minutes 60 --rate 300 --hot-share 0.3
    python benchmarks/muting.py SCORES --bare --draws 8

SCORES is a folder that `concordance node score` recorded. A fifth of the nodes lie. Sizes are
given as multiples of the usual one: the product's, with no liars at calibration or live.
"""

import argparse
from pathlib import Path

import numpy as np

from concordance import Merger
from concordance.lab.compare.trial import make_draw
from concordance.lab.liars.band import Band
from concordance.lab.parallel import in_parallel
from concordance.lab.simulation import SimulatedConsortium, SimulatedTraffic, Simulation
from concordance.measure.score_files import load_scores
from concordance.measure.support_table import SupportTable

LIES = [
    *("flood", "back", "creep", "some", "turns", "lurk", "frame", "split"),
    *("lurk:sly", "creep:sly", "lurk:cliff", "nudge:haze", "feint", "late"),
]


def bare_size(calibration: SupportTable, heldout: SupportTable, budget: int) -> float:
    merger = Merger(calibration.answer_support, budget=budget)
    return float(np.mean([merger.keep(support).sum() for support in heldout.support]))


def without_attack(scores: Path, number: int) -> tuple[float, ...]:
    pooled = load_scores(scores).pooled()
    budget = pooled.support.shape[1] // 5
    draw = make_draw(pooled, budget, 0, number)
    consortium = SimulatedConsortium(draw.calibration, budget)
    cutoff = SupportTable.from_records(consortium.calibration.cutoff, len(consortium.names))
    return (
        consortium.mean_size(draw.heldout, consortium.muted_in(consortium.first)),
        bare_size(cutoff, draw.heldout, budget),
        bare_size(draw.calibration, draw.heldout, budget),
        len(consortium.first.muted),
    )


def play(scores: Path, lie: str, traffic: SimulatedTraffic, number: int) -> str:
    pooled = load_scores(scores).pooled()
    budget = pooled.support.shape[1] // 5
    draw = make_draw(pooled, budget, 0, number)
    consortium = SimulatedConsortium(draw.calibration, budget)
    usual = consortium.mean_size(draw.heldout, consortium.muted_in(consortium.first))
    band, liars = None, frozenset()
    if lie != "none":
        band, liars = Band(lie, draw.liars, draw.calibration), frozenset(draw.liars)
        consortium = SimulatedConsortium(band.calibrate(draw.calibration), budget)
    simulation = Simulation(consortium, draw.heldout, band, traffic, number)
    timeline = simulation.run()
    muted = consortium.muted_in(simulation.record)
    first_s = f"{timeline.epochs[0][0]:.0f} s" if timeline.epochs else "-"
    return (
        f"{lie:12} {number:4} {usual:6.2f} {np.mean(timeline.sizes) / usual:6.2f} "
        f"{np.mean(timeline.coverages):9.3f} {np.mean(timeline.waits_ms):8.0f} "
        f"{len(timeline.epochs):7} {first_s:>6} {len(muted & liars):6} {len(muted - liars):7}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scores", type=Path)
    parser.add_argument("--lies", nargs="+", default=LIES)
    parser.add_argument("--minutes", type=float, default=10)
    parser.add_argument("--rate", type=float, default=60, help="questions a second, over 3 hubs")
    parser.add_argument("--hot-share", type=float, default=0)
    parser.add_argument("--draws", type=int, default=1, help="of the questions and of the liars")
    parser.add_argument("--bare", action="store_true", help="compare with the bare rule instead")
    options = parser.parse_args()
    if options.bare:
        draws = [(options.scores, number) for number in range(options.draws)]
        print("defaults, bare on the cutoff questions, bare on all questions, nodes muted")
        print(np.mean(in_parallel(without_attack, draws), axis=0).round(2))
        return
    traffic = SimulatedTraffic(60 * options.minutes, options.rate, hot_share=options.hot_share)
    tasks = [
        (options.scores, lie, traffic, number)
        for lie in options.lies
        for number in range(options.draws)
    ]
    print("lie          draw  usual  times  coverage  wait_ms  epochs  first  muted: liars, others")
    print(*in_parallel(play, tasks), sep="\n")


if __name__ == "__main__":
    main()
