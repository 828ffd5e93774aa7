"""Snoopers with two snapshots that differ by one patient, against coarser steps of counts.

    PYTHONPATH=benchmarks python steps.py TARGETS_IN_EACH_OF_40_HOSPITALS FOLDER NOTES

Every design is attacked on the same pairs of snapshots. Only the profiles answer, as they do in a
small hospital, or for a list that is padded with names that only the profiles know.
"""

import sys
import tempfile
from contextlib import ExitStack
from multiprocessing import Pool
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import patch

import numpy as np
from snooping import Hospital, credit, plant, trained

from concordance.node.search import scorer
from concordance.node.search.indexing import write_snapshot

OPTIONS = SimpleNamespace(hospitals=40, documents=int(sys.argv[3]))
GROUPS, ALL = ("privacy", "profiles"), ("privacy", "profiles", "rarity", "candidates")
# The floor, the ratio of one step to the last, and the modules that round so.
DESIGNS = {
    "5, 10, 20: today": (5, 2, ()),
    "5, 20, 80 for groups": (5, 4, GROUPS),
    "5, 20, 80 for words too": (5, 4, ALL),
    "5, 80": (5, 16, GROUPS),
    "a floor of 6": (6, 2, ()),
    "a floor of 7": (7, 2, ()),
    "a floor of 10": (10, 2, ()),
}


def rounding(ratio):
    steps = float(ratio) ** np.arange(20)
    return lambda n, floor: floor * steps[steps[1:].searchsorted(np.divide(n, floor), "right")]


def lifts(snapshot, design, targets):
    floor, ratio, modules = design
    with ExitStack() as changes:
        changes.enter_context(patch.object(scorer, "own_model_of", lambda *_: None))
        for each in modules:
            changes.enter_context(patch(f"concordance.node.search.{each}.coarse", rounding(ratio)))
        node = object.__new__(Hospital)
        node._scorer = scorer.open_scorer("node", {"snapshot": snapshot, "min_patients": floor})
        node._replies = {}
        return [
            np.array([node.lift(probe, e.forms) for probe in ["", e.note, *e.forms, *e.probes]])
            for e in targets
        ]


def seen_in(corpus, targets):
    with tempfile.TemporaryDirectory() as folder:
        write_snapshot(Path(folder), corpus)
        return [lifts(folder, design, targets) for design in DESIGNS.values()]


def traits(now, then):
    """The first is the evidence of benchmarks/snooping.py."""
    moved = now - then - np.median(now - then, axis=1, keepdims=True)
    rest = moved[1:] - moved[0]
    columns = [abs(moved).sum(0), moved.sum(0), moved[0], moved[1], now[0], then[0]]
    columns += [rest.max(0), rest.min(0), abs(rest).sum(0), (abs(rest) > 0.2).sum(0)]
    return np.transpose([*columns, (now - now[0]).max(0), (now - now[0]).mean(0)])


def attack(number):
    if not (path := Path(sys.argv[2], f"{number}.npz")).exists():
        corpus, targets = plant(OPTIONS, number)
        targets, rows = targets[: int(sys.argv[1])], []
        after = seen_in(corpus, targets)
        for at, each in enumerate(targets):
            before = seen_in(corpus[: each.number] + corpus[each.number + 1 :], [each])
            rows.append([traits(a[at], b[0]) for a, b in zip(after, before, strict=True)])
        np.savez(path, rows=rows, truths=[each.truth for each in targets])
    return np.load(path)["rows"], np.load(path)["truths"]


if __name__ == "__main__":
    with Pool(3) as pool:
        rows, truths = map(np.concatenate, zip(*pool.map(attack, range(40), 1), strict=True))
    print(f"{len(truths):,} patients | any change | gains | the empty question | trained")
    for at, name in enumerate(DESIGNS):
        credits = [list(map(credit, rows[:, at, :, trait], truths)) for trait in range(3)]
        credits.append(trained(rows[:, at], truths))
        print(name, *(f"{np.mean(each):.1%}" for each in credits), sep=" | ")
