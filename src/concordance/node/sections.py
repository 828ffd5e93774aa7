"""Finds the parts of a note that were written before its diagnosis was known.

In most notes those come before the first assessment. Under a title such as "Discharge Summary"
they may be the next lines, some later sections, or none, so the site lists them.
"""

import re
from bisect import bisect_left
from collections.abc import Sequence

from concordance.reading.headings import LINE_START, PLAN, SUMMARY_TITLE, assessments, heading

# Any label may open a section that knows the diagnosis, as "Medication:" does, but "BP: 120" won't.
_ANY_HEADING = re.compile(
    rf"(?m){LINE_START}(?:[^\S\n]*+(?:[#*=]|--+ ?\w|\[[A-Z][^\W\d]{{3}})|(?:[^\w\n]|[\d_])*+"
    r"(?:[A-Z][A-Za-z\xa0\t /&'-]{0,40}:(?! *\d)|[A-Z][A-Z /&'-]{3,40}[^\w\n.]*$))"
)
_SENTENCE_END = re.compile(r"(?m)[.!?][ \r]*$")


def is_titled(note: str) -> bool:
    """Whether its first assessment's heading could just as well be its title."""
    first = next(assessments(note), None) if "summary" in note.casefold() else None
    return first is not None and _may_be_title(first)


class Sections:
    """`listed` are the headings of those that come before a diagnosis, in any letter case."""

    def __init__(self, listed: Sequence[str]) -> None:
        spelt = (r"\W+".join(re.findall(r"\w+", each)) for each in listed)
        names = "|".join(spelt) or "(?!)"
        self._lists_any = bool(listed)
        self._listed = re.compile("(?i)" + heading(f"(?:{names})"))

    def verdicts(self, note: str) -> list[re.Match[str]]:
        """The headings that a diagnosis may follow at once."""
        return [each for each in self._cuts(note) if not (self._lists_any and _may_be_title(each))]

    def before_diagnosis(self, note: str) -> tuple[str, bool]:
        """That text, and whether any heading showed where it ends."""
        first, cuts = next(assessments(note), None), self._cuts(note)
        title = first if first and _may_be_title(first) else None
        is_title_listed = bool(title and not (cuts and cuts[0].start() == title.start()))
        start = title.end() if title and is_title_listed else 0
        if not cuts:
            return note[start:], False
        opening, later = note[start : cuts[0].start()], self._later(note, cuts)
        if title and not is_title_listed and (later or not _SENTENCE_END.search(opening)):
            opening = ""  # a letterhead
        return "\n\n".join([opening, *later]), True

    def stops_at_plan(self, note: str) -> bool:
        """If so, an assessment may come before it, with no heading or an unknown one."""
        return any(PLAN.match(each[0]) for each in self._cuts(note)[:1])

    def _cuts(self, note: str) -> list[re.Match[str]]:
        ends = {each.end() for each in self._listed.finditer(note)}
        return [each for each in assessments(note) if each.end() not in ends]

    def _later(self, note: str, cuts: list[re.Match[str]]) -> list[str]:
        """The listed sections after the first cut, each up to the next heading of any kind."""
        listed = list(self._listed.finditer(note, cuts[0].end()))
        starts = (each.start() for each in (*cuts, *listed, *_ANY_HEADING.finditer(note)))
        stops = sorted([*starts, len(note)])
        return [note[each.start() : stops[bisect_left(stops, each.end())]] for each in listed]


def _may_be_title(found: re.Match[str]) -> bool:
    note, words = found.string, found[0].casefold()
    line = note[found.start() :].partition("\n")[0]
    is_first = not any(map(str.isalnum, note[: found.start()]))
    is_whole_line = bool(SUMMARY_TITLE.match(line))
    return "summary" in words and (is_first or is_whole_line or "discharge" in words)
