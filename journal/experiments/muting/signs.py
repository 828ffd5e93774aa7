"""What each way of finding suspects is worth, in one review of 512 flooded questions.

    python journal/experiments/muting/signs.py SCORES...

Only floods that hold over 1.1 times the size of muting exactly the liars are counted. Runs at the
commit that last changed it.
"""

import sys
from pathlib import Path
from unittest.mock import patch

import numpy as np

from concordance.hub.muting import policy
from concordance.hub.muting.estimate import Estimate
from concordance.lab.liars.band import Band
from concordance.lab.liars.flooding import Flood
from concordance.lab.parallel import in_parallel
from concordance.lab.simulation import SimulatedConsortium, observations
from concordance.measure.score_files import load_scores

FLOODS = [
    flood
    for strength in (0.15, 0.3, 0.6, 0.95)
    for flood in (
        Flood(strength),
        Flood(strength, backs_answer=True, decoys=0.4),
        Flood(strength, squads=8),
        Flood(strength, backs_answer=True, squads=4),
    )
]
SIGNS = {"no shares": [3, 4], "no weaker": [0, 1, 2]}
SUSPICION = Estimate.suspicion


def removals():
    yield "all", patch.object(policy, "_STANDS_OUT", policy._STANDS_OUT)
    yield "no ranked", patch.object(policy, "ranked", lambda *_: [])
    yield "no standouts", patch.object(policy, "_STANDS_OUT", np.inf)
    for name, rows in SIGNS.items():
        yield name, patch.object(Estimate, "suspicion", lambda *a, rows=rows: SUSPICION(*a)[rows])


def trial(scores, way):
    table, dice = load_scores(scores).pooled(), np.random.default_rng(50)
    order, liars = dice.permutation(len(table)), frozenset(dice.permutation(40)[:8].tolist())
    labelled, live = table.take(order[512:][:2500]), table.take(order[:512])
    band = Band(f"flood:{way}", liars, labelled)
    consortium = SimulatedConsortium(band.calibrate(labelled), 8)
    band.see(consortium.first, consortium.calibration)
    paid, rule, found = consortium.mean_size(live, liars), consortium.rule(frozenset()), []
    for flood in FLOODS:
        band.strategy = flood
        replies = band.reply(live)
        batch = [each.decided_by(rule) for each in observations(live, replies, replies.delay + 3)]
        times = np.mean([len(each.served) for each in batch]) / paid
        for name, removal in removals() if times > 1.1 else ():
            with removal:
                fresh = policy.Policy(consortium.first, consortium.basis)
                proposal = fresh.review(consortium.first, batch, 1)
            muted = consortium.muted_in(proposal.draft) if proposal else frozenset()
            found.append((name, times, len(muted & liars), len(muted - liars)))
    return found


if __name__ == "__main__":
    tasks = [(Path(each), way) for each in sys.argv[1:] for way in ("honest", "zero", "cliff")]
    found = [row for rows in in_parallel(trial, tasks) for row in rows]
    for name, _ in removals():
        times, liars, others = np.array([row[1:] for row in found if row[0] == name]).T
        print(
            f"{name}: {len(times)} floods, {(liars == 0).sum()} missed, the worst at "
            f"{times[liars == 0].max(initial=0):.2f}; muted {liars.mean():.2f} liars and "
            f"{others.mean():.2f} others"
        )
