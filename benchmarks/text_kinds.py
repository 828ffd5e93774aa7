"""Workloads of several kinds of text, to judge a scorer on text that it was not tuned for.

    python benchmarks/text_kinds.py OUT [KIND...] [--seed 0]
    python benchmarks/set_sizes.py OUT/* --min-patients 5

Each kind becomes a folder under OUT. The words are made up, and a seeded random model ties them to
conditions, so the labels are model-labelled. Conditions come in families of look-alikes, which
share findings and a word of their names. A list holds the answer's family and a random rest.
"""

import argparse
import json
import random
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from itertools import accumulate, product
from pathlib import Path

HOSPITALS, CANDIDATES, FAMILY = 40, 50, 8
QUESTIONS = {"calibration": 1500, "heldout": 1500}
SYLLABLES = ["".join(each) for each in product("bdfgklmnprtvz", "aiou", ["", "l", "n", "r"])]
GLUE = ["the", "of", "and", "in", "a", "with", "to", "was", "is", "that", "for", "on", "by", "as"]


class Zipf:
    """Draws items, the first most often."""

    def __init__(self, items: list, offset: float = 3, power: float = 1) -> None:
        self.items = items
        self.sums = list(accumulate((rank + offset) ** -power for rank in range(len(items))))

    def draw(self, dice: random.Random, count: int) -> list:
        return dice.choices(self.items, cum_weights=self.sums, k=count)


@dataclass
class Condition:
    id: str
    name: str
    presentations: list[list[tuple[str, float]]]  # each has findings, with their chances
    family: list["Condition"] = field(repr=False)


@dataclass(frozen=True)
class Kind:
    tell: Callable[["Writer", Condition], str]  # a case, with no diagnosis
    conditions: int
    notes: int  # in an average hospital
    words: int
    findings: int  # in the world
    finding_words: int  # at most
    shared: int  # findings of a presentation that its family has too
    own: int
    presentations: int = 1
    skew: float = 0.5  # of prevalence
    chart: Callable[["Writer", Condition], list[dict]] | None = None  # one patient's notes


class World:
    """The words, findings and conditions that all hospitals share."""

    def __init__(self, name: str, seed: int) -> None:
        self.label, self.kind = f"{name} {seed}", KINDS[name]
        kind, dice = self.kind, random.Random(self.label)
        made = ("".join(dice.choices(SYLLABLES, k=dice.randint(2, 4))) for _ in range(10**5))
        spare = list(dict.fromkeys(made))
        self.words = Zipf([spare.pop() for _ in range(kind.words)])
        terms = Zipf(self.words.items[100:], offset=100)
        phrases = (terms.draw(dice, dice.randint(1, kind.finding_words)) for _ in range(10**5))
        self.findings = Zipf(list(dict.fromkeys(map(" ".join, phrases)))[: kind.findings], 20)
        self.prose = {each: terms.draw(dice, 12) for each in self.findings.items}
        self.conditions: list[Condition] = []
        while len(self.conditions) < kind.conditions:
            family: list[Condition] = []
            surname, pool = spare.pop(), self.findings.draw(dice, 2 * kind.shared)
            for _ in range(FAMILY):
                forms = [self._presentation(dice, pool) for _ in range(kind.presentations)]
                title = f"{spare.pop()} {surname} {dice.choice(['disease', 'syndrome'])}"
                family.append(Condition(f"K{len(self.conditions):04}", title, forms, family))
                self.conditions.append(family[-1])
        self.prevalence = Zipf(dice.sample(self.conditions, len(self.conditions)), 5, kind.skew)
        self.lasting = Zipf(self.prevalence.items[:120:2])

    def _presentation(self, dice: random.Random, pool: list[str]) -> list[tuple[str, float]]:
        found = dice.sample(pool, self.kind.shared) + self.findings.draw(dice, self.kind.own)
        return [(each, dice.choice([0.9, 0.55, 0.55, 0.17, 0.17, 0.05])) for each in found]


class Writer:
    """One hospital or clinic, with its own habits."""

    def __init__(self, world: World, name: str) -> None:
        self.world, self.dice = world, random.Random(f"{world.label} {name}")
        self.templates = [[self.sentence([]) for _ in range(14)] for _ in range(6)]
        self.checklist = world.findings.draw(self.dice, 25)
        self.short_forms: dict[str, str] = {}

    def case(self, condition: Condition, told: float, stray: int) -> list[str]:
        """Some findings of one presentation, among others that turn up by chance."""
        dice = self.dice
        presentation = dice.choice(condition.presentations)
        found = [each for each, chance in presentation if dice.random() < told * chance]
        found += self.world.findings.draw(dice, dice.randint(1, stray))
        return dice.sample(found, len(found))

    def sentence(self, content: list[str]) -> str:
        words = content + self.world.words.draw(self.dice, self.dice.randint(4, 9))
        words += self.dice.choices(GLUE, k=len(words) // 2)
        return " ".join(self.dice.sample(words, len(words))).capitalize() + "."

    def garbled(self, word: str) -> str:
        """The word, its local short form, or a slip of the fingers."""
        dice, at = self.dice, self.dice.randrange(len(word) - 1)
        short = self.short_forms.setdefault(word, word[: dice.randint(3, 5)])
        swapped = word[:at] + word[at + 1] + word[at] + word[at + 2 :]
        forms = [word, short, swapped, word[:at] + word[at + 1 :], word.upper()]
        return dice.choices(forms, [55, 25, 8, 8, 4])[0]


# How a case is told


def among_noise(writer: Writer, condition: Condition) -> str:
    words = writer.case(condition, 1, 3) + writer.world.words.draw(writer.dice, 25)
    return " ".join(writer.dice.sample(words, len(words))) + "."


def in_prose(writer: Writer, condition: Condition) -> str:
    dice, prose = writer.dice, writer.world.prose
    found = writer.case(condition, 0.7, 10)
    sentences = [writer.sentence(dice.sample(prose[each], 4)) for each in found]
    sentences += [writer.sentence([]) for _ in range(dice.randint(1, 6))]
    return " ".join(dice.sample(sentences, len(sentences)))


def as_list(writer: Writer, condition: Condition) -> str:
    return "; ".join(writer.case(condition, 0.6, 2)[:8]) + "."


def in_clauses(writer: Writer, condition: Condition) -> str:
    first, *rest = writer.case(condition, 0.8, 3)
    denied = " or ".join(writer.world.findings.draw(writer.dice, 2))
    return " ".join([f"Presents with {first}.", *(f"Also {e}." for e in rest), f"No {denied}."])


def in_shorthand(writer: Writer, condition: Condition) -> str:
    found = writer.case(condition, 0.9, 3)
    return ", ".join(" ".join(map(writer.garbled, each.split())) for each in found)


# How a patient is charted


def coded(writer: Writer, condition: Condition) -> list[dict]:
    return [{"text": writer.world.kind.tell(writer, condition), "diagnoses": [condition.name]}]


def uncoded(writer: Writer, condition: Condition) -> list[dict]:
    """Only the text names the diagnosis, beside a rival and an old illness."""
    dice = writer.dice
    (old,), rival = writer.world.lasting.draw(dice, 1), dice.choice(condition.family)
    parts = [in_clauses(writer, condition), writer.sentence([])]
    parts += [f"History of {old.name}."] * (dice.random() < 0.4)
    parts += [
        dice.choice(["Impression: {}.", "Likely {}.", "Treated for {}."]).format(condition.name)
    ]
    parts += [f"No evidence of {rival.name}."] * (rival is not condition and dice.random() < 0.3)
    return [{"text": " ".join(parts)}]


def templated(writer: Writer, condition: Condition) -> list[dict]:
    """A ward's template and checklist around the case, copied forward day after day."""
    dice = writer.dice
    ward = writer.templates[int(condition.id[1:]) // FAMILY % len(writer.templates)]
    story, notes = in_clauses(writer, condition), []
    for day in range(1, dice.choice([1, 1, 2, 3, 8]) + 1):
        ticks = [f"{each}: {'yes' if each in story else 'no'}" for each in writer.checklist]
        lines = [*ward[:7], f"Day {day}. {story}", *ticks, *ward[7:], writer.sentence([])]
        notes.append({"text": "\n".join(lines), "diagnoses": [condition.name]})
    return notes


def comorbid(writer: Writer, condition: Condition) -> list[dict]:
    """Up to 12 diagnoses, with the one that the note is about first only half of the time."""
    dice = writer.dice
    others = writer.world.lasting.draw(dice, dice.randint(3, 11))
    echoes = [f"Longstanding {writer.case(each, 0.5, 1)[0]}." for each in others[:3]]
    codes = list(dict.fromkeys(each.name for each in [condition, *others]))
    if dice.random() < 0.5:
        codes.sort()
    return [{"text": " ".join([in_clauses(writer, condition), *echoes]), "diagnoses": codes}]


def buried(writer: Writer, condition: Condition) -> list[dict]:
    """A long letter in which the case is a few sentences, with no headings."""
    filler = [writer.sentence([]) for _ in range(writer.dice.randint(10, 40))]
    filler.insert(writer.dice.randrange(len(filler)), in_clauses(writer, condition))
    return [{"text": " ".join(filler), "diagnoses": [condition.name]}]


KINDS = {
    "presentations": Kind(among_noise, 104, 1000, 50_000, 30_000, 1, 3, 14, 12),
    "prose": Kind(in_prose, 104, 1200, 20_000, 3000, 3, 10, 12),
    "findings": Kind(as_list, 800, 8000, 3000, 4000, 3, 10, 14, skew=0.3),
    "uncoded": Kind(in_clauses, 200, 3000, 5000, 1500, 3, 8, 8, 2, chart=uncoded),
    "templates": Kind(in_clauses, 104, 4000, 5000, 1500, 3, 8, 8, 2, chart=templated),
    "comorbid": Kind(in_clauses, 200, 4000, 5000, 1500, 3, 8, 8, 2, chart=comorbid),
    "shorthand": Kind(in_shorthand, 200, 3000, 3000, 1500, 3, 8, 8, 2),
    "letters": Kind(in_clauses, 104, 1500, 10_000, 1500, 3, 8, 8, chart=buried),
    "pilot": Kind(in_clauses, 56, 300, 2000, 500, 2, 8, 6),
}


def write_rows(path: Path, rows: list[dict]) -> None:
    path.write_text("".join(json.dumps(row) + "\n" for row in rows))


def notes_of(writer: Writer) -> list[dict]:
    world, dice = writer.world, writer.dice
    wanted, rows = world.kind.notes * dice.lognormvariate(-0.125, 0.5), []
    while len(rows) < wanted:
        (condition,), patient = world.prevalence.draw(dice, 1), f"p{len(rows)}"
        for note in (world.kind.chart or coded)(writer, condition):
            rows.append({"id": str(len(rows)), "patient": patient, **note})
    return rows


def question_of(writer: Writer) -> dict:
    world, dice = writer.world, writer.dice
    (answer,) = world.prevalence.draw(dice, 1)
    names = [each.name for each in answer.family + dice.sample(world.conditions, CANDIDATES)]
    return {
        "question": world.kind.tell(writer, answer),
        "candidates": sorted(list(dict.fromkeys(names))[:CANDIDATES]),
        "answer": answer.name,
    }


def write_workload(out: Path, name: str, seed: int) -> None:
    world, folder = World(name, seed), out / name
    folder.mkdir(parents=True, exist_ok=True)
    write_rows(folder / "catalogue.jsonl", [{"id": e.id, "text": e.name} for e in world.conditions])
    for number in range(HOSPITALS):
        hospital = f"hospital-{number:02}"
        write_rows(folder / f"{hospital}.jsonl", notes_of(Writer(world, hospital)))
    clinics = [Writer(world, f"clinic {number}") for number in range(20)]
    for part, count in QUESTIONS.items():
        rows = [question_of(clinics[at % len(clinics)]) for at in range(count)]
        write_rows(folder / f"{part}.jsonl", rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("out", type=Path)
    parser.add_argument("kinds", nargs="*", default=list(KINDS), help=", ".join(KINDS))
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--jobs", type=int, default=4)
    options = parser.parse_args()
    with ProcessPoolExecutor(options.jobs) as pool:
        jobs = [pool.submit(write_workload, options.out, e, options.seed) for e in options.kinds]
        for job in jobs:
            job.result()


if __name__ == "__main__":
    main()
