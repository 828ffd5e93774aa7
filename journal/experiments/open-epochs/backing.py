"""Which rare conditions to flag as backed: right ones flagged, against wrong ones a question.

Runs at commit 1898e30:
    PYTHONPATH=benchmarks python journal/experiments/open-epochs/backing.py WORKLOAD FLOOR

Where the catalogue has no stratum, a condition is rare if at most 8 hospitals ever support it.
"""

import sys
from argparse import Namespace
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
from set_sizes import conditions_of, replies_of

from concordance.lab.workload import PARTS, find_corpora
from concordance.measure.node_scoring import read_labelled
from concordance.merge.sparse import expand
from concordance.node.config import BUILT_IN_SCORER
from concordance.wire.catalogue import Catalogue

workload, floor = Path(sys.argv[1]), int(sys.argv[2])
questions = [each for part in PARTS for each in read_labelled(workload / f"{part}.jsonl")]
catalogue = Catalogue(conditions_of(workload, questions))
score = partial(
    replies_of, Namespace(min_patients=floor, scorer=BUILT_IN_SCORER), catalogue, questions
)
with ProcessPoolExecutor(4) as pool:
    replies = [unlisted for _, unlisted in pool.map(score, find_corpora(workload))]
support = np.array(
    [[np.frombuffer(expand(each, len(catalogue)), "<u2") for each in node] for node in replies]
)
answers = np.array([catalogue.place_of(each.candidates[each.answer]) for each in questions])
knowers = (support >= 256).any(axis=1).sum(axis=0)
rare = np.array(catalogue.strata.get("rare") or np.flatnonzero(knowers <= 8))
is_right = answers[:, None] == rare
support = np.sort(support[:, :, rare], axis=0)
print(f"{workload.name}: {len(rare)} rare conditions, {is_right.sum()} questions about them")
for name, statistic, supporters in (
    ("strongest", support[-1], 1),
    ("second strongest", support[-2], 2),
    ("total", support.sum(axis=0), 1),
):
    for least in (256, 512, 1024):
        flags = statistic >= least
        print(
            f"{name} from {least}: right {flags[is_right].mean():.0%}, wrong "
            f"{(flags & ~is_right).sum(axis=1).mean():.2f}, bought by 8 liars "
            f"{8 * 1024 // (least * supporters)}"
        )
