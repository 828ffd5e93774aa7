"""What an open question costs a hub, three ways, and other costs at 20,000 conditions.

Runs at commit 4f3b267: python journal/experiments/open-epochs/costs.py
"""

import random
import struct
import time

import numpy as np

from concordance.epoch.codec import encode_calibration
from concordance.epoch.record import (
    Calibration,
    CalibrationQuestion,
    EpochRecord,
    Member,
    ScoredQuestion,
)
from concordance.epoch.rule import EpochRule
from concordance.hub.answering.candidates import _nearest
from concordance.merge.rank import rank
from concordance.merge.scaling import pack
from concordance.merge.sparse import expand, fits_sparse, gather, pack_sparse
from concordance.wire.catalogue import Catalogue, Condition

NODES, CONDITIONS = 40, 20_000
dice = np.random.default_rng(0)


def word():
    return "".join(random.choices("abcdefghilmnoprstu", k=random.randint(4, 11)))


def question(answer, plausible=300):
    """Each node names 50 of the conditions that the question suggests."""
    pool = dice.choice(CONDITIONS, plausible, replace=False)
    replies = []
    for _ in range(NODES):
        weights = dict(zip(dice.choice(pool, 49).tolist(), dice.random(49) ** 3, strict=True))
        weights[answer] = dice.uniform(0, 10)
        replies.append(pack_sparse(list(weights), list(weights.values()), 8))
    return ScoredQuestion(CalibrationQuestion(word(), (), answer), tuple(replies))


def in_numpy(replies):
    for reply in replies:
        numbers = struct.unpack(f"<{len(reply) // 2}H", reply)
        places = numbers[::2]
        assert sum(numbers[1::2]) <= 1024 and list(places) == sorted(set(places))
    pairs = np.frombuffer(b"".join(replies), "<u2").reshape(-1, 2)
    places, columns = np.unique(pairs[:, 0], return_inverse=True)
    dense = np.zeros((NODES, len(places)), "<u2")
    dense[np.repeat(np.arange(NODES), [len(r) // 4 for r in replies]), columns] = pairs[:, 1]
    return places.tolist(), [row.tobytes() for row in dense]


def in_c(replies):
    assert all(fits_sparse(reply, CONDITIONS, 50) for reply in replies)
    return gather(replies, [])


def say(name, work, items):
    started = time.process_time()
    for item in items:
        work(item)
    print(f"{name}: {(time.process_time() - started) / len(items) * 1e6:,.0f} µs")


conditions = [
    Condition(
        f"{word()} {word()} {n}", f"C{n}", (word(), f"{word()} {word()}"), None if n % 3 else "rare"
    )
    for n in range(CONDITIONS)
]
say("check a catalogue", Catalogue, [conditions])
catalogue = Catalogue(conditions)
say("nearest names", lambda name: _nearest(catalogue, name), [f"{word()} {word()}"] * 3)
say(
    "nearest names, 100 characters",
    lambda name: _nearest(catalogue, name),
    [" ".join(word() for _ in range(20))[:100]],
)
cases = tuple(question(int(dice.integers(CONDITIONS))) for _ in range(2000))
calibration = Calibration(cases, (), catalogue=catalogue)
record = EpochRecord(
    number=1,
    parent=0,
    members=tuple(Member(str(n), "") for n in range(NODES)),
    budget=8,
    alpha=0.05,
    rank=rank(2000),
    deadline_ms=400,
    power=2,
    strict=False,
    muted=(),
    calibration_digest=b"",
)
rule = EpochRule(record, calibration)
live = [each.replies for each in cases[:300]]
say("check and gather in NumPy", in_numpy, live)
say("check and gather in C", in_c, live)
say("decide on the named columns", lambda each: rule.decide(each, CONDITIONS), live)
say(
    "decide on the whole catalogue",
    lambda each: rule._table.decide([expand(r, CONDITIONS) for r in each], CONDITIONS),
    live,
)
say("not excluded, with floors", lambda each: rule.not_excluded(each, []), live)
print("open calibration, MB:", sum(map(len, encode_calibration(calibration))) / 1e6)
texts = tuple(catalogue.texts[:800])
lists = tuple(
    ScoredQuestion(
        CalibrationQuestion(word(), texts, 0),
        tuple(pack(dice.random(800) ** 60, 8) for _ in range(NODES)),
    )
    for _ in range(1000)
)
for version in (1, 2):
    size = sum(map(len, encode_calibration(Calibration(lists, (), format_version=version))))
    print(f"1,000 lists of 800 in format {version}, MB:", size / 1e6)
