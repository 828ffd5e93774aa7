"""What a hub's wait costs in time and in size, on a simulated clock and network.

    python benchmarks/wait.py SCORES [NODES]

SCORES is a folder that `concordance node score` recorded, as in ramps.py. The batches, timers and
rule are the real ones, at 100 questions a second. Each line sets them against a hub that waits for
every node until the deadline. With NODES, the hospitals are repeated to make so many, and only
the last two run. The waits leave out the gap between sends.

    stalls   1 to 3 nodes are paused at every moment, as in stalls.py
    far      ten nodes each are 5, 20, 45 and 80 ms away, and 0.5% of packets are lost each way.
             A loss holds up its link for 1.25 round trips after the next packet.
    late     a tenth of the nodes always take 85% of the deadline
    regions  as `far`, with thirds that are 10, 35 and 65 ms away. A twentieth are paused.
    busy     as `regions`, and each reply waits up to 20 ms for a busy hub or node
"""

import heapq
import math
import random
import sys
from dataclasses import replace
from pathlib import Path

import numpy as np
from ramps import tables_in
from stalls import LANES, STALL_S

from concordance.hub.epochs.prepared import PreparedEpoch
from concordance.hub.nodes.batch import Batch, Moment, Responded
from concordance.hub.nodes.outcome import NodeState
from concordance.hub.nodes.reply_timers import ReplyTimers
from concordance.lab.simulation import SimulatedConsortium
from concordance.merge.limits import default_budget
from concordance.wire.messages import Replies

QUESTIONS, GAP_S, LOSS = 4_000, 0.01, 0.005
WARM_UP = 1_000  # questions whose waits are left out, while the timers learn
ROUND_TRIPS_S = {"far": (0.005, 0.02, 0.045, 0.08), "regions": (0.01, 0.035, 0.065)}
ROUND_TRIPS_S["busy"] = ROUND_TRIPS_S["regions"]
NATIONAL = "regions", "busy"
NETWORKS = "stalls", "far", "far stalls", "late", "late stalls"


def arrivals_s(network, nodes):
    """When each node's reply to each question comes."""
    dice, sent_s = np.random.default_rng(0), np.arange(QUESTIONS)[:, None] * GAP_S
    came_s = sent_s + dice.lognormal(math.log(0.002), 0.3, (QUESTIONS, nodes))
    lanes = nodes // 10 if network in NATIONAL else LANES * ("stalls" in network)
    for lane in range(lanes):
        draw, until_s = random.Random(lane), 0.0
        while (from_s := until_s) < QUESTIONS * GAP_S:
            until_s += math.exp(draw.uniform(*map(math.log, STALL_S)))
            if not lane or draw.random() < 0.5:
                own_s = came_s[:, draw.randrange(lane, nodes, lanes)]
                own_s[(from_s <= own_s) & (own_s < until_s)] = until_s
    if away_s := ROUND_TRIPS_S.get(network.split()[0]):
        trips_s, is_lost = np.resize(away_s, nodes), dice.random(came_s.shape) < 2 * LOSS
        came_s += trips_s + is_lost * (GAP_S + 1.25 * trips_s)
    if network == "busy":
        came_s += dice.uniform(0, 0.02, came_s.shape)
    if "late" in network:
        came_s[:, : nodes // 10] += 0.34
    return np.maximum.accumulate(came_s)


def settled(panel, asked, came_s):
    timers, batches, wakes_s = ReplyTimers(), {}, {}
    events = [(number * GAP_S, number, -2) for number in range(QUESTIONS)]
    events += [(float(at_s), *place) for place, at_s in np.ndenumerate(came_s)]
    heapq.heapify(events)
    while events:
        now_s, number, seat = heapq.heappop(events)
        replies, choices = asked[number]
        if seat == -2:
            batch = Batch(panel, {1: choices}, [NodeState.PENDING] * len(replies), timers)
            batches[number] = batch
            batch.handle(Moment.DUE, now_s)
            event = Moment.SENT
        elif batches[number].is_over or (seat == -1 and now_s != wakes_s[number]):
            continue
        elif seat == -1:
            event = Moment.WOKE
        else:
            event = Responded(panel.names[seat], Replies(1, True, [replies[seat]]))
        step = batches[number].handle(event, now_s)
        yield from (outcome for _, outcome in step.settled)
        if step.wake_at_s:
            wakes_s[number] = step.wake_at_s
            heapq.heappush(events, (step.wake_at_s, number, -1))


def main():
    labelled, heldout = tables = tables_in(Path(sys.argv[1]))
    if sys.argv[2:]:
        seats = np.arange(int(sys.argv[2])) % labelled.nodes
        labelled, heldout = (replace(each, levels=each.levels[:, seats]) for each in tables)
    hubs = SimulatedConsortium(labelled, default_budget(labelled.nodes))
    rule = hubs.rule(frozenset())
    records = heldout.take(np.arange(QUESTIONS) % len(heldout)).as_records()
    asked = [(each.replies, hubs.calibration.choices(each.asked)) for each in records]
    calm = np.mean([len(rule.decide(*each)) for each in asked])
    print(f"calm size {calm:.1f}, bound {rule.size_bound}")
    for network in NATIONAL if sys.argv[2:] else NETWORKS:
        panel = PreparedEpoch(hubs.first, hubs.calibration, rule).panel
        panel.epoch, came_s = 1, arrivals_s(network, labelled.nodes)
        waits_ms = 1000 * (came_s - np.arange(QUESTIONS)[:, None] * GAP_S)
        patient = [
            len(rule.decide([e if ok else None for e, ok in zip(sent, row, strict=True)], choices))
            for (sent, choices), row in zip(asked, waits_ms <= panel.deadline_ms, strict=True)
        ]
        outcomes = list(settled(panel, asked, came_s))
        size = np.mean([len(rule.decide(each.counted, each.candidates)) for each in outcomes])
        p50, p99 = np.percentile([each.answer_ms for each in outcomes[WARM_UP:]], [50, 99])
        patient_ms = np.median(waits_ms.max(axis=1).clip(0, panel.deadline_ms))
        print(
            f"{network}: p50 {p50:.0f} p99 {p99:.0f} ms, size {size:.1f}, which is "
            f"{size / np.mean(patient) - 1:+.1%} on waiting for all (p50 {patient_ms:.0f} ms)"
        )


if __name__ == "__main__":
    main()
