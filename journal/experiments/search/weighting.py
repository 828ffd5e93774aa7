"""Compares ways to turn the best passages into weights: `weighting.py WORKLOAD --powers 1 2 4`."""

import math
from functools import partial

from measure import main

from concordance.node.search.index import Index
from concordance.node.search.indexing import write_index

WEIGHTS = {
    "one vote each": lambda score: 1,
    "score^2": lambda score: score**2,
    "score^4": lambda score: score**4,
    "score^8": lambda score: score**8,
    "score^16": lambda score: score**16,
    "exp(score)": lambda score: math.exp(2.2 * score),  # the index leaves out BM25's k1 + 1
}


def total(index, weight, patients, question, candidates):
    weights, seen = [0.0] * len(candidates), set()
    for candidate, patient, score in index.mentions(question, candidates, patients):
        if (candidate, patient) not in seen:
            seen.add((candidate, patient))
            weights[candidate] += weight(score)
    return weights


def ways(documents, folder):
    write_index(folder, documents())
    index = Index(folder, 1)
    for name, weight in WEIGHTS.items():
        yield f"{name}, 20 patients", partial(total, index, weight, 20)
    for patients in (5, 10):
        yield f"score^8, {patients} patients", partial(total, index, WEIGHTS["score^8"], patients)


if __name__ == "__main__":
    main(ways)
