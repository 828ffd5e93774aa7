"""Searches for the attack that keeps sets largest under the muting policy.

    python benchmarks/muting_limit.py SCORES... [--questions 2500] [--draws 1] [--seed 0]

SCORES is a folder that `concordance node score` recorded. A fifth of the nodes lie. They try each
way of calibrating with each kind of flood, and bisect its strength. Every try goes on after the
policy reacts, and liars that are muted behave. The best try that drew a reaction, the best that
drew none and a plain flood are then played for ten minutes, with 1 to 3 honest nodes stalled and
8 s to save each epoch. So are *relays*, in which a few liars at a time finish no question.

The *limit* is the mean size with exactly the liars muted, at the rank of a calibration that pays
for no muting. *Paid* is the same at the rank that a hub uses.
"""

import argparse
import itertools
from collections.abc import Callable
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from concordance.epoch.rule import EpochRule
from concordance.lab.liars.band import Band, Replies
from concordance.lab.liars.flooding import Bait, Flood, Frame, Lurk, Some, Turns
from concordance.lab.liars.turn import Strategy
from concordance.lab.parallel import in_parallel
from concordance.lab.simulation import (
    SimulatedConsortium,
    SimulatedTraffic,
    Simulation,
    observations,
)
from concordance.measure.score_files import load_scores
from concordance.measure.support_table import SupportTable

CALIBRATIONS = ("honest", "zero", "cliff")
FLOODS: dict[str, Callable[[float], Strategy]] = {
    "flood": Flood,
    "decoys": lambda strength: Flood(0.95 * strength, backs_answer=True, decoys=0.4),
    "solo": lambda strength: Flood(strength, squads=8),
    "pairs": lambda strength: Flood(0.95 * strength, backs_answer=True, squads=4),
    "some": Some,
    "frame": lambda strength: Frame(leverage=10 * strength),
    "bait": lambda strength: Bait(flood=Flood(strength, squads=8)),
    "turns": lambda strength: Turns(4, 3, Flood(strength)),
}
STEPS, LIVE_QUESTIONS = 3, 1500


class Relay(Band):
    """A few liars at a time finish no question, always or in pulses of 2 s in every 122."""

    at_once, in_pulses = 2, False

    def reply(self, honest: SupportTable, now_s: float = 0.0, hub: int = 0) -> Replies:
        replies = Replies.honest(honest)
        free = [liar for liar in self.liars if liar not in self.target.muted]
        first = self.at_once * int(now_s % 122 // 2) if self.in_pulses else 0
        replies.delay[:, free[first : first + self.at_once]] = np.inf
        return replies


def search(scores: Path, questions: int, seed: int, minutes: float, kinds: list[str]) -> None:
    pooled, dice = load_scores(scores).pooled(), np.random.default_rng(seed)
    order, nodes = dice.permutation(len(pooled)), dice.permutation(pooled.support.shape[1]).tolist()
    questions = min(questions, len(pooled) - 1000)
    labelled, live = pooled.take(order[:questions]), pooled.take(order[questions:][:LIVE_QUESTIONS])
    budget = len(nodes) // 5
    liars, stalled = frozenset(nodes[:budget]), tuple(nodes[-1 - seed % 3 :])

    def size(rule: EpochRule) -> float:
        waits_ms = np.zeros(live.support.shape[:2])
        waits_ms[:, stalled] = np.nan
        seen = observations(live, Replies.honest(live), waits_ms)
        return float(np.mean([len(rule.decision(e.responses, e.choices).kept) for e in seen]))

    honest = SimulatedConsortium(labelled, budget)
    unpaid = replace(honest.muting(liars), rank=honest.first.rank)
    usual, paid = size(honest.rule(frozenset(), True)), size(honest.rule(liars, True))
    limit = size(EpochRule(unpaid, honest.calibration, threads=1))

    def play(consortium: SimulatedConsortium, flood: Strategy, traffic: SimulatedTraffic):
        band = Band("flood", sorted(liars), labelled)
        band.switch_to(Lurk(flood))
        return Simulation(consortium, live, band, traffic, seed).run()

    best, consortia = {}, {}  # by whether the policy reacted, and by way of calibrating
    short = SimulatedTraffic(16, 80, hubs=1, epoch_delay_s=0)
    for way in CALIBRATIONS:
        calibrated = Band(f"flood:{way}", sorted(liars), labelled).calibrate(labelled)
        consortium = honest if way == "honest" else SimulatedConsortium(calibrated, budget)
        consortia[way] = consortium
        for kind in kinds:
            strength, step = 1.0, 0.5
            for _ in range(STEPS + 1):
                timeline = play(consortium, FLOODS[kind](strength), short)
                size_now, reacted = np.mean(timeline.sizes[4:]), bool(timeline.epochs)
                if size_now > best.get(reacted, [0])[0]:
                    best[reacted] = size_now, way, kind, strength, consortium
                if strength == 1 and not reacted:
                    break
                strength, step = strength + (-step if reacted else step), step / 2
    long, results = SimulatedTraffic(60 * minutes, 50, hubs=1, stalled=stalled), []
    for _, way, kind, strength, consortium in [*best.values(), (0, "honest", "flood", 1, honest)]:
        timeline = play(consortium, FLOODS[kind](strength), long)
        attack = f"{kind}:{way} at {strength:.2f}, {len(timeline.epochs)} epochs"
        results.append((np.mean(timeline.sizes), np.mean(timeline.coverages), attack))
    worst, _, attack = max(results)
    relays = []
    # More than this many unfinished nodes would get the question refused.
    for at_once in sorted({2, 4, budget - len(stalled)}):
        for way, in_pulses in itertools.product(("honest", "zero"), (False, True)):
            band = Relay("stall", liars, labelled)
            band.at_once, band.in_pulses = at_once, in_pulses
            timeline = Simulation(consortia[way], live, band, long, seed).run()
            relays.append((np.mean(timeline.sizes), f"{at_once}:{way}{' in pulses' * in_pulses}"))
    relay, relay_kind = max(relays)
    line = (
        f"{scores.name:22} {questions:6} {seed:4} {honest.first.cap:6} "
        f"{usual:6.2f} {limit:6.2f} {paid:6.2f} "
        f"{results[-1][0]:6.2f} {worst:6.2f} {worst / limit:5.2f} "
        f"{relay:6.2f} {min(each[1] for each in results):8.3f}  {attack}; relay of {relay_kind}"
    )
    print(line, flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scores", type=Path, nargs="+")
    parser.add_argument("--questions", type=int, nargs="+", default=[2500], help="labelled ones")
    parser.add_argument("--draws", type=int, default=1, help="of the questions and of the nodes")
    parser.add_argument("--seed", type=int, default=0, help="of the first draw")
    parser.add_argument("--minutes", type=float, default=10)
    parser.add_argument("--floods", nargs="+", choices=FLOODS, default=list(FLOODS))
    options = parser.parse_args()
    sizes = "usual  limit   paid  flood  worst times  relay"
    print(f"{'scores':19} questions seed    cap  {sizes} coverage")
    tasks = [
        (scores, questions, options.seed + draw, options.minutes, options.floods)
        for draw in range(options.draws)
        for questions in options.questions
        for scores in options.scores
    ]
    in_parallel(search, tasks)


if __name__ == "__main__":
    main()
