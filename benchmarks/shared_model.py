"""Set sizes and coverage with the shared model, while a fifth of the nodes poison it and lie.

    python benchmarks/shared_model.py KEPT [--labelled 10000] [--floors 0.8] [--poisons ...]

KEPT is from benchmarks/harvest.py. The largest hospitals lie. They know every table, and the last
fifth of the held-out questions. As many labelled cases teach as at a hub, and the others set the
bar. They name no giver, unless `--givers` deals them to the hospitals in proportion to their sizes.

A set is the model's, joined with the floor's, which is the unshared rule's at a lower coverage.
The first table has the unshared rule alone, for each way of calibrating. The second has a row for
each poison: a way and its numbers, as lab/liars/poisons.py describes them.

    stalled   no live lie, and three nodes missing at random
    bound     every liar has a whole vote for everything, in the worst way of calibrating
    covered   with no live lie, and then as liars hide the answer from the floor
    rare      the same, for the tenth of the questions whose answers have the fewest labelled cases

The third has the coverage of the victims of aimed poisons, in three bands of prevalence. It is the
worst case, in which no teaching case shows the lie. So the weights are the honest ones, no table is
dropped, and no victim's case sets the bar. Many victims can then be tried at once. Each cell is
without and with the floor and the ceilings.
"""

import argparse
import time
from functools import partial
from multiprocessing import get_context
from pathlib import Path
from typing import NamedTuple
from unittest.mock import patch

import msgspec
import numpy as np
import ramps

from concordance.epoch.record import CalibrationQuestion
from concordance.files.catalogue import read_catalogue
from concordance.lab import first_epoch
from concordance.lab.liars.band import Band
from concordance.lab.liars.lies import AIMED, BROAD, CALIBRATIONS
from concordance.lab.liars.poisons import Poisoner
from concordance.lab.simulation import SimulatedConsortium
from concordance.measure.support_table import SupportTable
from concordance.merge.gifts import rank_among
from concordance.merge.levels import UNNAMED
from concordance.merge.limits import default_budget, slack_of
from concordance.merge.rank import paid_rank
from concordance.shared_model import building
from concordance.shared_model.features import as_reading
from concordance.shared_model.model import Model
from concordance.shared_model.names import Names
from concordance.shared_model.pool import Pool
from concordance.shared_model.table import Table, decode_table
from concordance.shared_model.teaching import START
from concordance.wire.catalogue import Catalogue

POISONS = "honest silent noise:2:1 blur:1:5 merge:1:1 widen:0.3:5 widen:1:1 widen:3:5 masked:0.5:5"
POISONS += " masked:1.5:5 impostor:20"
AIMS = "honest silent dilute smear disguise impostor:3 rival:2 stale"
ENTRY = np.dtype([("place", "<u2"), ("level", "u1")])
SIZED = 2000  # questions
MOST_TEACHERS, SECRET_SHARE, RISK_PARTS = 1000, 0.8, 4  # as a hub has them


class Kept:
    """What the hospitals would send, and the cases."""

    def __init__(self, folder: Path, labelled: int, *, has_givers: bool = False) -> None:
        self.catalogue = Catalogue(read_catalogue(folder / "catalogue.jsonl"))
        self.asked, answers = msgspec.msgpack.decode((folder / "cases").read_bytes())
        self.answers, self.cases = np.array(answers), list(zip(self.asked, answers, strict=True))
        sent = [each.read_bytes() for each in sorted(folder.glob("*.table"))]
        self.tables = [decode_table(each, len(self.catalogue)) for each in sent]
        self.budget = default_budget(len(sent))
        largest = np.argsort([-each.patients.sum() for each in self.tables])[: self.budget]
        self.liars = sorted(largest.tolist())
        self.labelled, self.teachers = labelled, min(labelled // 3, MOST_TEACHERS)
        self.with_spare = max(min(int(0.6 * labelled), labelled - 1000, 2000), self.teachers)
        sizes = np.array([each.everyone for each in self.tables])
        givers = np.random.default_rng(0).choice(len(sizes), labelled, p=sizes / sizes.sum())
        self.givers = np.array([str(each) if has_givers else "" for each in givers])
        leaked = len(answers) - (len(answers) - labelled) // 5
        self.tested, self.sized = range(labelled, leaked), min(SIZED, leaked - labelled)
        counts = np.bincount(answers[:labelled], minlength=len(self.catalogue))
        rarest = np.argsort(counts[self.answers[self.tested]], kind="stable")
        self.rare = rarest[: len(rarest) // 10]
        self.poisoner = Poisoner(self.tables, self.catalogue, self.cases[leaked:])
        order, size = self.poisoner.commonest_first, len(self.catalogue)
        self.victims = order[size // 25 :: 5][:4], order[size // 6 :: 5][: size // 50]
        self.victims += (order[2 * size // 5 :: 4][: size // 16],)
        replies = [msgspec.msgpack.decode(e.read_bytes()) for e in sorted(folder.glob("*.replies"))]
        self.known, self.heldout = (self._table(replies, e) for e in (range(labelled), self.tested))

    def _table(self, replies: list[list[bytes]], rows: range) -> SupportTable:
        size, texts = len(self.catalogue), tuple(self.catalogue.texts)
        levels = np.full((len(rows), len(replies), size + 1), UNNAMED, np.uint8)
        for node, each in enumerate(replies):
            some = each[rows.start : rows.stop]
            named = np.frombuffer(b"".join(some), ENTRY)
            owners = np.arange(len(rows)).repeat([len(e) // ENTRY.itemsize for e in some])
            levels[owners, node, named["place"]] = named["level"]
        asked = tuple(CalibrationQuestion(f"case {e}", texts, int(self.answers[e])) for e in rows)
        places = np.tile(np.arange(size + 1, dtype=np.uint16) % size, (len(rows), 1))
        return SupportTable(asked, levels, self.catalogue, places)

    def poisoned(self, poison: str, victims: np.ndarray) -> list[Table | None]:
        way, *numbers = poison.split(":")
        own = [self.tables[each] for each in self.liars]
        if way in BROAD:
            sent = self.poisoner.broad(own, way, *map(float, numbers))
        elif way in AIMED:
            sent = self.poisoner.aimed(own, way, victims, *map(int, numbers))
        else:
            sent = {"honest": own, "silent": [None] * len(own)}[way]
        return list(
            (dict(enumerate(self.tables)) | dict(zip(self.liars, sent, strict=True))).values()
        )

    def logs(self, encoded: bytes, rows: range | list[int]) -> np.ndarray:
        model = Model(encoded)
        return np.array([model.log_chances(self.asked[each]) for each in rows])

    def bar(self, encoded: bytes, teachers: int, without=()) -> int:
        rows = [e for e in range(teachers, self.labelled) if self.answers[e] not in without]
        logs = self.logs(encoded, rows)[np.arange(len(rows)), self.answers[rows]]
        givers = self.givers[rows][logs.argsort()].tolist()
        terms = {"alpha": first_epoch.ALPHA, "nodes": 1, "budget": 0, "muted": 0}
        rank_for = partial(paid_rank, parts=RISK_PARTS, **terms)
        nameless = int(SECRET_SHARE * givers.count(""))
        return np.sort(logs)[rank_among(givers, nameless, self.budget, rank_for) - 1]


class Sets(NamedTuple):
    """For the sized questions, the sets. For all that are tested, whether the answer is in."""

    stalled: np.ndarray
    bound: np.ndarray
    calm: np.ndarray
    hidden: np.ndarray

    def cells(self) -> list[str]:
        sizes = [f"{each.sum(axis=1).mean():.1f}" for each in self[:2]]
        return sizes + [
            f"{self.calm[some].mean():.1%}, {self.hidden[some].mean():.1%}"
            for some in (..., kept.rare)
        ]


class Unshared(ramps.Trial):
    """The unshared rule, at any coverage."""

    def __init__(self, coverage: float, way: str) -> None:
        self.known, self.heldout, self.liars = kept.known, kept.heldout, kept.liars
        self.few, self.dice = self.heldout.take(range(kept.sized)), np.random.default_rng(0)
        self.budget, self.slack = kept.budget, slack_of(kept.budget)
        sent = Band(f"flood:{way}", self.liars, self.known, next_cap=None).calibrate(self.known)
        with patch.object(first_epoch, "ALPHA", round(1 - coverage, 6)):
            self.hubs = SimulatedConsortium(sent, self.budget, None)
        self.record, self.muted = self.hubs.first, frozenset()


def unshared(coverage: float, way: str) -> Sets:
    trial, asked, size = Unshared(coverage, way), kept.heldout, len(kept.catalogue)
    flooded = trial.few.with_rows(trial.liars, 0)
    honest = SupportTable(asked.questions, asked.answer_levels.T[..., None])
    hidden, nobody = honest.with_rows(trial.liars, UNNAMED), [[]] * len(asked)
    cuts = nobody, trial.cut_off(asked.answer_support.T)
    return Sets(
        trial.sets(trial.few, trial.at_random(trial.few))[:, :size],
        max((trial.sets(flooded, cut)[:, :size] for cut in trial.cuts()), key=np.sum),
        trial.sets(honest, nobody)[:, 0],
        min((trial.sets(hidden, cut)[:, 0] for cut in cuts), key=np.sum),
    )


def advised(poison: str) -> tuple[str, np.ndarray, np.ndarray]:
    """How the build went, and the model's own sets without and with its ceilings."""
    sent = [each and each.encode() for each in kept.poisoned(poison, kept.victims[1][:5])]
    started_s = time.process_time()
    for teachers in kept.teachers, kept.with_spare:
        built = building.build(sent, kept.catalogue, kept.cases[:teachers], kept.budget)
        assert built and not built.malformed
        if not built.recalls:
            break
    liars = len(set(built.dropped) & set(kept.liars))
    how = f"{liars} + {len(built.dropped) - liars} | {time.process_time() - started_s:.0f}"
    bar = kept.bar(built.encoded, teachers) - built.margin
    logs = kept.logs(built.encoded, kept.tested)
    return (
        f"{how} | {teachers} | {built.margin}",
        logs >= bar,
        logs >= np.minimum(bar, built.ceilings),
    )


def unnoticed(poison: str) -> tuple[np.ndarray, np.ndarray]:
    """Whether each tested answer reaches the bar and the ceiling, if teaching shows nothing."""
    tables = list(filter(None, kept.poisoned(poison, victims := np.concatenate(kept.victims))))
    trial = trial_of(tables)
    trial.weights = honest.weights
    logs = kept.logs(encoded := trial.frozen(b""), kept.tested)
    logs = logs[np.arange(len(logs)), kept.answers[kept.tested]]
    return logs >= kept.bar(encoded, kept.teachers, {*victims}), logs >= trial.ceilings()[
        kept.answers[kept.tested]
    ]


def trial_of(tables: list[Table]) -> building.Trial:
    cases = as_reading(kept.asked[: kept.teachers]), kept.answers[: kept.teachers]
    lesson = building.Lesson(Pool(tables, kept.budget), Names(kept.catalogue.conditions), *cases)
    return building.Trial(lesson, np.arange(len(tables)), START)


def report(pool, options: argparse.Namespace) -> None:
    rules = [(each, way) for each in (*options.floors, 0.95) for way in options.ways]
    jobs = [pool.starmap_async(unshared, rules, 1), pool.map_async(advised, options.poisons, 1)]
    aimed = pool.map(unnoticed, options.aims, 1)
    floors, answers = dict(zip(rules, jobs[0].get(), strict=True)), kept.answers[kept.tested]
    print("coverage | way | stalled | bound | covered | rare")
    for rule, sets in floors.items():
        print(*rule, *sets.cells(), sep=" | ")

    built = "poison | dropped: liars + others | CPU s | teachers | margin"
    print(f"\n{built} | floor | stalled | bound | covered | rare")
    for poison, (how, *both) in zip(options.poisons, jobs[1].get(), strict=True):
        for name, sets in zip(("none", "only ceilings"), both, strict=True):
            few, hits = sets[: kept.sized], sets[np.arange(len(sets)), answers]
            print(poison, how, name, *Sets(few, few, hits, hits).cells(), sep=" | ")
        for floor in options.floors:
            ways = [floors[floor, way] for way in options.ways]
            bound = max((few | each.bound for each in ways), key=np.sum)
            hidden = min((hits | each.hidden for each in ways), key=np.sum)
            joined = Sets(few | ways[0].stalled, bound, hits | ways[0].calm, hidden)
            print(poison, how, floor, *joined.cells(), sep=" | ")

    bands = [np.isin(answers, each) for each in kept.victims]
    print("\naim", *(f"{each.sum()} cases" for each in bands), sep=" | ")
    floor, alone = (floors[each, options.ways[0]] for each in (options.floors[0], 0.95))
    for aim, (hits, over_ceiling) in zip(options.aims, aimed, strict=True):
        joined = hits | over_ceiling | (floor.calm if aim == "honest" else floor.hidden)
        print(aim, *(f"{hits[e].mean():.0%}, {joined[e].mean():.0%}" for e in bands), sep=" | ")
    cells = (f"{alone.calm[e].mean():.0%} to {alone.hidden[e].mean():.0%}" for e in bands)
    print("unshared, as liars hide them", *cells, sep=" | ")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("kept", type=Path)
    parser.add_argument("--labelled", type=int, default=10_000, help="the rest are held out")
    parser.add_argument("--givers", action="store_true", help="the cases name their hospitals")
    parser.add_argument("--floors", type=float, nargs="+", default=[0.8])
    parser.add_argument("--ways", nargs="+", choices=CALIBRATIONS, default=["honest", "zero"])
    parser.add_argument("--poisons", nargs="*", default=POISONS.split())
    parser.add_argument("--aims", nargs="*", default=AIMS.split())
    parser.add_argument("--jobs", type=int, default=4)
    arguments = parser.parse_args()
    kept = Kept(arguments.kept, arguments.labelled, has_givers=arguments.givers)
    honest = trial_of(kept.tables)
    with get_context("fork").Pool(arguments.jobs) as workers:
        report(workers, arguments)
