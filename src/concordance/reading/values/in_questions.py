"""Gives a question's values their levels.

A typed question is first read into findings, with each value as one of its own. From there, typed
findings and those that came as data take one path. So a reading that is sent back reads the same.
"""

import re
from collections.abc import Iterator, Sequence
from itertools import chain, islice

from msgspec.structs import replace

from concordance.reading.findings import Finding
from concordance.reading.values.ages import patient_in
from concordance.reading.values.levels import BY_LOINC, SCORED_AS, Level, Value, verdict_on
from concordance.reading.values.mentions import may_mention, mentions_in, value_named
from concordance.reading.values.people import Person, is_age, person_in, with_plain_ages
from concordance.reading.values.results import as_measured, may_have_results, results_in

MOST = 500  # findings, and values, that are looked at, which bounds a hub's work
_STAND_IN = re.compile(r"Zq(\d{1,5})value")
_LOINC = re.compile(r"(?i)(?:loinc:|http://loinc\.org[|/])?(\d{1,6}-\d)")
_DIGIT = re.compile(r"\d")
_EDGES = " ,;:.()[]-"
_ONLY_LINKS = re.compile(r"(?i)(?:(?:with|an?|the|his|her|shows?|showed|has|had|is|was)\b ?)*")


class SetAside:
    """A text in which one made-up word stands for each value, which the rules would cut up."""

    def __init__(self, text: str) -> None:
        text, pieces, done = with_plain_ages(text), list[str](), 0
        self._written: dict[str, str] = {}
        mentions = islice(mentions_in(text), MOST) if may_mention(text) else ()
        for number, (start, end, written, _) in enumerate(mentions):
            pieces += text[done:start], f"Zq{number}value"
            self._written[str(number)], done = " ".join(written.split()), end
        self.text = " ".join([*pieces, text[done:]])

    def restored(self, text: str) -> str:
        """A part of that text, as it was written."""
        return _STAND_IN.sub(lambda each: self._written.get(each[1], each[0]), text)

    def findings(self, read: Sequence[Finding]) -> Sequence[Finding]:
        """Those of that text, with each value as a finding of its own, at its level."""
        if self._written:
            return with_levels([*chain(*map(self._parted, read))])
        # The rules tidy a finding, which can leave a value where the text had none.
        return with_levels(read) if may_mention("\n".join([each.text for each in read])) else read

    def _parted(self, finding: Finding) -> Iterator[Finding]:
        if len(pieces := _STAND_IN.split(finding.text)) == 1:
            yield finding
            return
        if not self._written.keys() >= set(pieces[1::2]):
            yield replace(finding, text=self.restored(finding.text))
            return
        for at, piece in enumerate(pieces):
            if at % 2:  # what was measured is not denied by "no fever," before it
                mark = "present" if finding.mark == "absent" else finding.mark
                yield replace(finding, text=self._written[piece], mark=mark)
            elif not _ONLY_LINKS.fullmatch(piece := piece.strip(_EDGES)):
                yield replace(finding, text=piece)


def with_levels(findings: Sequence[Finding]) -> list[Finding]:
    """For the first reader, each value becomes its level, or is marked as not understood."""
    levelled, person = list[Finding](), None
    for each in findings[:MOST]:
        if (values := _values_of(each)) is None:
            levelled.append(each)
            continue
        person = person or person_in(_of_the_patient(findings))
        levelled += at_their_levels(each, values, person) or [replace(each, understood=False)]
    return [*levelled, *findings[MOST:]]


def with_sure_levels(
    findings: Sequence[Finding], beside: Sequence[Finding] = ()
) -> tuple[list[Finding], list[str]]:
    """Each value becomes its level in words. Also gives the known tests' that have no sure level.

    The patient's age and sex may be among the findings `beside` these.
    """
    levelled, unread, person = list[Finding](), list[str](), None
    for each in findings[:MOST]:
        if each.value is None:
            values = _values_in(each.text) if each.mark != "absent" else None
        elif (given := _values_of(each)) == []:  # it may be a size or a duration
            levelled.append(replace(each, understood=False))
            continue
        else:
            values = given and _checked(given[0], each)
        if values is None:
            levelled.append(each)
            continue
        person = person or patient_in(_of_the_patient([*beside, *findings]))
        levelled += (found := at_their_levels(each, values, person))
        unread += [] if found else [each.words]
    return [*levelled, *findings[MOST:]], unread


def at_their_levels(finding: Finding, values: Sequence[Value], person: Person) -> list[Finding]:
    """One for each of its values, or none unless all have a level."""
    found = list(filter(None, (_at_its_level(finding, value, person) for value in values)))
    return found if len(found) == len(values) else []


def has_values(text: str) -> bool:
    """Whether it has one, or an age in short."""
    return any(mentions_in(text)) or with_plain_ages(text) != text


def scored_words(finding: Finding) -> str:
    """A level is scored without the number that gave it."""
    return SCORED_AS[finding.text.lower()] if _is_level(finding) else finding.words


def _of_the_patient(findings: Sequence[Finding]) -> str:
    return ", ".join(e.words for e in findings if e.mark == "present" and not e.past)


def _values_in(text: str) -> Sequence[Value] | None:
    """None unless the whole text is one result."""
    found = next(results_in(text), None) if _DIGIT.search(text) and may_have_results(text) else None
    return found.values if found and found.written == text else None


def _checked(value: Value, finding: Finding) -> Sequence[Value]:
    name = "total" if _LOINC.fullmatch(finding.code or "") else finding.text.lower()
    found = as_measured(value.quantity, value.number, value.unit, name=name)
    return [found._replace(said=value.said)] if found else []


def _is_level(finding: Finding) -> bool:
    return finding.value is not None and finding.text.lower() in SCORED_AS


def _values_of(finding: Finding) -> Sequence[Value] | None:
    """None if it has no value to judge. An empty list if it has one that can't be."""
    if finding.mark == "absent" or _is_level(finding):
        return None
    if finding.value is None:
        if not (_DIGIT.search(finding.text) and may_mention(finding.text)):
            return None
        found = next(mentions_in(finding.text), None)
        return found.values if found and found.written == finding.text else None
    if is_age(finding.words):
        return None
    if not (code := _LOINC.fullmatch(finding.code or "")):
        value = value_named(finding.text, finding.value, finding.unit or "")
        return [value] if value else []
    quantity = BY_LOINC.get(code[1])
    return [Value(quantity, finding.value, finding.unit or "")] if quantity else []


def _at_its_level(finding: Finding, value: Value, person: Person) -> Finding | None:
    if not (verdict := verdict_on(value, person)):
        return None
    is_now = finding.mark == "present" and not finding.past
    return replace(
        finding,
        text=verdict.words(is_now=is_now),
        mark="absent" if is_now and verdict.level is Level.NORMAL else finding.mark,
        value=None if value.comparator else value.number,
        unit=None if value.comparator else value.unit or None,
    )
