"""What waiting for stalled nodes buys, once 8 liars' zeros have made the size bound useless.

PYTHONPATH=benchmarks python useless_bound.py SCORES CASES FIRST_LIAR
"""

import sys
from dataclasses import replace
from pathlib import Path

import numpy as np
import wait
from ramps import tables_in

from concordance.hub.epochs.prepared import PreparedEpoch
from concordance.lab.simulation import SimulatedConsortium
from concordance.merge.levels import UNNAMED

cases, first = map(int, sys.argv[2:])
labelled, heldout = tables_in(Path(sys.argv[1]))
labelled = labelled.take(np.arange(cases))
levels = labelled.levels.copy()
for at, case in enumerate(labelled.questions):
    levels[at, first : first + 8, case.answer] = UNNAMED
hubs = SimulatedConsortium(replace(labelled, levels=levels), 8)
rule, wait.QUESTIONS = hubs.rule(frozenset()), 2_000
asked = [(each.replies, hubs.calibration.choices(each.asked)) for each in heldout.as_records()]
calm = np.mean([len(rule.decide(*each)) for each in asked])
print(f"calm {calm:.0f}, bound {rule.size_bound}, {rule.table.votes_that_fill} votes fill a set")
for dispensable in 0, 3:
    panel = PreparedEpoch(hubs.first, hubs.calibration, rule).panel
    panel.epoch, panel.dispensable = 1, dispensable
    outcomes = list(wait.settled(panel, asked, wait.arrivals_s("stalls", 40)))
    size = np.mean([len(rule.decide(each.counted, each.candidates)) for each in outcomes])
    p50, p99 = np.percentile([each.answer_ms for each in outcomes[200:]], [50, 99])
    print(f"passing over {dispensable}: p50 {p50:.0f} p99 {p99:.0f} ms, size {size:.0f}")
