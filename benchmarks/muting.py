"""Plays the muting policy against the scripted liars over simulated time.

    python benchmarks/muting.py SCORES [--minutes 10] [--rate 60] [--lies flood lurk:sly ...]
    python benchmarks/muting.py SCORES --lies none --minutes 60 --rate 150 --unruly

SCORES is a folder that `concordance node score` recorded. A fifth of the nodes lie. Sizes are
given as multiples of the usual one, with no liars at calibration or live.

With --unruly, 30% of the questions are 20 hot ones, every other minute is an outbreak of one
condition, and a hostile caller asks a third of all questions. It rewords the 100 on which muting
the best honest nodes would save most.
"""

import argparse
from dataclasses import replace
from pathlib import Path

import numpy as np

from concordance.lab.compare.trial import make_draw
from concordance.lab.liars.band import Band, Replies
from concordance.lab.parallel import in_parallel
from concordance.lab.simulation import SimulatedConsortium, SimulatedTraffic, Simulation
from concordance.measure.score_files import load_scores
from concordance.measure.support_table import SupportTable

LIES = [
    *("flood", "back", "creep", "some", "turns", "lurk", "frame", "split", "solo", "bait"),
    *("lurk:sly", "creep:sly", "lurk:cliff", "nudge:haze", "feint", "late", "hiccup"),
]


def most_misleading(consortium: SimulatedConsortium, asked: SupportTable) -> tuple[int, ...]:
    victims = frozenset(np.argsort(-asked.right_support)[: consortium.first.budget].tolist())
    before, after = (
        asked.set_sizes(
            Replies.honest(asked).kept_by(consortium.rule(muted).table, consortium.first.ramp)
        )
        for muted in (frozenset(), victims)
    )
    return tuple(np.argsort((after + 1) / (before + 1))[:100].tolist())


def play(scores: Path, lie: str, traffic: SimulatedTraffic, unruly: bool, number: int) -> str:
    pooled = load_scores(scores).pooled()
    budget = pooled.nodes // 5
    draw = make_draw(pooled.take(range(min(len(pooled), 4000))), budget, 0, number)
    consortium = SimulatedConsortium(draw.calibration, budget)
    usual = consortium.mean_size(draw.heldout, consortium.muted_in(consortium.first))
    band, liars = None, frozenset()
    if lie != "none":
        band, liars = Band(lie, draw.liars, draw.calibration), frozenset(draw.liars)
        consortium = SimulatedConsortium(band.calibrate(draw.calibration), budget)
    others = [node for node in range(len(consortium.names)) if node not in draw.liars]
    traffic = replace(traffic, stalled=tuple(others[at] for at in traffic.stalled))
    if unruly:
        hostile = most_misleading(consortium, draw.heldout)
        traffic = replace(traffic, hot_share=0.3, outbreak_share=0.8, hostile=hostile)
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
    parser.add_argument("--rate", type=float, default=60, help="questions a second, in all")
    parser.add_argument("--hubs", type=int, default=3)
    parser.add_argument("--stalled", type=int, default=0, help="honest nodes that are cut off")
    parser.add_argument("--unruly", action="store_true", help="add bursts and a hostile caller")
    parser.add_argument("--draws", type=int, default=1, help="of the questions and of the liars")
    options = parser.parse_args()
    traffic = SimulatedTraffic(
        60 * options.minutes, options.rate, options.hubs, stalled=tuple(range(options.stalled))
    )
    tasks = [
        (options.scores, lie, traffic, options.unruly, number)
        for lie in options.lies
        for number in range(options.draws)
    ]
    print("lie          draw  usual  times  coverage  wait_ms  epochs  first  muted: liars, others")
    print(*in_parallel(play, tasks), sep="\n")


if __name__ == "__main__":
    main()
