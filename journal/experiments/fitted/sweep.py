"""Mean set size by a plain average of some hospitals, with the scorer's constants changed.

    python sweep.py WORKLOAD SNAPSHOTS 10 5 base 'cells._LEFT_OUT=0;blending._PREVALENCE=1'

The numbers are the hospitals and the floor. Sizes are at 95% and 98%, on 5,000 questions.
"""

import json
import sys
from ast import literal_eval
from concurrent.futures import ProcessPoolExecutor
from importlib import import_module
from pathlib import Path

import numpy as np

from concordance.files.catalogue import read_catalogue
from concordance.node import snapshots
from concordance.node.search.fitting import Fitter
from concordance.node.search.index import Index
from concordance.node.search.manifest import read_manifest
from concordance.node.search.model import CatalogueRanker

workload, folder, hospitals, floor = *map(Path, sys.argv[1:3]), *map(int, sys.argv[3:5])
asked = list(map(json.loads, (workload / "calibration.jsonl").read_text().splitlines()))[:5000]
catalogue = list(read_catalogue(workload / "catalogue.jsonl"))
place_of = {each.text: place for place, each in enumerate(catalogue)}
answers = [place_of[each["answer"]] for each in asked]


def chances(changes, number):
    for change in changes.split(";") if changes != "base" else []:
        target, value = change.split("=")
        module, name = target.split(".")
        setattr(import_module(f"concordance.node.search.{module}"), name, literal_eval(value))
    snapshots.ensure(folder / str(number), workload / f"hospital-{number:02}.jsonl")
    snapshot = snapshots.listed(folder / str(number))[-1]
    fitter = Fitter(Index(snapshot, read_manifest(snapshot)), floor, catalogue, number, number)
    ranker = CatalogueRanker(fitter.fit(), fitter._rarities, fitter._reader.read_question)
    table = np.zeros((len(asked), len(catalogue)), np.float32)
    for row, each in zip(table, asked, strict=True):
        places, weights = ranker.best(each["question"], 50)
        row[places] = np.divide(weights, sum(weights))
    return table


for changes in sys.argv[5:]:
    with ProcessPoolExecutor(hospitals) as pool:
        total = sum(pool.map(chances, [changes] * hospitals, range(hospitals)))
    right = total[np.arange(len(asked)), answers]
    sizes = [(total >= np.quantile(right, miss)).sum(axis=1).mean() for miss in (0.05, 0.02)]
    print(changes, *np.round(sizes, 1), flush=True)
