"""How a set is laid out for a person, on a card and in a terminal. The page's results.js agrees."""

from collections.abc import Callable, Iterable
from typing import Literal

from concordance.wire.api import KeptCandidate, NotExcluded

Section = Literal["must_not_miss", "assured", "unassured", "precaution"]
Line = list[KeptCandidate]  # one condition, or several kinds of one thing


def sections_of(conditions: Iterable[KeptCandidate]) -> dict[Section, list[Line]]:
    """Those that have any, in the order to show them. A group stands where its first kind would."""
    lines: dict[Section, dict[object, Line]]
    lines = {"must_not_miss": {}, "assured": {}, "unassured": {}, "precaution": {}}
    for at, each in enumerate(conditions):
        group = None if each.must_not_miss else each.group  # which would hide it among others
        lines[_section_of(each)].setdefault(group or at, []).append(each)
    return {section: [*own.values()] for section, own in lines.items() if own}


def _section_of(condition: KeptCandidate) -> Section:
    """Liars alone can put a condition in the set, but can't give it any assured support."""
    if condition.must_not_miss:
        return "must_not_miss"
    if condition.precaution:
        return "precaution"
    return "assured" if condition.assured_support else "unassured"


def line_in_words(line: Line, name: Callable[[KeptCandidate], str] = lambda e: e.text) -> str:
    """Such as "abscess, 2 kinds: acute abscess; chronic abscess"."""
    names = "; ".join(map(name, line))
    return f"{line[0].group}, {len(line)} kinds: {names}" if line[1:] else names


def sections_outside(
    conditions: Iterable[NotExcluded],
) -> tuple[list[NotExcluded], list[NotExcluded], list[NotExcluded]]:
    """Of those that can't be ruled out: the must-not-miss, the backed, and the rest."""
    marked, backed, rest = list[NotExcluded](), list[NotExcluded](), list[NotExcluded]()
    for each in conditions:
        (marked if each.must_not_miss else backed if each.backed else rest).append(each)
    return marked, backed, rest
