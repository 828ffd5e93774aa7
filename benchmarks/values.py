"""Writes a workload again with laboratory values, and times the reading of both.

    python benchmarks/values.py WORKLOAD NEW_FOLDER [--seed 0] [--share 0.8]
    python benchmarks/set_sizes.py WORKLOAD NEW_FOLDER

That share of findings such as "raised sodium" become values such as "Na 152 mmol/L", in notes and
questions, and each text gains a few normal results. Each hospital, and each of 30 clinics, has its
own names and units, and half of them write no units. Values are drawn from beyond the product's own
ranges, so the sets show what reading them gains, and not whether those ranges are right.
"""

import argparse
import json
import math
import random
import re
import shutil
import tempfile
import time
from itertools import islice
from pathlib import Path

from concordance.files.documents import read_documents
from concordance.lab.workload import CATALOGUE, PARTS, find_corpora
from concordance.node.search.indexing import write_snapshot
from concordance.reading.questions import packed, read_question
from concordance.reading.values.table import QUANTITIES, Quantity

LABS = [each for each in QUANTITIES if each.is_of_blood]
NAMED = {name.lower(): each for each in LABS for name in each.names}
NAMES = "|".join(map(re.escape, sorted(NAMED, key=len, reverse=True)))
IN_WORDS = re.compile(rf"(?i)\b(?:(raised|high|elevated)|low|reduced|decreased) ({NAMES})\b")
DENIAL = re.compile(r"(?i)\b(?:no|not|denies|negative)\b|-ve")
ROUTINE = [NAMED[each] for each in ("na", "k", "cr", "urea", "glucose", "hb", "wbc", "plt", "crp")]
CLINICS, TIMED = 30, 4000


class Writer:
    """One hospital's or clinic's way with values."""

    def __init__(self, seed: str, share: float) -> None:
        self.dice, self.share = random.Random(seed), share
        self.has_units = self.dice.random() < 0.5
        self.names = {each.names: self.dice.choice(each.names) for each in LABS}
        self.units = {}
        for each in LABS:
            usual = [name for name, unit in each.units.items() if unit.is_usual]
            self.units[each.names] = self.dice.choice(usual or list(each.units))

    def rewritten(self, text: str, most_normal: int) -> str:
        told = [NAMED[each[2].lower()] for each in IN_WORDS.finditer(text)]
        normal = self.dice.sample(ROUTINE, self.dice.randint(0, most_normal))
        panel = ", ".join(self.value(each, 0) for each in normal if each not in told)
        return IN_WORDS.sub(self.in_place_of, text) + f" {panel}." * bool(panel)

    def in_place_of(self, found: re.Match[str]) -> str:
        quantity, side = NAMED[found[2].lower()], 1 if found[1] else -1
        adult = quantity.ranges[-1]
        is_possible = math.isfinite(adult.high if side > 0 else adult.low)
        is_chosen = self.dice.random() < self.share
        sentence = found.string[: found.start()].rpartition(". ")[2]
        is_told = is_possible and is_chosen and not DENIAL.search(sentence)
        return self.value(quantity, side) if is_told else found[0]

    def value(self, quantity: Quantity, side: int) -> str:
        """Low, normal or high for an adult, as `side` is -1, 0 or 1. Most are mildly so."""
        least = max(quantity.least, 0.01)
        low, high = (
            max(quantity.ranges[-1].low, least),
            min(quantity.ranges[-1].high, quantity.most),
        )
        start, end = [(low, least), (low, high), (high, quantity.most)][side + 1]
        far = 0.03 + 0.7 * self.dice.random() ** 2 if side else self.dice.uniform(0.1, 0.9)
        unit = quantity.units[written := self.units[quantity.names]]
        number = (start * (end / start) ** far - unit.offset) / unit.factor
        digits = 0 if number >= 20 else 1 if number >= 1 else 2
        return (
            f"{self.names[quantity.names]} {number:.{digits}f} {written * self.has_units}".strip()
        )


def rewrite(source: Path, target: Path, field: str, writers: list[Writer], normal: int) -> None:
    with source.open(encoding="utf-8") as lines, target.open("w", encoding="utf-8") as file:
        for at, row in enumerate(map(json.loads, lines)):
            row[field] = writers[at % len(writers)].rewritten(row[field], normal)
            file.write(json.dumps(row) + "\n")


def timed(workload: Path) -> str:
    """Processor time, so that a busy machine matters less."""
    with (workload / f"{PARTS[0]}.jsonl").open(encoding="utf-8") as lines:
        questions = [json.loads(line)["question"] for line in islice(lines, TIMED)]
    notes = list(islice(read_documents(find_corpora(workload)[:1]), TIMED))
    reading_s, indexing_s = [], []
    for _ in range(3):
        started_s = time.process_time()
        for each in questions:
            packed(read_question(each).findings)
        reading_s.append((time.process_time() - started_s) / len(questions))
        with tempfile.TemporaryDirectory() as folder:
            started_s = time.process_time()
            write_snapshot(Path(folder), notes)
            indexing_s.append((time.process_time() - started_s) / len(notes))
    spans = (f"{min(each) * 1e6:.0f} to {max(each) * 1e6:.0f}" for each in (reading_s, indexing_s))
    return " | ".join([workload.name, *spans])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("workload", type=Path)
    parser.add_argument("new", type=Path)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--share", type=float, default=0.8)
    options = parser.parse_args()
    options.new.mkdir(parents=True)
    shutil.copy(options.workload / CATALOGUE, options.new)
    for corpus in find_corpora(options.workload):
        writer = Writer(f"{options.seed} {corpus.stem}", options.share)
        rewrite(corpus, options.new / corpus.name, "text", [writer], 6)
    clinics = [Writer(f"{options.seed} {each}", options.share) for each in range(CLINICS)]
    for name in (f"{part}.jsonl" for part in PARTS):
        rewrite(options.workload / name, options.new / name, "question", clinics, 2)
    print("workload | µs to read a question | µs to index a note")
    print(timed(options.workload), timed(options.new), sep="\n")


if __name__ == "__main__":
    main()
