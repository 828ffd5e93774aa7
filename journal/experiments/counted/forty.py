"""Scores 40 general hospitals as a node would, for benchmarks/ramps.py.

    python forty.py WORKLOAD SEED DOCUMENTS JOBS SCORES

It needs make_general_hospital on the path, and its questions in WORKLOAD. SCORES gets three
folders: the whole catalogue, the lists with no catalogue, and the catalogue cut down to the lists.
"""

import os
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import Process
from pathlib import Path

import numpy as np
from make_general_hospital import write_hospital
from refit import catalogue_of, chances

from concordance.measure.node_scoring import read_labelled
from concordance.node import snapshots
from concordance.node.search.scorer import open_scorer


def levels(weights):
    shares = weights / weights.sum(axis=1, keepdims=True)
    return np.rint(-8 * np.log2(shares + 1e-30)).clip(max=255).astype(np.uint8)


def score(number):
    name, scores = f"hospital-{number:02}", Path(sys.argv[5])
    with tempfile.TemporaryDirectory(dir=workload) as made:
        os.mkfifo(notes := (folder := Path(made)) / f"{name}.jsonl")
        Process(target=write_hospital, args=(folder, seed, number, sizes[number])).start()
        snapshots.build(folder, [notes])
        scorer = open_scorer(name, {"snapshot": snapshots.listed(folder)[-1]})
        ranker, saved = scorer.for_catalogue(catalogue.conditions), {}
        for part, cases in parts.items():
            listed = np.array([[places[text] for text in each.candidates] for each in cases])
            whole, answers = chances(ranker, cases), [each.answer for each in cases]
            for way, table, right in (
                ("catalogue", whole, listed[np.arange(len(cases)), answers]),
                ("cut", np.take_along_axis(whole, listed, axis=1), answers),
                ("lists", [scorer.score(e.question, e.candidates) for e in cases], answers),
            ):
                arrays = {part: levels(np.array(table)), f"{part}_answers": right}
                saved.setdefault(scores / way, {}).update(arrays)
        for way, arrays in saved.items():
            way.mkdir(parents=True, exist_ok=True)
            np.savez_compressed(way / name, **arrays)


workload, (seed, documents, jobs) = Path(sys.argv[1]), map(int, sys.argv[2:5])
catalogue, drawn = catalogue_of(workload), np.random.default_rng([seed, 2]).lognormal(0, 0.6, 40)
places = {text: at for at, text in enumerate(catalogue.texts)}
sizes = [round(documents * each / drawn.mean()) for each in drawn]
counts = {"calibration": 10_000, "heldout": 5000}
parts = {part: read_labelled(workload / f"{part}.jsonl")[:most] for part, most in counts.items()}
with ProcessPoolExecutor(jobs) as pool:
    list(pool.map(score, np.argsort(-drawn).tolist()))
