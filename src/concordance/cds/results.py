"""What an Observation's value, interpretation and reference range say of its finding.

Only the forms that are listed here say anything, and all of an Observation's must agree.
"""

import math

from concordance.cds.fhir import LOINC, SNOMED, Resource, codes_of, labels_of
from concordance.reading.values.levels import BY_LOINC, Level, level_within, verdict_on
from concordance.reading.values.people import Person
from concordance.reading.values.results import as_measured
from concordance.reading.worded_results import IN_SNOMED, WORDS, Result

_FLAGS = {
    Result.PRESENT: "POS DET RR",
    Result.ABSENT: "NEG ND NR",
    Result.HIGH: "H HH HU",
    Result.LOW: "L LL LU",
    Result.ABNORMAL: "A AA",
    Result.NORMAL: "N",
}
_INTERPRETATIONS = "v3-ObservationInterpretation"
_SYSTEMS = {
    SNOMED: IN_SNOMED,
    _INTERPRETATIONS: _FLAGS,
    "v2-0078": _FLAGS,
    "v2-0136": {Result.PRESENT: "Y", Result.ABSENT: "N"},
    "v2-0532": {Result.PRESENT: "Y", Result.ABSENT: "N"},
}
_CODES = {
    (system, code): result
    for system, results in _SYSTEMS.items()
    for result, codes in results.items()
    for code in codes.split()
}
# What two results say together. Any other pair is unclear: bowel sounds that are absent and
# abnormal are a finding, but their name doesn't say which.
_TOGETHER = {
    frozenset({result, other}): result
    for result, other in (
        (Result.PRESENT, Result.ABNORMAL),
        (Result.PRESENT, Result.HIGH),
        (Result.HIGH, Result.ABNORMAL),
        (Result.LOW, Result.ABNORMAL),
        (Result.ABSENT, Result.NORMAL),
    )
}
# With one of these as its code, an Observation's value is the finding.
_ASSERTIONS = {("v3-ActCode", "ASSERTION"), (LOINC, "75321-0"), (LOINC, "75325-1")}
_ASSERTIONS |= {(SNOMED, "404684003")}
_ASSERTIONS |= {("", code) for _, code in _ASSERTIONS}
_NUMBERS = {"valueQuantity", "valueInteger", "valueRange", "valueRatio"}
_LEVELS = {Level.LOW: Result.LOW, Level.HIGH: Result.HIGH, Level.NORMAL: Result.NORMAL}
_FINISHED = {"final", "amended", "corrected"}


def is_assertion(observation: Resource) -> bool:
    """Whether its value, and not its code, names the finding."""
    code = observation.get("code", {})
    return bool(codes_of(code) & _ASSERTIONS) or labels_of(code) == {"assertion"}


def result_of(observation: Resource, person: Person) -> Result:
    """An Observation with a name and nothing else says nothing."""
    status = observation.get("status")
    values = [field for field in observation if field.startswith("value")]
    is_pending = status in ("registered", "cancelled") or (status == "preliminary" and not values)
    if is_pending or "dataAbsentReason" in observation:
        return Result.NONE
    if status not in {*_FINISHED, "preliminary"} or len(values) > 1 or _is_qualified(observation):
        return Result.UNCLEAR
    said = {r for e in observation.get("interpretation", []) for r in _said_by(e, _INTERPRETATIONS)}
    if is_assertion(observation):
        return _agreed(said or {Result.PRESENT})
    for field in values:
        said |= _said_by_value(observation, field)
    if values == ["valueQuantity"] and not (said or observation.get("referenceRange")):
        said = _by_the_table(observation, person)
    return _agreed(said)


def _is_qualified(observation: Resource) -> bool:
    """Whether a part that is not read here, or was not sent, may change its meaning."""
    tags = {each.get("code") for each in observation.get("meta", {}).get("tag", [])}
    fields = ("modifierExtension", "implicitRules", "component")
    return "SUBSETTED" in tags or any(map(observation.get, fields))


def _agreed(said: set[Result]) -> Result:
    return next(iter(said)) if len(said) == 1 else _TOGETHER.get(frozenset(said), Result.UNCLEAR)


def _said_by_value(observation: Resource, field: str) -> set[Result]:
    value = observation[field]
    if field == "valueBoolean" and isinstance(value, bool):
        return {Result.PRESENT if value else Result.ABSENT}
    if field in ("valueString", "valueCodeableConcept") and value:
        return _said_by({"text": value} if field == "valueString" else value, SNOMED)
    if field == "valueQuantity":
        return _against_range(observation) if _is_number(value) else {Result.UNCLEAR}
    return set() if field in _NUMBERS and value is not None else {Result.UNCLEAR}


def _said_by(concept: Resource, usual_system: str) -> set[Result]:
    """A code in a known system outweighs words that are not known. No other code does."""
    codes, labels = codes_of(concept), labels_of(concept)
    if coded := {_CODES[each] for each in codes if each in _CODES}:
        return coded | {WORDS[each] for each in labels if each in WORDS}
    said = {WORDS.get(each.removesuffix(" (qualifier value)"), Result.UNCLEAR) for each in labels}
    bare = {(usual_system, code) for system, code in codes if not system}
    return said | {_CODES[each] for each in bare if each in _CODES} or {Result.UNCLEAR}


def _is_number(quantity: Resource | None) -> bool:
    value = (quantity or {}).get("value")
    return type(value) in (int, float) and value == value  # NaN is in every range


def _against_range(observation: Resource) -> set[Result]:
    """Only an exact value, against one range that is everyone's normal one, in the same unit."""
    measured, ranges = observation["valueQuantity"], observation.get("referenceRange", [])
    if len(ranges) != 1 or any(map(ranges[0].get, ("appliesTo", "age", "modifierExtension"))):
        return set()
    low, high, kind = map(ranges[0].get, ("low", "high", "type"))
    numbers = [each for each in (measured, low, high) if each]
    units = {each.get("code") or each.get("unit") for each in numbers}
    is_exact = all(_is_number(each) and "comparator" not in each for each in numbers)
    is_normal = not kind or "normal" in labels_of(kind) | {code for _, code in codes_of(kind)}
    if len(numbers) < 2 or len(units) > 1 or not is_exact or not is_normal:
        return set()
    ends = low["value"] if low else -math.inf, high["value"] if high else math.inf
    return {_LEVELS[level_within(measured["value"], *ends)]}


def _by_the_table(observation: Resource, person: Person) -> set[Result]:
    """Only a LOINC code says surely enough which test it is, and of what sample."""
    measured, codes = observation["valueQuantity"], codes_of(observation.get("code", {}))
    known = [BY_LOINC.get(code) for system, code in codes if system == LOINC]
    unit, comparator = measured.get("code") or measured.get("unit"), measured.get("comparator", "")
    if not isinstance(unit, str) or comparator not in ("", "<", "<=", ">", ">="):
        return set()
    values = (as_measured(e, measured["value"], unit, name="total") for e in known if e)
    found = (e and verdict_on(e._replace(comparator=comparator), person) for e in values)
    return {_LEVELS[each.level] if each else Result.UNCLEAR for each in found}
