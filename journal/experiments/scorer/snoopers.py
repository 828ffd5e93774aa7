"""Runs benchmarks/snooping.py with one change: `snoopers.py CHANGE 4000`.

unrounded   the snooper is given the weights themselves, which bounds any trick against rounding
thinned     each snapshot leaves out its own random 15% of patients
"""

import random
import sys
from pathlib import Path

import numpy as np

sys.path.append(str(Path(__file__).parents[3] / "benchmarks"))
import snooping

whole = snooping.Hospital.__init__


def unrounded(self, question, candidates):
    weights = np.array(self._score(question, candidates))
    return 1e12 * weights / weights.sum()


def thinned(self, corpus, floor):
    dice = random.Random(hash(tuple(note.text for note in corpus)))
    kept = {note.patient: dice.random() > 0.15 for note in corpus}
    whole(self, [note for note in corpus if kept[note.patient]], floor)


if __name__ == "__main__":
    method, change = {"unrounded": ("support", unrounded), "thinned": ("__init__", thinned)}[
        sys.argv.pop(1)
    ]
    setattr(snooping.Hospital, method, change)
    snooping.main()
