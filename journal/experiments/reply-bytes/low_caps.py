"""Bytes, sizes and order under each low cap, whole and short, by the real rule.

    python low_caps.py KEPT [MOST]

KEPT is from benchmarks/harvest.py. Its nodes are repeated up to 80, and its last 1,000 cases are
held out. With MOST, a reply keeps at most so many of its best names, at calibration too.
"""

import random
import sys
from pathlib import Path

import msgspec
import numpy as np
from msgspec.structs import replace

from concordance.epoch.labelled_sample import cases_to_sample
from concordance.epoch.record import Calibration, CalibrationQuestion, ScoredQuestion
from concordance.epoch.rule import EpochRule, rank_in
from concordance.files.catalogue import read_catalogue
from concordance.lab.first_epoch import first_epoch
from concordance.merge.levels import FULL_REACH
from concordance.merge.ramps import capped, short_capped
from concordance.wire.catalogue import Catalogue

NODES, BUDGET, STALLED = 80, 16, 6
kept, most = Path(sys.argv[1]), int([*sys.argv, 256][2])
catalogue = Catalogue(read_catalogue(kept / "catalogue.jsonl"))
answers = msgspec.msgpack.decode((kept / "cases").read_bytes())[1]
rows = [msgspec.msgpack.decode(each.read_bytes()) for each in sorted(kept.glob("*.replies"))]
rows, count = (rows * NODES)[:NODES], min(len(answers) - 1000, 5000)


def cut(reply, reach):
    named = np.frombuffer(reply, [("place", "<u2"), ("level", "u1")])
    if len(named) > most:
        reach = min(reach, np.partition(named["level"], most)[most])
    return named[named["level"] < reach].tobytes()


def case(at):
    replies = tuple(cut(row[at], FULL_REACH) for row in rows)
    scored = ScoredQuestion(CalibrationQuestion(f"case {at}", (), answers[at]), replies)
    return scored if at in cases_to_sample(count, NODES) else scored.trimmed()


def figures(rule, at, liars, dice):
    replies = [cut(row[at], rule.reach) for row in rows]
    stalled = dice.sample([seat for seat in range(NODES) if seat not in liars], STALLED)
    sets = []
    for gone in (), stalled, stalled + liars:
        heard = [None if seat in gone else each for seat, each in enumerate(replies)]
        sets.append([e for e, _ in rule.decision(heard, len(catalogue), past_budget=True).kept])
    first = 1 / (sets[0].index(answers[at]) + 1) if answers[at] in sets[0] else 0
    return sum(map(len, replies)) / NODES, *map(len, sets), first


calibration = Calibration(tuple(map(case, range(count))), catalogue=catalogue)
record = replace(first_epoch(calibration, BUDGET, 1.0), risk_parts=26)
record = replace(record, rank=rank_in(record, count))
print("cap, reach, bytes, calm, stalled, attacked, mean reciprocal rank")
for cap in 128, 256, 512:
    for ramp in capped(1 / cap), short_capped(1 / cap):
        rule, dice = EpochRule(replace(record, slope=ramp), calibration), random.Random(1)
        liars = dice.sample(range(NODES), BUDGET)
        found = [figures(rule, at, liars, dice) for at in range(count, count + 1000)]
        print(f"1/{cap}", rule.reach, *np.mean(found, axis=0).round(3), flush=True)
