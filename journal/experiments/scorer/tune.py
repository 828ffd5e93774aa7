"""Changes one setting at a time, and keeps what helps most: `tune.py FOLDER BASE SETTING...`."""

import os
import sys
from concurrent.futures import ProcessPoolExecutor

import numpy as np
from models import DEFAULTS
from sweep import SETS, parse, run

if __name__ == "__main__":
    folder, base, *free = sys.argv[1:]
    best = {**DEFAULTS, **parse(base)}
    with ProcessPoolExecutor(int(os.environ.get("JOBS", 4))) as pool:
        for factor in (1.6, 1.25):
            for key in free:
                step = factor ** (0.4 if key in ("backoff", "length", "idf", "qidf", "root") else 1)
                tries = [{**best, key: best[key] * each} for each in (1, step, 1 / step)]
                rows = [[pool.submit(run, folder, name, each) for name in SETS] for each in tries]
                found = np.array([[each.result()[:2] for each in row] for row in rows])
                costs = (np.log(found) @ [1, 0.7]).mean(1) - [0.003, 0, 0]
                best = tries[costs.argmin()]
                cells = (f"{calm:.2f}/{flood:.1f}" for calm, flood in found[costs.argmin()])
                print(f"{key}={best[key]:.3g}", *cells, f"{costs.min():.3f}", flush=True)
