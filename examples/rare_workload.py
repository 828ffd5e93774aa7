"""Makes a workload of sparse hospitals from public profiles of rare diseases.

    python -m examples.rare_workload HPO_FOLDER workload --documents 10000

The folder has the Human Phenotype Ontology's `phenotype.hpoa` and `hp.obo`, which give Orphanet's
findings for each disease and how often they occur. docs/developers.md has the credits. The rest is
drawn at random: no patient is real, and the labels are model-labelled.

Notes are short, diseases have a long tail, and hospitals differ in size, case mix and wording. A
finding may be told in other words or vaguely, and a text also has findings of no disease.
"""

import argparse
import csv
import json
import random
import re
from collections import Counter, defaultdict
from itertools import accumulate
from pathlib import Path

from examples.public_workload import CANDIDATES

RATES = {"HP:0040280": 1, "HP:0040281": 0.9, "HP:0040282": 0.55, "HP:0040283": 0.17}
FEWEST_FINDINGS = 6
QUESTIONS = {"calibration": 10_000, "heldout": 10_000}
DENIES, MISCODED, RETURNS = 0.4, 0.05, 0.1
OPENINGS = "Presents with", "Referred with", "Seen for", "Examination shows", "Noted to have"
ROUTINE = [
    f"{what} {done} {where}."
    for what in ("Allergies", "Observations", "Consent", "Care plan", "Old notes", "Growth chart")
    for done in ("reviewed", "checked", "updated", "discussed")
    for where in ("in clinic", "with the family", "on the ward", "by the nurse", "at handover")
]


def read_terms(ontology):
    """Each term's wordings, the usual one first, and its broader terms."""
    wordings, broader = {}, {}
    for stanza in (ontology / "hp.obo").read_text("utf-8").split("[Term]")[1:]:
        term, name = re.search(r"^id: (.*)\nname: (.*)", stanza, re.MULTILINE).groups()
        wordings[term] = [name, *re.findall(r'^synonym: "(.*)" EXACT', stanza, re.MULTILINE)]
        broader[term] = re.findall(r"^is_a: (HP:\d+)", stanza, re.MULTILINE)
    return wordings, broader


def read_profiles(ontology):
    """By each disease's code and name, the share of its patients who have each finding."""
    profiles = defaultdict(dict)
    with (ontology / "phenotype.hpoa").open(encoding="utf-8") as file:
        lines = (line for line in file if not line.startswith("#"))
        for row in csv.DictReader(lines, delimiter="\t", quoting=csv.QUOTE_NONE):
            if row["database_id"].startswith("ORPHA") and row["frequency"] in RATES:
                disease = row["database_id"], row["disease_name"]
                profiles[disease][row["hpo_id"]] = RATES[row["frequency"]]
    return {key: each for key, each in profiles.items() if len(each) >= FEWEST_FINDINGS}


class World:
    """What all hospitals share."""

    def __init__(self, options):
        self.options, dice = options, random.Random(options.seed)
        self.wordings, self.broader = read_terms(options.ontology)
        profiles = read_profiles(options.ontology)
        self.diseases = dice.sample(sorted(profiles), options.conditions)
        self.profiles = [profiles[each] for each in self.diseases]
        self.prevalence = [(rank + 5) ** -options.tail for rank in range(options.conditions)]
        self.ages = [dice.uniform(2, 60) for _ in self.diseases]
        uses = Counter(term for each in profiles.values() for term in each)
        self.incidental = list(uses), list(accumulate(uses.values()))


class Writer:
    """One hospital's or one clinician's way with words."""

    def __init__(self, world, name):
        self.world, self.dice = world, random.Random(f"{world.options.seed} {name}")
        self.habits = {}

    def say(self, term):
        world, dice, reworded = self.world, self.dice, self.world.options.reworded
        if dice.random() < world.options.vague:
            term = dice.choice(world.broader[term] or [term])
        if term not in self.habits or dice.random() < reworded / 2:
            wording = dice.choice(world.wordings[term][: None if dice.random() < reworded else 1])
            self.habits.setdefault(term, wording)
            return wording.lower()
        return self.habits[term].lower()

    def story(self, place):
        world, dice = self.world, self.dice
        profile, (terms, uses) = world.profiles[place], world.incidental
        had = [term for term, rate in profile.items() if dice.random() < rate] or list(profile)
        count = max(round(world.options.findings * dice.uniform(0.4, 1.6)), 1)
        told = dice.sample(had, min(count, len(had)))
        told += dice.choices(terms, cum_weights=uses, k=dice.randint(0, 2 * world.options.noise))
        dice.shuffle(told)
        age, sex = max(round(dice.gauss(world.ages[place], 18)), 1), dice.choice(["male", "female"])
        text = f"{age} year old {sex}. {dice.choice(OPENINGS)} {', '.join(map(self.say, told))}."
        denied = self.say(*dice.choices(terms, cum_weights=uses))
        return text + f" No {denied}." * (dice.random() < DENIES)


def notes(world, number, size):
    writer = Writer(world, f"hospital {number}")
    dice, places = writer.dice, range(len(world.diseases))
    mix = [each * dice.lognormvariate(0, world.options.mix) for each in world.prevalence]
    mix = list(accumulate(mix))
    for at in range(size):
        if not at or dice.random() >= RETURNS:
            patient, (place,) = at, dice.choices(places, cum_weights=mix)
        code, _ = world.diseases[dice.choice(places) if dice.random() < MISCODED else place]
        text = " ".join([writer.story(place), *dice.choices(ROUTINE, k=world.options.routine)])
        if world.options.named and dice.random() < world.options.named:
            text += f" Diagnosis: {world.diseases[place][1]}."
        yield {"id": f"{number}-{at}", "patient": f"p{patient}", "text": text, "diagnoses": [code]}


def questions(world, part):
    dice, names = random.Random(f"{world.options.seed} {part}"), [e for _, e in world.diseases]
    for place in dice.choices(range(len(names)), world.prevalence, k=QUESTIONS[part]):
        writer = Writer(world, f"{part} {dice.random()}")
        listed = sorted({names[place], *dice.sample(names, CANDIDATES - 1)})
        yield {"question": writer.story(place), "candidates": listed, "answer": names[place]}


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("ontology", type=Path)
    parser.add_argument("workload", type=Path, help="a new folder")
    for name, default, meaning in [
        ("seed", 0, "it draws the diseases too"),
        ("hospitals", 40, "how many"),
        ("documents", 10_000, "notes in an average hospital"),
        ("conditions", 1000, "how many diseases"),
        ("spread", 1.0, "of the logarithm of hospitals' sizes"),
        ("mix", 0.7, "the same for a hospital's share of a disease"),
        ("tail", 1.0, "the power by which prevalence falls with rank"),
        ("findings", 6, "of its disease that a text tells, on average"),
        ("noise", 1, "the same for other findings"),
        ("vague", 0.15, "the share of findings that are told by a broader term"),
        ("reworded", 0.35, "and about that of those that may be told in other words"),
        ("routine", 0, "sentences in a note that say nothing"),
        ("named", 0.0, "the share of notes that name their diagnosis"),
    ]:
        parser.add_argument(f"--{name}", type=type(default), default=default, help=meaning)
    options = parser.parse_args()
    try:
        world = World(options)
        options.workload.mkdir(parents=True)
    except (OSError, ValueError) as error:
        parser.error(str(error))
    dice = random.Random(f"{options.seed} sizes")
    shares = [dice.lognormvariate(0, options.spread) for _ in range(options.hospitals)]
    sizes = [1 + int(options.documents * len(shares) * each / sum(shares)) for each in shares]
    files = {f"hospital-{at:02}": notes(world, at, size) for at, size in enumerate(sizes)}
    files |= {part: questions(world, part) for part in QUESTIONS}
    files["catalogue"] = [{"id": code, "text": name} for code, name in world.diseases]
    for name, rows in files.items():
        with (options.workload / f"{name}.jsonl").open("w", encoding="utf-8") as file:
            file.writelines(json.dumps(row) + "\n" for row in rows)


if __name__ == "__main__":
    main()
