"""The proxies for lists, scored with no catalogue, and by a catalogue cut down to each list.

python lists.py WORKLOAD... [--hospitals 8] [--ways list catalogue names codes] [--set ...]
"""

import argparse
from ast import literal_eval
from contextlib import ExitStack
from multiprocessing import Pool
from pathlib import Path
from unittest.mock import Mock, patch

import numpy as np
from refit import catalogue_of, chances, proxies

from concordance.measure.node_scoring import read_labelled
from concordance.node import snapshots
from concordance.node.search import stored_models
from concordance.node.search.scorer import open_scorer
from concordance.wire.catalogue import Condition

CUTS = {
    "catalogue": lambda each: each,
    "names": lambda each: Condition(each.text),
    "codes": lambda each: Condition("?", each.id),
    "name+code": lambda each: Condition(each.text, each.id),
}


def log_chances(workload, number, way, setting):
    folder, cases = workload / f"data-{number:02}", questions[workload]
    if not snapshots.listed(folder):
        snapshots.ensure(folder, workload / f"hospital-{number:02}.jsonl")
    with ExitStack() as changes:
        for name, value in (each.split("=") for each in setting.split()):
            changes.enter_context(patch(f"concordance.node.search.{name}", literal_eval(value)))
        fitted = [each for each in setting.split() if not each.startswith("linking")]
        changes.enter_context(
            patch("concordance.node.search.scorer._FIT", f"{options.tag}{fitted}")
        )
        changes.enter_context(patch.object(stored_models, "_TERMS_WORTH_A_CHILD", np.inf))
        changes.enter_context(patch.object(stored_models, "zlib", Mock(crc32=lambda _: number)))
        scorer = open_scorer("lists", {"snapshot": snapshots.listed(folder)[-1]})
        if way == "list":
            table = np.array([scorer.score(each.question, each.candidates) for each in cases])
        else:
            catalogue = catalogue_of(workload)
            table = chances(scorer.for_catalogue([*map(CUTS[way], catalogue.conditions)]), cases)
            places = {text: at for at, text in enumerate(catalogue.texts)}
            listed = np.array([[places[text] for text in each.candidates] for each in cases])
            table = np.take_along_axis(table, listed, axis=1)
    return np.log(table / table.sum(axis=1, keepdims=True)).clip(-14)


parser = argparse.ArgumentParser()
parser.add_argument("workloads", type=Path, nargs="+")
parser.add_argument("--hospitals", type=int, default=8)
parser.add_argument("--ways", nargs="+", default=["list"])
parser.add_argument("--set", nargs="+", default=[""])
parser.add_argument("--tag", help="another one leaves the stored models unused")
options = parser.parse_args()
questions = {each: read_labelled(each / "calibration.jsonl")[:5000] for each in options.workloads}
with Pool(4) as pool:
    for way in options.ways:
        for setting in options.set:
            for workload, cases in questions.items():
                jobs = [(workload, number, way, setting) for number in range(options.hospitals)]
                table = np.stack(pool.starmap(log_chances, jobs, 1))
                print(workload.name, proxies(table, [each.answer for each in cases]), end=" | ")
            print(way, setting, flush=True)
