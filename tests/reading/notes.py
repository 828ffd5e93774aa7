"""Reads a note and finds names in it, with no index in between."""

from collections import defaultdict
from itertools import count

from concordance.reading.questions import read_question
from concordance.reading.rules import Names, Reader


def weights(note: str, *names: str) -> list[float]:
    reader = Reader(defaultdict(count().__next__).__getitem__)
    reading = reader.read([note])
    found = Names([reader.spell(name) for name in names]).find(*reading)
    by_name = dict(zip(found.names.tolist(), found.weights.tolist(), strict=True))
    return [by_name.get(number, 0.0) for number in range(len(names))]


def marks_in(question, *words):
    """For each word, the mark of the last finding that has it, as a hub reads the question."""
    findings = read_question(question).findings[::-1]
    return [next((e.mark for e in findings if word in e.text.lower()), None) for word in words]
