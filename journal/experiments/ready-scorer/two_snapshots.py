"""snooping.py's attack on two snapshots, with and without models, on the same many patients.

    python journal/experiments/ready-scorer/two_snapshots.py HOSPITALS PATIENTS

Put the repository's root on PYTHONPATH. No model is fitted, so these are the profiles alone. The
last column is a snooper that is told exactly which diagnoses' descriptions have changed.
"""

import sys
from argparse import Namespace
from concurrent.futures import ProcessPoolExecutor
from functools import partialmethod

import numpy as np
import snooped

from benchmarks.snooping import Hospital, credit, plant
from concordance.node.search import fitting
from concordance.wire.catalogue import Condition

OPTIONS = Namespace(documents=4000, hospitals=40, min_patients=5, scorer="snooped:open_scorer")
fitting._FEWEST_PATIENTS = 10**9


def readings(hospital, target):
    scorer, found = hospital._scorer, []
    for hospital._scorer, is_brittle in (scorer._search, False), (scorer, False), (scorer, True):
        snooped.Embedder._embed = partialmethod(snooped.embed, is_brittle=is_brittle)
        embedder, hospital._replies = scorer._embedder, {}
        embedder._listed, embedder._embed_checked = {}, lambda e, own=embedder: e and own._embed(e)
        probes = ["", target.note, *target.forms, *target.probes]
        found.append([hospital.lift(each, target.forms) for each in probes])
    return np.array(found), np.array([str(scorer.describe(Condition(e))) for e in target.forms])


def attack(number):
    corpus, targets = plant(OPTIONS, number)
    hospital, rows = Hospital(corpus, OPTIONS), []
    for each in targets[: int(sys.argv[2])]:
        earlier = Hospital(corpus[: each.number] + corpus[each.number + 1 :], OPTIONS)
        (now, words), (then, old_words) = readings(hospital, each), readings(earlier, each)
        changes = abs(now - then - np.median(now - then, axis=2, keepdims=True)).sum(axis=1)
        rows.append([credit(evidence, each.truth) for evidence in (*changes, words != old_words)])
    return rows


with ProcessPoolExecutor(3) as pool:
    rows = np.concatenate(list(pool.map(attack, range(int(sys.argv[1])))))
print(len(rows), "patients: built-in, words, brittle, told", rows.mean(axis=0).round(3))
print("standard errors", (rows.std(axis=0) / len(rows) ** 0.5).round(3))
