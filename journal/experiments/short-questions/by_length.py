"""Coverage and sizes by length of question, under each way of treating the short ones.

    python by_length.py SCORES

Each line is one range of lengths, with a table of its own from the cases of `rests on`.
"""

import random
import sys
from pathlib import Path

import numpy as np

from concordance.epoch.record import Calibration
from concordance.epoch.rule import EpochRule
from concordance.epoch.shapes import shape_of
from concordance.lab.first_epoch import first_epoch
from concordance.measure.score_files import load_scores
from concordance.merge.levels import reply_of
from concordance.merge.limits import default_budget, slack_of

RANGES = (0, 20), (20, 24), (24, 32), (32, 40), (40, 999)

scores = load_scores(Path(sys.argv[1]))
catalogue, nodes = scores.catalogue, len(scores.nodes)
budget = default_budget(nodes)
seats = random.Random(0).sample(range(nodes), budget + slack_of(budget))
everything = reply_of((at, 0) for at in range(len(catalogue)))


def within(part, least, under):
    return [e for e in scores.parts[part] if least <= shape_of(e.asked.question).length < under]


def outcome(rule, case):
    hiding, flooding = [*case.replies], [*case.replies]
    for seat in seats[:budget]:
        hiding[seat], flooding[seat] = b"", everything
    for seat in seats[budget:]:
        flooding[seat] = None
    sets = [dict(rule.decide(e, len(catalogue))) for e in (case.replies, hiding, flooding)]
    return *(case.asked.answer in e for e in sets[:2]), len(sets[0]), len(sets[2])


print("rests on | cases | asked | questions | covered, hidden | size | attacked")
for rests_on in (0, 999), (24, 999), (0, 24), (20, 999), (0, 20), (20, 24), (24, 32), (32, 999):
    cases = within("calibration", *rests_on)
    step = max(len(cases) // 1000, 1)
    cutoff = tuple(e.trimmed() if at % step else e for at, e in enumerate(cases))
    calibration = Calibration(cutoff, catalogue=catalogue)
    rule = EpochRule(first_epoch(calibration, budget), calibration, 1)
    for asked in RANGES:
        if rests_on[0] <= asked[0] < rests_on[1]:
            rows = [outcome(rule, each) for each in within("heldout", *asked)]
            cells = "{:.1%}, {:.1%} | {:.1f} | {:.1f}".format(*np.mean(rows, axis=0))
            print(rests_on, len(cases), asked, len(rows), cells, sep=" | ", flush=True)
