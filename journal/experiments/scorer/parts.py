"""Saves the parts of the real scorer's similarities: `parts.py FOLDER NAME:FLOOR...`.

weighings.py tries ways to turn them into weights.
"""

import sys
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
import scipy.sparse as sp
from data import lines
from sklearn.feature_extraction.text import TfidfVectorizer

from concordance.files.documents import read_documents
from concordance.node.search import profiles
from concordance.node.search.indexing import write_snapshot
from concordance.node.search.scorer import open_scorer


def matrix(features, weights, columns):
    ends = np.cumsum([0, *map(len, features)])
    places = columns.searchsorted(np.concatenate(features))
    return sp.csr_matrix((np.concatenate(weights), places, ends), (len(features), len(columns)))


def parts_of(names, questions, floor, corpus):
    snapshot = corpus.with_suffix(".index")
    if not (snapshot / "snapshot.json").exists():
        snapshot.mkdir(exist_ok=True)
        write_snapshot(snapshot, read_documents([corpus]))
    profiles._profile = lambda findings, name, known=False, prior=0: (findings, name, known, prior)
    scorer = open_scorer("", {"snapshot": snapshot, "min_patients": floor})
    made = scorer._profiler.profiles(list(map(scorer._read, names)), keep=False)
    findings, named, known, priors = zip(*made, strict=True)
    asked = list(map(scorer._question_vector, questions))
    columns = np.unique(np.concatenate([each.features for each in (*findings, *named, *asked)]))
    findings, named, asked = (
        matrix(*zip(*each, strict=True), columns) for each in (findings, named, asked)
    )
    return {
        "findings": (asked @ findings.T).toarray().astype(np.float16),
        "name": (asked @ named.T).toarray().astype(np.float16),
        "features": asked.getnnz(1),
        "known": known,
        "prior": priors,
    }


if __name__ == "__main__":
    for each in sys.argv[2:]:
        name, floor = each.split(":")
        source = Path(sys.argv[1], name)
        rows = lines(source / "calibration.jsonl") + lines(source / "heldout.jsonl")
        names = sorted({each for row in rows for each in row["candidates"]})
        place, questions = {n: at for at, n in enumerate(names)}, [r["question"] for r in rows]
        with ProcessPoolExecutor(4) as pool:
            one = partial(parts_of, names, questions, int(floor))
            found = list(pool.map(one, sorted(source.glob("hospital-*.jsonl"))))
        letters = TfidfVectorizer(analyzer="char_wb", ngram_range=(4, 5), binary=True)
        named = letters.fit_transform(names)
        np.savez(
            Path(sys.argv[1], f"{name}-{floor}.npz"),
            answers=[place[row["answer"]] for row in rows],
            lists=[[place[each] for each in row["candidates"]] for row in rows],
            letters=(letters.transform(questions) @ named.T).toarray().astype(np.float32),
            **{key: [hospital[key] for hospital in found] for key in found[0]},
        )
