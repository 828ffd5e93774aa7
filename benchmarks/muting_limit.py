"""Searches for the attack that keeps sets largest under the muting policy.

    python benchmarks/muting_limit.py SCORES... [--questions 2500] [--seed 0]

SCORES is a folder that `concordance node score` recorded. A fifth of the nodes lie. For each way of
calibrating, they try each kind of flood, and bisect its strength. Every try goes on after the
policy reacts, and liars that are muted behave. The best try that drew a reaction and the best that
drew none are then played for ten minutes, with 1 to 3 honest nodes stalled and 8 s to save each
epoch. So are *relays*, in which a few liars at a time finish no question.

*Calm* has no liars at all, and *muted* has exactly the liars muted.
"""

import argparse
import itertools
from collections.abc import Callable
from pathlib import Path

import numpy as np

from concordance.lab.liars.band import Band, Replies
from concordance.lab.liars.flooding import Bait, Flood, Frame, Lurk, Some, Turns
from concordance.lab.liars.turn import Strategy
from concordance.lab.parallel import in_parallel
from concordance.lab.simulation import (
    SimulatedConsortium,
    SimulatedTraffic,
    Simulation,
    Timeline,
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


class Trial:
    """One draw of the questions and the nodes, and one way of calibrating."""

    def __init__(self, options: argparse.Namespace, scores: Path, way: str) -> None:
        pooled, dice = load_scores(scores).pooled(), np.random.default_rng(options.seed)
        order = dice.permutation(len(pooled))
        nodes = dice.permutation(pooled.support.shape[1]).tolist()
        questions, self.options = min(options.questions, len(pooled) - 1000), options
        self.labelled = pooled.take(order[:questions])
        self.live = pooled.take(order[questions:][:LIVE_QUESTIONS])
        self.budget = len(nodes) // 5
        self.liars, self.stalled = nodes[: self.budget], tuple(nodes[-1 - options.seed % 3 :])
        calibrated = Band(f"flood:{way}", self.liars, self.labelled).calibrate(self.labelled)
        self.consortium = SimulatedConsortium(calibrated, self.budget)

    def play(self, band: Band, traffic: SimulatedTraffic | None = None) -> Timeline:
        long = SimulatedTraffic(60 * self.options.minutes, 50, hubs=1, stalled=self.stalled)
        return Simulation(self.consortium, self.live, band, traffic or long, 0).run()

    def flooding(self, kind: str, strength: float) -> Band:
        band = Band("flood", self.liars, self.labelled)
        band.switch_to(Lurk(FLOODS[kind](strength)))
        return band

    def floods(self) -> dict[str, Timeline]:
        best = {}  # by whether the policy reacted
        short = SimulatedTraffic(16, 80, hubs=1, epoch_delay_s=0, stalled=self.stalled)
        for kind in self.options.floods:
            strength, step = 1.0, 0.5
            for _ in range(STEPS + 1):
                timeline = self.play(self.flooding(kind, strength), short)
                size, reacted = np.mean(timeline.sizes[4:]), bool(timeline.epochs)
                best[reacted] = max(best.get(reacted, (0,)), (size, kind, strength))
                if strength == 1 and not reacted:
                    break
                strength, step = strength + (-step if reacted else step), step / 2
        return {f"{k} at {s:.2f}": self.play(self.flooding(k, s)) for _, k, s in best.values()}

    def relays(self, in_pulses: bool) -> dict[str, Timeline]:
        """More unfinished nodes than the last number would get the question refused."""
        played = {}
        for at_once in sorted({2, 4, self.budget - len(self.stalled)}):
            band = Relay("stall", self.liars, self.labelled)
            band.at_once, band.in_pulses = at_once, in_pulses
            played[f"{'pulses' if in_pulses else 'relay'} of {at_once}"] = self.play(band)
        return played

    def size(self, muted: list[int]) -> float:
        waits_ms = np.zeros(self.live.support.shape[:2])
        waits_ms[:, self.stalled] = np.nan
        rule = self.consortium.rule(frozenset(muted))
        seen = observations(self.live, Replies.honest(self.live), waits_ms)
        return float(np.mean([len(rule.decision(e.responses, e.choices).kept) for e in seen]))


def search(options: argparse.Namespace, scores: Path, way: str, family: str) -> None:
    trial = Trial(options, scores, way)
    played = trial.floods() if family == "floods" else trial.relays(family == "pulses")
    attack, timeline = max(played.items(), key=lambda each: np.mean(each[1].sizes))
    line = (
        f"{scores.name:22} {way:7} cap {trial.consortium.first.cap:<7} {attack:16} "
        f"size {np.mean(timeline.sizes):6.2f}, coverage {np.mean(timeline.coverages):.3f}, "
        f"wait {np.mean(timeline.waits_ms):.0f} ms, {len(timeline.epochs)} epochs"
    )
    if (way, family) == ("honest", "floods"):
        line += f"; calm {trial.size([]):.2f}, muted {trial.size(trial.liars):.2f}"
    print(line, flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scores", type=Path, nargs="+")
    parser.add_argument("--questions", type=int, default=2500, help="labelled ones")
    parser.add_argument("--seed", type=int, default=0, help="of the questions and the nodes")
    parser.add_argument("--minutes", type=float, default=10)
    parser.add_argument("--ways", nargs="+", default=CALIBRATIONS, help="of calibrating")
    parser.add_argument("--floods", nargs="+", choices=FLOODS, default=list(FLOODS))
    options = parser.parse_args()
    tasks = itertools.product(options.scores, options.ways, ("floods", "relays", "pulses"))
    in_parallel(search, [(options, *each) for each in tasks])


if __name__ == "__main__":
    main()
