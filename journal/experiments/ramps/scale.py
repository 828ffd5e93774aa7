"""What a calibration of 250 nodes, 25,000 cases and 5,000 conditions costs a hub's builder.

The levels are made up, so only the times and bytes mean anything.
"""

import resource
import time

import numpy as np

from concordance.epoch.codec import decode_calibration, encode_calibration
from concordance.epoch.labelled_sample import cases_to_sample
from concordance.epoch.record import Calibration, CalibrationQuestion, ScoredQuestion
from concordance.epoch.rule import EpochRule
from concordance.hub.muting.policy import Basis
from concordance.lab.first_epoch import first_epoch
from concordance.merge.levels import MOST_NAMED, entries, reply_of, reply_to
from concordance.wire.catalogue import Catalogue, Condition

NODES, BUDGET, CASES, CONDITIONS = 250, 50, 25_000, 5_000
dice, sampled = np.random.default_rng(0), cases_to_sample(CASES, NODES)


def case(number):
    merit = dice.normal(0, 4, CONDITIONS)
    answer = int(np.argmax(merit + dice.gumbel(size=CONDITIONS)))
    asked = CalibrationQuestion(str(number), (), answer)
    if number not in sampled:
        logs = merit[answer] + dice.normal(-0.5, 1, NODES) - np.logaddexp.reduce(merit)
        return ScoredQuestion(asked, (), (-11.5 * logs).clip(0, 159).astype("u1").tobytes())
    weights = np.exp(merit + dice.normal(0, 1, (NODES, CONDITIONS)))
    best = np.argpartition(-weights, MOST_NAMED)[:, :MOST_NAMED]
    named = best.tolist(), np.take_along_axis(weights, best, 1).tolist()
    return ScoredQuestion(asked, tuple(map(reply_to, *named)))


def timed(name, work):
    started_s, result = time.process_time(), work()
    peak_mb = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10
    print(f"{name}: {time.process_time() - started_s:.2f} core-s, peak {peak_mb} MB", flush=True)
    return result


catalogue = Catalogue(Condition(f"condition {at}") for at in range(CONDITIONS))
made = Calibration(tuple(map(case, range(CASES))), (), catalogue=catalogue)
stored = timed("encode", lambda: b"".join(encode_calibration(made)))
made = timed(f"decode {len(stored) >> 20} MiB", lambda: decode_calibration(stored))
record = timed("choose", lambda: first_epoch(made, BUDGET))
rule = timed("build", lambda: EpochRule(record, made))
print(timed("size_bound", lambda: rule.size_bound), "with a reach of", rule.reach)
timed("muting's basis", lambda: Basis.of(record, made))
live = [
    [None] * 12 + [reply_of(e for e in entries(r) if e[1] < rule.reach) for r in each.replies[12:]]
    for each in made.sample(CASES)[:100]
]
print(timed("1,000 sets", lambda: np.mean([len(rule.decide(e, CONDITIONS)) for e in live * 10])))
