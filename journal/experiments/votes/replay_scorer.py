"""A plug-in that replays recorded scores, so that a live cluster can have the fitted prototype's.

    python replay_scorer.py SCORES.npz FOLDER    # writes the catalogue and the questions

A node finds the arrays through REPLAYED_SCORES. A question is "case NUMBER LIE", and the eight
liars do as it says. `zero` gives the answer nothing. `flood` votes for the 50 wrong conditions that
are nearest to being kept. In `stall`, five of them fail and the other three flood.
"""

import json
import os
import sys
from pathlib import Path

import numpy as np

LIARS = list(range(1, 37, 5))
VOTE = 20  # of 1,024, which 50 conditions can each have


class Replay:
    inline, fingerprint = True, "replay"

    def __init__(self, name, options):
        self.node, self.arrays = int(name[-2:]), dict(np.load(os.environ["REPLAYED_SCORES"]))

    def score(self, question, candidates):
        raise NotImplementedError("it needs a catalogue")

    def for_catalogue(self, conditions):
        return self

    def best(self, question, count):
        _, number, lie = question.split()
        places, support, answer = (
            self.arrays[name][int(number)] for name in ("places", "support", "answers")
        )
        own = {p: s for p, s in zip(places[self.node], support[self.node], strict=True) if s}
        if self.node in LIARS and lie == "zero":
            own.pop(answer, None)
        elif self.node in LIARS[:5] and lie == "stall":
            raise RuntimeError("unfinished")
        elif self.node in LIARS and lie != "honest":
            named, given = (np.delete(each, LIARS, axis=0).ravel() for each in (places, support))
            votes = np.bincount(named, given.clip(max=12), self.arrays["size"])
            votes[answer] = -1
            own = dict.fromkeys(np.argsort(-votes)[:count], VOTE)
        return list(map(int, own)), list(map(float, own.values()))


if __name__ == "__main__":
    arrays, folder = np.load(sys.argv[1]), Path(sys.argv[2])
    names = [f"condition {place:04}" for place in range(arrays["size"])]
    (folder / "catalogue.jsonl").write_text("".join(json.dumps({"text": n}) + "\n" for n in names))
    for lie in ("honest", "zero", "flood", "stall"):
        rows = [
            json.dumps({"question": f"case {number} {lie}", "answer": names[answer]}) + "\n"
            for number, answer in enumerate(arrays["answers"])
        ]
        (folder / f"calibration-{lie}.jsonl").write_text("".join(rows[: arrays["n"]]))
        (folder / f"heldout-{lie}.jsonl").write_text("".join(rows[arrays["n"] :]))
