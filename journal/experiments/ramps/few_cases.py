"""The choice among five ramps against that among 20, for 10 nodes and few cases.

    python -m journal.experiments.ramps.few_cases SCORES...

Cells are over 12 draws of nodes and cases: the geometric means of the held-out size with nobody
missing and of `size_bound`, and the number of useful bounds.
"""

import sys
from pathlib import Path
from statistics import geometric_mean
from unittest import mock

import numpy as np

from benchmarks.ramps import tables_in
from concordance.hub.muting import ramps
from concordance.lab.simulation import SimulatedConsortium
from concordance.measure.support_table import SupportTable


def sizes(known, heldout, cases, seed):
    dice = np.random.default_rng(100 + seed)
    nodes, drawn = dice.permutation(40)[:10], known.take(dice.permutation(len(known))[:cases])
    labelled, asked = (
        SupportTable(each.questions, each.levels[:, nodes], each.catalogue, each.places)
        for each in (drawn, heldout.take(range(300)))
    )
    hubs = SimulatedConsortium(labelled, 2)
    return hubs.mean_size(asked, frozenset()), hubs.rule(frozenset()).size_bound


for folder in map(Path, sys.argv[1:]):
    tables = tables_in(folder)
    for cases in (300, 600):
        for name, few in (("20 ramps", 0), ("5 ramps", 1000)):
            with mock.patch.object(ramps, "_FEW_QUESTIONS", few):
                calm, bounds = np.array([sizes(*tables, cases, seed) for seed in range(12)]).T
            means = (f"{geometric_mean(each):.0f}" for each in (calm, bounds))
            useful = np.count_nonzero(2 * bounds <= len(tables[0].catalogue))
            print(folder, cases, name, *means, useful, sep=" | ", flush=True)
