"""The guide's own sets and its build's cost, with no floor, so that no node's replies are needed.

    OPENBLAS_NUM_THREADS=1 python journal/experiments/guide_alone.py KEPT honest silent widen:1:1

KEPT has the catalogue, cases and tables of benchmarks/harvest.py. The largest fifth of the
hospitals lie. The first cases teach, and liars know the last. Half of the rest set the bar.
"""

import resource
import sys
import time
from pathlib import Path

import msgspec
import numpy as np

from concordance.files.catalogue import read_catalogue
from concordance.lab.liars.poisons import Poisoner
from concordance.merge.limits import default_budget
from concordance.shared_model.building import build
from concordance.shared_model.model import Model
from concordance.shared_model.table import decode_table
from concordance.wire.catalogue import Catalogue

MISSED = 0.033

kept = Path(sys.argv[1])
catalogue = Catalogue(read_catalogue(kept / "catalogue.jsonl"))
cases = list(zip(*msgspec.msgpack.decode((kept / "cases").read_bytes()), strict=True))
true = [each.read_bytes() for each in sorted(kept.glob("*.table"))]
tables = [decode_table(each, len(catalogue)) for each in true]
budget, teachers = default_budget(len(true)), min(1000, len(cases) // 6)
liars = np.argsort([-each.patients.sum() for each in tables])[:budget].tolist()
later = cases[teachers:-teachers]
answers = np.array([answer for _, answer in later])

for poison in sys.argv[2:]:
    (way, *numbers), lies = poison.split(":"), [tables[each] for each in liars]
    if way == "silent":
        lies = [None] * budget
    elif way != "honest":
        lies = Poisoner(tables, catalogue, cases[-1000:]).broad(lies, way, *map(float, numbers))
    sent = dict(enumerate(true)) | {a: e and e.encode() for a, e in zip(liars, lies, strict=True)}
    started_s = time.process_time()
    built = build(list(sent.values()), catalogue, cases[:teachers], budget)
    taken_s, peak_kb = time.process_time() - started_s, resource.getrusage(0).ru_maxrss
    model = Model(built.encoded)
    logs = np.array([model.log_chances(each) for each, _ in later], np.int16)
    right = logs[np.arange(len(later)), answers]
    bars = np.minimum(np.quantile(right[::2], MISSED) - built.margin, built.ceilings)
    print(
        f"{poison}: {(logs >= bars).sum(axis=1).mean():.1f} advised,",
        f"{(right >= bars[answers])[1::2].mean():.1%} covered,",
        f"{(logs >= np.quantile(right, MISSED)).sum(axis=1).mean():.1f} at 96.7%,",
        f"{taken_s:.0f} s, {peak_kb / 1e6:.1f} GB",
    )
