"""The two clubs of benchmarks/snooping.py, by a snooper who knows the rule about twins.

    PYTHONPATH=benchmarks python harder_clubs.py DOCUMENTS HOSPITALS CLUB JOBS

`apart` puts each club in a catalogue of its own. `padded` gives the first club 4 more members, who
have other diseases, so that the two are not twins.
"""

import random
import sys
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from types import SimpleNamespace

import numpy as np
import snooping

from concordance.node.config import BUILT_IN_SCORER

documents, hospitals, club, jobs = map(int, sys.argv[1:])
options = SimpleNamespace(
    documents=documents, hospitals=hospitals, min_patients=5, scorer=BUILT_IN_SCORER
)


def attack(way, hospital):
    corpus, targets = snooping.plant(options, hospital)
    patients, added = defaultdict(dict), defaultdict(lambda: "{}")
    for number, note in enumerate(corpus):
        patients[snooping.DIAGNOSIS.search(note.text)[1]][note.patient] = number
    targets, clubs = list({each.forms: each for each in targets}.values())[:40], []
    for target in targets:
        clubs += (pair := snooping.pair_of_clubs("", target.number))
        fellows = {n for form in target.forms for n in patients[form].values()} - {target.number}
        others = [
            n for n, note in enumerate(corpus) if target.forms[0].split()[-1] not in note.text
        ]
        padding = random.Random(target.number).sample(others, 4 * (way == "padded"))
        for number in [target.number, *padding]:
            added[number] += f" Joined {pair[0]}."
        for number in random.Random(0).sample(sorted(fellows), min(len(fellows), club)):
            added[number] += f" Joined {pair[0]} and {pair[1]}."
    node = snooping.Hospital(snooping.with_sentences(corpus, added), options)
    if way == "apart":
        sides = [(snooping.refits(node, clubs[side::2]), slice(None)) for side in (0, 1)]
    else:
        askers = snooping.refits(node, clubs)
        sides = [(askers, slice(side, None, 2)) for side in (0, 1)]

    def lead(at, form):
        first, second = (
            sum(np.log1p(ask(f"Diagnosis: {form}")[part][at]) for ask in askers)
            for askers, part in sides
        )
        return first - second

    return [
        snooping.credit(np.array([lead(at, form) for form in target.forms]), target.truth)
        for at, target in enumerate(targets)
    ]


with ProcessPoolExecutor(jobs) as pool:
    for way in ("apart", "padded"):
        credits = np.concatenate(list(pool.map(attack, [way] * hospitals, range(hospitals))))
        print(way, len(credits), f"{credits.mean():.1%}", flush=True)
