"""Indexes hospitals once, and keeps what a fit reads of each, so that refit.py needs no index.

    python keep.py WORKLOAD [--hospitals 8]
    python keep.py WORKLOAD --documents 2000000 --seed 77 --generator make_general_hospital

The second form streams general hospitals from the generator's `write_hospital`, with no disk for
their notes. A hospital that is already in WORKLOAD/kept is skipped. What is kept is its cases, the
start of its index, and its profiles. So a change to how those are found needs a new run.
"""

import argparse
import os
import pickle
import tempfile
import time
from importlib import import_module
from multiprocessing import Process
from multiprocessing.connection import wait
from pathlib import Path
from unittest.mock import patch

import numpy as np
import pyarrow as pa

from concordance.files.catalogue import read_catalogue
from concordance.node import snapshots
from concordance.node.search import slips
from concordance.node.search.cases import find_cases
from concordance.node.search.fitting import Fitter
from concordance.node.search.index import Index
from concordance.node.search.manifest import read_manifest
from concordance.node.search.survey import Survey
from concordance.wire.catalogue import Catalogue

NOTES_AT_ONCE = 20_000_000


def packed(terms):
    coded = pa.array(terms).dictionary_encode()
    kind = np.min_scalar_type(len(coded.dictionary))
    return coded.dictionary.to_numpy(), coded.indices.to_numpy().astype(kind)


def keep(number):
    name = f"hospital-{number:02}"
    with tempfile.TemporaryDirectory(dir=kept) as made:
        folder, notes = Path(made), options.workload / f"{name}.jsonl"
        if options.documents:
            os.mkfifo(notes := folder / notes.name)
            write = import_module(options.generator).write_hospital
            Process(target=write, args=(folder, options.seed, number, sizes[number])).start()
        with patch("tempfile.TemporaryFile", lambda **_: os.fdopen(os.memfd_create(name), "w+b")):
            snapshot = snapshots.build(folder, [notes])
        index = Index(snapshot, read_manifest(snapshot))
        fitter = Fitter(index, 5, catalogue.conditions, number)
        cases = find_cases(index, [each.names for each in fitter._candidates], 5)
        ends = index.ends[: Survey(index, 30_000_000).segments[-1] + 2]
        terms, marks = index.terms[: ends[-1]], index.marks[: ends[-1]]
        content = {
            "cases": cases._replace(texts=cases.texts._replace(terms=packed(cases.texts.terms))),
            "index": (packed(terms), marks, ends, index.patients[: len(ends) // 2]),
            "patients": index.patient_count,
            "profiled": fitter._profiled(),
            "rarities": fitter._rarities.for_questions,
        }
        with pa.output_stream(folder / name, compression="zstd") as file:
            pickle.dump(content, file, protocol=4)
        (kept / f"{name}.stems").write_text(" ".join(slips._stems(index).values()))
        (folder / name).rename(kept / name)
    print(name, sizes[number], f"{time.process_time():.0f} s", flush=True)


parser = argparse.ArgumentParser()
parser.add_argument("workload", type=Path)
parser.add_argument("--generator")
for flag, default in ("hospitals", 40), ("jobs", 4), ("documents", 0), ("seed", 0):
    parser.add_argument(f"--{flag}", type=int, default=default)
options = parser.parse_args()
(kept := options.workload / "kept").mkdir(exist_ok=True)
catalogue = Catalogue(read_catalogue(options.workload / "catalogue.jsonl"))
drawn = np.random.default_rng([options.seed, 2]).lognormal(0, 0.6, 40)
sizes, running = [round(options.documents * each / drawn.mean()) for each in drawn], {}
for number in sorted(range(options.hospitals), key=lambda each: -sizes[each]):
    if not (kept / f"hospital-{number:02}").exists():
        while len(running) == options.jobs or sum(running.values()) + sizes[number] > NOTES_AT_ONCE:
            wait([each.sentinel for each in running])
            running = {each: size for each, size in running.items() if each.is_alive()}
        (child := Process(target=keep, args=[number])).start()
        running[child] = sizes[number]
