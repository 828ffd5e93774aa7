"""Set sizes under the cap that a hub chooses, with nobody muted and 0 to 3 nodes absent.

    python benchmarks/caps.py SCORES [--seed 0] [--ways zero steer ...] [--cap SHARE]

SCORES is a folder that `concordance node score` recorded, with a part named `heldout`. The seed
picks the liars, who are a fifth of the nodes, and the honest nodes that are absent or unfinished.
Every set comes from the epoch's own rule and floors. No figure depends on the hardware.

For each way of calibrating, the liars either flood, or flood while as many of them as the budget
allows leave every question unfinished. For coverage, they give the right answer nothing.
"""

import argparse
from collections.abc import Sequence
from pathlib import Path

import numpy as np

from concordance.epoch.record import Calibration, ScoredQuestion
from concordance.epoch.rule import EpochRule
from concordance.lab.first_epoch import first_epoch
from concordance.lab.liars.band import Band
from concordance.lab.liars.lies import CALIBRATIONS
from concordance.lab.parallel import in_parallel
from concordance.measure.score_files import load_scores
from concordance.measure.support_table import SupportTable
from concordance.merge.limits import default_budget, slack_of
from concordance.merge.votes import NO_CAP

WAYS = ("honest", "high", "zero", "cliff", "steer", "hush")
QUESTIONS_FOR_SIZES = 1000


class Epoch:
    """The first epoch after one way of calibrating, and the held-out questions to try it on."""

    def __init__(self, folder: Path, seed: int, way: str, cap: float | None) -> None:
        scores = load_scores(folder)
        self.known, self.heldout = scores.calibration, scores.heldout
        self.few = self.heldout.take(range(min(len(self.heldout), QUESTIONS_FOR_SIZES)))
        self.budget = default_budget(len(scores.nodes))
        nodes = np.random.default_rng(seed).permutation(len(scores.nodes)).tolist()
        self.liars, self.honest = nodes[: self.budget], nodes[self.budget :]
        self.absences = [self.honest[:n] for n in range(slack_of(self.budget) + 1)]
        labelled = Band(f"flood:{way}", self.liars, self.known, next_cap=cap).calibrate(self.known)
        self.calibration = Calibration(labelled.as_records(), (), catalogue=scores.catalogue)
        self.record = first_epoch(self.calibration, self.budget, cap)
        self.rule = EpochRule(self.record, self.calibration, threads=1)

    def sent(self, lie: str, asked: SupportTable, absent: list[int]) -> Sequence[ScoredQuestion]:
        band = Band(lie, self.liars, self.known)
        band.see(self.record, self.calibration, missing=absent)
        return asked.with_rows(band.liars, band.reply(asked).support[:, band.liars]).as_records()

    def sets(self, sent: Sequence[ScoredQuestion], absent: list[int], unfinished: list[int]):
        for each in sent:
            heard = [None if n in absent + unfinished else r for n, r in enumerate(each.replies)]
            choices = self.calibration.choices(each.asked)
            yield dict(self.rule.decision(heard, choices).kept)

    def size(self, sent: Sequence[ScoredQuestion], absent: list[int], unfinished=()) -> float:
        return float(np.mean(list(map(len, self.sets(sent, absent, list(unfinished))))))


def calm(folder: Path, seed: int, cap: float | None) -> tuple[float, list[list[float]]]:
    """The cap, and sizes with no liars: by the number absent, and then the number unfinished."""
    epoch = Epoch(folder, seed, "honest", cap)
    sent = epoch.few.as_records()
    return epoch.record.cap, [
        [epoch.size(sent, absent, epoch.honest[::-1][: len(other)]) for other in epoch.absences]
        for absent in epoch.absences
    ]


def attacked(folder: Path, seed: int, way: str, cap: float | None) -> str:
    epoch = Epoch(folder, seed, way, cap)
    hidden = epoch.sent("hide", epoch.heldout, [])
    floods, stalls, coverages = [], [], []
    for absent in epoch.absences:
        flooded = epoch.sent("flood", epoch.few, absent)
        floods.append(epoch.size(flooded, absent))
        stalls.append(epoch.size(flooded, absent, epoch.liars[len(absent) :]))
        sets = zip(hidden, epoch.sets(hidden, absent, []), strict=True)
        coverages.append(np.mean([each.asked.answer in kept for each, kept in sets]))
    cells = [way, epoch.record.cap, f"{epoch.size(epoch.few.as_records(), []):.1f}"]
    cells += [listed(floods), listed(stalls), f"{max(floods + stalls):.1f}", epoch.rule.size_bound]
    return " | ".join(map(str, [*cells, f"{min(coverages):.1%}"]))


def listed(sizes: Sequence[float]) -> str:
    return ", ".join(f"{size:.1f}" for size in sizes)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("scores", type=Path)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--ways", nargs="*", choices=CALIBRATIONS, default=WAYS)
    parser.add_argument("--cap", type=float, help="by default, a hub's choice")
    parser.add_argument("--jobs", type=int, default=4)
    options = parser.parse_args()
    common = options.scores, options.seed
    tasks = [(*common, cap) for cap in (options.cap, NO_CAP)]
    (cap, sizes), (_, uncapped) = in_parallel(calm, tasks, workers=options.jobs)
    print(f"With no liars, the cap is {cap}.")
    print("absent | calm | with no cap | cost | times calm, with 1 or more unfinished")
    for absent, ((size, *unfinished), (plain, *_)) in enumerate(zip(sizes, uncapped, strict=True)):
        times = ", ".join(f"{each / size:.2f}" for each in unfinished)
        print(f"{absent} | {size:.2f} | {plain:.2f} | {size / plain:.2f} | {times}", flush=True)
    if tasks := [(*common, way, options.cap) for way in options.ways]:
        print("\nWith liars. Lists are by the number absent, and coverage is the least of those.")
        print("calibration | cap | calm | flood | stall and flood | worst | size_bound | coverage")
        print(*in_parallel(attacked, tasks, workers=options.jobs), sep="\n")


if __name__ == "__main__":
    main()
