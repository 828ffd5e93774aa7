"""What a hub would gain by choosing a blend or a temperature, and what a floor of 10 costs.

    PYTHONPATH=benchmarks python blends.py WORKLOAD

Each row is the open epoch's size with 3 stalled, and the bound on a flood, after an honest
calibration. The last is today's blend, at the rank that a choice among five would leave.
"""

import sys
from multiprocessing import Pool
from pathlib import Path
from types import SimpleNamespace

import numpy as np
from ramps import Trial
from refit import asked, catalogue_of, chances

from concordance.node import snapshots
from concordance.node.search import scorer
from concordance.node.search.model import CatalogueRanker

# The floor, and factors of the fit's gain and of the profiles'.
WAYS = {
    "today": (5, 1, 1),
    "softer": (5, 0.75, 0.75),
    "sharper": (5, 1.33, 1.33),
    "more profile": (5, 0.7, 2),
    "less profile": (5, 1.15, 0.3),
    "floor of 10": (10, 1, 1),
}


def score(number):
    name, folder = f"hospital-{number:02}", workload / f"data-{number:02}"
    if not snapshots.listed(folder):
        snapshots.build(folder, [workload / f"{name}.jsonl"])
    for way, (floor, gain, profile_gain) in WAYS.items():
        settings = {"snapshot": snapshots.listed(folder)[-1], "min_patients": floor}
        node, saved = scorer.open_scorer(name, settings), {}
        model = node._model_of(catalogue_of(workload).conditions)
        if fit := model.fit:
            fit = fit._replace(gain=gain * fit.gain, profile_gain=profile_gain * fit.profile_gain)
        ranker = CatalogueRanker(model._replace(fit=fit), node._rarities, node._read_questions)
        for part, count in ("calibration", 10_000), ("heldout", 1500):
            cases = asked(workload, part, count)
            levels = np.rint(-8 * np.log2(chances(ranker, cases) + 1e-30)).clip(max=255)
            saved |= {part: levels.astype(np.uint8), f"{part}_answers": [e.answer for e in cases]}
        (workload / way).mkdir(exist_ok=True)
        np.savez(workload / way / name, **saved)


def judge(way, choices=1):
    sys.modules["concordance.merge.rank"].RISK /= choices
    options = SimpleNamespace(seed=2, strongest=False, weakest=False, cap=None, questions=1500)
    trial = Trial(workload / way, "honest", options)
    stalled = trial.size(trial.few, trial.at_random(trial.few))
    return f"{way} of {choices} | rank {trial.record.rank} | {stalled:.1f} | {trial.bound():.1f}"


workload, scorer.own_model_of = Path(sys.argv[1]), lambda *_: None
with Pool(4, maxtasksperchild=1) as pool:
    pool.map(score, range(40), 2)
    print(*pool.starmap(judge, [*zip(WAYS), ("today", 5)], 1), sep="\n")
