"""Takes the findings from a GA4GH Phenopacket, of schema version 2, in JSON.

Only the fields that are declared here are read at all. So its ids, free text, genes and relatives
go no further. Its dates only give ages and order, and its diagnosis is only ever a case's answer.
"""

import math
import re
from collections.abc import Callable, Iterable, Iterator, Sequence
from datetime import UTC, datetime
from typing import Literal

from msgspec import Struct, field
from msgspec.structs import replace

from concordance.reading.findings import Finding
from concordance.reading.worded_results import IN_SNOMED, WORDS, Result

_OLDEST_YEARS = 90  # a greater age could identify the patient
_DURATION = re.compile(
    "P" + "".join(rf"(?:(\d{{1,5}}(?:\.\d+)?){e})?" for e in "YMWD") + "(?:T.+)?"
)
_DAYS_IN_A_YEAR = 365.25
_ANY_AGE = 0, math.inf
_STAGES = {  # by a word of an age's label, as in "Infantile onset"
    "neonat|newborn|congenital": ("newborn", (0, 0.07)),
    "infan": ("infant", (0, 0.99)),
    "child|juvenile": ("child", (1, 17.99)),
    "adult|middle age|late onset": ("adult", (18, math.inf)),
}
_CODED = {
    f"{prefix}:{code}": result
    for prefix in ("SNOMED", "SNOMEDCT", "SCTID")
    for result, codes in IN_SNOMED.items()
    for code in codes.split()
} | {"NCIT:C38757": Result.ABSENT, "NCIT:C38758": Result.PRESENT}
_WORDED = WORDS | {"no growth": Result.ABSENT, "decreased": Result.LOW}
_WORDED |= dict.fromkeys(("elevated", "increased"), Result.HIGH)
_SEXES: dict[object, str] = {"FEMALE": "female", 1: "female", "MALE": "male", 2: "male"}
_UNSETTLED = "IN_PROGRESS", 1, "UNSOLVED", 4  # protocol buffers may give a number for a name

_Progress = Literal["UNKNOWN_PROGRESS", "IN_PROGRESS", "COMPLETED", "SOLVED", "UNSOLVED"]
_Years = tuple[float, float]  # the youngest and the oldest that someone may be


class _Message(Struct, rename="camel", omit_defaults=True):
    """In JSON, protocol buffers name their fields in camel case."""


class OntologyClass(_Message):
    """A code and its name."""

    id: str = ""
    label: str = ""


class PacketAge(_Message):
    """Such as P3Y2M."""

    duration: str = field(name="iso8601duration", default="")


class AgeRange(_Message):
    """An age that is not given exactly."""

    start: PacketAge
    end: PacketAge


class TimeElement(_Message):
    """One of these. With none, it is of a kind that gives no age, such as a fetus's."""

    age: PacketAge | None = None
    age_range: AgeRange | None = None
    ontology_class: OntologyClass | None = None
    timestamp: str = ""
    interval: dict[str, str] | None = None


class Individual(_Message):
    """The patient."""

    sex: Literal["UNKNOWN_SEX", "FEMALE", "MALE", "OTHER_SEX"] | int | None = None
    date_of_birth: str = ""
    time_at_last_encounter: TimeElement | None = None
    in_snake_case: _Message | None = field(name="time_at_last_encounter", default=None)


class PhenotypicFeature(_Message):
    """A finding."""

    type: OntologyClass
    excluded: bool | None = None  # it was looked for, and is absent
    resolution: TimeElement | None = None  # it has ended
    negated: bool | None = None  # version 1's word for `excluded`


class ReferenceRange(_Message):
    """The laboratory's normal values. Protocol buffers leave out an end that is 0."""

    unit: OntologyClass | None = None
    low: float = 0.0
    high: float = 0.0


class Quantity(_Message):
    """A number and its unit."""

    unit: OntologyClass | None = None
    value: float = 0.0
    reference_range: ReferenceRange | None = None
    in_snake_case: _Message | None = field(name="reference_range", default=None)


class MeasuredValue(_Message):
    """A quantity, or a word such as "Positive"."""

    quantity: Quantity | None = None
    ontology_class: OntologyClass | None = None


class TypedQuantity(_Message):
    """One part of a result, such as the systolic pressure."""

    type: OntologyClass
    quantity: Quantity


class ComplexValue(_Message):
    """A result with several parts."""

    typed_quantities: list[TypedQuantity] = []


class Measurement(_Message):
    """A test and its result."""

    assay: OntologyClass
    value: MeasuredValue | None = None
    complex_value: ComplexValue | None = None
    time_observed: TimeElement | None = None
    in_snake_case: _Message | None = field(name="time_observed", default=None)


class Disease(_Message):
    """A diagnosis, unless it is excluded."""

    term: OntologyClass
    excluded: bool | None = None


class Diagnosis(_Message):
    """What an interpretation concluded."""

    disease: OntologyClass | None = None


class Interpretation(_Message):
    """An attempt to diagnose the patient."""

    progress_status: _Progress | int | None = None
    diagnosis: Diagnosis | None = None


class Phenopacket(_Message):
    """A GA4GH Phenopacket, version 2. Its other fields are allowed, and ignored."""

    subject: Individual | None = None
    phenotypic_features: list[PhenotypicFeature] = []
    measurements: list[Measurement] = []
    diseases: list[Disease] = []
    interpretations: list[Interpretation] = []
    in_snake_case: list[_Message] = field(name="phenotypic_features", default=[])  # to be refused

    def findings(self) -> list[Finding]:
        """All but any that is the packet's own diagnosis. Raises `ValueError`."""
        subject = self.subject or Individual()
        _refuse_snake_case(self, subject, *self.measurements)
        named = [each.term for each in self.diseases if not each.excluded]
        named += _concluded(self.interpretations)
        hidden = {name.casefold() for each in named for name in (each.id, each.label)} - {""}
        own = [
            each
            for each in (*map(_feature, self.phenotypic_features), *self._results(subject))
            if hidden.isdisjoint((each.text.casefold(), (each.code or "").casefold()))
        ]
        if not own:
            raise ValueError(
                "the Phenopacket has no `phenotypicFeatures` or `measurements`, but for any that "
                "is its diagnosis. Of a Family or a Cohort, give each patient's own packet"
            )
        return [*_person(subject), *dict.fromkeys(own)]

    def answer(self, is_known: Callable[[str], bool] = lambda _: False) -> str:
        """Its settled diagnosis, or else its one disease. Raises `ValueError`.

        That is given by its code if the code `is_known`, and otherwise by its name.
        """
        found = _concluded(e for e in self.interpretations if e.progress_status not in _UNSETTLED)
        found = found or [each.term for each in self.diseases if not each.excluded]
        if (count := len({each.id or each.label for each in found})) != 1:
            raise ValueError(f"the Phenopacket has {count} diagnoses, so give its `answer`")
        return found[0].id if is_known(found[0].id) or not found[0].label else found[0].label

    def _results(self, subject: Individual) -> Iterator[Finding]:
        """One is past if the patient was much younger then, or if its test was done again later."""
        now = _years(subject.time_at_last_encounter, subject)
        newest: dict[tuple[str, bool], float] = {}
        for each in self.measurements:
            key, when = _order_of(each)
            newest[key] = max(newest.get(key, when), when)
        for each in self.measurements:
            then, (key, when) = _years(each.time_observed, subject), _order_of(each)
            is_old = bool(now and then and then[1] < now[0] - min(1, now[0] / 4))
            is_past = is_old or -math.inf < when < newest[key]
            # A hub judges by the one age that it is told.
            years = then or (_ANY_AGE if now == _ANY_AGE else None)
            value, name = each.value or MeasuredValue(), each.assay.label
            parts = each.complex_value.typed_quantities if each.complex_value else []
            for part in [TypedQuantity(each.assay, value.quantity)] if value.quantity else parts:
                yield _measured(part, years, now, subject, is_past=is_past)
            if value.ontology_class and name:  # with its code, a vocabulary would drop the result
                found = _worded(name, value.ontology_class)
                if not (is_past and found.mark == "absent"):
                    yield replace(found, past=is_past and found.mark == "present")


def with_packet(
    findings: Sequence[Finding] | None, packet: Phenopacket | None
) -> Sequence[Finding] | None:
    """The packet's findings, and then the others. Raises `ValueError`."""
    return [*packet.findings(), *(findings or ())] if packet else findings


def _concluded(interpretations: Iterable[Interpretation]) -> list[OntologyClass]:
    return [e.diagnosis.disease for e in interpretations if e.diagnosis and e.diagnosis.disease]


def _feature(feature: PhenotypicFeature) -> Finding:
    if feature.negated is not None:
        raise ValueError("`negated` is of Phenopacket version 1; convert the packet to version 2")
    text, code = feature.type.label, feature.type.id or None
    if feature.excluded:
        return Finding(text, "absent", code)
    return Finding(text, "present", code, past=feature.resolution is not None)


def _refuse_snake_case(*messages: Phenopacket | Individual | Measurement | Quantity) -> None:
    if any(each.in_snake_case not in (None, []) for each in messages):
        raise ValueError("name the Phenopacket's fields in camel case, as `phenotypicFeatures`")


def _worded(test: str, said: OntologyClass) -> Finding:
    """A mark outranks its words, so a result that is not known to be positive is only sought."""
    words = " ".join(said.label.lower().split())
    words = words.removesuffix(" (qualifier value)").removesuffix(" finding")
    result = _CODED.get(said.id.upper()) or _WORDED.get(words)
    if result is Result.ABSENT:
        return Finding(test, "absent")
    if result is Result.NORMAL:
        return Finding(f"abnormal {test}", "absent")
    if result in (Result.NONE, Result.UNCLEAR):
        return Finding(test, "sought")
    if not result and said.id.startswith("HP:"):  # that ontology has only abnormalities
        return Finding(said.label, code=said.id)
    return Finding(f"{test} {said.label}".strip(), "present" if result else "sought")


def _measured(
    part: TypedQuantity,
    then: _Years | None,
    now: _Years | None,
    subject: Individual,
    *,
    is_past: bool,
) -> Finding:
    """A finding can't carry a range or a time, so one that has either gets its level here."""
    test, quantity, normal = part.type, part.quantity, part.quantity.reference_range
    _refuse_snake_case(quantity)
    unit = _spelt(quantity.unit)
    found = Finding(test.label, "present", test.id or None, quantity.value, unit, is_past)
    if not (normal or then):
        return found
    # A client loads the table only if it needs to.
    from concordance.reading.values.in_questions import level_of
    from concordance.reading.values.people import ADULT, Person

    person = Person(*(then or now or ADULT), _SEXES.get(subject.sex, " ")[0].upper().strip())
    ends = (normal.low, normal.high or math.inf) if normal and (normal.low or normal.high) else None
    is_alike = not normal or _spelt(normal.unit) in (None, unit)
    levelled = level_of(found, person, ends) if is_alike else None
    return replace(levelled, code=None) if levelled else Finding(found.words, "sought")


def _spelt(unit: OntologyClass | None) -> str | None:
    """A unit's code is one that programs know, if it is UCUM's."""
    if unit and unit.id.startswith("UCUM:"):
        return unit.id.removeprefix("UCUM:")
    return unit.label or None if unit else None


def _order_of(measurement: Measurement) -> tuple[tuple[str, bool], float]:
    """The measurements that its time can be compared with, and that time."""
    when, test = measurement.time_observed or TimeElement(), measurement.assay
    key = test.id or test.label, bool(when.timestamp)
    if when.timestamp:
        return key, _moment(when.timestamp).timestamp()
    return key, _in_years(when.age) if when.age else -math.inf


def _years(when: TimeElement | None, subject: Individual) -> _Years | None:
    """None if the packet says nothing of the patient's age then."""
    if when is None or when.interval or (when.timestamp and not subject.date_of_birth):
        return None
    if when.age:
        return _in_years(when.age), _in_years(when.age)
    if when.age_range:
        return _in_years(when.age_range.start), _in_years(when.age_range.end)
    if when.timestamp:
        days = (_moment(when.timestamp) - _moment(subject.date_of_birth)).days
        return max(days, 0) / _DAYS_IN_A_YEAR, max(days, 0) / _DAYS_IN_A_YEAR
    label = when.ontology_class.label.lower() if when.ontology_class else ""
    return next((span for word, (_, span) in _STAGES.items() if re.search(word, label)), _ANY_AGE)


def _in_years(age: PacketAge) -> float:
    if not (parts := _DURATION.fullmatch(age.duration)):
        raise ValueError("the Phenopacket's age is no ISO 8601 duration, such as P3Y2M")
    years, months, weeks, days = (float(each or 0) for each in parts.groups())
    return years + months / 12 + (7 * weeks + days) / _DAYS_IN_A_YEAR


def _moment(written: str) -> datetime:
    try:
        moment = datetime.fromisoformat(written)
    except ValueError:
        raise ValueError("a time in the Phenopacket is not as in 2021-05-14T10:35:00Z") from None
    return moment if moment.tzinfo else moment.replace(tzinfo=UTC)


def _person(subject: Individual) -> Iterator[Finding]:
    years = _years(subject.time_at_last_encounter, subject)
    if stage := next((word for word, span in _STAGES.values() if span == years), None):
        yield Finding(stage)
    elif years and years != _ANY_AGE:
        per_year, unit = (1, "year") if min(years) >= 2 else (12, "month")
        counts = (int(min(each, _OLDEST_YEARS) * per_year + 1e-6) for each in sorted(years))
        yield Finding(f"{' to '.join(dict.fromkeys(map(str, counts)))} {unit} old")
    if sex := _SEXES.get(subject.sex):
        yield Finding(sex)
