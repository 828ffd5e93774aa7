"""What a reserve in the miss rate would cost, as one for scorers that may change unseen.

python reserve.py SCORES
"""

import random
import sys
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from concordance.epoch.record import Calibration
from concordance.epoch.rule import EpochRule, rank_in
from concordance.lab.first_epoch import first_epoch
from concordance.measure.score_files import load_scores
from concordance.merge.levels import reply_of
from concordance.merge.limits import default_budget, slack_of

scores = load_scores(Path(sys.argv[1]))
catalogue, budget = scores.catalogue, default_budget(len(scores.nodes))
seats = random.Random(0).sample(range(len(scores.nodes)), budget + slack_of(budget))
everything = reply_of((at, 0) for at in range(len(catalogue)))
lies = dict.fromkeys(seats[:budget], everything) | dict.fromkeys(seats[budget:])

print("cases | miss rate | rank | size | attacked")
for count in 10_000, 2_000:
    cases = scores.parts["calibration"][:count]
    cutoff = tuple(e.trimmed() if at % (count // 1000) else e for at, e in enumerate(cases))
    first = first_epoch(calibration := Calibration(cutoff, catalogue=catalogue), budget)
    for alpha in 0.05, 0.04:
        record = replace(first, alpha=alpha)
        rule = EpochRule(record := replace(record, rank=rank_in(record, count)), calibration, 1)
        sizes = [
            [len(rule.decide(replies, len(catalogue))) for replies in (calm, attacked)]
            for calm in (each.replies for each in scores.parts["heldout"])
            for attacked in [[lies.get(seat, reply) for seat, reply in enumerate(calm)]]
        ]
        print(count, alpha, record.rank, *np.mean(sizes, axis=0).round(1), sep=" | ", flush=True)
