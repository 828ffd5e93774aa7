"""A hub's processor time for an answer with thousands of entries, from the rule to the JSON.

python -m journal.experiments.hub-cores.large_answers
"""

import time

import msgspec
import numpy as np

from concordance.epoch.record import Calibration
from concordance.epoch.rule import EpochRule, Responses
from concordance.hub.answering.candidates import Choices, describe_kept, describe_not_excluded
from concordance.hub.epochs.prepared import PreparedEpoch
from concordance.wire.catalogue import Catalogue, Condition
from tests.hub.made_up_epochs import open_question, record_for

dice = np.random.default_rng(0)
catalogue = Catalogue(
    Condition(f"condition {at:05}", f"C{at}", stratum="rare" if at >= 15_000 else None)
    for at in range(20_000)
)
cases = tuple(open_question(dice, int(dice.integers(60)), knowers=4) for _ in range(500))
calibration = Calibration(cases, (), catalogue=catalogue)
record = record_for(calibration, spare=1)
epoch = PreparedEpoch(record, calibration, EpochRule(record, calibration))


def answer(responses):
    decision = epoch.rule.decision(responses, len(catalogue))
    others = epoch.rule.not_excluded(responses, decision.kept)
    kept = describe_kept(epoch, Choices([]), decision)
    body = msgspec.json.encode([kept, describe_not_excluded(epoch, Choices([]), others)])
    return f"{len(kept):,} kept, {len(others):,} not excluded, {len(body) / 1000:,.0f} kB"


replies = list(cases[0].replies)
for responses in (Responses(replies), Responses([None, None, *replies[2:]], [0, 1])):
    times_s = []
    for _ in range(30):
        started_s = time.process_time()
        found = answer(responses)
        times_s.append(time.process_time() - started_s)
    print(f"{found}: {1000 * min(times_s):.2f} ms at best")
