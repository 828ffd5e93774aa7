"""Set sizes and coverage under the worst attacks found, with the cap that a hub chooses.

    python benchmarks/caps.py SCORES... [--seed 2] [--ways zero steer ...] [--muting]

SCORES is a folder that `concordance node score` recorded, with a part named `heldout`. A fifth of
the nodes lie. For each way of calibrating they try each live attack, while the three other nodes
that suit it best are cut off, anew for each question. Every set comes from the epoch's own rule.

    stalled   no live lie, and three nodes missing at random
    flood     as many liars as the budget allows give no reply, and the others flood
    bound     every liar has a whole vote for everything, which no reply can exceed
    covered   the least coverage, as liars hide the answer and the best-informed nodes are cut off,
              or as they keep the worst of three hubs' sets. A refusal counts as a miss.

With --muting, simulated hubs then watch a flood for a minute, and their last epoch is tried again.

Sizes are for the last 1,000 held-out questions, and coverage is for all. No figure depends on the
hardware, but for the seconds that the choice of cap took.
"""

import argparse
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

import numpy as np

from concordance.lab.liars.band import Band, Replies
from concordance.lab.liars.lies import CALIBRATIONS
from concordance.lab.parallel import in_parallel
from concordance.lab.simulation import SimulatedConsortium, SimulatedTraffic, Simulation
from concordance.measure.score_files import load_scores
from concordance.measure.support_table import SupportTable
from concordance.merge.errors import OverBudget
from concordance.merge.limits import default_budget, slack_of
from concordance.merge.scaling import UNIT
from concordance.merge.votes import votes

WAYS = ("honest", "high", "zero", "sly", "cliff", "steer", "hush")
COLUMNS = "calibration | cap | s | calm | stalled | flood | bound | size_bound | covered | refused"
QUESTIONS_FOR_SIZES = 1000


class Trial:
    """One way of calibrating, and the held-out questions to try its epochs on."""

    def __init__(self, folder: Path, way: str, options: argparse.Namespace) -> None:
        scores = load_scores(folder)
        self.known, self.heldout = scores.calibration, scores.heldout
        self.few = self.heldout.take(range(len(self.heldout))[-QUESTIONS_FOR_SIZES:])
        self.budget, self.dice = default_budget(len(scores.nodes)), np.random.default_rng(0)
        nodes = np.random.default_rng(options.seed).permutation(len(scores.nodes))
        if options.strongest:
            nodes = np.argsort(-self.known.right_support)
        self.liars, self.slack = sorted(nodes[: self.budget].tolist()), slack_of(self.budget)
        band = Band(f"flood:{way}", self.liars, self.known, next_cap=options.cap)
        labelled, started_s = band.calibrate(self.known), time.monotonic()
        self.hubs = SimulatedConsortium(labelled, self.budget, options.cap)
        self.choice_s = time.monotonic() - started_s
        self.record, self.muted = self.hubs.first, frozenset[int]()
        self.asked = self.refused = 0

    def sets(self, asked: SupportTable, missing: Sequence[Sequence[int]]) -> Iterator[dict | None]:
        rule = self.hubs.rule(self.muted)
        for each, gone in zip(asked.as_records(), missing, strict=True):
            heard = [None if node in gone else reply for node, reply in enumerate(each.replies)]
            self.asked += 1
            try:
                yield dict(rule.decide(heard, self.hubs.calibration.choices(each.asked)))
            except OverBudget:
                self.refused += 1
                yield None

    def size(self, asked: SupportTable, missing: Sequence[Sequence[int]]) -> float:
        return float(np.mean([len(each) for each in self.sets(asked, missing) if each is not None]))

    def sent(self, lie: str, asked: SupportTable, missing: Sequence[int] = ()) -> SupportTable:
        band = Band(lie, self.liars, self.known)
        band.see(self.record, self.hubs.calibration, missing=missing)
        return asked.with_rows(self.liars, band.reply(asked).support[:, self.liars])

    def cut_off(self, liking: np.ndarray) -> list[list[int]]:
        """For each question, the unmuted honest nodes with the highest `liking`."""
        honest = np.delete(np.arange(liking.shape[1]), [*self.liars, *self.muted])
        return honest[np.argsort(-liking[:, honest].astype(float))[:, : self.slack]].tolist()

    def at_random(self, asked: SupportTable) -> list[list[int]]:
        return self.cut_off(self.dice.random(asked.support.shape[:2]))

    def cuts(self) -> list[list[list[int]]]:
        """Whole votes add most in place of the nodes that vote least."""
        cast = votes(self.few.support, self.record.cap).astype(np.float32)
        totals = np.delete(cast, self.liars, axis=1).sum(axis=1, keepdims=True)
        near = np.argsort(-totals).argsort() < 100
        informed = self.few.answer_support.T
        likings = -cast.sum(axis=2), -(cast * near).sum(axis=2), informed
        return [*map(self.cut_off, likings), self.at_random(self.few)]

    def flood(self) -> float:
        silent = self.liars[self.slack :]
        sizes = []
        for quiet in (silent, []):
            sent = self.sent("flood", self.few, [*quiet, *self.at_random(self.few)[0]])
            sizes += [self.size(sent, [quiet + each for each in cut]) for cut in self.cuts()]
        return max(sizes)

    def bound(self) -> float:
        def size(cut: list[list[int]]) -> float:
            support = self.few.support.copy()
            support[:, self.liars] = UNIT
            np.put_along_axis(support, np.array(cut, int)[..., None], UNIT, axis=1)
            flooded = Replies(support, np.zeros(support.shape[:2]))
            return float(self.few.set_sizes(flooded.kept_by(self.hubs.rule(self.muted))).mean())

        return max(map(size, self.cuts()))

    def coverage(self) -> float:
        hidden = self.sent("hide", self.heldout)
        answers = [each.asked.answer for each in hidden.as_records()]

        def hits(cut: list[list[int]]) -> list[bool]:
            pairs = zip(answers, self.sets(hidden, cut), strict=True)
            return [answer in (kept or ()) for answer, kept in pairs]

        retried = np.all([hits(self.at_random(hidden)) for _ in range(3)], axis=0)
        cuts = self.cut_off(self.heldout.answer_support.T), [[]] * len(hidden)
        return float(min(retried.mean(), *(np.mean(hits(cut)) for cut in cuts)))

    def watch_a_flood(self) -> None:
        band, traffic = Band("flood", self.liars, self.known), SimulatedTraffic(60, 100, hubs=1)
        earlier = self.heldout.take(range(max(len(self.heldout) - QUESTIONS_FOR_SIZES, 200)))
        simulation = Simulation(self.hubs, earlier, band, traffic, seed=0)
        simulation.run()
        self.record, self.muted = simulation.record, self.hubs.muted_in(simulation.record)


def row(folder: Path, way: str, options: argparse.Namespace) -> str:
    trial = Trial(folder, way, options)
    few = trial.few
    sizes = [trial.size(few, [[]] * len(few)), trial.size(few, trial.at_random(few))]
    sizes += [trial.flood(), trial.bound(), trial.hubs.rule(frozenset()).size_bound]
    cells = [way, f"{trial.record.cap * UNIT:g}/{UNIT}", f"{trial.choice_s:.0f}"]
    cells += [*(f"{size:.1f}" for size in sizes), f"{trial.coverage():.2%}"]
    cells.append(f"{trial.refused} of {trial.asked}")
    if options.muting:
        trial.watch_a_flood()
        caught = len(trial.muted.intersection(trial.liars))
        cells += [f"{caught} liars, {len(trial.muted) - caught} others"]
        sizes = [trial.size(few, trial.at_random(few)), trial.bound()]
        cells += [*(f"{size:.1f}" for size in sizes), f"{trial.coverage():.2%}"]
    return " | ".join(cells)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("scores", type=Path, nargs="+")
    parser.add_argument("--seed", type=int, default=2, help="it draws the liars")
    parser.add_argument("--strongest", action="store_true", help="the best-informed nodes lie")
    parser.add_argument("--ways", nargs="+", choices=CALIBRATIONS, default=WAYS)
    parser.add_argument("--cap", type=float, help="by default, a hub's choice")
    parser.add_argument("--muting", action="store_true")
    parser.add_argument("--jobs", type=int, default=4)
    options = parser.parse_args()
    for folder in options.scores:
        rows = in_parallel(
            row, [(folder, way, options) for way in options.ways], workers=options.jobs
        )
        heading = COLUMNS + " | muted | stalled | bound | covered" * options.muting
        print(f"\n{folder.name}", heading, *rows, sep="\n", flush=True)


if __name__ == "__main__":
    main()
