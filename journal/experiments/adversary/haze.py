"""A heavy haze, which passed while a calibration looked for floods at power 2 only.

Usage: python journal/experiments/adversary/haze.py WORKLOAD_OR_SCORES
"""

import sys
from pathlib import Path

import numpy as np

from concordance.lab.compare.trial import make_draw
from concordance.lab.liars import calibrating
from concordance.lab.liars.band import Band
from concordance.lab.liars.flooding import Flood
from concordance.lab.parallel import in_parallel
from concordance.lab.scores import load_scores
from concordance.lab.scoring import score_workload
from concordance.lab.timeline import Consortium, Simulation, Traffic

BUDGET = 8
DRAWS = 4


def run(pooled, number):
    draw = make_draw(pooled, BUDGET, 0, number)
    calm = Consortium(draw.calibration, BUDGET)
    usual = calm.mean_size(draw.heldout, calm.muted_in(calm.first))
    band = Band("nudge:haze", draw.liars, draw.calibration)
    band.calibration, band.strategy = calibrating.Veil(0.35), Flood(0.45, backs_answer=True)
    consortium = Consortium(band.calibrate(draw.calibration), BUDGET)
    simulation = Simulation(consortium, draw.heldout, band, Traffic(duration_s=60), number)
    timeline = simulation.run()
    size, coverage = np.mean(timeline.sizes) / usual, np.mean(timeline.coverages)
    return (
        f"{size:.2f} times the usual, {coverage:.1%} covered, {len(simulation.record.muted)} muted"
    )


def main():
    folder = Path(sys.argv[1])
    scores = load_scores(folder) if any(folder.glob("*.scores")) else score_workload(folder)
    print(*in_parallel(run, [(scores.pooled(), number) for number in range(DRAWS)]), sep="\n")


if __name__ == "__main__":
    main()
