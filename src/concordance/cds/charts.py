"""Reads a patient's FHIR chart into findings with marks, for live questions and cases alike.

A finding enters only in a form that is known to mean present or absent, for this patient, in
these days. Every other recent one is counted as left out. Hubs read no text of such a question, but
plug-ins take only text, so the same findings go beside them in words:

    45 year old woman. Fever. High potassium. No cough.

Charts that are read in another way are another kind of question, so each way asks a service of its
own. Change `_SERVICE` with anything that changes a question.
"""

from collections.abc import Set
from datetime import UTC, datetime, timedelta
from functools import cache
from typing import NamedTuple

from concordance.cds.bundles import require_kind, whole_chart
from concordance.cds.codings import broad_codes
from concordance.cds.fhir import Code, Resource, Span, UnreadableChart
from concordance.cds.observations import (
    Finding,
    entered,
    findings_in,
    is_about,
    is_asked_for,
    subject_of,
    times_of,
)
from concordance.cds.past import as_they_stood, is_slow
from concordance.cds.personal import People, without_short_dates
from concordance.cds.sentences import marked
from concordance.cds.standing import standing
from concordance.reading.findings import as_question
from concordance.reading.other_languages import foreign_negation_in
from concordance.reading.worded_results import NEGATIVE, POSITIVE, Result
from concordance.wire import api

DAYS = 30  # an older finding is taken to belong to another illness
_SERVICE = "cds"
_NO_PATIENT = "-no-patient"
_OLDEST_YEARS = 90  # a greater age could identify the patient
_PEOPLE = {"female": ("girl", "woman"), "male": ("boy", "man")}
_CLOCKS_DIFFER = timedelta(minutes=5)  # the EHR's may be ahead of this one


class LongChart(UnreadableChart):
    """The chart is sound, but has too many findings for one question."""


class Worded(NamedTuple):
    """A chart as a question."""

    service: str  # the one for charts that are read in this way
    question: str  # the findings in words. Both are empty if the patient has no recent finding.
    findings: list[api.Finding]
    left_out: int  # findings that were personal, or not clearly present or absent

    @property
    def whole(self) -> str:
        """The one string for the findings and their words, by which an answer is confirmed."""
        return api.whole_question(self.question, self.findings)


def worded(
    prefetch: Resource,
    days: int = DAYS,
    at: datetime | None = None,
    patient_id: str = "",
    service: str | None = None,
) -> Worded:
    """Reads a hook's `patient` and `findings`. With `at`, it reads them as they stood then.

    A `service` stands in for the usual name, but charts with no patient still have their own.
    """
    now = at.astimezone(UTC) if at else datetime.now(UTC)
    patient, bundle = prefetch.get("patient") or {}, prefetch["findings"] or {}
    require_kind(patient, "Patient")
    if patient_id:
        patient = {"id": patient_id, **patient}
        if str(patient["id"]) != patient_id:
            raise UnreadableChart("the EHR sent another patient's chart than the one that is open")
    observations = whole_chart(bundle, oldest := now - timedelta(days))
    if len({subject_of(each) for each in observations if is_about(each, patient)} - {None}) > 1:
        raise UnreadableChart("the findings are of more than one patient")
    window = Span.at(oldest), Span.at(at or now + _CLOCKS_DIFFER)

    def matters(each: Resource) -> bool:
        is_own = is_about(each, patient) and is_asked_for(each)
        return is_own and bool(times_of(each)) and not _is_old(each, window[0])

    if at:
        observations = as_they_stood(observations, window[1], matters)

    def read(broad: Set[Code]) -> list[Finding]:
        return [
            e for each in observations for e in _within(each, patient, *window, bool(at), broad)
        ]

    findings = read(set())
    if broad := broad_codes(each.codes for each in findings if each.result is not Result.NONE):
        findings = read(broad)
    people = People(patient, (each["resource"] for each in bundle.get("entry", [])))
    mark_of, is_personal = cache(marked), cache(people.may_be_in)  # tests are repeated
    said: dict[tuple[str, str], api.Finding] = {}
    left_out, has_any = set(), False
    for each in sorted(standing(findings), key=_place_in_question):
        name = each.name if each.is_public else without_short_dates(each.name)
        finding = mark_of(name, each.result) if name else None
        is_unfit = foreign_negation_in(each.name) or is_personal(
            each.name, is_public=each.is_public
        )
        if finding and not is_unfit:
            said.setdefault((finding.text.lower(), finding.mark), finding)
            has_any |= each.result in POSITIVE
        else:
            left_out.add((each.labels, each.codes))
    service = service or (_SERVICE if days == DAYS else f"{_SERVICE}-{days}-days")
    service = service.removesuffix(_NO_PATIENT) + ("" if prefetch.get("patient") else _NO_PATIENT)
    if not has_any:
        return Worded(service, "", [], len(left_out))
    asked = [*map(api.Finding, filter(None, [_person(patient, now)])), *said.values()]
    sentences = ("No " * (each.mark == "absent") + each.text for each in asked)
    chart = Worded(service, f"{'. '.join(sentences)}.", asked, len(left_out))
    if len(as_question(asked, chart.question)) > api.MAX_QUESTION_CHARACTERS:
        raise LongChart("the findings are too many for one question")
    return chart


def _within(
    observation: Resource,
    patient: Resource,
    oldest: Span,
    now: Span,
    is_past: bool,
    broad: Set[Code],
) -> list[Finding]:
    """Its findings, which keep their results only if they are this patient's, in these days."""
    if observation.get("status") == "entered-in-error" or _is_old(observation, oldest):
        return []
    times, stamp = times_of(observation), entered(observation)
    known = [*times, *filter(None, [stamp])]
    time = times[0]._replace(last=times[-1].last) if times else oldest
    findings = list(findings_in(observation, patient, time, broad))
    is_recent = times and oldest.is_before(times[0]) and not any(map(now.is_before, known))
    if not (is_recent and is_about(observation, patient) and is_asked_for(observation)):
        return [each._replace(result=Result.NONE) for each in findings]
    if is_past and any(each.result is not Result.NONE for each in findings):
        _require_known_by(observation, stamp or times[-1], now)
    return findings


def _is_old(observation: Resource, oldest: Span) -> bool:
    period, times = observation.get("effectivePeriod", {}), times_of(observation)
    goes_on = "start" in period and "end" not in period
    last = times[-1] if times else entered(observation)
    return last is not None and last.is_before(oldest) and not goes_on


def _require_known_by(observation: Resource, time: Span, then: Span) -> None:
    """A result that came later would make a case easier than the live question was."""
    is_undated = is_slow(observation) and not entered(observation)
    if is_undated or not (time.has_zone or time.is_before(then)):
        raise UnreadableChart(
            "a result may have come after the chart's `time`. Give `issued`, with its offset from "
            "UTC, to each laboratory or imaging result, and to each finding with no exact time"
        )


def _place_in_question(finding: Finding) -> tuple[bool, float, str, str]:
    """What the patient has comes first, and then the newest, whatever the EHR's order."""
    age = -finding.time.first.timestamp()
    return finding.result in NEGATIVE, age, finding.name.lower(), finding.result.name + finding.name


def _person(patient: Resource, now: datetime) -> str:
    child, adult = _PEOPLE.get(patient.get("gender", ""), ("", ""))
    if "birthDate" not in patient:
        return adult
    born = Span.written(patient["birthDate"]).first
    months = max(0, 12 * (now.year - born.year) + now.month - born.month - (now.day < born.day))
    age = f"{min(months // 12, _OLDEST_YEARS)} year" if months >= 24 else f"{months} month"
    return f"{age} old {adult if months >= 12 * 18 else child}".strip()
