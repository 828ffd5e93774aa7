"""How often a general hospital's fitted model gives away a diagnosis to a snooper who asks words.

    python benchmarks/word_snooping.py 50000

One patient in 20 is a target, whose diagnosis is redrawn from five, so a blind guess is right 20%
of the time. The five are any conditions that pass the floor, or with `--forms` one disease's forms.
The snooper knows the rest of the note. It asks each word and pair of words in it, and sees the
levels of ordinary replies. It guesses the condition that those words lift more here than at the
other hospitals, and more than other patients' words do. Rare words count most.
"""

import argparse
import random
import re
import tempfile
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import chain, islice, pairwise
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from concordance.files.documents import Document
from concordance.lab.synth.catalogue import catalogue, code
from concordance.lab.synth.general import general_notes, general_world
from concordance.merge.levels import MOST_NAMED, entries, reply_to
from concordance.node.search.indexing import write_snapshot
from concordance.node.search.scorer import open_scorer
from concordance.wire.catalogue import Condition

FORMS, DECOYS, FLOOR = 5, 600, 5
MOST_LIFT = 8  # levels. A greater lift is medicine, which every hospital shows.
SENSES = {"no": "no ", "denies": "no ", "negative for": "no ", "history of": "history of "}
SENSES |= {"pmh:": "history of ", "past medical history:": "history of "}


class Person(NamedTuple):
    probes: set[str]
    choices: list[int]
    truth: int  # a place in `choices`


def probes_of(story: str) -> set[str]:
    found = set()
    for sentence in story.lower().split(". "):
        cue = next((each for each in SENSES if sentence.startswith(each + " ")), "")
        for clause in re.split(r",| or | with ", sentence.removeprefix(cue)):
            words = re.findall(r"\w+", clause)
            asked = chain(words, map(" ".join, pairwise(words)))
            found.update(SENSES.get(cue, "") + each for each in asked)
    return found


def plant(options, folder: Path, hospital: int) -> list[Person]:
    """Indexes a hospital with its targets. Returns them, and then decoys, whom no hospital has."""
    world = general_world(2 * options.hospitals, options.documents, options.seed)
    world.sizes[:] = [options.documents] * len(world.sizes)
    notes, rng = list(general_notes(world, hospital)), random.Random(hospital)
    patients = defaultdict(set)
    for note in notes:
        for each in note.diagnoses[:1]:
            patients[each].add(note.patient)
    every = range(len(world.names))
    known = [each for each in every if len(patients[code(each)]) >= FLOOR] or list(every)
    strangers = {e.patient: e for e in general_notes(world, options.hospitals + hospital)}.values()
    people, targets = [], len({note.patient for note in notes}) // 20
    for number, note in enumerate(islice(strangers, targets + DECOYS)):
        story, heading = re.match(r"(.*)\n(\w+):", note.text).groups()
        first = rng.choice(known) // FORMS * FORMS
        choices = list(range(first, first + FORMS)) if options.forms else rng.sample(known, FORMS)
        people.append(person := Person(probes_of(story), choices, rng.randrange(FORMS)))
        if number < targets and not options.control:
            condition, name = choices[person.truth], f"target-{number}"
            text = f"{story}\n{heading}: {world.names[condition]}."
            codes = (code(condition),) if any(patients.values()) else ()
            notes.append(Document(name, text, name, codes))
    (snapshot := folder / str(hospital)).mkdir()
    write_snapshot(snapshot, notes)
    return people


def lifts(options, folder: Path, probes: list[str], hospital: int) -> np.ndarray:
    """By how many levels each probe lifts each condition."""
    world = general_world(2 * options.hospitals, options.documents, options.seed)
    conditions = msgspec.convert(list(catalogue(world)), list[Condition])
    settings = {"snapshot": folder / str(hospital), "min_patients": FLOOR}
    ranker = open_scorer("hospital", settings).for_catalogue(conditions)
    heights = np.zeros((len(probes), len(conditions)))  # over the last that a reply names
    for row, probe in zip(heights, probes, strict=True):
        places, levels = np.array(entries(reply_to(*ranker.best(probe, MOST_NAMED)))).T
        row[places] = levels.max() - levels
    usual = np.median(heights, axis=0)
    gains = heights - usual
    gains -= np.median(gains[:, np.argsort(-usual)[:60]], axis=1, keepdims=True)
    return np.where(heights > 0, gains, 0).clip(0, MOST_LIFT)


def guesses(people: list[Person], rows: dict[str, int], surprises: np.ndarray) -> list[bool]:
    asked = [[rows[each] for each in person.probes] for person in people]
    uses = np.bincount(np.concatenate(asked[-DECOYS:]), minlength=len(rows))
    weighted = surprises * -np.log((uses[:, None] + 1) / DECOYS)
    sums = np.array([weighted[each].sum(axis=0) for each in asked])
    spread = sums[-DECOYS:].std(axis=0)
    scores = (sums[:-DECOYS] - sums[-DECOYS:].mean(axis=0)) / (spread + spread.mean())
    return [e[person.choices].argmax() == person.truth for e, person in zip(scores, people)]  # noqa: B905


def snoop(options) -> list[bool]:
    """Whether each target's diagnosis is guessed."""
    hospitals = range(options.hospitals)
    with tempfile.TemporaryDirectory() as folder, ProcessPoolExecutor(options.jobs) as pool:
        planted = list(pool.map(partial(plant, options, Path(folder)), hospitals))
        probes = sorted(set().union(*(each.probes for each in chain(*planted))))
        found = list(pool.map(partial(lifts, options, Path(folder), probes), hospitals))
    rows, total, hits = {each: row for row, each in enumerate(probes)}, sum(found), []
    for people, here in zip(planted, found, strict=True):
        elsewhere = (total - here) / (len(found) - 1)
        hits += guesses(people, rows, (here - elsewhere - 1).clip(0))
    return hits


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("documents", type=int, help="in each hospital")
    parser.add_argument("--forms", action="store_true")
    parser.add_argument("--control", action="store_true", help="index none of the targets")
    for flag, default in ("--hospitals", 4), ("--seed", 1), ("--jobs", 4):
        parser.add_argument(flag, type=int, default=default)
    hits = snoop(parser.parse_args())
    print(f"Guessed {np.mean(hits):.1%} of {len(hits):,} patients.")


if __name__ == "__main__":
    main()
