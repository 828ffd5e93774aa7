"""What a hub's wait costs in time and in size, on a simulated clock and network.

    python benchmarks/wait.py SCORES [NODES]

SCORES is a folder that `concordance node score` recorded, as in ramps.py. The batches, timers and
rule are the real ones. Each line sets them against a hub that waits for every node until the
deadline. With NODES, the hospitals are repeated to make so many, and only the networks with regions
run. The waits leave out the gap between sends.

    stalls   1 to 3 nodes are paused at every moment, as in stalls.py. With regions, 5% are.
    far      ten nodes each are 5, 20, 45 and 80 ms away, and 0.5% of packets are lost each way.
             A loss holds up its link for 1.25 round trips after the next packet, and one in ten
             for 200 ms more.
    regions  as `far`, with thirds that are 10, 35 and 65 ms away
    busy     a send takes 50 µs for each node, and the nodes share 15 machines. Two are crowded,
             and stand still for two thirds of the time, in stops of typically 25 ms.
    lag      the nodes run plug-ins, which report their load. At any time a fiftieth of them are
             falling behind by up to 400 ms, and catching up, over two seconds.
    starved  the nodes of one machine in 15 always take 0.2 to 1 s
    late     a tenth of the nodes always take 85% of the deadline
    flood    a fifth of the nodes vote for all that they can name
    drag     they also reply at any time up to the deadline's quarter
"""

import heapq
import math
import random
import sys
from dataclasses import replace
from itertools import product
from pathlib import Path

import numpy as np
from ramps import tables_in
from stalls import LANES, STALL_S

from concordance.hub.epochs.prepared import PreparedEpoch
from concordance.hub.nodes.batch import AtWork, Batch, Moment, Responded
from concordance.hub.nodes.outcome import NodeState
from concordance.hub.nodes.reply_timers import ReplyTimers
from concordance.lab.liars.band import Band
from concordance.lab.simulation import SimulatedConsortium
from concordance.merge.limits import default_budget
from concordance.wire.messages import Replies

QUESTIONS, GAP_S, LOSS = 3_000, 0.015, 0.005
WARM_UP = 600  # questions that are left out, while the timers learn
ROUND_TRIPS_S = {"far": (0.005, 0.02, 0.045, 0.08), "regions": (0.01, 0.035, 0.065)}
MACHINES, CROWDED = 15, 2
LAG_QUESTIONS = 133
LAG_STARTS = range(0, QUESTIONS, LAG_QUESTIONS)
NETWORKS = (
    "stalls",
    "stalls lag",
    "busy stalls",
    "far",
    "far stalls",
    "far stalls flood",
    "late stalls",
)
NATIONAL = "regions stalls", "regions stalls lag", "regions stalls busy lag"
NATIONAL += ("regions stalls lag starved",)
NATIONAL += "regions stalls flood", "regions stalls busy lag flood", "regions stalls flood drag"


def hold(came_s, from_s, until_s):
    came_s[(from_s <= came_s) & (came_s < until_s)] = until_s


def arrivals_s(network, nodes, seed):
    """When each node's reply to each question comes."""
    dice, sent_s = np.random.default_rng(seed), np.arange(QUESTIONS)[:, None] * GAP_S
    came_s, kinds = (
        sent_s + dice.lognormal(math.log(0.002), 0.3, (QUESTIONS, nodes)),
        network.split(),
    )
    lanes = (nodes // 10 if "regions" in kinds else LANES) * ("stalls" in kinds)
    for lane in range(lanes):
        draw, until_s = random.Random(seed * lanes + lane), 0.0
        while (from_s := until_s) < QUESTIONS * GAP_S:
            until_s += math.exp(draw.uniform(*map(math.log, STALL_S)))
            if not lane or draw.random() < 0.5:
                hold(came_s[:, draw.randrange(lane, nodes, lanes)], from_s, until_s)
    for machine in range(MACHINES * ("busy" in kinds)):
        own_s, until_s = came_s[:, machine::MACHINES], 0.0
        own_s += dice.uniform(0, 0.00005 * nodes, own_s.shape)
        running_s, still_s = (0.02, 0.025) if machine < CROWDED else (0.2, 0.005)
        while (from_s := until_s + dice.exponential(running_s)) < QUESTIONS * GAP_S:
            hold(own_s, from_s, until_s := from_s + dice.lognormal(math.log(still_s), 1))
    if away_s := ROUND_TRIPS_S.get(kinds[0]):
        trips_s, lot = np.resize(away_s, nodes), dice.random(came_s.shape) / (2 * LOSS)
        came_s += trips_s + (lot < 1) * (GAP_S + 1.25 * trips_s) + (lot < 0.1) * 0.2
    for lane, start in product(range(math.ceil(nodes / 50) * ("lag" in kinds)), LAG_STARTS):
        own_s = came_s[start + 20 * lane :, dice.integers(nodes)][:LAG_QUESTIONS]
        own_s += np.bartlett(LAG_QUESTIONS)[: len(own_s)] * dice.uniform(0.05, 0.4)
    if "starved" in kinds:
        came_s[:, ::MACHINES] += 0.6 + 0.4 * np.sin(sent_s)
    if "late" in kinds:
        came_s[:, : nodes // 10] += 0.34
    if "drag" in kinds:
        came_s[:, 4::5] = sent_s + dice.uniform(0, 0.1, came_s[:, 4::5].shape)
    return np.maximum.accumulate(came_s)


def settled(panel, asked, came_s, are_plug_ins):
    """Each question's outcome, by its number."""
    timers, batches, wakes_s = ReplyTimers(), {}, {}
    events = [(number * GAP_S, number, -2) for number in range(QUESTIONS)]
    events += [(float(at_s), *place) for place, at_s in np.ndenumerate(came_s)]
    heapq.heapify(events)
    while events:
        now_s, number, seat = heapq.heappop(events)
        replies, choices = asked[number]
        if seat == -2:
            batch = Batch(panel, {number: choices}, [NodeState.PENDING] * len(replies), timers)
            batches[number] = batch
            batch.handle(Moment.DUE, now_s)
            event = Moment.SENT
        elif batches[number].is_over or (seat == -1 and now_s != wakes_s[number]):
            continue
        elif seat == -1:
            event = Moment.WOKE
        else:
            if are_plug_ins:
                batches[number].handle(AtWork(panel.names[seat], None), now_s)
            event = Responded(panel.names[seat], Replies(number, True, [replies[seat]]))
        step = batches[number].handle(event, now_s)
        yield from step.settled
        if step.wake_at_s:
            wakes_s[number] = step.wake_at_s
            heapq.heappush(events, (step.wake_at_s, number, -1))


def line(panel, rule, asked, network, seed=1):
    came_s, asked = arrivals_s(network, len(panel.names), seed), asked["flood" in network]
    numbered = settled(panel, asked, came_s, "lag" in network)
    outcomes = [each for number, each in numbered if number >= WARM_UP]
    waits_ms = 1000 * (came_s - np.arange(QUESTIONS)[:, None] * GAP_S)[WARM_UP:]
    patient = [
        len(rule.decide([e if ok else None for e, ok in zip(sent, row, strict=True)], choices))
        for (sent, choices), row in zip(asked[WARM_UP:], waits_ms <= panel.deadline_ms, strict=True)
    ]
    size = np.mean([len(rule.decide(each.counted, each.candidates)) for each in outcomes])
    p50, p99 = np.percentile([each.answer_ms for each in outcomes], [50, 99])
    missing = np.mean([each.counted.count(None) for each in outcomes])
    return (
        f"p50 {p50:.0f} p99 {p99:.0f} ms, {missing:.1f} missing, size {size:.2f}, "
        f"which is {size / np.mean(patient) - 1:+.1%} on waiting for all"
    )


def prepared(folder, nodes=None):
    """An epoch, and the replies to each question: the honest ones, and those with a flood."""
    labelled, heldout = tables_in(folder)
    heldout = heldout.take(np.arange(len(heldout))[:1_500])
    if nodes:
        seats, labelled = (
            np.arange(nodes) % labelled.nodes,
            labelled.take(range(len(labelled))[:3_000]),
        )
        labelled, heldout = (replace(e, levels=e.levels[:, seats]) for e in (labelled, heldout))
    hubs = SimulatedConsortium(labelled, default_budget(labelled.nodes))
    band = Band("flood", range(4, labelled.nodes, 5), labelled)
    band.see(hubs.first, hubs.calibration)
    choices = [hubs.calibration.choices(each.asked) for each in heldout.as_records()]
    both = [
        [(heldout.replies_to(at, levels[at]), each) for at, each in enumerate(choices)]
        for levels in (heldout.levels, band.reply(heldout, 0, 0).levels)
    ]
    return hubs, [(each * QUESTIONS)[:QUESTIONS] for each in both]


def main():
    hubs, asked = prepared(Path(sys.argv[1]), *map(int, sys.argv[2:]))
    rule = hubs.rule(frozenset())
    print(f"bound {rule.size_bound}")
    for network in NATIONAL if sys.argv[2:] else NETWORKS:
        panel = PreparedEpoch(hubs.first, hubs.calibration, rule).panel
        panel.epoch = 1
        print(f"{network}:", line(panel, rule, asked, network), flush=True)


if __name__ == "__main__":
    main()
