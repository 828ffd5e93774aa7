"""Scores a workload's questions by several readers, for benchmarks/ramps.py.

    python readers.py WORKLOAD FLOOR text findings keeping_all without_past

It indexes the hospitals into WORKLOAD/snapshots, and writes a folder of scores for each reader.
It prints the size at 90%, 95% and 97% by the nodes' mean chance, which needs no calibration.
"""

import json
import sys
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from concordance.files.catalogue import read_conditions
from concordance.files.documents import read_documents
from concordance.merge.levels import FULL_REACH
from concordance.node.search.indexing import write_snapshot
from concordance.node.search.scorer import open_scorer
from concordance.reading.questions import packed, read_question
from concordance.wire.catalogue import Catalogue

ENTRY = np.dtype([("place", "<u2"), ("level", "u1")])


def findings(question, change=lambda each: each):
    return packed(map(change, read_question(question).findings))


def as_present(each):
    return replace(each, mark="present") if each.mark in ("sought", "relative") else each


READERS = {
    "text": str,
    "findings": findings,
    "keeping_all": lambda question: findings(question, as_present),
    "without_past": lambda question: findings(question, lambda each: replace(each, past=False)),
}


def main(workload, floor, names):
    catalogue = Catalogue(read_conditions(workload / "catalogue.jsonl"))
    parts = {
        part: list(map(json.loads, (workload / f"{part}.jsonl").read_text().splitlines()[:4000]))
        for part in ("calibration", "heldout")
    }
    answers = {p: [catalogue.place_of(each["answer"]) for each in parts[p]] for p in parts}
    asked = {(n, p): [READERS[n](e["question"]) for e in parts[p]] for n in names for p in parts}
    means = dict.fromkeys(names, 0)
    for corpus in sorted(workload.glob("hospital-*.jsonl")):
        if not (snapshot := workload / "snapshots" / corpus.stem).exists():
            snapshot.mkdir(parents=True)
            write_snapshot(snapshot, read_documents([corpus]))
        scorer = open_scorer(corpus.stem, {"snapshot": snapshot, "min_patients": floor})
        ranker = scorer.for_catalogue(catalogue.conditions)
        for name in names:
            levels = {p: np.full((len(parts[p]), len(catalogue)), 255, np.uint8) for p in parts}
            for part, rows in levels.items():
                replies = ranker.replies(asked[name, part], FULL_REACH)
                for row, reply in zip(rows, replies, strict=True):
                    entries = np.frombuffer(reply, ENTRY)
                    row[entries["place"]] = entries["level"]
            (workload / name).mkdir(exist_ok=True)
            right = {f"{part}_answers": each for part, each in answers.items()}
            np.savez(workload / name / corpus.stem, **levels, **right)
            means[name] += 2 ** (np.concatenate([*levels.values()]) / np.float32(-8))
    right = np.concatenate([*answers.values()])
    for name, mean in means.items():
        cutoffs = np.quantile(mean[np.arange(len(right)), right], [0.1, 0.05, 0.03])
        print(name, *(f"{(mean >= each).sum(axis=1).mean():.2f}" for each in cutoffs))


if __name__ == "__main__":
    main(Path(sys.argv[1]), int(sys.argv[2]), sys.argv[3:])
