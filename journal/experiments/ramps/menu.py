"""The best of many ramps for a folder of scores, by the hub's own estimates and at equal prices.

python -m journal.experiments.ramps.menu SCORES...
"""

import sys
from pathlib import Path

from msgspec.structs import replace

from benchmarks.ramps import tables_in
from concordance.hub.muting.forecast import Forecast
from concordance.hub.muting.ramps import _Option
from concordance.lab.first_epoch import first_epoch
from concordance.merge.ramps import sloped

MENU = {f"cap 1/{2**n}": {"cap": 2.0**-n} for n in range(11)}
MENU |= {f"{m} over {w}": {"slope": sloped(m, w)} for w in (8, 32) for m in range(24, 128, 4)}
for folder in map(Path, sys.argv[1:]):
    known = tables_in(folder)[0]
    calibration = known.as_calibration()
    record = replace(first_epoch(calibration, known.nodes // 5, cap=1), risk_parts=26)
    forecast = Forecast(record, calibration)
    drafts = [replace(record, **each) for each in MENU.values()]
    found = zip(MENU, drafts, forecast.suspects(drafts), strict=True)
    sizes = {name: _Option(forecast, *terms).sizes[0] for name, *terms in found}
    best = sorted(sizes, key=lambda name: sizes[name].harm(forecast.table.weights.sum()))[:9]
    print(folder.name, *(f"{n}: {' '.join(f'{e:.1f}' for e in sizes[n])}" for n in best), sep=" | ")
