"""What the discount and muting earn with no guide, as liars flood.

PYTHONPATH=benchmarks python journal/experiments/smaller-sets/earnings.py KEPT LABELLED WAY...
"""

import sys
from pathlib import Path
from unittest.mock import patch

import shared_model as bench

from concordance.hub.muting import discount

bench.SIZED = 400
bench.kept = bench.Kept(Path(sys.argv[1]), int(sys.argv[2]))
for way in sys.argv[3:]:
    with patch.object(discount, "may_discount", lambda _: False):
        without = bench.Unshared(0.95, way).bound()
    trial = bench.Unshared(0.95, way)
    cells = [f"{len(trial.record.discounted)} discounted: {without:.1f} to {trial.bound():.1f}"]
    before = trial.flood_alone()
    trial.watch_a_flood()
    cells += [f"{len(trial.muted)} muted: {before:.1f} to {trial.flood_alone():.1f}"]
    print(sys.argv[1], way, *cells, sep=" | ", flush=True)
