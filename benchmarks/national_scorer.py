"""A scorer for `national.py` that costs next to nothing, so that one machine holds 250 nodes.

A question ends with the place of its likeliest condition, and the next ones are ever less likely.
Each node blurs those chances in its own way, and fills its reply with a tail of its own.

A node whose environment names a file of questions in HIDES is a liar: it leaves their answers out.
The lab's `hide` does the same, but also downloads each epoch and polls hubs, with the admin token.
"""

import json
import os
import random
import zlib
from array import array
from copy import copy
from pathlib import Path

HIDES = "NATIONAL_HIDES"
LIKELY = 96
_BLURS = 251


def chance(position):
    return (position + 2) ** -2


class Cheap:
    inline = True

    def __init__(self, name, options):
        self.fingerprint, dice = name, random.Random(name)
        blur = dice.uniform(0.7, 1.5)
        noise = [1e7 * dice.lognormvariate(0, blur) for _ in range(_BLURS + 256)]
        self._weights = [  # whole numbers, which are quick to add exactly
            array("d", [chance(at) * noise[first + at] // 1 for at in range(256)])
            for first in range(_BLURS)
        ]
        lines = Path(os.environ[HIDES]).read_text().splitlines() if HIDES in os.environ else ()
        self._hidden = {e["question"]: int(e["answer"].split()[-1]) for e in map(json.loads, lines)}

    def score(self, question, candidates):
        return [1.0] * len(candidates)

    def for_catalogue(self, conditions):
        own = copy(self)  # since each service has its catalogue
        own._places = array("H", range(len(conditions))) * 2
        return own

    def best(self, question, count):
        drawn = zlib.crc32((question + self.fingerprint).encode())
        last = question.rpartition(" ")[2]
        # A hub's rehearsal ends with any number.
        first = int(last) % (len(self._places) // 2) if last.isdigit() else 0
        tail = first + LIKELY + drawn % (len(self._places) // 5)
        places = self._places[first : first + LIKELY] + self._places[tail : tail + count]
        places, weights = places[:count], self._weights[drawn % _BLURS][:count]
        if question in self._hidden:
            at = (self._hidden[question] - first) % (len(self._places) // 2)
            del places[at : at + 1], weights[at : at + 1]
        return places, weights
