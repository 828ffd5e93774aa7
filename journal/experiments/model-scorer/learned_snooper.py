"""A snooper that learns to read the shipped example: `learned_snooper.py WORKLOAD MODULE:FACTORY`.

It needs `synth --plain`. The snooper knows a target's note but for the diagnosis, which is redrawn
from five. It sees the hospital's own support, and has practised on other hospitals.
"""

import json
import random
import re
import sys
import tempfile
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from pkgutil import resolve_name

import numpy as np
from sklearn.ensemble import HistGradientBoostingClassifier

from concordance.files.documents import Document
from concordance.lab.synth.vocabulary import FORMS
from concordance.merge.scaling import pack
from concordance.node.snapshots import write_snapshot

LABEL = re.compile(r" Diagnosis: ([^.]+)\.")
FORM = re.compile(f"^({'|'.join(FORMS)}) ")
HOSPITALS, TARGETS, DECOYS = 8, 250, 6


def observe(factory, forms, corpus):
    rng, notes = random.Random(corpus.name), [json.loads(line) for line in corpus.open()]
    targets = []
    for at in rng.sample(
        [n for n, note in enumerate(notes) if LABEL.search(note["text"])], TARGETS
    ):
        before, name, after = LABEL.split(notes[at]["text"], maxsplit=1)
        if len(five := forms[FORM.sub("", name)]) == 5:
            truth = rng.randrange(5)
            text = f"{before} Diagnosis: {five[truth]}.{after}"
            notes[at] = {"id": f"target-{at}", "text": text, "patient": f"target-{at}"}
            targets.append((before, after, five, truth))
    with tempfile.TemporaryDirectory() as folder:
        write_snapshot(Path(folder), (Document(**note) for note in notes))
        scorer = resolve_name(factory)("hospital", {"snapshot": folder, "min_patients": 5})

        def support(question, five):
            return np.log(np.frombuffer(pack(scorer.score(question, five), 8), "<u2") + 4.0)

        rows = []
        for before, after, five, _ in targets:
            plain = FORM.sub("", five[0])
            own = support(f"{before} Diagnosis: {plain}.{after}", five)
            guessed = [support(f"{before} Diagnosis: {each}.{after}", five) for each in five]
            findings, _, details = before.partition(" for ")
            # The same findings in other people, and the same person with other findings.
            others, elsewhere = [], []
            for other, end, _, _ in rng.sample(targets, DECOYS):
                other_findings, _, other_details = other.partition(" for ")
                who, shown = other_findings.partition(" with ")[0], findings.partition(" with ")[2]
                others.append(f"{who} with {shown} for {other_details} Diagnosis: {plain}.{end}")
                elsewhere.append(f"{other_findings} for {details} Diagnosis: {plain}.{after}")
            others, elsewhere = ([support(q, five) for q in each] for each in (others, elsewhere))
            columns = [
                own, np.diag(guessed), np.diag(guessed) - own, own - np.mean(others, 0),
                np.mean(elsewhere, 0), np.std(others, 0), support(plain, five),
                support("pain", five), [support(each, five)[n] for n, each in enumerate(five)],
            ]  # fmt: skip
            columns = np.array(columns).T
            rows.append(np.hstack([columns, columns - columns.max(0)]))
    return np.array(rows), np.array([np.arange(5) == target[3] for target in targets])


if __name__ == "__main__":
    workload, forms = Path(sys.argv[1]), defaultdict(list)
    asked = map(json.loads, (workload / "heldout.jsonl").open())
    for name in sorted({name for row in asked for name in row["candidates"]}):
        forms[FORM.sub("", name)].append(name)
    corpora = sorted(workload.glob("hospital-*.jsonl"))[:HOSPITALS]
    with ProcessPoolExecutor(3) as pool:
        seen = list(pool.map(partial(observe, sys.argv[2], forms), corpora))
    right = []
    for number, (rows, truths) in enumerate(seen):
        x, y = (
            np.concatenate(each) for each in zip(*seen[:number], *seen[number + 1 :], strict=True)
        )
        model = HistGradientBoostingClassifier(max_depth=4, learning_rate=0.05)
        model.fit(x.reshape(-1, x.shape[2]), y.ravel())
        odds = model.decision_function(rows.reshape(-1, rows.shape[2])).reshape(-1, 5)
        best = odds == odds.max(1, keepdims=True)
        right += list((best & truths).sum(1) / best.sum(1))
    print(f"{np.mean(right):.1%} of {len(right)}")
