"""Reads a note and finds names in it, with no index in between."""

from collections import defaultdict
from itertools import count

from concordance.reading.rules import Names, Reader


def weights(note: str, *names: str) -> list[float]:
    reader = Reader(defaultdict(count().__next__).__getitem__)
    reading = reader.read([note])
    found = Names([reader.spell(name) for name in names]).find(*reading)
    by_name = dict(zip(found.names.tolist(), found.weights.tolist(), strict=True))
    return [by_name.get(number, 0.0) for number in range(len(names))]
