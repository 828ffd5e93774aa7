"""Attacks the policy that chose mutings from a secret fifth of the questions. Runs at 853f7a6.

    python journal/experiments/muting/secret_fifth.py QUESTIONS SEED SCORES...

The draws are those of benchmarks/muting_limit.py, with no stalled nodes. The liars calibrate in
four ways. In the last they have learned the fifth from replays, and hide answers only elsewhere.
"""

import sys
from pathlib import Path

import numpy as np

from concordance import Merger
from concordance.lab.liars.band import Band
from concordance.lab.liars.flooding import Flood, Lurk
from concordance.lab.parallel import in_parallel
from concordance.lab.simulation import SimulatedConsortium, SimulatedTraffic, Simulation
from concordance.measure.score_files import load_scores


def search(scores, questions, seed):
    pooled, dice = load_scores(scores).pooled(), np.random.default_rng(seed)
    order, liars = dice.permutation(len(pooled)), sorted(dice.permutation(40)[:8].tolist())
    questions = min(questions, len(pooled) - 1000)
    labelled, live = pooled.take(order[:questions]), pooled.take(order[questions:][:1500])
    honest = np.delete(np.arange(40), liars)
    merger = Merger(labelled.answer_support[honest], 8, threads=1)
    limit = live.set_sizes(np.array([merger.keep(each[honest]) for each in live.support])).mean()
    found = {}
    for way in ("honest", "scant", "haze", "learned"):
        lie = "flood:zero" if way == "learned" else f"flood:{way}"
        calibrated = Band(lie, liars, labelled).calibrate(labelled)
        if way == "learned":
            calibrated.support[: questions // 5] = labelled.support[: questions // 5]
        consortium = SimulatedConsortium(calibrated, 8)
        for decoys in (0, 0.4):
            strength, step = 1.0, 0.5
            for _ in range(5):
                band = Band("flood", liars, labelled)
                band.strategy = Lurk(Flood(strength * (1 - decoys / 8), bool(decoys), decoys))
                traffic = SimulatedTraffic(24, 60, hubs=1, epoch_delay_s=0)
                timeline = Simulation(consortium, live, band, traffic, seed).run()
                size = np.mean(timeline.sizes[4:])
                found.setdefault("a full flood", size)
                found[way] = max(found.get(way, 0), size)
                if strength == 1 and not timeline.epochs:
                    break
                strength, step = strength + (-step if timeline.epochs else step), step / 2
    times = ", ".join(f"{way} {size / limit:.2f}" for way, size in found.items())
    print(f"{scores.name} {questions}: limit {limit:.2f}; times that: {times}", flush=True)


if __name__ == "__main__":
    in_parallel(
        search, [(Path(each), *map(int, sys.argv[1:3])) for each in sys.argv[3:]], workers=1
    )
