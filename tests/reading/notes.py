"""Reads a note and finds names in it, with no index in between."""

from collections import defaultdict
from itertools import count

from concordance.reading.questions import FIRST_READER, read_question
from concordance.reading.rules import Names, Reader

# Wordings that the first reader reads, and today's leaves unread. It must read every other.
DOUBTED = (
    *(" positive for fever", " which suggests fever", "Mother Present", "Fever: NA", "BP <90"),
    *("history of rash, fever", "FHx gout, fever", "family history, fever", "2 weeks of fever or"),
    *("Fever negative cough", "Negative except for", "Despite negative", "No hx: fever"),
    *("No family history:\n- fever", "no PMH: ", "c/o fever", "c/o rash", "c/o itch", "c/o burn"),
)


def weights(note: str, *names: str) -> list[float]:
    reader = Reader(defaultdict(count().__next__).__getitem__)
    reading = reader.read([note])
    found = Names([reader.spell(name) for name in names]).find(*reading)
    by_name = dict(zip(found.names.tolist(), found.weights.tolist(), strict=True))
    return [by_name.get(number, 0.0) for number in range(len(names))]


def read_by_both(question, *words):
    """The first reader's reading. Today's must score these words alike, or leave them unread."""
    first, now = (read_question(question, FIRST_READER), read_question(question))
    assert first.unread or not now.unread or any(e in question for e in DOUBTED), (question, now)
    for word in words:
        then, today = (
            {e.mark for e in each.findings if word in e.text.lower()} - {"relative", "sought"}
            for each in (first, now)
        )
        is_unread = today <= then and word in " ".join(now.unread).lower()
        is_a_relatives = then == {"absent"} and any(e.mark == "relative" for e in now.findings)
        assert today == then or is_unread or (is_a_relatives and not today), (question, now)
    return first


def marks_in(question, *words):
    """For each word, the mark of the last finding that has it, as a hub reads the question."""
    findings = read_question(question).findings[::-1]
    return [next((e.mark for e in findings if word in e.text.lower()), None) for word in words]
