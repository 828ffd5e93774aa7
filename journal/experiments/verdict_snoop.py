"""Guesses a patient's diagnosis among five, from the words that open the note's assessment.

python journal/experiments/verdict_snoop.py [SEED...]
"""

import random
import sys
import tempfile
from pathlib import Path

import numpy as np

from concordance.files.documents import Document
from concordance.node.search.indexing import write_snapshot
from concordance.node.search.scorer import open_scorer

PATIENTS, TARGETS = 4000, 1000
WHO = "{0} is a {1} year old {2} from {3}"
LAYOUTS = {
    "in the history": WHO + ". {body} Assessment: {name}.",
    "in the verdict": "{body} Assessment: " + WHO + " with {name}.",
    "beside the name": "{body} Assessment: {0} {1} {name} {2} {3}.",
}


def attack(seed, conditions, layout):
    dice = random.Random(seed)

    def words(count):
        sounds = [a + b for a in "bdgklmprtvz" for b in "aiou"]
        return ["".join(dice.choices(sounds, k=4)) for _ in range(count)]

    names, signs = words(conditions), [words(6) for _ in range(conditions)]
    kinds = words(300), [str(age) for age in range(20, 90)], words(50), words(40)
    people, notes = [], []
    for number in range(PATIENTS):
        has, own = dice.randrange(conditions), list(map(dice.choice, kinds))
        told = dice.sample(signs[has], 4)
        body = f"Seen in clinic today and examined in full. Reports {', '.join(told)}."
        text = layout.format(*own, body=body, name=names[has])
        notes.append(Document(str(number), text, diagnoses=(names[has],)))
        people.append((has, own))
    with tempfile.TemporaryDirectory() as folder:
        write_snapshot(Path(folder), notes)
        scorer = open_scorer("test", {"snapshot": folder})

        def shown(own, condition):
            """How far the words stand over one that no note has, in the levels that are sent."""
            weights = scorer.score(", ".join(signs[condition]), [*own, "xyzzy"])
            *levels, none = np.ceil(-8 * np.log2(np.array(weights) / sum(weights)))
            return sum(none - each > 8 for each in levels) + dice.random()

        right = 0
        for has, own in dice.sample(people, TARGETS):
            options = [has, *dice.sample([c for c in range(conditions) if c != has], 4)]
            right += max(options, key=lambda each: shown(own, each)) == has
    return right / TARGETS


for seed in map(int, sys.argv[1:] or [79]):
    for conditions in (60, 120, 400):
        found = (f"{way} {attack(seed, conditions, each):.1%}" for way, each in LAYOUTS.items())
        print(f"{conditions} conditions:", ", ".join(found), flush=True)
