"""Most of the teaching cases are counted as tables, and the rest teach as usual.

    PYTHONPATH=benchmarks python journal/experiments/shared-model/cases_as_tables.py KEPT LEAST

It is for 2,500 labelled cases. A cell needs LEAST cases. The one table takes as many seats as the
hospitals have, so that no cap cuts it down.
"""

import sys
from pathlib import Path

import numpy as np
import shared_model as bench

from concordance.shared_model.building import build
from concordance.shared_model.features import as_reading, features_in
from concordance.shared_model.table import Table

kept, least = bench.Kept(Path(sys.argv[1]), 2500), int(sys.argv[2])
count = 3 * len(kept.teaching) // 4
said, answers = features_in(as_reading(kept.asked[:count])), kept.answers[:count]
rows, owners = np.divmod(np.unique(said.rows * count + said.texts), count)
users, patients = np.bincount(rows), np.bincount(answers, minlength=len(kept.catalogue))
cells, having = np.unique(answers[owners] * len(users) + rows, return_counts=True)
places = np.divmod(cells[having >= least], len(users))
none = np.empty(0, np.uint32)
own = Table(
    1, count, said.features, none, users, patients, patients, *places, having[having >= least]
)
for seats, first in (0, 0), (len(kept.tables), count):
    sent = [each.encode() for each in [*kept.tables, *[own] * seats]]
    model = build(sent, kept.catalogue, kept.cases[first : len(kept.teaching)], kept.budget).encoded
    print(seats, f"{(kept.logs(model, kept.tested) >= kept.bar(model)).sum(axis=1).mean():.1f}")
