"""Set sizes of the real scorer with other constants: `variants.py FOLDER BASE CHANGE...`.

A change is written `profiles._NAME_WEIGHT=0.5,rarity._PAIR_WEIGHT=1`. Sizes are from the stand-in
for the rule, with lists, and with covering as in a whole catalogue.
"""

import importlib
import os
import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import scipy.sparse as sp
from data import lines
from sizes import judge
from sweep import parse

from concordance.files.documents import read_documents
from concordance.node.search import weighing
from concordance.node.search.indexing import write_snapshot
from concordance.node.search.scorer import open_scorer
from concordance.node.search.vectors import ENTRY

SETS = os.environ.get("SETS", "synth4k:5 clinc150:5 banking77:5 real4k:5 phenopackets:1 tail:1")


def matrix(features, weights, columns):
    ends = np.cumsum([0, *map(len, features)])
    places = columns.searchsorted(np.concatenate(features))
    return sp.csr_matrix((np.concatenate(weights), places, ends), (len(features), len(columns)))


def weigh(floor, work, corpus, lists):
    snapshot = corpus.with_suffix(".index")
    if not (snapshot / "snapshot.json").exists():
        snapshot.mkdir(exist_ok=True)
        write_snapshot(snapshot, read_documents([corpus]))
    scorer = open_scorer("", {"snapshot": snapshot, "min_patients": floor})
    profiles = scorer._profiler.profiles(list(map(scorer._read, work.names)), keep=False)
    entries = [np.frombuffer(each.vector, ENTRY) for each in profiles]
    held = [each["feature"] for each in entries], [each["weight"] for each in entries]
    asked = list(zip(*map(scorer._question_vector, work.questions), strict=True))
    columns = np.unique(np.concatenate([*held[0], *asked[0]]))
    similar = (matrix(*asked, columns) @ matrix(*held, columns).T).toarray()
    made = weighing.Weighing(profiles)
    logs = np.take_along_axis(weighing._SHARPNESS * similar + made._offsets / 64, lists, 1)
    logs -= logs.max(1, keepdims=True)
    least = np.where(made._unknown[lists], -weighing._UNKNOWN_SHORTFALL, -40)
    return np.exp(np.maximum(logs, least)).astype(np.float32)


def run(folder, name, changes):
    name, floor = name.split(":")
    for key, value in parse(changes).items():
        module, constant = key.split(".")
        module = importlib.import_module(f"concordance.node.search.{module}")
        setattr(module, constant, type(getattr(module, constant))(value))
    source = Path(folder, name)
    asked = (lines(source / "calibration.jsonl") + lines(source / "heldout.jsonl"))[:4000]
    names = sorted({each for row in asked for each in row["candidates"]})
    place = {each: at for at, each in enumerate(names)}
    work = SimpleNamespace(
        names=names,
        questions=[row["question"] for row in asked],
        answers=np.array([place[row["answer"]] for row in asked]),
        lists=np.array([[place[each] for each in row["candidates"]] for row in asked]),
        hospitals=sorted(source.glob("hospital-*.jsonl")),
    )
    return judge(work, lambda *arguments: weigh(int(floor), *arguments))


if __name__ == "__main__":
    folder, base, *changes = sys.argv[1:]
    print("change", *SETS.split(), "geometric mean", sep=" | ")
    with ProcessPoolExecutor(int(os.environ.get("JOBS", 4)), max_tasks_per_child=1) as pool:
        rows = [
            [pool.submit(run, folder, name, f"{base},{change}") for name in SETS.split()]
            for change in ["", *changes]
        ]
        for change, row in zip(["base", *changes], rows, strict=True):
            found = [each.result() for each in row]
            mean = np.exp(np.log(np.array(found)[:, :2]).mean(0))
            cells = [f"{calm:5.2f} / {flood:4.1f} ^{power}" for calm, flood, power in found]
            print(f"{change:40}", *cells, f"{mean[0]:.2f} / {mean[1]:.1f}", sep=" | ", flush=True)
