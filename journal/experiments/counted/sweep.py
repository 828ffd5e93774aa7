"""Judges the fit's constants on a few hospitals, by the proxies of journal/counted-scorer.md.

    python sweep.py WORKLOAD HOSPITALS "" "rates._SCALE=2 cells._LEFT_OUT=0"

Each further argument is one setting. The hospitals are indexed under WORKLOAD the first time.
"""

import sys
from contextlib import ExitStack
from multiprocessing import Pool
from pathlib import Path
from unittest.mock import patch

import numpy as np

from concordance.files.catalogue import read_catalogue
from concordance.measure.node_scoring import read_labelled
from concordance.node import snapshots
from concordance.node.search.fitting import Fitter
from concordance.node.search.model import CatalogueRanker
from concordance.node.search.scorer import open_scorer
from concordance.wire.catalogue import Catalogue


def log_chances(number, setting):
    folder = workload / f"data-{number:02}"
    snapshots.ensure(folder, workload / f"hospital-{number:02}.jsonl")
    scorer = open_scorer("sweep", {"snapshot": snapshots.listed(folder)[-1]})
    with ExitStack() as changes:
        for name, value in (each.split("=") for each in setting.split()):
            kind = int if value.isdigit() else float
            changes.enter_context(patch(f"concordance.node.search.{name}", kind(value)))
        model = Fitter(scorer._index, 5, catalogue.conditions, number).fit()
    ranker = CatalogueRanker(model, scorer._rarities, scorer._read_question)
    table = np.empty((len(cases), len(catalogue)), np.float32)
    for row, case in zip(table, cases, strict=True):
        places, weights = ranker.best(case.question, len(catalogue))
        row[places] = weights
    return np.log(table / table.sum(axis=1, keepdims=True)).clip(-14)


def size(table, down, up):
    mean, spread = table.mean(axis=0), table.std(axis=0, ddof=1)
    cutoffs = np.quantile((mean - down * spread)[answers], np.linspace(0.03, 0.05, 5))
    return np.mean([np.sum(mean + up * spread >= each) for each in cutoffs]) / len(cases)


workload, hospitals = Path(sys.argv[1]), int(sys.argv[2])
catalogue = Catalogue(read_catalogue(workload / "catalogue.jsonl"))
cases = read_labelled(workload / "calibration.jsonl", (), catalogue)[:4000]
answers = np.arange(len(cases)), [case.answer for case in cases]
with Pool(4) as pool:
    for setting in sys.argv[3:]:
        table = np.stack(pool.starmap(log_chances, [(n, setting) for n in range(hospitals)]))
        loss = -table.mean(axis=0)[answers].mean()
        print(f"{loss:.3f} / {size(table, 0.3, 0.3):.1f} / {size(table, 1.15, 0.4):.1f}", setting)
