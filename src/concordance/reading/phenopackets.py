"""Takes the findings from a GA4GH Phenopacket, of schema version 2, in JSON.

Only the fields that are declared here are read at all. So its ids, dates, free text, genes and
relatives go no further, and its diagnosis is only ever a case's answer.

This is frozen. Callers convert packets too, and a stored case or answer keeps only the findings.
So any change would part new questions from the stored cases, and fail earlier answers' confirming.
"""

import re
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Literal

from msgspec import Struct, field

from concordance.reading.findings import Finding
from concordance.reading.worded_results import WORDS, Result

_OLDEST_YEARS = 90  # a greater age could identify the patient
_DURATION = re.compile(r"P(?:(\d{1,3})Y)?(?:(\d{1,4})M)?(?:(\d{1,4})W)?(?:(\d{1,5})D)?(?:T.+)?")
_DAYS_IN_A_MONTH = 30.4375
_SEXES: dict[object, str] = {"FEMALE": "female", 1: "female", "MALE": "male", 2: "male"}
_UNSETTLED = "IN_PROGRESS", 1, "UNSOLVED", 4  # protocol buffers may give a number for a name

_Progress = Literal["UNKNOWN_PROGRESS", "IN_PROGRESS", "COMPLETED", "SOLVED", "UNSOLVED"]


class _Message(Struct, rename="camel", omit_defaults=True):
    """In JSON, protocol buffers name their fields in camel case."""


class OntologyClass(_Message):
    """A code and its name."""

    id: str = ""
    label: str = ""


class PacketAge(_Message):
    """Such as P3Y2M."""

    duration: str = field(name="iso8601duration", default="")


class TimeElement(_Message):
    """Only an age is read, and never a date."""

    age: PacketAge | None = None


class Individual(_Message):
    """The patient."""

    sex: Literal["UNKNOWN_SEX", "FEMALE", "MALE", "OTHER_SEX"] | int | None = None
    time_at_last_encounter: TimeElement | None = None


class PhenotypicFeature(_Message):
    """A finding."""

    type: OntologyClass
    excluded: bool | None = None  # it was looked for, and is absent
    resolution: TimeElement | None = None  # it has ended
    negated: bool | None = None  # version 1's word for `excluded`


class Quantity(_Message):
    """A number and its unit."""

    unit: OntologyClass | None = None
    value: float = 0.0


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
        if self.in_snake_case:
            raise ValueError("name the Phenopacket's fields in camel case, as `phenotypicFeatures`")
        named = [each.term for each in self.diseases if not each.excluded]
        named += _concluded(self.interpretations)
        hidden = {name.casefold() for each in named for name in (each.id, each.label)} - {""}
        own = [
            each
            for each in (*map(_feature, self.phenotypic_features), *self._results())
            if hidden.isdisjoint((each.text.casefold(), (each.code or "").casefold()))
        ]
        if not own:
            raise ValueError(
                "the Phenopacket has no `phenotypicFeatures` or `measurements`, but for any that "
                "is its diagnosis. Of a Family or a Cohort, give each patient's own packet"
            )
        return [*_person(self.subject or Individual()), *dict.fromkeys(own)]

    def answer(self, is_known: Callable[[str], bool] = lambda _: False) -> str:
        """Its settled diagnosis, or else its one disease. Raises `ValueError`.

        That is given by its code if the code `is_known`, and otherwise by its name.
        """
        found = _concluded(e for e in self.interpretations if e.progress_status not in _UNSETTLED)
        found = found or [each.term for each in self.diseases if not each.excluded]
        if (count := len({each.id or each.label for each in found})) != 1:
            raise ValueError(f"the Phenopacket has {count} diagnoses, so give its `answer`")
        return found[0].id if is_known(found[0].id) or not found[0].label else found[0].label

    def _results(self) -> Iterator[Finding]:
        for each in self.measurements:
            value, name = each.value or MeasuredValue(), each.assay.label
            if value.quantity:
                yield _measured(each.assay, value.quantity)
            if value.ontology_class and name:  # with its code, a vocabulary would drop the result
                yield _worded(name, value.ontology_class.label)
            for part in each.complex_value.typed_quantities if each.complex_value else ():
                yield _measured(part.type, part.quantity)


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


def _worded(test: str, said: str) -> Finding:
    """A finding's mark outranks its words, so a result that denies it must give the mark."""
    result = WORDS.get(" ".join(said.lower().split()) or "unknown")
    if result is Result.ABSENT:
        return Finding(test, "absent")
    if result is Result.NORMAL:
        return Finding(f"abnormal {test}", "absent")
    if result in (Result.NONE, Result.UNCLEAR):
        return Finding(test, "sought")
    return Finding(f"{test} {said}")


def _measured(test: OntologyClass, quantity: Quantity) -> Finding:
    """A unit's code is one that programs know, if it is UCUM's."""
    unit = quantity.unit or OntologyClass()
    spelt = unit.id.removeprefix("UCUM:") if unit.id.startswith("UCUM:") else unit.label
    return Finding(test.label, "present", test.id or None, quantity.value, spelt or None)


def _person(subject: Individual) -> Iterator[Finding]:
    if age := (subject.time_at_last_encounter or TimeElement()).age:
        if not (parts := _DURATION.fullmatch(age.duration)):
            raise ValueError("the Phenopacket's age is no ISO 8601 duration, such as P3Y2M")
        years, months, weeks, days = (int(each or 0) for each in parts.groups())
        months += 12 * years + int((7 * weeks + days) / _DAYS_IN_A_MONTH)
        years = min(months // 12, _OLDEST_YEARS)
        yield Finding(f"{years} year old" if years >= 2 else f"{months} month old")
    if sex := _SEXES.get(subject.sex):
        yield Finding(sex)
