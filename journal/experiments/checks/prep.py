# See ../../checks.md. From the repository's root: python THIS_FILE WORKLOAD PHENOPACKETS
# ruff: noqa
import sys, json, random, pickle, tempfile, numpy as np
from pathlib import Path
from collections import Counter

sys.path.insert(0, "examples")
import public_workload as pw
from concordance.node import snapshots
from concordance.node.search.scorer import open_scorer
from concordance.files.catalogue import read_catalogue
from concordance.wire.catalogue import Catalogue
from concordance.reading.questions import *
from concordance.reading.findings import *
from concordance.merge.votes import gather

W = Path(sys.argv[1])
cat = Catalogue(read_catalogue(W / "catalogue.jsonl"))


def rankers():
    R = []
    for c in sorted(W.glob("hospital-*")):
        d = W / "indexes" / c.stem
        d.mkdir(parents=True, exist_ok=True)
        snapshots.ensure(d, c)
        s = snapshots.listed(d)[-1]
        R.append(
            open_scorer(c.stem, {"snapshot": str(s), "min_patients": 1}).for_catalogue(
                cat.conditions
            )
        )
    return R


R = rankers()


def levels(qs, reach=200):
    ps = [packed(q) for q in qs]
    rs = [r.replies(ps, reach) for r in R]
    return (
        np.array([gather([r[i] for r in rs], range(len(cat)))[1] for i in range(len(qs))])
        .clip(0, reach)
        .astype(np.int16)
    )


by = {}
for c in pw.phenopacket_cases(Path(sys.argv[2])):
    a = f" No {', '.join(c['absent'])}." if c["absent"] else ""
    by[f"{', '.join(c['present'])}.{a}".capitalize().strip().lower()] = c


def load(p):
    return [
        (by[r["question"].lower()], cat.place_of(r["answer"]), r["question"])
        for r in map(json.loads, open(W / f"{p}.jsonl"))
    ]


cal, held = load("calibration"), load("heldout")
if __name__ == "__main__":
    L = levels([[Finding("seizure")], [Finding("ectopia lentis")], [Finding("zzzq")]])
    for l in L:
        print(np.sort(l, axis=1)[:4, [0, 1, 2, 5, 10, 20, 40, 80, 200]])
    u = Counter(
        f.words.lower()
        for _, _, q in cal
        for f in set(read_question(q).findings)
        if f.mark == "present"
    )
    print(len(u), sum(v >= 5 for v in u.values()))
