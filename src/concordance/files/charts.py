"""Words a patient's FHIR chart as a question, for live questions and labelled cases alike.

    [cds1d30] 45 year old woman. Fever. High potassium. No cough.

The tag names the wording. Hubs report it when every case of their epoch starts with it, and only
then does the guarantee hold for charts. So change `_TAG` with anything that changes a question.
"""

import re
from collections.abc import Iterator, Mapping
from datetime import UTC, datetime, timedelta
from typing import Any, NamedTuple

from concordance.errors import ConcordanceError

Resource = Mapping[str, Any]

DAYS = 30  # an older finding is taken to belong to another illness
MALFORMED = (ValueError, AttributeError, LookupError, TypeError, RecursionError)
_TAG = "cds1"
_OLDEST_YEARS = 90  # a greater age could identify the patient
_PEOPLE = {"female": ("girl", "woman"), "male": ("boy", "man")}

# An Observation with any other status has no result yet, was withdrawn, or may have been.
_WITH_RESULT = {"preliminary", "final", "amended", "corrected"}
# SNOMED CT's qualifiers and HL7's interpretations, by code, and then the words for them.
_PRESENT = {"52101004", "10828004", "260373001", "373066001", "pos", "det", "a", "aa", "y"}
_PRESENT |= {"present", "positive", "detected", "yes", "abnormal", "mild", "moderate", "severe"}
_ABSENT = {"2667000", "260385009", "260415000", "373067005", "neg", "nd", "n", "nr"}
_ABSENT |= {"absent", "negative", "not detected", "no", "none", "normal", "non-reactive"}
_NORMAL, _ABNORMAL = {"n", "normal"}, {"a", "aa", "abnormal"}
_HIGH, _LOW = {"h", "hh", "hu", ">", "high"}, {"l", "ll", "lu", "<", "low"}
# With one of these as its code, an Observation's value is the finding.
_ASSERTIONS = {"assertion", "75321-0", "75325-1", "404684003"}
# In free text, these may be a record number, a date or a person's name.
_PERSONAL = re.compile(r"\d{3}|\d[-/.]\d+[-/.]\d|@|(?:[\w,:]|\b[DM]rs?\.|\bMs\.) [A-Z][a-z]")


class UnreadableChart(ConcordanceError):
    """The chart's findings could not be read, which is not the same as its having none."""


class Worded(NamedTuple):
    """A chart as a question."""

    tag: str
    question: str  # empty if the patient has no recent finding
    left_out: int  # findings that were personal, or not clearly present or absent


class _Reading(NamedTuple):
    is_present: bool
    words: str = "{}"  # the sentence, around the finding's name


_HAS, _LACKS = _Reading(True), _Reading(False, "No {}")
_IS_HIGH, _IS_LOW = _Reading(True, "High {}"), _Reading(True, "Low {}")
_IS_ABNORMAL, _IS_NORMAL = _Reading(True, "Abnormal {}"), _Reading(False, "No abnormal {}")


def worded(prefetch: Resource, days: int = DAYS, at: datetime | None = None) -> Worded:
    """Reads a hook's `patient` and `findings`. With `at`, it reads them as they stood then.

    Each finding is a sentence, so that the "no" of "no appetite" doesn't reach the next.
    """
    now, bundle = at or datetime.now(UTC), prefetch["findings"] or {}
    if next_page(bundle, days, now):
        raise UnreadableChart("the EHR has sent only some of the findings")
    observations = [e for e in _observations(bundle) if not (at and _was_made_after(e, at))]
    findings = _findings(observations, now - timedelta(days))
    read = [(name, reading) for name, reading in findings.items() if reading]
    tag = f"[{_TAG}d{days}{'' if 'patient' in prefetch else 'x'}]"
    person = _person(prefetch.get("patient") or {}, now)
    read.sort(key=lambda each: not each[1].is_present)
    sentences = filter(None, [person, *(reading.words.format(name) for name, reading in read)])
    has_any = any(reading.is_present for _, reading in read)
    question = f"{tag} {'. '.join(sentences)}." if has_any else ""
    return Worded(tag, question, len(findings) - len(read))


def next_page(bundle: Resource, days: int, now: datetime) -> str | None:
    """The link to more findings, unless those so far are newest first and have grown too old."""
    url = next((e["url"] for e in bundle.get("link", []) if e.get("relation") == "next"), None)
    times = [time for each in _observations(bundle) if (time := _time_of(each))]
    is_sorted = len(set(times)) > 1 and times == sorted(times, reverse=True)
    return None if is_sorted and times[-1] < now - timedelta(days) else url


def time_in(written: str) -> datetime:
    """A bare year or month counts from its first day, and a time with no zone is in UTC."""
    time = datetime.fromisoformat(written + "-01-01"[len(written) - 4 :])
    return time if time.tzinfo else time.replace(tzinfo=UTC)


def _person(patient: Resource, now: datetime) -> str:
    _require_success(patient, is_whole=True)
    child, adult = _PEOPLE.get(patient.get("gender", ""), ("", ""))
    if "birthDate" not in patient:
        return adult
    born = time_in(patient["birthDate"])
    months = max(0, 12 * (now.year - born.year) + now.month - born.month - (now.day < born.day))
    age = f"{min(months // 12, _OLDEST_YEARS)} year" if months >= 24 else f"{months} month"
    return f"{age} old {adult if months >= 12 * 18 else child}".strip()


def _require_success(resource: Resource, *, is_whole: bool) -> None:
    if resource.get("resourceType") == "OperationOutcome":
        severities = {issue.get("severity") for issue in resource.get("issue", [])}
        if is_whole or severities & {"error", "fatal"}:
            raise UnreadableChart("the EHR reported an error when it looked for the chart")


def _observations(bundle: Resource) -> Iterator[Resource]:
    """Those with a result. Each measured part of one, such as a systolic pressure, is its own."""
    for each in (bundle, *(entry.get("resource", {}) for entry in bundle.get("entry", []))):
        _require_success(each, is_whole=each is bundle)
        if (
            each.get("resourceType") == "Observation"
            and each.get("status", "final") in _WITH_RESULT
        ):
            parts, own = each.get("component", []), ("value", "interpretation", "referenceRange")
            is_panel = parts and all("valueQuantity" in part for part in parts)
            if is_panel:
                shared = {key: each[key] for key in each if not key.startswith((*own, "component"))}
                yield from ({**shared, **part} for part in parts)
            if not is_panel or any(key.startswith(own) for key in each):
                yield each


def _findings(observations: list[Resource], oldest: datetime) -> dict[str, _Reading | None]:
    """Each recent finding, by name. The newest Observation decides, and an EHR need not sort them.

    One with no date counts as just recent enough. An open period is as old as its start, but lasts.
    """
    findings: dict[str, _Reading | None] = {}
    names, ended = set[str](), set[tuple[str, str]]()
    for each in sorted(observations, key=lambda each: _time_of(each) or oldest, reverse=True):
        subject, reading = _subject_of(each), _read(each)
        name = _name_of(subject)
        codes = {(e.get("system"), e["code"]) for e in subject.get("coding", []) if e.get("code")}
        period = each.get("effectivePeriod")
        is_recent = (period and "end" not in period) or (_time_of(each) or oldest) >= oldest
        if is_recent and name.lower() not in names:
            # A later denial with one of its codes may be of this finding, under another name.
            is_unclear = not name or _may_identify(subject, each) or codes & ended
            findings[name] = None if is_unclear else reading
        names.add(name.lower())
        ended |= set() if reading and reading.is_present else codes
    return findings


def _read(observation: Resource) -> _Reading | None:
    """None if the Observation doesn't clearly say."""
    if "dataAbsentReason" in observation or "modifierExtension" in observation:
        return None
    flags = _terms_of(*observation.get("interpretation", []))
    values = observation.get("valueCodeableConcept", {}), {"text": observation.get("valueString")}
    said = _terms_of(*values) & (_PRESENT | _ABSENT)
    if "valueBoolean" in observation:
        said = {"yes" if observation["valueBoolean"] is True else "no"}
    if said:
        # Bowel sounds that are absent and abnormal are a finding, but their name doesn't say which.
        if flags & (_ABNORMAL | _HIGH | _LOW if said & _ABSENT else _NORMAL):
            return None
        return _IS_NORMAL if "normal" in said else _LACKS if said & _ABSENT else _HAS
    is_measured = "valueQuantity" in observation
    for terms, reading in (
        (_HIGH, _IS_HIGH),
        (_LOW, _IS_LOW),
        (_NORMAL, _IS_NORMAL),
        (_ABSENT, _LACKS),
        (_ABNORMAL, _IS_ABNORMAL if is_measured else _HAS),
        (_PRESENT, _HAS),
    ):
        if flags & terms:
            return reading
    if flags or is_measured:
        return None if flags else _against_range(observation)
    is_assertion = _terms_of(observation["code"]) & _ASSERTIONS
    more = ("component", "hasMember", *(() if is_assertion else ("value", "_value")))
    return None if any(field.startswith(more) for field in observation) else _HAS


def _against_range(observation: Resource) -> _Reading | None:
    """Only an exact value, against one range that is the normal one, in the same unit."""
    measured, ranges = observation["valueQuantity"], observation.get("referenceRange", [])
    if len(ranges) != 1 or "comparator" in measured or "value" not in measured:
        return None
    low, high, kind = map(ranges[0].get, ("low", "high", "type"))
    ends = [each for each in (low, high) if each]
    units = {each.get("code") or each.get("unit") for each in (measured, *ends)}
    is_other_kind = kind and "normal" not in _terms_of(kind)
    if not ends or len(units) > 1 or is_other_kind or any("value" not in each for each in ends):
        return None
    if high and measured["value"] > high["value"]:
        return _IS_HIGH
    return _IS_LOW if low and measured["value"] < low["value"] else _IS_NORMAL


def _subject_of(observation: Resource) -> Resource:
    """The concept that names its finding."""
    is_assertion = _terms_of(observation["code"]) & _ASSERTIONS
    subject: Resource = observation.get("valueCodeableConcept" if is_assertion else "code", {})
    return subject


def _display_of(concept: Resource) -> str:
    return next((e["display"] for e in concept.get("coding", []) if e.get("display")), "")


def _name_of(concept: Resource) -> str:
    """A code's own name comes first, since `text` is whatever someone typed.

    LOINC's "[Moles/volume]" is dropped, as no note says that.
    """
    return " ".join(
        re.sub(r"\[[^][]*\]", "", _display_of(concept) or concept.get("text", "")).split()
    )


def _terms_of(*concepts: Resource) -> set[str]:
    """The concepts' codes and words, in lower case."""
    codings = [coding for concept in concepts for coding in concept.get("coding", [])]
    terms = [coding.get(field) for coding in codings for field in ("code", "display")]
    return {term.lower().strip() for term in terms + [e.get("text") for e in concepts] if term}


def _may_identify(subject: Resource, observation: Resource) -> bool:
    """Whether a finding's name is free text that could say who the patient is."""
    typed = "" if _display_of(subject) else subject["text"]
    patient = re.findall(r"\w\w+", observation.get("subject", {}).get("display", "").lower())
    return bool(_PERSONAL.search(typed) or set(patient) & set(re.findall(r"\w+", typed.lower())))


def _time_of(observation: Resource) -> datetime | None:
    period = observation.get("effectivePeriod", {})
    fields = ("effectiveDateTime", "effectiveInstant", "issued")
    times = (period.get("end"), period.get("start"), *map(observation.get, fields))
    return next((time_in(each) for each in times if each), None)


def _was_made_after(observation: Resource, at: datetime) -> bool:
    """A result that came later would make a case easier than the live question was."""
    start = observation.get("effectivePeriod", {}).get("start")
    times = (start, *map(observation.get, ("effectiveDateTime", "effectiveInstant", "issued")))
    return any(time_in(each) > at for each in times if each)
