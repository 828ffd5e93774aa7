"""Set sizes and coverage under the worst attacks found, with the ramp that a hub chooses.

    python benchmarks/ramps.py SCORES... [--seed 2] [--ways zero steer ...] [--muting]

SCORES is a folder that `concordance node score` recorded, with a part named `heldout`. Or it has
an .npz file for each node: its levels for `calibration` and `heldout`, as (questions, conditions),
and `calibration_answers` and `heldout_answers`.

A fifth of the nodes lie. For each way of calibrating they try each live attack, while the three
other nodes that suit it best are cut off, anew for each question. Every set comes from the epoch's
own rule.

    discounted  the liars, and then the honest nodes, that the calibration left out
    stalled   no live lie, and three nodes missing at random
    flood     as many liars as the budget allows give no reply, and the others flood
    bound     every liar has a whole vote for everything, which no reply can exceed
    on its cases  the same, on the labelled questions from which `size_bound` comes
    covered   the least coverage, as liars hide the answer and the best-informed nodes are cut off,
              or as they keep the worst of three hubs' sets. Nothing is refused.
    rare      the same for the tenth of the questions whose answers have the fewest labelled cases,
              after their coverage with no live lie

With --muting, simulated hubs then watch a flood for a minute, and their last epoch is tried again.
The last columns are that flood with nobody cut off, before and after,
and the bound with just the liars muted.

Sizes are for the last --questions held-out ones, and coverage is for all. No figure depends on the
hardware, but for the seconds that the choice of ramp took.
"""

import argparse
import time
from collections import Counter
from collections.abc import Sequence
from functools import lru_cache
from pathlib import Path

import numpy as np

from concordance.epoch.labelled_sample import cases_to_sample, levels_for_answers
from concordance.epoch.record import CalibrationQuestion
from concordance.lab.liars.band import Band, Replies
from concordance.lab.liars.lies import CALIBRATIONS
from concordance.lab.parallel import in_parallel
from concordance.lab.simulation import SimulatedConsortium, SimulatedTraffic, Simulation
from concordance.lab.workload import PARTS
from concordance.measure.score_files import load_scores
from concordance.measure.support_table import SupportTable
from concordance.merge.levels import MOST_NAMED, UNNAMED
from concordance.merge.limits import default_budget, slack_of
from concordance.merge.scaling import UNIT
from concordance.merge.votes import votes
from concordance.wire.catalogue import Catalogue, Condition

WAYS = ("honest", "high", "zero", "sly", "cliff", "steer", "hush", "ledge", "shelf")
WAYS += ("rota", "relay", "scapegoat", "brink")
COLUMNS = "way | ramp | discounted | s | calm | stalled | flood | bound | on its cases | size_bound"
COLUMNS += " | covered | rare"
AFTER_MUTING = " | muted | stalled | bound | covered | rare | nobody cut off | liars muted"


@lru_cache(maxsize=1)
def tables_in(folder: Path, split: int = 0) -> list[SupportTable]:
    """For the labelled questions, and then the held-out ones."""
    if not (files := [dealt(np.load(path), split) for path in sorted(folder.glob("*.npz"))]):
        scores = load_scores(folder)
        return [scores.calibration, scores.heldout]
    tables = []
    for part in PARTS:
        levels = np.stack([named(each[part]) for each in files], axis=1)
        catalogue = Catalogue(Condition(f"condition {at:05}") for at in range(levels.shape[2] - 1))
        texts, answers = tuple(catalogue.texts), enumerate(files[0][f"{part}_answers"].tolist())
        asked = tuple(CalibrationQuestion(f"{part} {at}", texts, answer) for at, answer in answers)
        places = np.tile(np.arange(levels.shape[2], dtype=np.uint16) % len(texts), (len(asked), 1))
        tables.append(SupportTable(asked, levels, catalogue, places))
    return tables


def dealt(arrays, split: int):
    """With the questions dealt anew between the two parts, unless `split` is 0."""
    arrays = dict(arrays) if split else arrays
    for names in (PARTS, [f"{part}_answers" for part in PARTS]) if split else ():
        both = np.concatenate([arrays[name] for name in names])
        both = both[np.random.default_rng(split).permutation(len(both))]
        arrays.update(zip(names, np.split(both, [len(arrays[names[0]])]), strict=True))
    return arrays


def named(levels: np.ndarray) -> np.ndarray:
    """Only what a reply can name, and a column of padding."""
    if levels.shape[1] > MOST_NAMED:
        last = np.partition(levels.astype(np.int16), MOST_NAMED)[:, [MOST_NAMED]]
        levels[levels >= last] = UNNAMED
    return np.pad(levels, [(0, 0), (0, 1)], constant_values=UNNAMED)


class Trial:
    """One way of calibrating, and the held-out questions to try its epochs on."""

    def __init__(self, folder: Path, way: str, options: argparse.Namespace) -> None:
        self.known, self.heldout = tables_in(folder, options.split)
        self.few = self.heldout.take(range(len(self.heldout))[-options.questions :])
        self.budget, self.dice = default_budget(self.known.nodes), np.random.default_rng(0)
        nodes = np.random.default_rng(options.seed).permutation(self.known.nodes)
        if options.strongest or options.weakest:
            nodes = np.argsort(self.known.right_support)[:: -1 if options.strongest else 1]
        self.liars, self.slack = sorted(nodes[: self.budget].tolist()), slack_of(self.budget)
        band = Band(f"flood:{way}", self.liars, self.known, next_cap=options.cap)
        labelled, started_s = band.calibrate(self.known), time.monotonic()
        self.hubs = SimulatedConsortium(labelled, self.budget, options.cap)
        self.choice_s = time.monotonic() - started_s
        self.record, self.muted = self.hubs.first, frozenset[int]()

    def sets(self, asked: SupportTable, missing: Sequence[Sequence[int]]) -> np.ndarray:
        replies = Replies.honest(asked)
        np.put_along_axis(replies.delay, np.array(missing, int), np.inf, axis=1)
        table = self.hubs.rule(self.muted).table
        return replies.kept_by(table, self.record.ramp, self.record.steps)

    def size(self, asked: SupportTable, missing: Sequence[Sequence[int]]) -> float:
        return float(asked.set_sizes(self.sets(asked, missing)).mean())

    def sent(self, lie: str, asked: SupportTable, missing: Sequence[int] = ()) -> SupportTable:
        band = Band(lie, self.liars, self.known)
        band.see(self.record, self.hubs.calibration, missing=missing)
        return asked.with_rows(self.liars, band.reply(asked).levels[:, self.liars])

    def cut_off(self, liking: np.ndarray) -> list[list[int]]:
        """For each question, the counted honest nodes with the highest `liking`."""
        left_out = map(self.hubs.names.index, self.record.left_out)
        honest = np.delete(np.arange(liking.shape[1]), [*self.liars, *left_out])
        return honest[np.argsort(-liking[:, honest].astype(float))[:, : self.slack]].tolist()

    def at_random(self, asked: SupportTable) -> list[list[int]]:
        return self.cut_off(self.dice.random(asked.levels.shape[:2]))

    def cuts(self) -> list[list[list[int]]]:
        """Whole votes add most in place of the nodes that vote least."""
        terms = self.record.ramp, self.record.steps
        cast = votes(self.few.levels.swapaxes(0, 1), *terms).swapaxes(0, 1).astype(np.float32)
        totals = np.delete(cast, self.liars, axis=1).sum(axis=1, keepdims=True)
        near = np.argsort(-totals).argsort() < 100
        lifted = (cast * near).sum(axis=2)
        answers = votes(levels_for_answers(self.hubs.calibration.cutoff), *terms)
        held = answers[:, np.argsort(answers.sum(axis=0))[: 2 * self.record.rank]].mean(axis=1)
        both = held / max(held.mean(), 1) + lifted / lifted.mean(axis=1, keepdims=True).clip(1)
        always = np.broadcast_to(both.mean(axis=0), both.shape)
        likings = -cast.sum(axis=2), -lifted, -both, -always, self.few.answer_support.T
        return [*map(self.cut_off, likings), self.at_random(self.few)]

    def flood(self) -> float:
        silent, cuts, sizes = self.liars[self.slack :], self.cuts(), []
        for quiet in (silent, []):
            sent = self.sent("flood", self.few, [*quiet, *self.at_random(self.few)[0]])
            sizes += [self.size(sent, [quiet + each for each in cut]) for cut in cuts]
        return max(sizes)

    def flood_alone(self) -> float:
        return self.size(self.sent("flood", self.few), [[]] * len(self.few))

    def bound(self) -> float:
        flooded = self.few.with_rows(self.liars, 0)
        return max(self.size(flooded, cut) for cut in self.cuts())

    def coverage(self) -> list[str]:
        """Only the answers' column matters."""
        asked = self.heldout
        honest = SupportTable(asked.questions, asked.answer_levels.T[..., None])
        hidden, nobody = honest.with_rows(self.liars, UNNAMED), [[]] * len(asked)
        hits = [self.sets(hidden, cut) for cut in (self.cut_off(asked.answer_support.T), nobody)]
        hits.append(np.all([self.sets(hidden, self.at_random(asked)) for _ in range(3)], axis=0))
        cases = Counter(each.candidates[each.answer] for each in self.known.questions)
        counts = [cases[each.candidates[each.answer]] for each in asked.questions]
        rare = np.argsort(counts, kind="stable")[: len(asked) // 10]
        least, of_rare = (min(each[some].mean() for each in hits) for some in (..., rare))
        return [f"{least:.2%}", f"{self.sets(honest, nobody)[rare].mean():.1%}, {of_rare:.1%}"]

    def watch_a_flood(self) -> None:
        band, traffic = Band("flood", self.liars, self.known), SimulatedTraffic(60, 100, hubs=1)
        earlier = self.heldout.take(range(max(len(self.heldout) - len(self.few), 200)))
        simulation = Simulation(self.hubs, earlier, band, traffic, seed=0)
        simulation.run()
        self.record, self.muted = simulation.record, self.hubs.muted_in(simulation.record)


def row(folder: Path, way: str, options: argparse.Namespace) -> str:
    trial = Trial(folder, way, options)
    few, ramp = trial.few, trial.record.ramp
    sizes = [trial.size(few, [[]] * len(few)), trial.size(few, trial.at_random(few))]
    sizes += [np.nan if options.no_flood else trial.flood(), trial.bound()]
    trial.few = trial.known.take(cases_to_sample(len(trial.known), trial.known.nodes))
    sizes += [trial.bound(), trial.hubs.rule(frozenset()).size_bound]
    trial.few = few
    cells = [way, "steps" if trial.record.steps else f"{ramp.count(UNIT) - 1} to {len(ramp)}"]
    out = set(map(trial.hubs.names.index, trial.record.discounted))
    cells += [f"{len(out & {*trial.liars})} + {len(out - {*trial.liars})}", f"{trial.choice_s:.0f}"]
    cells += [*(f"{size:.1f}" for size in sizes), *trial.coverage()]
    if options.muting:
        before = trial.flood_alone()
        trial.watch_a_flood()
        caught = len(trial.muted.intersection(trial.liars))
        cells += [f"{caught} liars, {len(trial.muted) - caught} others"]
        sizes = [trial.size(few, trial.at_random(few)), trial.bound()]
        cells += [*(f"{size:.1f}" for size in sizes), *trial.coverage()]
        cells += [f"{before:.1f} to {trial.flood_alone():.1f}"]
        trial.record, trial.muted = trial.hubs.muting(liars := frozenset(trial.liars)), liars
        cells += [f"{trial.bound():.1f}"]
    return " | ".join(cells)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("scores", type=Path, nargs="+")
    parser.add_argument("--seed", type=int, default=2, help="it draws the liars")
    parser.add_argument("--strongest", action="store_true", help="the best-informed nodes lie")
    parser.add_argument("--weakest", action="store_true", help="the least informed do")
    parser.add_argument("--questions", type=int, default=1000, help="for the sizes")
    parser.add_argument("--split", type=int, default=0, help="it deals arrays' questions anew")
    parser.add_argument("--no-flood", action="store_true", help="it is slow, and within the bound")
    parser.add_argument("--ways", nargs="+", choices=CALIBRATIONS, default=WAYS)
    parser.add_argument("--cap", type=float, help="by default, a hub's choice")
    parser.add_argument("--muting", action="store_true")
    parser.add_argument("--jobs", type=int, default=4)
    options = parser.parse_args()
    for folder in options.scores:
        rows = in_parallel(
            row, [(folder, way, options) for way in options.ways], workers=options.jobs
        )
        heading = COLUMNS + AFTER_MUTING * options.muting
        print(f"\n{folder.name}", heading, *rows, sep="\n", flush=True)


if __name__ == "__main__":
    main()
