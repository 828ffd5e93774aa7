"""Coverage of a follow-up, after a question has put its 8 best-informed nodes out of action.

PYTHONPATH=. python journal/experiments/silence/follow_ups.py WORKLOAD SCRATCH EPISODES TROUBLE...

Each episode asks twice more: the question with a full stop added, and another with the same answer.
"""

import random
import sys
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from statistics import fmean

from concordance.errors import ConcordanceError
from concordance.lab.chaos.rig import Rig
from concordance.lab.chaos.sightings import client_of
from concordance.lab.cluster.layout import Recipe
from concordance.node.config import ScorerConfig
from tests.clusters import eventually, labelled
from tests.faults.scorers import FACTORY, script
from tests.faults.test_slow_nodes import best_informed
from tests.faults.trials import new_epoch

# The script, and how often the question is asked: one after another, and then all at once.
TROUBLES = {
    "none": ({}, 1, 0),
    "hangs": ({"delay_s": 0.35}, 1, 0),
    "down": ({"raises": True, "only": None}, 7, 0),
    "busy": ({"delay_s": 0.045}, 8, 8),
    "blocks": ({"blocks_s": 0.25}, 1, 0),
    "crashes": ({"crashes": True}, 1, 0),
}


def episode(cluster, ask, trouble, first, other, names):
    settings, in_turn, at_once = TROUBLES[trouble]
    settings = {k: v for k, v in ({"only": [first.question]} | settings).items() if v is not None}
    for name in names:
        script(cluster, name, **settings)
    for _ in range(in_turn):
        ask(first)
    with ThreadPoolExecutor(10) as pool:
        for _ in range(at_once):
            pool.submit(ask, first)
        time.sleep(0.02)
        later = [pool.submit(ask, first, "."), pool.submit(ask, other)]
    for name in names:
        script(cluster, name)
    if trouble == "crashes":
        cluster.restart(*names)
    eventually(lambda: (answer := ask(first)) and not answer.missing)
    return [each.result() for each in later]


def measure(cluster, client, episodes, troubles):
    def ask(asked, suffix=""):
        with suppress(ConcordanceError):
            return client.ask(asked.question + suffix, asked.candidates)

    best, by_answer = best_informed(cluster, cluster.nodes, 8), defaultdict(list)
    for each in (questions := labelled(cluster)):
        by_answer[each.answer].append(each)
    for trouble in troubles:
        rows, draw = ([], []), random.Random(0)
        for first in questions[:episodes]:
            other = draw.choice(by_answer[first.answer])
            answers = episode(cluster, ask, trouble, first, other, best[first.question])
            for row, answer in zip(rows, answers, strict=True):
                if answer:
                    absent = len(answer.missing) - len(answer.unfinished)
                    row.append((answer.holds(first.answer), len(answer.answers), absent))
        for kind, row in zip(("reworded", "same topic"), rows, strict=True):
            covered, size, absent = map(fmean, zip(*row, strict=True))
            figures = f"{covered:.1%} covered, size {size:.1f}, {absent:.1f} absent"
            print(f"{trouble}, {kind}: {len(row)} answered, {figures}", flush=True)


if __name__ == "__main__":
    workload, scratch, episodes, *troubles = sys.argv[1:]
    with Rig(
        Path(scratch, "rig"), Recipe(Path(workload), hubs=1, deadline_ms=200, scorer=FACTORY)
    ) as rig:
        rig.cluster.configure("hub-0", automatic_muting=False)
        for name in rig.cluster.nodes:
            rig.cluster.configure(name, scorer=ScorerConfig(FACTORY))  # one call at a time
        rig.cluster.up()
        new_epoch(rig, count=len(labelled(rig.cluster, "calibration")))
        with client_of(rig.cluster, "hub-0") as client:
            measure(rig.cluster, client, int(episodes), troubles)
