"""Reads an Observation of FHIR R4: whom it is about, what was looked at, and when."""

import json
import math
import re
from collections.abc import Iterator, Set
from datetime import timedelta
from typing import NamedTuple

from concordance.cds.codings import name_of, narrowed, with_real_codes
from concordance.cds.fhir import Code, Resource, Span, codes_of, labels_of
from concordance.cds.results import is_assertion, result_of
from concordance.cds.sentences import is_not_had, is_of_another_state
from concordance.reading.values.people import Person
from concordance.reading.worded_results import Result

CATEGORIES = ("exam", "vital-signs", "laboratory", "imaging")  # those that the service asks for

_OWN_RESULT = ("value", "interpretation", "referenceRange", "dataAbsentReason")
_REFERENCE = re.compile(r"(?:.*/)?([A-Z][A-Za-z]+)/([^/]+)")
_YEAR = timedelta(365.25)
_FREE = re.compile(r"(?i)\bfree\b")  # "T4 free" would deny the T4


class Finding(NamedTuple):
    """One Observation, or one measured part of it."""

    name: str
    is_public: bool  # the name is given as a public terminology's, so nobody should have typed it
    labels: frozenset[str]
    codes: frozenset[Code]
    place: str  # its body site, specimen, method and panel
    time: Span
    result: Result
    source: Resource


def findings_in(
    observation: Resource, patient: Resource, time: Span, broad: Set[Code]
) -> Iterator[Finding]:
    """Each measured part of an Observation, such as a systolic pressure, is its own.

    `broad` has the codes that the chart gives to several different tests.
    """
    parts, person = observation.get("component", []), _person_at(patient, time)
    if parts and all("valueQuantity" in each or "dataAbsentReason" in each for each in parts):
        observation = {key: value for key, value in observation.items() if key != "component"}
        shared = {key: observation[key] for key in observation if not key.startswith(_OWN_RESULT)}
        for part in parts:
            own = {**shared, "code": {}, **part}
            yield _finding(own, person, time, observation.get("code"), broad)
        if len(shared) == len(observation):
            return
    yield _finding(observation, person, time, None, broad)


def times_of(observation: Resource) -> list[Span]:
    """When it began and, if that differs, when it ended. Empty if it doesn't say when it began.

    `issued` is no such time: an old result may be issued again, and searches don't sort by it.
    """
    period = observation.get("effectivePeriod", {})
    start = observation.get("effectiveDateTime") or observation.get("effectiveInstant")
    start = start or period.get("start")
    return [Span.written(each) for each in (start, period.get("end")) if start and each]


def entered(observation: Resource) -> Span | None:
    """When this version of it came into the chart, if it says so."""
    stamps = (observation.get("issued"), observation.get("meta", {}).get("lastUpdated"))
    times = [Span.written(each) for each in stamps if each]
    was_changed = observation.get("status") in ("amended", "corrected")
    return max(times if was_changed else times[:1], default=None)


def is_in(observation: Resource, *categories: str) -> bool:
    """Whether it has one of these categories."""
    given = observation.get("category", [])
    return not (labels_of(*given) | {code for _, code in codes_of(*given)}).isdisjoint(categories)


def is_asked_for(observation: Resource) -> bool:
    """False for a category that an export of past charts may hold, but no live one does."""
    systems = {system for system, _ in codes_of(*observation.get("category", []))}
    return "observation-category" not in systems or is_in(observation, *CATEGORIES)


def subject_of(observation: Resource) -> str | None:
    """Such as `Patient/7`. None if it has no reference of that form."""
    reference = observation.get("subject", {}).get("reference", "")
    found = _REFERENCE.fullmatch(reference.partition("/_history/")[0])
    return f"{found[1]}/{found[2]}" if found else None


def is_about(observation: Resource, patient: Resource) -> bool:
    """One with a `focus` is about a donor, a fetus or a device, though it is in this chart."""
    subject = subject_of(observation)
    kind = subject.partition("/")[0] if subject else observation.get("subject", {}).get("type")
    is_another = subject and "id" in patient and subject != f"Patient/{patient['id']}"
    is_another = is_another or observation.get("subject", {}).get("reference", "").startswith("#")
    return kind in (None, "Patient") and not is_another and not observation.get("focus")


def _person_at(patient: Resource, time: Span) -> Person:
    """One with no birth date may be of any age."""
    sex = {"male": "M", "female": "F"}.get(patient.get("gender", ""), "")
    if "birthDate" not in patient:
        return Person(0, math.inf, sex)
    born = Span.written(patient["birthDate"])
    youngest, oldest = (max((time.first - each) / _YEAR, 0) for each in (born.last, born.first))
    return Person(youngest, oldest, sex)


def _finding(
    observation: Resource, person: Person, time: Span, panel: Resource | None, broad: Set[Code]
) -> Finding:
    whole = observation.get("valueCodeableConcept" if is_assertion(observation) else "code", {})
    whole = with_real_codes(whole)
    concept = narrowed(whole, broad)
    name, is_public = name_of(concept)
    labels, codes = frozenset(labels_of(concept)), frozenset(codes_of(concept))
    others = labels_of(whole, panel or {})
    if "valueQuantity" in observation and (is_public or is_in(observation, "laboratory")):
        name, others = _FREE.sub("unbound", name), {_FREE.sub("unbound", each) for each in others}
    place = json.dumps(
        [panel, *map(observation.get, ("bodySite", "specimen", "method"))], sort_keys=True
    )
    result = result_of(observation, person)
    is_measured = "valueQuantity" in observation or is_in(observation, "laboratory")
    is_test = is_measured and not is_assertion(observation)
    if result is not Result.NONE and (
        any(is_of_another_state(each, name) for each in others)
        or any(is_not_had(each, name, is_test=is_test) for each in labels_of(whole))
    ):
        result = Result.UNCLEAR
    return Finding(name, is_public, labels, codes, place, time, result, observation)
