"""Ways to score with sentence embeddings: `designs.py sizes WORKLOAD` or `snooping WORKLOAD`.

The prototypes are told each note's condition. Snooping needs `synth`'s plain workload, and gives
the snooper the target's whole note but for the diagnosis, which is redrawn from five.
"""

import json
import random
import re
import sys
from collections import defaultdict
from functools import cache
from pathlib import Path

import numpy as np
import onnxruntime
from huggingface_hub import hf_hub_download
from tokenizers import Tokenizer

from concordance.epoch.record import CalibrationQuestion
from concordance.lab.compare.rules import GroupRule
from concordance.lab.compare.trial import measure
from concordance.lab.synth.vocabulary import FORMS
from concordance.measure.support_table import SupportTable

MODEL = "Xenova/all-MiniLM-L6-v2"
LABEL = re.compile(r" (?:Diagnosis: ([^.]+)\.|Filed under: (.+ T\d+)\.)")
FORM = re.compile(f"^({'|'.join(FORMS)}) ")
options = onnxruntime.SessionOptions()
options.intra_op_num_threads = 1
session = onnxruntime.InferenceSession(hf_hub_download(MODEL, "onnx/model.onnx"), options)
tokenizer = Tokenizer.from_file(hf_hub_download(MODEL, "tokenizer.json")).compile()


@cache
def embed(text):
    ids = np.array([tokenizer.encode(text, padding=None).ids])
    inputs = {"input_ids": ids, "attention_mask": ids * 0 + 1, "token_type_ids": ids * 0}
    vector = session.run(None, inputs)[0][0].mean(0)
    return vector / np.linalg.norm(vector)


def lines(path):
    return [json.loads(line) for line in path.open()]


def cosines(design, floor, notes, names, asked):
    """(questions, names). A condition under the floor is known only by its name."""
    patients = defaultdict(dict)
    for note in notes:
        if label := LABEL.search(note["text"]):
            patients[label[1] or label[2]][note.get("patient") or note["id"]] = embed(note["text"])
    columns = []
    for name in names:
        by_name, vectors = asked @ embed(name), np.array(list(patients[name].values()))
        if design == "names" or len(vectors) < floor:
            columns.append(by_name)
        elif design == "centroid":
            columns.append(asked @ (vectors.mean(0) / np.linalg.norm(vectors.mean(0))))
        else:
            nearest = -np.sort(-(asked @ vectors.T), axis=1)
            kth = nearest[:, floor - 1]
            columns.append({"kth": kth, "kth or name": np.maximum(kth, by_name)}[design])
    return np.array(columns).T


def published(cosine, sharpness):
    weights = np.exp(sharpness * cosine)
    return (1024 * weights / weights.sum(-1, keepdims=True) // 8 * 8).astype(np.uint16)


DESIGNS = [("names", 5)] + [(d, f) for f in (5, 1) for d in ("centroid", "kth", "kth or name")]


def sizes(folder):
    rows = lines(folder / "calibration.jsonl")
    split, rows = len(rows), rows + lines(folder / "heldout.jsonl")
    names = sorted({name for row in rows for name in row["candidates"]})
    lists = np.array([[names.index(name) for name in row["candidates"]] for row in rows])
    questions = tuple(
        CalibrationQuestion(
            r["question"], tuple(r["candidates"]), r["candidates"].index(r["answer"])
        )
        for r in rows
    )
    asked = np.array([embed(row["question"]) for row in rows])
    corpora = [lines(path) for path in sorted(folder.glob("hospital-*.jsonl"))]
    for design in DESIGNS:
        every = [
            np.take_along_axis(cosines(*design, each, names, asked), lists, 1) for each in corpora
        ]
        for sharpness in (15, 30):
            table = SupportTable(questions, published(np.stack(every, 1), sharpness))
            rule = GroupRule(table.take(range(split)), range(0, 40, 5), 8)
            coverage, size = measure(rule, None, table.take(range(split, len(rows))))
            print(folder.name, design, sharpness, f"{coverage:.1%} {size:.2f}", flush=True)


def snooping(folder):
    rng, right, targets = random.Random(0), defaultdict(float), 0
    names = sorted({c for row in lines(folder / "heldout.jsonl") for c in row["candidates"]})
    forms = defaultdict(list)
    for name in names:
        forms[FORM.sub("", name)].append(name)
    for path in sorted(folder.glob("hospital-*.jsonl"))[:2]:
        notes, planted = lines(path), []
        for at in rng.sample(range(len(notes)), 300):
            label = LABEL.search(notes[at]["text"])
            if label and len(five := forms[FORM.sub("", label[1])]) == 5:
                truth, text = rng.randrange(5), notes[at]["text"]
                notes[at] = {"id": f"target-{at}", "text": text.replace(label[1], five[truth])}
                planted.append((text, label[1], five, truth))
        for design in DESIGNS:
            for text, name, five, truth in planted:
                # Each guess at the note is compared with the same guess in others' notes.
                decoys = [p[:2] for p in planted[:12]]
                asked = np.array(
                    [embed(t.replace(n, form)) for t, n in [(text, name), *decoys] for form in five]
                )
                own = [note for note in notes if FORM.sub("", name) in note["text"]]
                support = np.log(published(cosines(*design, own, five, asked), 15) + 4.0)
                support = support.reshape(-1, 5, 5)
                attacks = {
                    "asked": support[0].mean(0),
                    "against decoys": (support[0] - support[1:].mean(0)).mean(0),
                }
                for attack, evidence in attacks.items():
                    best = evidence == evidence.max()
                    right[design, attack] += best[truth] / best.sum()
        targets += len(planted)
    for key, count in right.items():
        print(*key, f"{count / targets:.0%} of {targets}")


if __name__ == "__main__":
    {"sizes": sizes, "snooping": snooping}[sys.argv[1]](Path(sys.argv[2]))
