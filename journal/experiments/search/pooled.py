"""Sampling on real text: all of a workload's notes in one index, with budgets scaled down to match.

`pooled.py WORKLOAD` prints how often the heaviest candidate is the answer.
"""

import sys
import tempfile
from itertools import chain
from pathlib import Path

import numpy as np
from indexes import HighestImpactFirst, order_by_impact, scorer
from measure import HOSPITALS, documents_of, questions_of

from concordance.node.search.index import Index
from concordance.node.search.indexing import write_index

BUDGETS = (128, 512, 2048, 2**20)


def report(name, kind, folder, asked):
    rates = []
    for budget in BUDGETS:
        score = scorer(kind(folder, 1, budget))
        right = [np.argmax(score(each.question, each.candidates)) == each.answer for each in asked]
        rates.append(f"{budget}: {np.mean(right):.1%}")
    print(name, *rates, sep=" | ")


if __name__ == "__main__":
    workload = sys.argv[1]
    asked = questions_of(workload)
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        corpora = (documents_of(workload, hospital) for hospital in range(HOSPITALS))
        write_index(folder, chain.from_iterable(corpora), depth=2**31)
        report("shuffled", Index, folder, asked)
        order_by_impact(folder)
        report("impact order, shared by rarity", Index, folder, asked)
        report("impact order, the highest", HighestImpactFirst, folder, asked)
