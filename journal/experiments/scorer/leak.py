"""What a snooper who could read the profiles outright would learn: `leak.py FOLDER BASE CHANGE...`.

It knows a patient's note but for the diagnosis, which is one of five at random. It learns how to
guess on 20 hospitals, and is tested on the other 20.
"""

import os
import pickle
import random
import sys
from concurrent.futures import ProcessPoolExecutor
from functools import cache
from pathlib import Path

import numpy as np
from data import LABEL, Workload, lines
from models import DEFAULTS, coarse, own_profiles, rarity
from sklearn.ensemble import HistGradientBoostingClassifier
from sweep import parse

from concordance.lab.synth.world import make_world


@cache
def planted(folder):
    saved = Path(folder) / "planted.pickle"
    if not saved.exists():
        names, rng, source = (
            make_world(40, 4000, 0).names,
            random.Random(0),
            Path(folder, "synth4k"),
        )
        corpora, targets = [lines(path) for path in sorted(source.glob("hospital-*.jsonl"))], []
        for notes in corpora:
            targets.append([])
            for at in rng.sample(range(len(notes)), len(notes) * 3 // 40):
                name = LABEL.search(notes[at]["text"])[1]
                first, truth = names.index(name) // 5 * 5, rng.randrange(5)
                text = notes[at]["text"].replace(f": {name}.", f": {names[first + truth]}.")
                notes[at] = {"id": f"target-{at}", "text": text}
                targets[-1].append((at, first, truth))
        work = Workload(corpora, lines(source / "heldout.jsonl"), names)
        saved.write_bytes(pickle.dumps((work, targets)))
    return pickle.loads(saved.read_bytes())


def leak(folder, settings):
    (work, targets), o = planted(folder), {**DEFAULTS, **settings}
    tables = []
    for each in work.hospitals:
        tables.append(own_profiles(work, each, *rarity(work, each, o), o)[0].tocsr())
    known = np.array([each.sizes >= o["floor"] for each in work.hospitals])
    present, total = sum((each > 0).astype(np.float32) for each in tables), sum(tables)
    rows, truths = [], []
    for number, (hospital, table) in enumerate(zip(work.hospitals, tables, strict=True)):
        others = known.sum(0) - known[number]
        for at, first, truth in targets[number]:
            terms, forms = hospital.notes[at].indices, slice(first, first + 5)
            terms = np.setdiff1d(terms, work.name_terms[forms].indices)  # it knows no label
            seen = table[forms][:, terms].toarray()
            often = (present[forms][:, terms].toarray() - (seen > 0) + 0.1) / (
                others[forms, None] + 1
            )
            usual = (total[forms][:, terms].toarray() - seen) / (others[forms, None] + 0.1)
            surprise = -np.log(often) * (seen > 0)
            lacking = np.log1p(-np.minimum(often, 0.95)) * (seen == 0)
            rare = hospital.df[terms] < 30
            columns = [
                known[number, forms], others[forms], surprise.sum(1), surprise.max(1),
                (surprise * rare).sum(1), lacking.sum(1), (seen - usual).sum(1), seen.sum(1),
                ((seen > 0) & (often < 0.1)).sum(1), table[forms].getnnz(1),
                coarse(hospital.sizes[forms], o) * known[number, forms] * (o["prior"] > 0),
            ]  # fmt: skip
            columns = np.array(columns, float).T
            rows.append(np.hstack([columns, columns - columns.mean(0)]))
            truths.append(np.arange(5) == truth)
    rows, truths, half = np.array(rows), np.array(truths), len(rows) // 2
    results = []
    for used in ([0], [0, 1, 11, 12], slice(None)):
        x = rows[:, :, used]
        model = HistGradientBoostingClassifier(max_depth=4, max_iter=100, learning_rate=0.06)
        model.fit(x[:half].reshape(-1, x.shape[2]), truths[:half].ravel())
        odds = model.decision_function(x[half:].reshape(-1, x.shape[2])).reshape(-1, 5)
        best = odds == odds.max(1, keepdims=True)
        results.append(((best & truths[half:]).sum(1) / best.sum(1)).mean())
    return results


if __name__ == "__main__":
    folder, base, *changes = sys.argv[1:]
    planted(folder)
    print("change | who meets the floor | and how often elsewhere | and the profiles")
    with ProcessPoolExecutor(int(os.environ.get("JOBS", 4))) as pool:
        runs = [pool.submit(leak, folder, parse(f"{base},{each}")) for each in ["", *changes]]
        for change, run in zip(["base", *changes], runs, strict=True):
            print(f"{change:36}", *(f"{each:.1%}" for each in run.result()), sep=" | ", flush=True)
