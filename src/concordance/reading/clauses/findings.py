"""Reads a typed question into the findings that are sure, and the words that are not."""

import re
from collections.abc import Iterator
from itertools import groupby, islice

from msgspec.structs import replace

from concordance.reading.by_rules import read_by_rules
from concordance.reading.clauses import lexicon as is_
from concordance.reading.clauses.lexicon import A_VALUE
from concordance.reading.clauses.scopes import Marked, Said, marked
from concordance.reading.clauses.signs import as_typed, with_plain_signs
from concordance.reading.findings import Finding, Mark
from concordance.reading.rules.cues import QUESTIONS_EDITION
from concordance.reading.values.ages import patient_in
from concordance.reading.values.in_questions import MOST, at_their_levels, with_sure_levels
from concordance.reading.values.levels import Level, Verdict
from concordance.reading.values.mentions import Mention
from concordance.reading.values.people import Person, with_plain_ages
from concordance.reading.values.results import TESTS, may_have_results, results_in

_MARKS: dict[Said, Mark] = {"absent": "absent", "relative": "relative", "sought": "sought"}
_BOX = re.compile(r"[☐□❏⬜☑☒✓✔✅]|\[(?: {0,4}|_+| ?[xXYN√✗✘] ?)\]|\((?: {1,4}|_+|[xXYN√✗✘])\)")
_NORMAL = r"normal|wnl|nl|unremarkable|fine|ok|within normal (?:limits|range)"
_SAID_NORMAL = re.compile(
    rf"(?i)(?:(?:a )?(?P<first>{_NORMAL}) )?(?:his |her |the )?(?:serum )?(?P<test>.+?)"
    rf"(?: levels?| count)?(?P<last>(?: is| was| are| were)?(?: all| both)? (?:{_NORMAL}))?"
)
_ANY_NORMAL = re.compile(rf"(?i)\b(?:{_NORMAL})\b")


def findings_in(text: str) -> tuple[list[Finding], list[str]]:
    """The text must have plain answers: see forms.py."""
    text, pieces, done = with_plain_ages(text.replace(A_VALUE, " ")), list[str](), 0
    results = [*islice(results_in(text), MOST)] if may_have_results(text) else []
    for each in results:
        pieces += text[done : each.start], A_VALUE
        done = each.end
    reading = _Reading(iter(results), patient_in(text) if results else Person())
    for has_boxes, part in _parts(" ".join([*pieces, text[done:]])):
        if has_boxes:
            reading.findings += read_by_rules(reading.restored(part), QUESTIONS_EDITION)[0]
        else:
            reading.add(marked(with_plain_signs(part)))
    # Cutting a text up can leave a result where it had none, as would sending these back as data.
    if not may_have_results("\n".join([each.text for each in reading.findings])):
        return reading.findings, reading.unread
    findings, unread = with_sure_levels(reading.findings)
    return findings, [*reading.unread, *unread]


def _parts(text: str) -> Iterator[tuple[bool, str]]:
    """A paragraph with boxes is a form, from their first line's prompt to their last line."""
    if (text.isascii() and "[" not in text and "(" not in text) or not _BOX.search(text):
        yield False, text
        return
    lines = text.split("\n")
    is_form = [bool(_BOX.search(each)) for each in lines]
    for at in reversed(range(len(lines) - 1)):
        is_prompt = lines[at].strip() and not lines[at].rstrip().endswith(".")
        is_form[at] |= bool(is_form[at + 1] and is_prompt and len(lines[at].split()) <= 6)
    for has_boxes, run in groupby(zip(is_form, lines, strict=True), lambda each: each[0]):
        yield has_boxes, "\n".join(line for _, line in run)


class _Reading:
    def __init__(self, results: Iterator[Mention], person: Person) -> None:
        self._results, self._person = results, person
        self.findings, self.unread = list[Finding](), list[str]()

    def restored(self, text: str) -> str:
        """With the next results as they were written."""
        first, *others = text.split(A_VALUE)
        return first + "".join(next(self._results).written + each for each in others)

    def add(self, found: list[Marked]) -> None:
        findings = self.findings
        for name, said, (_, says, written) in found:
            if said == "unread":
                self.unread.append(" ".join(as_typed(self.restored(name)).split()))
            elif says & is_.VALUE:
                result = next(self._results)
                given = Finding(result.written, _MARKS.get(said, "present"), past=said == "past")
                findings += (levelled := at_their_levels(given, result.values, self._person))
                self.unread += [] if levelled else [result.written]
            elif name:
                findings.append(Finding(name, _MARKS.get(said, "present"), past=said == "past"))
                if said == "present" and says & is_.ASSERTS and _ANY_NORMAL.search(written):
                    self._deny_normal_tests()

    def _deny_normal_tests(self) -> None:
        """In "Na, K and ferritin normal", each is read as a normal value would be."""
        for at in reversed(range(len(self.findings))):
            each, is_last = self.findings[at], at == len(self.findings) - 1
            found = _SAID_NORMAL.fullmatch(each.text)
            if not found or each != Finding(each.text) or found["test"].lower() not in TESTS:
                return
            if is_last != bool(found["first"] or found["last"]):
                return
            verdict = Verdict(TESTS[found["test"].lower()].name, Level.NORMAL)
            self.findings[at] = replace(each, text=verdict.words(), mark="absent")
            if found["first"]:
                return
