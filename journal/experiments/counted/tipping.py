"""How often one patient tips a condition's rounded count, which two snapshots then show.

    PYTHONPATH=benchmarks python tipping.py [TARGETS]

It counts that for several sets of steps, and then attacks so many real pairs of snapshots.
"""

import sys
from collections import defaultdict
from multiprocessing import Pool
from types import SimpleNamespace

import numpy as np
from snooping import BUILT_IN_SCORER, DIAGNOSIS, Hospital, credit, plant

OPTIONS = SimpleNamespace(hospitals=40, documents=4000, min_patients=5, scorer=BUILT_IN_SCORER)
STEPS = [5, 10, 20, 40, 50, 60, 70, 80, 100, 120], [5, 20, 80], [5], [10], [20]


def counts(hospital):
    (corpus, targets), patients = plant(OPTIONS, hospital), defaultdict(set)
    for note in corpus:
        patients[DIAGNOSIS.search(note.text)[1]].add(note.patient)
    return [len(patients[each.forms[each.truth]]) for each in targets]


def attack(hospital):
    """The empty question shows only priors, which no lots blur."""
    corpus, targets = plant(OPTIONS, hospital)
    after, credits = Hospital(corpus, OPTIONS), []
    for each in targets[: int(sys.argv[1]) // 8]:
        before = Hospital(corpus[: each.number] + corpus[each.number + 1 :], OPTIONS)
        change = after.lift("", each.forms) - before.lift("", each.forms)
        credits.append(credit(np.abs(change - np.median(change)), each.truth))
    return credits


with Pool(4) as pool:
    sizes = np.concatenate(pool.map(counts, range(40)))
    for steps in STEPS:
        print(steps, f"{0.2 + 0.8 * np.isin(sizes, steps).mean():.1%}", flush=True)
    if sys.argv[1:]:
        print(f"attacked: {np.mean(pool.map(attack, range(8), 1)):.1%}")
