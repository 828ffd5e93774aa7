"""Mixed liars and stalls, beside a hospital too small to fit a model. See what-muting-earns.md.

    concordance synth WORKLOAD --documents 3000 --heldout 5000 --seed 9801
    python journal/experiments/muting/small_hospitals.py WORKLOAD [CAP]

It starts from an epoch whose places are full, with five liars and three honest nodes muted for
stalling, and then from one with nobody muted. It exits 1 if an honest node is muted for swelling.
"""

import sys
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from concordance.files.catalogue import read_catalogue
from concordance.hub.muting.policy import Policy
from concordance.hub.muting.terms import Mutes
from concordance.lab.liars.band import Band, Replies
from concordance.lab.scoring import score_workload
from concordance.lab.simulation import SimulatedConsortium, observations
from concordance.wire.catalogue import Catalogue

LIES = {"swamp": [0, 1, 2], "split:zero": [3, 4, 5], "garbage": [6], "stall": [7]}


def wronged_from(muted, hubs, bands, heldout):
    mutes = Mutes().muting([hubs.names[node] for node in muted], "stalling", "", 0)
    record = replace(mutes.applied_to(hubs.first, hubs.basis.questions), number=2)
    policy, shown, dice, wronged = Policy(record, hubs.basis), None, np.random.default_rng(1), set()
    for second in range(30):
        rule = hubs.rule(hubs.muted_in(record))
        for band in bands if shown != record.number else ():
            band.see(record, hubs.calibration)
        shown = record.number
        sent = asked = heldout.take(dice.integers(len(heldout), size=100))
        waits_ms = dice.lognormal(1, 0.5, (100, 40))
        for band in bands:
            replies = band.reply(asked, second)
            sent = sent.with_rows(band.liars, replies.levels[:, band.liars])
            waits_ms += replies.delay * 400
        for part in np.split(waits_ms, 4):  # 1 to 3 honest nodes are stalled
            part[:, dice.choice(np.arange(8, 40), dice.integers(1, 4), replace=False)] = np.nan
        batch = [e.decided_by(rule) for e in observations(asked, Replies.honest(sent), waits_ms)]
        proposal = policy.review(record, batch, second)
        if proposal and hubs.is_borne_out(proposal, record, policy, second):
            record = replace(proposal.draft, number=record.number + 1)
            print(f"{second} s, epoch {record.number}: {proposal.reason}")
            wronged |= {m.name for m in record.muted if m.cause == "swelling"} - {*hubs.names[:8]}
    size = np.mean([len(each.served) for each in batch])
    print(f"Honest and muted for swelling: {sorted(wronged)}. Sets now hold {size:.1f}.")
    return wronged


if __name__ == "__main__":
    workload = Path(sys.argv[1])
    catalogue = Catalogue(read_catalogue(workload / "catalogue.jsonl"))
    scores = score_workload(workload, catalogue=catalogue, min_patients=5)
    labelled = scores.calibration.take(range(1200))
    bands = [Band(lie, nodes, labelled) for lie, nodes in LIES.items()]
    for band in bands:
        labelled = band.calibrate(labelled)
    hubs = SimulatedConsortium(labelled, 8, float(sys.argv[2]) if sys.argv[2:] else 0.02)
    starts = (0, 1, 3, 6, 7, 10, 11, 12), ()
    sys.exit(sum(len(wronged_from(muted, hubs, bands, scores.heldout)) for muted in starts) > 0)
