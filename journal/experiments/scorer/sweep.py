"""Set sizes for settings of models.py: `sweep.py FOLDER BASE CHANGE...`, each as `a=1,b=2`."""

import os
import sys
from concurrent.futures import ProcessPoolExecutor
from functools import cache, partial

import numpy as np
from data import load
from models import DEFAULTS, weigh
from sizes import judge

SETS = "synth4k:5 synth20k:5 clinc150:5 banking77:5 phenopackets:1 phenopackets+4:5"
SETS = os.environ.get("SETS", SETS).split()
loaded = cache(load)


def parse(text):
    pairs = (each.split("=") for each in text.split(",") if each)
    return {key: value if value.isalpha() else float(value) for key, value in pairs}


def run(folder, name, settings):
    name, floor, *no_list = name.split(":")
    settings = {**DEFAULTS, **settings, "floor": int(floor)}
    return judge(loaded(folder, name), partial(weigh, settings), not no_list)


if __name__ == "__main__":
    folder, base, *changes = sys.argv[1:]
    print("change", *SETS, "geometric mean", sep=" | ")
    with ProcessPoolExecutor(int(os.environ.get("JOBS", 4))) as pool:
        rows = [
            [pool.submit(run, folder, name, parse(f"{base},{change}")) for name in SETS]
            for change in ["", *changes]
        ]
        for change, row in zip(["base", *changes], rows, strict=True):
            found = [each.result() for each in row]
            mean = np.exp(np.log(np.array(found)[:, :2]).mean(0))
            cells = [f"{calm:5.2f} / {flood:4.1f} ^{power}" for calm, flood, power in found]
            print(f"{change:28}", *cells, f"{mean[0]:.2f} / {mean[1]:.1f}", sep=" | ", flush=True)
