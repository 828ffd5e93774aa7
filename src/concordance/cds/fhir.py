"""What the readers of a chart share: FHIR's concepts and times, and the ways a chart can fail."""

from collections.abc import Mapping
from datetime import UTC, datetime, timedelta
from typing import Any, NamedTuple

from concordance.errors import ConcordanceError

Resource = Mapping[str, Any]
Code = tuple[str, str]  # a system, which is empty if none is named, and a code in it

MALFORMED = (ValueError, AttributeError, LookupError, TypeError, RecursionError, OverflowError)
SNOMED, LOINC = "http://snomed.info/sct", "http://loinc.org"

_BY_OID = {"urn:oid:2.16.840.1.113883.6.96": SNOMED, "urn:oid:2.16.840.1.113883.6.1": LOINC}
_HL7 = ("http://terminology.hl7.org/CodeSystem/", "http://hl7.org/fhir/")
_FURTHEST_ZONE = timedelta(hours=14)
_DAYS_BY_LENGTH = {len("2026"): 366, len("2026-06"): 31, len("2026-06-15"): 1}


class UnreadableChart(ConcordanceError):
    """The chart's findings could not be read, which is not the same as its having none."""


class Span(NamedTuple):
    """The moments that a written time may stand for. A date stands for its whole day."""

    first: datetime
    last: datetime
    has_zone: bool = True

    @classmethod
    def at(cls, moment: datetime) -> "Span":
        """Exactly that moment."""
        return cls(moment, moment)

    @classmethod
    def written(cls, text: str) -> "Span":
        """Reads a FHIR date, dateTime or instant."""
        days = _DAYS_BY_LENGTH.get(len(text))
        first = datetime.fromisoformat(text + "-01-01"[len(text) - 4 :])
        if first.tzinfo:
            return cls.at(first)
        first = first.replace(tzinfo=UTC)
        length = timedelta(days, microseconds=-1) if days else timedelta()
        return cls(first, first + length, has_zone=False)

    def is_before(self, other: "Span") -> bool:
        """Whether it is so in any zone. Two times that name no zone are in the same one."""
        doubt = timedelta() if self.has_zone == other.has_zone else _FURTHEST_ZONE
        return other.first - self.last > doubt


def system_of(coding: Resource) -> str:
    """HL7's own systems go by their short names, such as `v2-0136`, in any release of FHIR."""
    system: str = coding.get("system") or ""
    for start in _HL7:
        if system.startswith(start):
            return system.removeprefix(start).replace("/", "-")
    return _BY_OID.get(system, system)


def codes_of(*concepts: Resource) -> set[Code]:
    """A code means nothing outside its system: `ND` is "not detected" or "not done"."""
    codings = (coding for concept in concepts for coding in concept.get("coding", []))
    return {(system_of(each), each["code"]) for each in codings if each.get("code")}


def labels_of(*concepts: Resource) -> set[str]:
    """The concepts' texts and displays, in lower case."""
    labels = [coding.get("display") for each in concepts for coding in each.get("coding", [])]
    labels += [each.get("text") for each in concepts]
    return {" ".join(each.lower().split()) for each in labels if each}
