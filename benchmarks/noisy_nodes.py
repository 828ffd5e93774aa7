"""Coverage when every node is noisy and then drifts, and how many the replays catch.

    python benchmarks/noisy_nodes.py SCORES --noise 1 3 [--tails 3]

SCORES is as for ramps.py. Each draw adds noise of so many levels to every recorded chance, and all
the nodes then drift alike. Drift is in units of the noise that the calibration measured. Coverage
is that of one group of honest nodes, to which liars can hold it, with no caught node taken away.
Its cutoff is the one that would cover exactly 95% of the same questions, so the rank's own margin
hides nothing. Only the column `served` has the whole rule at the paid rank, with the answer hidden
by a budget of liars. No figure depends on the hardware.
"""

import argparse
from pathlib import Path

import numpy as np
from ramps import tables_in

from concordance.epoch.labelled_sample import cases_to_sample
from concordance.epoch.record import CalibrationQuestion, ScoredQuestion
from concordance.hub.nodes.noise import WINDOW, NoiseWatch, hardest, move_of, noise_of
from concordance.merge.levels import FULL_REACH, UNNAMED, reply_of
from concordance.merge.limits import default_budget
from concordance.merge.ramps import capped, sloped
from concordance.merge.rank import paid_rank
from concordance.merge.rule import Rule
from concordance.merge.votes import votes

REPEATS, CANDIDATES, HOUR = 100, 50, 10 * WINDOW  # a hub replays about so many in an hour


class World:
    """Levels as (questions, nodes, candidates), in which the first candidate is right."""

    def __init__(self, options, deviation: float) -> None:
        table, self.dice = tables_in(options.scores)[0], np.random.default_rng(options.seed)
        right, wrong = table.answer_levels.T[..., None], table.levels[:, :, : CANDIDATES - 1]
        self.true = np.concatenate([right, wrong], axis=2).astype(np.float32)
        self.deviation, self.tails = deviation, options.tails
        self.ramp = capped(options.cap) if options.cap else sloped(options.step, 8)
        self.probes = np.array(cases_to_sample(len(table), table.nodes))
        self.budget, self.recorded = default_budget(table.nodes), self.drawn(self.true)
        asked = (CalibrationQuestion(str(at), ("",) * CANDIDATES, 0) for at in range(len(table)))
        answers = map(bytes, self.recorded[..., 0])
        self.cases = [ScoredQuestion(a, (), row) for a, row in zip(asked, answers, strict=True)]
        self.hard = hardest(self.cases, self.ramp, (), self.budget)
        repeats = (self.replays(self.true, node, REPEATS) for node in range(table.nodes))
        self.noises = [noise_of([move_of(*each) for each in own]) for own in repeats]

    def drawn(self, true):
        dice, tails = self.dice, self.tails
        noise = dice.standard_t(tails, true.shape) if tails else dice.normal(size=true.shape)
        levels = np.rint(true + self.deviation * noise).clip(0)
        return np.where(levels < FULL_REACH, levels, UNNAMED).astype(np.uint8)

    def replays(self, true, node: int, count: int):
        for at in self.dice.choice(self.probes, size=count):
            both = self.drawn(true[at, node]), self.recorded[at, node]
            yield *(reply_of(enumerate(each.tolist())) for each in both), self.cases[at]

    def totals(self, levels):
        levels = np.minimum(levels[:, self.budget :], UNNAMED).astype(np.uint8)
        return votes(levels, self.ramp).sum(axis=1, dtype=np.int64)

    def caught(self, true, count: int) -> int:
        """The nodes that fail at some time in so many replays, and any that doubts add."""
        watches, caught = list(map(NoiseWatch, self.noises)), set()
        while asked := [
            n for n, e in enumerate(watches) if count > 0 or (e.wanted and n not in caught)
        ]:
            count -= 8
            for node in asked:
                watch = watches[node]
                for *replies, case in self.replays(true, node, 8):
                    watch.note(*replies, case, case.asked.question in self.hard)
                is_own = node in caught or watch.has_changed or watch.lean.suspects()
                if is_own or watch.falls_with(watches, self.budget):
                    caught.add(node)
            if len(caught) == len(watches):
                break
        return len(caught)

    def drifts(self):
        true, noise = self.true, np.array(self.noises)[:, None]
        totals, is_right = self.totals(true[..., 0]), np.arange(CANDIDATES) == 0
        lots = self.dice.random(len(true))[:, None, None]
        yield "none", true
        for size in (0.25, 0.5, 1):
            yield f"every answer falls by {size}", true + size * noise * is_right
        for share, size in (0.1, 1), (0.1, 2), (0.06, 2):
            is_hard = (totals <= np.quantile(totals, share))[:, None, None]
            yield (
                f"the hardest {share:.0%} fall by {size}",
                true + size * noise * is_right * is_hard,
            )
        for power in (1.02, 1.1):
            yield f"chances are raised to the power {power}", true * power
        for share in (0.005, 0.01, 0.015, 0.02, 0.05):
            yield f"{share:.1%} of answers are lost", true + FULL_REACH * is_right * (lots < share)


def report(world: World) -> None:
    if None in world.noises:
        print(f"{world.noises.count(None)} nodes are too wild, and count as down.")
        return
    answers = world.recorded[..., 0].astype(int)
    cutoffs = [np.quantile(world.totals(each), 0.05) for each in (answers, answers + world.noises)]
    wrong = world.totals(world.drawn(world.true[..., 1:]))
    growth = np.mean(wrong >= cutoffs[1]) / np.mean(wrong >= cutoffs[0]) - 1
    print(f"Measured noise: {np.mean(world.noises):.1f} levels. Sets grow by {growth:.1%}.")
    print("drift | unlowered | lowered | worst of three | served | caught at once | in an hour")
    budget, lowered = world.budget, np.minimum(answers + world.noises, UNNAMED).T
    rank = paid_rank(len(answers), 0.05, nodes=len(lowered), budget=budget, muted=0, parts=26)
    rule = Rule(votes(lowered, world.ramp), budget=budget, rank=rank)
    for label, true in world.drifts():
        tries = np.array([world.totals(world.drawn(true[..., 0])) for _ in range(3)])
        covered = tries >= cutoffs[0], tries >= cutoffs[1], tries.min(axis=0) >= cutoffs[1]
        hidden = votes(world.drawn(true[..., 0]).T, world.ramp)
        hidden[:budget] = 0
        covered += (rule.keeps(hidden),)
        caught = (world.caught(true, count) for count in (WINDOW, HOUR))
        print(label, *(f"{each.mean():.1%}" for each in covered), *caught, sep=" | ", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("scores", type=Path)
    parser.add_argument("--noise", type=float, nargs="+", default=[0.5, 3])
    parser.add_argument("--tails", type=float, help="draw from Student's t with so many degrees")
    parser.add_argument("--cap", type=float)
    parser.add_argument("--step", type=int, default=72, help="the ramp's middle, with no cap")
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    for deviation in options.noise:
        report(World(options, deviation))


if __name__ == "__main__":
    main()
