"""Measures the reading of negation on the NegEx and ConText test kit.

    python benchmarks/negation.py SENTENCES.tsv [--half tuning] [--errors] [--reader findings-2]

The kit is by Wendy Chapman's group at the University of Pittsburgh, under Apache-2.0:
genConText/rsAnnotations-1-120-random.txt in https://github.com/chapmanbe/negex. Each line has a
number, a blank, a concept, a sentence with that concept in capitals, and then its labels.

A hash of the sentence puts each line in one of two halves. Change the cues only while looking at
the tuning half, so that the other stays a fair test.
"""

import argparse
import hashlib
import re
import time
from collections import defaultdict
from itertools import count
from pathlib import Path
from typing import NamedTuple

import numpy as np

from concordance.reading.questions import read_question
from concordance.reading.rules import Context, Reader
from concordance.reading.rules.marks import FROM_EARLIER, FROM_LATER

HALVES = ["tuning", "held-out"]


class Example(NamedTuple):
    """One line of the kit."""

    concept: str
    sentence: str
    negated: bool


def read_half(path: Path, half: str) -> list[Example]:
    examples = []
    for line in path.read_text(encoding="utf-8").splitlines():
        concept, sentence, label = (" ".join(each.split()) for each in line.split("\t")[2:5])
        if HALVES[hashlib.sha256(sentence.lower().encode()).digest()[0] % 2] == half:
            examples.append(Example(concept, sentence, label == "Negated"))
    return examples


def reads_as_negated(reader: Reader, example: Example) -> bool:
    """A concept that isn't in its sentence counts as affirmed."""
    start = example.sentence.find(example.concept.upper())
    if start < 0:
        start = example.sentence.lower().find(example.concept.lower())
    if start < 0:
        return False
    pieces = [example.sentence[:start], example.sentence[: start + len(example.concept)]]
    first, end = (len(reader.read([piece]).terms) for piece in pieces)
    marks = reader.read([example.sentence]).marks[min(first, end - 1) : end]
    # As `mentions.h` gives a name its context.
    return Context.NEGATED in (FROM_EARLIER[marks[0]], FROM_LATER[marks[-1]])


def mark_in_question(reader: str, example: Example) -> str:
    """That of the finding, or unread part, which has most of the concept's words."""
    sentence = example.sentence.replace(example.concept.upper(), example.concept.lower())
    findings, unread, _ = read_question(sentence, reader)
    parts = [(each.text, each.mark) for each in findings] + [(each, "unread") for each in unread]
    words = set(re.findall(r"\w+", example.concept.lower()))

    def share(part: tuple[str, str]) -> tuple[int, bool]:
        return len(words.intersection(re.findall(r"\w+", part[0].lower()))), part[1] == "absent"

    return max(parts, key=share, default=("", "unread"))[1]


def f1(truth: np.ndarray, found: np.ndarray) -> np.ndarray:
    return 2 * (truth & found).sum(-1) / (truth.sum(-1) + found.sum(-1))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("sentences", type=Path)
    parser.add_argument("--half", choices=HALVES, default="held-out")
    parser.add_argument("--errors", action="store_true", help="print each line that is misread")
    parser.add_argument("--reader", help="a reader of questions, in place of the rules for notes")
    options = parser.parse_args()
    examples = read_half(options.sentences, options.half)

    reader = Reader(defaultdict(count().__next__).__getitem__)
    started_s = time.process_time()
    reader.read(example.sentence for example in examples)
    rate = len(examples) / (time.process_time() - started_s)

    truth = np.array([example.negated for example in examples])
    found = np.array([reads_as_negated(reader, example) for example in examples])
    if options.reader:
        marks = np.array([mark_in_question(options.reader, example) for example in examples])
        found, unread = marks == "absent", marks == "unread"
        wrong = (truth != found) & ~unread
        print(f"{unread.sum()} unread, which count as affirmed; {wrong.sum()} wrong in silence")
    if options.errors:
        for at in np.flatnonzero(truth != found):
            print("missed" if truth[at] else "false ", *examples[at][:2], sep=" | ")
    right = (truth & found).sum()
    draws = np.random.default_rng(0).integers(len(truth), size=(2000, len(truth)))
    low, high = np.percentile(f1(truth[draws], found[draws]), [2.5, 97.5])
    print(f"{options.half}: {len(truth)} sentences, {truth.sum()} negated")
    print(f"precision {right / found.sum():.3f}, recall {right / truth.sum():.3f}")
    print(f"F1 {f1(truth, found):.3f} (95% bootstrap interval {low:.3f} to {high:.3f})")
    print(f"{rate:,.0f} sentences a CPU second, with every word new to the reader")


if __name__ == "__main__":
    main()
