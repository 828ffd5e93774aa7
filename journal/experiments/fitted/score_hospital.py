"""Indexes, fits and scores one hospital at a floor of 5, with no list, for benchmarks/caps.py.

python score_hospital.py WORKLOAD NUMBER SCORES
"""

import resource
import sys
import tempfile
import time
from pathlib import Path

from concordance.files.catalogue import read_catalogue
from concordance.measure.node_scoring import read_labelled, score_questions
from concordance.measure.score_files import save_part
from concordance.node import snapshots
from concordance.node.config import ScorerConfig
from concordance.node.scorer import OpenScorer
from concordance.node.search.scorer import open_scorer
from concordance.wire.catalogue import Catalogue

workload, name, out = Path(sys.argv[1]), f"hospital-{int(sys.argv[2]):02}", Path(sys.argv[3])
out.mkdir(exist_ok=True, parents=True)
catalogue, started_s = Catalogue(read_catalogue(workload / "catalogue.jsonl")), time.monotonic()
with tempfile.TemporaryDirectory(dir=workload) as folder:
    snapshots.ensure(Path(folder), workload / f"{name}.jsonl")
    snapshot = snapshots.listed(Path(folder))[-1]
    made = open_scorer(name, {"snapshot": str(snapshot), "min_patients": 5})
    scorer = OpenScorer(made, snapshot, made.fingerprint, 8, ScorerConfig())
    scorer = scorer.for_catalogue(catalogue)
    print(f"{name}: indexed and fitted in {time.monotonic() - started_s:.0f} s")
    for part, count in (("calibration", 10_000), ("heldout", 3_000)):
        questions = read_labelled(workload / f"{part}.jsonl", (), catalogue)[:count]
        before_s = time.process_time()
        replies = score_questions(scorer, questions)
        print(f"{part}: {1e6 * (time.process_time() - before_s) / len(questions):.0f} us each")
        save_part(out, part, questions, {name: replies}, catalogue)
whose = resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN
print(f"peak: {max(resource.getrusage(each).ru_maxrss for each in whose) >> 10} MB")
