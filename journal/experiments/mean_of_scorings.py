"""Would the hubs' own watch catch small falls on a few cases, with the mean of two on record?

    PYTHONPATH=. python journal/experiments/mean_of_scorings.py

It is the node of tests/known_issues/test_unseen_changes.py, with 4 of 300 cases down by two noises.
`count` is a new test: the cases whose five replays average too far under the record. It gets the
limits that catch the most changed nodes while flagging at most 1 of these unchanged nodes in 100.
"""

import numpy as np

from concordance.hub.nodes.noise import NoiseWatch, move_of
from concordance.merge.levels import entries, reply_of
from tests.hub.test_noise import Noisy

NODES, ROUNDS = 100, 5


def mean_of(one, other):
    second = dict(entries(other))
    return reply_of((at, round((e + second.get(at, e)) / 2)) for at, e in entries(one))


def watched(seed, is_mean, fall):
    node = Noisy(0.5, seed=seed)
    watch, falls = NoiseWatch(node.noise, was_scored_twice=True), np.zeros(len(node.cases))
    pairs = [node.replay(each)[:2] for each in node.cases]
    records = [mean_of(*each) if is_mean else each[1] for each in pairs]
    for at, case in [*enumerate(node.cases)] * ROUNDS:
        reply = node.reply(case.asked.question, node.falling(fall * (at % 75 == 0)))
        watch.note(reply, records[at], case, False)
        falls[at] += move_of(reply, records[at], case).fall / node.noise / ROUNDS
    return bool(watch.has_changed or watch.doubted or watch.lean.suspects()), falls


for is_mean in False, True:
    runs = [[watched(seed, is_mean, fall) for seed in range(NODES)] for fall in (0, 2)]
    (alarms, same), (caught, fallen) = (map(np.array, zip(*each, strict=True)) for each in runs)
    counted = max(
        ((fallen > far).sum(axis=1) > np.sort((same > far).sum(axis=1))[-2]).mean()
        for far in np.arange(0.5, 4, 0.05)
    )
    print(
        f"mean {is_mean}: the watch flags {alarms.mean():.0%} unchanged",
        f"and {caught.mean():.0%} changed; the count catches {counted:.0%}",
    )
