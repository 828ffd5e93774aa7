"""Plug-in scorers for the cluster benchmark."""

import os
import random
import time
import zlib
from pathlib import Path

import msgspec

from concordance.node.search.scorer import open_scorer

STRAGGLE_S = 0.2
HONEST = range(5, 40)
NEIGHBOURS = (2, 1, 1, 1, 0.5, 0.5, 0.5)


class Known(msgspec.Struct):
    question: str
    answer: str


decode = msgspec.json.Decoder(Known).decode


class Free:
    """Costs next to nothing, so that only the hub is measured: it looks the answer up."""

    inline = True
    fingerprint = "free"

    def __init__(self, name, options):
        self._offset = zlib.crc32(name.encode())
        workload = Path(os.environ["BENCHMARK_WORKLOAD"])
        self._answers = {}
        for part in ("calibration", "heldout"):
            with (workload / f"{part}.jsonl").open("rb") as lines:
                self._answers |= {each.question: each.answer for each in map(decode, lines)}

    def score(self, question, candidates):
        weights = [0.0] * len(candidates)
        weights[(self._offset + len(question)) % len(candidates)] = 1.0
        weights[candidates.index(self._answers[question])] += 1 + len(question) % 7
        return weights

    def for_catalogue(self, conditions):
        self._places = {condition.text: place for place, condition in enumerate(conditions)}
        return self

    def best(self, question, count):
        """The answer, and a few of its neighbours in the catalogue."""
        first, step = self._places[self._answers[question]], 1 + self._offset % 5
        places = [(first + step * turn) % len(self._places) for turn in range(len(NEIGHBOURS) + 1)]
        return places, [8 + len(question) % 7, *NEIGHBOURS]


class Straggling:
    """The built-in scorer, but on three questions in four, 1 to 3 honest nodes are late."""

    def __init__(self, name, options):
        self._scorer = open_scorer(name, options)
        self._number = int(name.rpartition("-")[2])
        self.fingerprint = self._scorer.fingerprint

    def score(self, question, candidates):
        draw = random.Random(zlib.crc32(question.encode()))
        if self._number in draw.sample(HONEST, draw.randrange(4)):
            time.sleep(STRAGGLE_S)
        return self._scorer.score(question, candidates)
