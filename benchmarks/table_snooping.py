"""How often a hospital's table of counts gives away one patient's diagnosis.

    concordance synth workload --hospitals 8 --documents 50000 --indexed
    python benchmarks/table_snooping.py workload

Each target's diagnosis is redrawn from five, so a blind guess is right 20% of the time. The five
are any conditions that pass the floor, or the look-alikes of the patient's own. The snooper knows
the rest of the notes, and reads every hospital's table, as only a hub can. The sums show no more
than that. It is a classifier that trains on half of the hospitals, and is tested on the others.

It sees one table, or also one from before the targets came. They are one patient in 20, or so few
that no two have a choice in common, which is like a snapshot that differs by one patient.
With `--nights`, it averages the tables of so many snapshots, both before and after.

Diagnoses are redrawn among the cases that were found, so each hospital is indexed only once.
"""

import argparse
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import count, product
from pathlib import Path

import numpy as np
from snooping import FORMS, trained

from concordance.files.catalogue import read_catalogue
from concordance.node.search import tables
from concordance.node.search.cases import Cases, count_patients
from concordance.node.search.index import Index
from concordance.node.search.manifest import read_manifest
from concordance.node.search.tables import Notes
from concordance.shared_model.features import features_in, rows_in
from concordance.shared_model.table import Table
from concordance.wire.catalogue import Catalogue

MOST_TARGETS = 600  # that are judged, of one table


class Hospital:
    def __init__(self, options, snapshot: Path) -> None:
        conditions = Catalogue(read_catalogue(snapshot.parent / "catalogue.jsonl")).conditions
        index = Index(snapshot, read_manifest(snapshot))
        self.floor, self.size, self._shuffles = options.min_patients, len(conditions), count()
        found = tables.cases_in(index, conditions, 1)  # with the groups that a target could tip
        self.cases = found._replace(  # and a name for each condition that has no case
            owners=found.owners + [[each] for each in range(self.size)],
            sampled=np.append(found.sampled, np.ones(self.size)),
        )
        self.sample = tables.sample_of(index)
        patients = count_patients(found.names, found.patients, len(self.cases.owners))
        self.condition = np.array([each[0] for each in self.cases.owners])
        self.name = np.zeros(self.size, np.int64)  # the commonest
        for name in np.argsort(patients, kind="stable"):
            self.name[self.condition[name]] = name
        self.known = np.flatnonzero(patients[self.name] >= self.floor)

    def table(self, targets=(), conditions=None) -> Table:
        """With these patients' diagnoses changed, or else without them. Its lots are new."""
        cases, sample = self.cases, self.sample
        is_target = self._of(targets)
        if conditions is None:
            rows = np.flatnonzero(~is_target)
            cases = Cases(
                Notes(cases.texts, cases.patients, cases.names).some(rows).texts,
                *(cases.names[rows], cases.patients[rows], cases.sampled, cases.owners),
                cases.leading[rows],
            )
            sample = sample.some(np.flatnonzero(~np.isin(sample.patients, targets)))
        else:
            names = cases.names.copy()
            names[is_target] = self.name[conditions][
                targets.searchsorted(cases.patients[is_target])
            ]
            cases = cases._replace(names=names)
        return tables.table_from(cases, sample, self.size, self.floor, next(self._shuffles))

    def said(self, targets: np.ndarray, table: Table) -> np.ndarray:
        """Whether each target has each of the table's features."""
        notes = Notes(self.cases.texts, self.cases.patients, self.cases.names)
        notes = notes.some(np.flatnonzero(self._of(targets)))
        texts, rows, features = features_in(notes.texts, table.fillers)
        said = np.zeros((len(targets), len(table.users) + 1), np.float32)
        columns = rows_in(table.features.keys, features.keys)[rows]
        said[targets.searchsorted(notes.patients[texts]), columns] = 1
        return said[:, :-1]

    def _of(self, targets) -> np.ndarray:
        """Whether each case is about a target's first illness. Any others stay as they are."""
        _, firsts, rows = np.unique(self.cases.patients, return_index=True, return_inverse=True)
        names = self.cases.names
        return np.isin(self.cases.patients, targets) & (names == names[firsts][rows])


def dense(table: Table, keys: np.ndarray) -> np.ndarray:
    """Its cells by condition and key."""
    having = np.zeros((len(table.counted), len(keys) + 1), np.float32)
    having[table.conditions, rows_in(keys, table.features.keys)[table.rows]] = table.having
    return having[:, :-1]


def rates_in(others: list[Table], table: Table) -> np.ndarray:
    counted = sum(each.counted for each in others)[:, None].astype(np.float32)
    return sum(dense(each, table.features.keys) for each in others) / (counted + 3)


def clues(said, choices, seen: list[Table], like: Table, rates: np.ndarray) -> list[np.ndarray]:
    """What the mean of some tables says of each target's choices, and beyond other targets'."""
    usual = (like.users / like.everyone).astype(np.float32)
    counted = np.mean([each.counted for each in seen], axis=0, dtype=np.float32)
    having = sum(dense(each, like.features.keys) for each in seen) / len(seen)
    shown = sum(dense(each, like.features.keys) > 0 for each in seen) / np.float32(len(seen))
    expected = counted[:, None] * np.maximum(rates, usual) + np.float32(0.02)
    surprise = np.log1p(1 / expected)
    found = [counted[choices], shown.sum(axis=1)[choices], (having * surprise).sum(axis=1)[choices]]
    for weights in (
        shown,
        shown * surprise,
        shown * surprise * (rates < 2 * usual),
        shown * surprise * (having < 5 * like.floor),
        shown * -np.log(usual),
        np.minimum((having - expected) / (expected + 1), 3),
        having / (1 + counted[:, None] * rates),
    ):
        sums = said @ weights.T
        beyond = (sums - sums.mean(axis=0)) / (sums.std(axis=0) + 0.1)
        found += [np.take_along_axis(each, choices, 1) for each in (sums, beyond)]
    return found


def look_alikes(others: list[Table], table: Table) -> np.ndarray:
    """For each condition, itself and the four whose patients are most like its own."""
    rows = np.sqrt((rates_in(others, table) - 2 * table.users / table.everyone).clip(0))
    rows /= np.linalg.norm(rows, axis=1, keepdims=True) + 1e-9
    return np.argsort(-(rows @ rows.T + 2 * np.eye(len(rows))), axis=1)[:, :FORMS]


def apart(choices: np.ndarray) -> np.ndarray:
    """The first rows that have no condition in common."""
    taken, rows = set(), []
    for row, each in enumerate(choices.tolist()):
        if taken.isdisjoint(each):
            taken.update(each)
            rows.append(row)
    return np.array(rows)


def attack(options, plain: list[Table], number: int) -> dict[str, list[tuple]]:
    hospital, dice = Hospital(options, snapshots(options)[number]), np.random.default_rng(number)
    others, lessons = plain[:number] + plain[number + 1 :], {}
    patients, firsts = np.unique(hospital.cases.patients, return_index=True)
    alike = look_alikes(others, plain[number])[hospital.condition[hospital.cases.names[firsts]]]
    shares = sum(each.patients for each in others) / sum(each.everyone for each in others)
    for is_few, are_alike, _ in product((False, True), (False, True), range(options.rounds)):
        rows = dice.permutation(len(patients))[: None if is_few else len(patients) // 20]
        choices = alike[rows]
        if not are_alike:
            choices = np.array([dice.choice(hospital.known, FORMS, replace=False) for _ in rows])
        kept = apart(choices) if is_few else np.arange(len(rows))
        kept = kept[np.argsort(rows[kept])]
        targets, choices = patients[rows[kept]], choices[kept]
        truths = dice.integers(FORMS, size=len(targets))
        conditions = choices[np.arange(len(targets)), truths]
        before, after = (
            [hospital.table(targets, each) for _ in range(options.nights)]
            for each in (None, conditions)
        )
        targets, choices, truths = (each[:MOST_TARGETS] for each in (targets, choices, truths))
        said, rates = hospital.said(targets, after[0]), rates_in(others, after[0])
        now, then = (clues(said, choices, each, after[0], rates) for each in (after, before))
        now.append(shares[choices] * after[0].everyone)
        changes = [one - other for one, other in zip(now, then, strict=False)]
        added = "one patient" if is_few else "one patient in 20"
        views = {f"Before and after {added}": now + then + changes}
        for view, columns in (views if is_few else {"One table": now} | views).items():
            label = f"{view} | {'look-alikes' if are_alike else 'any'}"
            lessons.setdefault(label, []).append((np.stack(columns, axis=2), truths))
    return lessons


def snapshots(options) -> list[Path]:
    return sorted(options.workload.glob("*.snapshot"))


def plain_table(options, snapshot: Path) -> Table:
    return Hospital(options, snapshot).table()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("workload", type=Path, help="from `synth --indexed`")
    for flag, default in ("min-patients", 5), ("rounds", 2), ("nights", 1), ("jobs", 4):
        parser.add_argument(f"--{flag}", type=int, default=default)
    options = parser.parse_args()
    with ProcessPoolExecutor(options.jobs) as pool:
        plain = list(pool.map(partial(plain_table, options), snapshots(options)))
        hospitals = list(pool.map(partial(attack, options, plain), range(len(plain))))
    print("the snooper sees | the five | patients | guessed")
    for label in hospitals[0]:
        lessons = [lesson for each in hospitals for lesson in each[label]]
        credits = trained(*map(np.concatenate, zip(*lessons, strict=True)))
        print(f"{label} | {len(credits):,} | {np.mean(credits):.1%}", flush=True)


if __name__ == "__main__":
    main()
