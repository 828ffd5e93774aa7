"""The roofline of this model: one fit of all hospitals' notes, with no liars to allow for.

    python pooled.py WORKLOAD DATA_DIR

Sizes are at exactly 95% and 96% coverage of the held-out questions, as in optimal.json.
"""

import sys
from pathlib import Path
from unittest.mock import patch

import numpy as np
from refit import asked, catalogue_of, chances

from concordance.node import snapshots
from concordance.node.search import cases, scorer
from concordance.node.search.fitting import Fitter
from concordance.node.search.model import CatalogueRanker

workload, folder = map(Path, sys.argv[1:])
snapshot = snapshots.build(folder, sorted(workload.glob("hospital-*.jsonl")))
questions = asked(workload, "heldout", 20_000)
for name, floor in ("as a node would", 5), ("no privacy rules", 1), ("nor any limit on cases", 1):
    if "limit" in name:
        cases._MOST_PER_NAME = cases._MOST_PER_PATIENT = cases._MOST_TERMS = 10**12
    with patch.object(scorer, "own_model_of", lambda *_: None):
        node = scorer.open_scorer("pool", {"snapshot": snapshot, "min_patients": floor})
    model = Fitter(node._index, floor, catalogue_of(workload).conditions, 0).fit()
    table = chances(CatalogueRanker(model, node._rarities, node._read_questions), questions)
    right = table[np.arange(len(table)), [each.answer for each in questions]]
    sizes = [(table >= cutoff).sum() / len(table) for cutoff in np.quantile(right, [0.05, 0.04])]
    print(name, *(f"{size:.1f}" for size in sizes), sep=" | ", flush=True)
