"""What the privacy floor and the rounding of support cost in set size: `floor.py WORKLOAD`."""

from collections import defaultdict
from functools import partial

from measure import main

from concordance.node.search.index import Index
from concordance.node.search.scorer import SearchScorer, weigh
from concordance.node.snapshots import write_snapshot


def uncapped(index, question, candidates):
    """Five patients are needed, but each counts in full."""
    by_patient = defaultdict(dict)
    for candidate, patient, score in index.mentions(question, candidates, 100):
        by_patient[candidate].setdefault(patient, score**8)
    found = (by_patient[candidate].values() for candidate in range(len(candidates)))
    return [sum(weights) if len(weights) >= 5 else 0 for weights in found]


def capped(index, patients, question, candidates):
    return weigh(index.mentions(question, candidates, patients), len(candidates), 5)


def ways(documents, folder):
    write_snapshot(folder, documents())
    yield "floor 1, no rounding", SearchScorer(folder, 1).score
    for floor in (1, 2, 5):
        yield f"floor {floor}, step 8", SearchScorer(folder, floor).score, 8
    index = Index(folder, 5)
    yield "floor 5, step 8, no cap", partial(uncapped, index), 8
    yield "floor 5, step 8, 50 patients", partial(capped, index, 50), 8


if __name__ == "__main__":
    main(ways)
