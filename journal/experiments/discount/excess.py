"""Why does a measured attack pass `size_bound`: other questions, or a better choice of nodes?

python -m journal.experiments.discount.excess LEVELS random|strongest|weakest WAY...

The same attack is measured on the bound's own cases, and on each thousand held-out questions.
"""

import sys
from argparse import Namespace
from pathlib import Path

import numpy as np

from benchmarks import ramps
from concordance.epoch.labelled_sample import cases_to_sample

options = Namespace(seed=2, strongest=sys.argv[2] == "strongest", cap=None, questions=1000)
options.split, options.weakest = 0, sys.argv[2] == "weakest"
for way in sys.argv[3:]:
    trial = ramps.Trial(Path(sys.argv[1]), way, options)
    bound, sizes = trial.hubs.rule(frozenset()).size_bound, []
    parts = [trial.known.take(cases_to_sample(len(trial.known), 40))]
    parts += [
        trial.heldout.take(range(len(trial.heldout))[-at:][:1000]) for at in (1000, 2000, 3000)
    ]
    for trial.few in parts:
        flooded = trial.few.with_rows(trial.liars, 0)
        worst = max(
            (flooded.set_sizes(trial.sets(flooded, e)) for e in trial.cuts()[:4]), key=np.mean
        )
        sizes.append(f"{worst.mean():.1f} ± {worst.std() / len(worst) ** 0.5:.1f}")
    print(sys.argv[1][-8:], way, "bound", bound, "| its own cases", *sizes, sep="  ", flush=True)
