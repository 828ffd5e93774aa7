"""The hub's four estimates for each step, after three kinds of calibration, and at other ranks.

python -m journal.experiments.ramps.weights SCORES...
"""

import sys
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from benchmarks.ramps import tables_in
from concordance.hub.muting.forecast import Forecast
from concordance.hub.muting.ramps import _Option
from concordance.lab.first_epoch import first_epoch
from concordance.merge.ramps import sloped

for folder in map(Path, sys.argv[1:]):
    known = tables_in(folder)[0]
    ways = {"honest": [], "zero": np.random.default_rng(2).permutation(40)[:8]}
    for way, liars in (ways | {"strongest": np.argsort(-known.right_support)[:8]}).items():
        calibration = known.with_rows(liars, 255).as_calibration()
        record = first_epoch(calibration, 8, cap=1)
        forecast = Forecast(record, calibration)
        tried = [(step, 26) for step in range(56, 100, 4)] + [(80, parts) for parts in (1, 8, 67)]
        print(folder.name, way)
        for step, parts in tried:
            draft = replace(record, slope=sloped(step, 8), risk_parts=parts)
            [sizes] = _Option(forecast, draft, *forecast.suspects([draft])).sizes
            print(f"{step}/{parts}:", *(f"{each:.1f}" for each in sizes), end=" | ")
        print()
