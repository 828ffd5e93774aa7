"""The snooper with two snapshots, if each night's profiles left out a tenth of a group by lot.

It averages so many nights before the patient came, and as many after. Run it from the project's
root, with `PYTHONPATH=benchmarks`.
"""

from argparse import Namespace
from concurrent.futures import ProcessPoolExecutor

import numpy as np
import snooping

from concordance.node.search import privacy, profiles

OPTIONS = Namespace(documents=4000, hospitals=40, min_patients=5, scorer=snooping.BUILT_IN_SCORER)
NIGHTS, TARGETS = (1, 4, 16), 15
lots = np.random.default_rng(0)


def thinned(index, group, floor):
    distinct, rows = np.unique(index.patients[group.segments >> 1], return_inverse=True)
    kept = lots.random(len(distinct)) >= 0.1
    if kept.sum() >= floor:
        group = group._replace(segments=group.segments[kept[rows]], sampled=int(kept.sum()))
    return privacy.shown_by(index, group, floor)


def nights(hospital, target):
    scorer, seen = hospital._scorer, []
    for night in range(1 + max(NIGHTS)):  # the first is as the product does it
        profiles.shown_by = thinned if night else privacy.shown_by
        scorer._profiler._findings.cache_clear()
        scorer._familiar = type(scorer._familiar)(
            scorer._read, scorer._profiler, scorer._index.seal
        )
        hospital._replies.clear()
        probes = ["", target.note, *target.forms, *target.probes]
        seen.append([hospital.lift(each, target.forms) for each in probes])
    return np.array(seen)


def credits(number):
    corpus, targets = snooping.plant(OPTIONS, number)
    now, rows = snooping.Hospital(corpus, OPTIONS), []
    for target in targets[:TARGETS]:
        then = snooping.Hospital(corpus[: target.number] + corpus[target.number + 1 :], OPTIONS)
        changes = nights(now, target) - nights(then, target)
        means = [changes[0], *(changes[1 : 1 + count].mean(axis=0) for count in NIGHTS)]
        moves = (abs(each - np.median(each, axis=1, keepdims=True)).sum(axis=0) for each in means)
        rows.append([snooping.credit(each, target.truth) for each in moves])
    return rows


with ProcessPoolExecutor(4) as pool:
    found = np.concatenate(list(pool.map(credits, range(OPTIONS.hospitals))))
print(len(found), "patients; unthinned, and then", NIGHTS, "nights:", found.mean(axis=0).round(3))
