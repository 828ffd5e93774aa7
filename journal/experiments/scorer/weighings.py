"""Ways to weigh what parts.py saved: `weighings.py FOLDER BASE CHANGE...`, each as `a=1,b=2`.

With TUNE=a,b it searches over those settings instead.
"""

import os
import sys
from concurrent.futures import ProcessPoolExecutor
from functools import cache
from pathlib import Path
from types import SimpleNamespace

import numpy as np
from sizes import judge
from sweep import parse

SETS = "synth4k:5 clinc150:5 banking77:5 phenopackets:1 phenopackets:1:open long8k:1 long:5"
SETS = os.environ.get("SETS", SETS).split()
FIRST = dict(  # noqa: C408
    sharp=12, relative=0, miss=0.1, doubt=0.04, usual=0, least=3.4, known_least=40, prior=1,
    name=0.45, unknown_name=0.45, borrowed=1, letters=0, bend=0, length=0, most=1,
)  # fmt: skip


@cache
def load(folder, name, floor, no_list=None):
    saved = dict(np.load(Path(folder, f"{name}-{floor}.npz")))
    work = SimpleNamespace(answers=saved["answers"], lists=saved["lists"], hospitals=range(40))

    def pick(table):
        table = np.broadcast_to(table, saved["letters"].shape)
        picked = table if no_list else np.take_along_axis(table, work.lists, 1)
        return picked.astype(np.float32)

    keys = "findings", "name", "known", "prior"
    work.parts = [[pick(saved[key][at]) for key in keys] for at in work.hospitals]
    work.letters, work.features = pick(saved["letters"]), saved["features"][0, :, None]
    return work


def weigh(o, work, hospital):
    findings, name, known, prior = work.parts[hospital]
    unknown = 1 - known
    similar = findings * (known + unknown * o["borrowed"]) + o["letters"] * work.letters
    similar += name * (known * o["name"] + unknown * o["unknown_name"])
    usual = (similar * known).sum(1, keepdims=True) / (known.sum(1, keepdims=True) + 1)
    similar += unknown * (o["doubt"] + np.minimum(o["usual"] * usual, o["most"]))
    if o["bend"]:
        similar = (similar + o["miss"]) ** (1 - o["bend"]) / (1 - o["bend"])
    sharp = o["sharp"] / (similar.max(1, keepdims=True) + o["miss"]) ** o["relative"]
    sharp = sharp * (work.features.astype(np.float32) / 30) ** o["length"]
    logs = similar * sharp + o["prior"] * prior
    logs -= logs.max(1, keepdims=True)
    return np.exp(np.maximum(logs, -unknown * o["least"] - known * o["known_least"]))


def run(folder, name, settings):
    work = load(folder, *name.split(":"))
    return judge(work, lambda _, at, lists: weigh(settings, work, at), name.count(":") == 1)[:2]


def tried(pools, folder, tries):
    rows = [[p.submit(run, folder, n, o) for p, n in zip(pools, SETS, strict=False)] for o in tries]
    return np.array([[each.result() for each in row] for row in rows])


def show(label, found):
    cells = [
        f"{calm:5.2f} / {flood:4.1f}" for calm, flood in [*found, np.exp(np.log(found).mean(0))]
    ]
    print(f"{label:24}", *cells, sep=" | ", flush=True)


if __name__ == "__main__":
    folder, base, *changes = sys.argv[1:]
    best, pools = FIRST | parse(base), [ProcessPoolExecutor(1) for _ in range(4)] * len(SETS)
    print("change", *SETS, "geometric mean", sep=" | ")
    found = tried(pools, folder, [best | parse(each) for each in ["", *changes]])
    for change, row in zip(["base", *changes], found, strict=True):
        show(change, row)
    for factor in (1.5, 1.2) if "TUNE" in os.environ else ():
        for key in os.environ["TUNE"].split(","):
            tries = [best | {key: round(best[key] * each, 4)} for each in (1, factor, 1 / factor)]
            rows = np.concatenate([found[:1], tried(pools, folder, tries[1:])])
            at = (np.log(rows) @ [1, 0.5]).sum(1).argmin()
            best, found = tries[at], rows[at:]
            show(f"{key}={best[key]}", found[0])
