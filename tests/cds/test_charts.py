"""The question that a FHIR chart becomes."""

from datetime import UTC, datetime, timedelta, timezone

import pytest

from concordance.cds.charts import worded
from concordance.cds.fhir import UnreadableChart
from concordance.reading.identifiers import identifiers_in
from tests.charts import ago, bundle_of, concept

THEN = datetime(2026, 6, 15, 12, tzinfo=UTC)


def asked(bundle, **settings):
    """Without its last full stop."""
    return worded({"findings": bundle}, **settings).question.removesuffix(".")


PRESENT = [
    {},
    {"status": "corrected", "valueBoolean": True},
    {"valueCodeableConcept": concept("52101004")},
    {"valueString": "Present"},
    {"interpretation": [concept("POS")]},
    {"valueBoolean": True, "interpretation": [concept("A")]},
    {"code": concept("ASSERTION"), "valueCodeableConcept": concept(text="fever")},
]
NOT_PRESENT = [
    *({"status": status, "valueBoolean": True} for status in ("cancelled", "entered-in-error")),
    {"status": "registered"},
    {"valueBoolean": False},
    {"valueCodeableConcept": concept("2667000")},
    {"valueCodeableConcept": concept(text="Absent"), "interpretation": [concept("A")]},
    {"valueString": "denies"},
    {"valueQuantity": {"value": 37}},
    {"interpretation": [concept("NEG")]},
    *({"interpretation": [concept(flag)]} for flag in ("IND", "NR")),
    {"valueString": "Present", "interpretation": [concept("N")]},
    {
        "code": concept("ASSERTION"),
        "valueCodeableConcept": concept(text="fever"),
        "component": [{"code": concept(text="Presence"), "valueString": "Absent"}],
    },
    {"dataAbsentReason": concept("not-performed")},
    {"modifierExtension": [{"url": "urn:negated"}]},
]


@pytest.mark.parametrize("fields", PRESENT + NOT_PRESENT, ids=str)
def test_only_a_finding_that_the_patient_has_is_asked(fields):
    assert asked(bundle_of(fields)) == ("fever" if fields in PRESENT else "")


def test_the_newest_valid_observation_of_a_finding_decides():
    assert not asked(bundle_of(denial := {"valueBoolean": False, "effectiveInstant": ago(1)}, {}))
    assert asked(bundle_of(denial | {"status": "cancelled"}, {}))


def test_dates_decide_which_is_newest_whatever_the_order_and_the_zone():
    earlier = {"effectiveDateTime": ago(3, timezone(timedelta(hours=10))), "issued": ago(0)}
    for later in ({"effectiveInstant": ago(1)}, {"effectivePeriod": {"start": ago(2)}}):
        for present in (True, False):
            both = [earlier | {"valueBoolean": not present}, later | {"valueBoolean": present}]
            for order in (both, both[::-1]):
                assert asked(bundle_of(*order)) == "fever" * present


def test_a_later_denial_ends_a_finding_under_any_name_and_in_an_open_period():
    def coded(display):
        return {"code": {"coding": [{"code": "386661006", "display": display}]}}

    ongoing = coded("Fever") | {"effectivePeriod": {"start": ago(600)}}
    denial = coded("Pyrexia") | {"effectiveDateTime": ago(24), "valueBoolean": False}
    assert asked(bundle_of(ongoing)) == "Fever"
    assert not asked(bundle_of(ongoing, denial))
    assert asked(bundle_of(coded("Rash"), coded("Cough"))) == "Cough. Rash"


@pytest.mark.parametrize(
    "fields",
    [
        *({"effectiveDateTime": each} for each in ("2015", "2015-03", "2015-03-01", ago(31 * 24))),
        {"effectivePeriod": {"start": "2015", "end": "2016-01-01T10:00:00Z"}},
        {"effectiveInstant": "2015-03-01T10:00:00.123+01:00"},
    ],
)
def test_an_old_finding_is_not_asked(fields):
    assert not asked(bundle_of(fields))
    assert asked(bundle_of(fields), days=100_000) == "fever"


def test_a_finding_that_was_issued_long_ago_is_not_asked():
    issued = {"effectiveDateTime": None, "issued": "2015-03-01T10:00:00.123+01:00"}
    assert not asked(bundle_of(issued))


@pytest.mark.parametrize(
    "text", ["rash, MRN 8812345", "rash, born 1/2/80", "rash on Mr. Doe", "roe has a rash"]
)
def test_free_text_that_may_identify_the_patient_is_not_asked(text):
    typed = {"code": {"text": text}, "subject": {"display": "R. Roe"}}
    assert asked(bundle_of({}, typed)) == "fever"
    typed["code"]["coding"] = [
        {"system": "http://snomed.info/sct", "code": "1", "display": "Positive Murphy sign"}
    ]
    assert asked(bundle_of({}, typed)) == "fever. Positive Murphy sign"


def measured(value, *flags, unit="mmol/L", **fields):
    code = {"coding": [{"display": "Potassium [Moles/volume]"}]}
    quantity = {"value": value, "unit": unit}
    return {
        "code": code,
        "valueQuantity": quantity,
        "interpretation": [*map(concept, flags)],
        **fields,
    }


RANGE = [{"low": {"value": 3.5, "unit": "mmol/L"}, "high": {"value": 5, "unit": "mmol/L"}}]


@pytest.mark.parametrize(
    ("result", "words"),
    [
        *((measured(7, flag), "High Potassium") for flag in ("H", "HH", "HU")),
        *((measured(2, flag), "Low Potassium") for flag in ("L", "LL")),
        (measured(7, "A", "H"), "High Potassium"),
        (measured(7, "A"), "Abnormal Potassium"),
        ({"code": concept(text="gait"), "interpretation": [concept("A")]}, "Abnormal gait"),
        (measured(4, "N"), "No abnormal Potassium"),
        (measured(7, referenceRange=RANGE), "High Potassium"),
        (measured(2, referenceRange=RANGE), "Low Potassium"),
        (measured(5, referenceRange=RANGE), "No abnormal Potassium"),
        ({"code": concept(text="panel"), "component": [measured(7, "H")]}, "High Potassium"),
        ({"code": concept(text="cough"), "valueBoolean": False}, "No cough"),
        (measured(20, unit="mg/dL", referenceRange=RANGE), None),
        (measured(7, referenceRange=RANGE * 2), None),
        (measured(7, "IND", referenceRange=RANGE), None),
    ],
)
def test_results_and_denials_are_worded_or_counted_as_left_out(result, words):
    chart = worded({"patient": None, "findings": bundle_of({}, result)})
    assert chart.question == (f"fever. {words}." if words else "fever.")
    assert chart.left_out == (words is None)


@pytest.mark.parametrize(
    ("patient", "words"),
    [
        ({"birthDate": "1981-06-15", "gender": "female"}, "45 year old woman"),
        ({"birthDate": "1981-06-16", "gender": "male"}, "44 year old man"),
        ({"birthDate": "2016", "gender": "female"}, "10 year old girl"),
        ({"birthDate": "2026-01-20", "gender": "unknown"}, "4 month old"),
        ({"birthDate": "1921-01-01", "gender": "male"}, "90 year old man"),
        ({"gender": "male"}, "man"),
    ],
)
def test_of_the_patient_only_age_and_sex_are_asked(patient, words):
    named = {"name": [{"family": "Roe"}], **patient}
    findings = bundle_of({"effectiveDateTime": "2026-06-10"})
    question = worded({"patient": named, "findings": findings}, at=THEN).question
    assert question == f"{words}. fever."
    assert not identifiers_in(question, [])


def test_each_way_of_reading_has_its_own_service():
    findings, patient = {"findings": bundle_of({})}, {"patient": {"gender": "male"}}
    charts = worded(findings), worded(findings | patient), worded(findings | patient, days=7)
    assert [each.service for each in charts] == ["cds-no-patient", "cds", "cds-7-days"]
    for name in ("ward", "ward-no-patient"):
        assert worded(findings | patient, service=name).service == "ward"
        assert worded(findings, service=name).service == "ward-no-patient"
    for nobody in (None, {}):
        assert worded(findings | {"patient": nobody}, patient_id="p1").service == "cds-no-patient"


def test_a_past_chart_is_read_as_it_stood_then():
    rash = {"code": concept(text="rash"), "effectiveDateTime": "2026-06-13"}
    later = {"effectiveDateTime": "2026-06-13", "issued": "2026-06-16T08:00:00Z"}
    assert asked(bundle_of(rash, later), at=THEN) == "rash"


def test_a_chart_with_a_page_to_come_is_refused_unless_that_can_only_be_older():
    more = {"relation": "next", "url": "more"}
    link = {"link": [more, {"relation": "self", "url": "Observation?patient=1&_sort=-date"}]}
    new, old = ({"effectiveDateTime": ago(hours)} for hours in (1, 40 * 24))
    assert asked(bundle_of(new, old) | link) == "fever"
    with pytest.raises(UnreadableChart, match="only some"):  # the EHR doesn't say that it sorts
        asked(bundle_of(new, old) | {"link": [more]})
    for observations in ([new], [old], [old, new], [{"effectiveDateTime": None}]):
        with pytest.raises(UnreadableChart, match="only some"):
            asked(bundle_of(*observations) | link)


@pytest.mark.parametrize(
    ("age_days", "fields", "words"),
    [
        (15_000, {}, "High Heart rate"),
        (100, {}, "No abnormal Heart rate"),
        (None, {}, None),
        (15_000, {"valueQuantity": {"value": 150, "unit": "Hz"}}, None),
        (15_000, {"code": concept(text="Heart rate")}, None),
        (15_000, {"referenceRange": [{"text": "see protocol"}]}, None),
        (15_000, {"interpretation": [concept("N")]}, "No abnormal Heart rate"),
    ],
)
def test_a_value_with_no_range_is_judged_by_its_loinc_code_and_the_age(age_days, fields, words):
    coding = {"system": "http://loinc.org", "code": "8867-4", "display": "Heart rate"}
    pulse = {"code": {"coding": [coding]}, "valueQuantity": {"value": 150, "code": "/min"}}
    patient = {"resourceType": "Patient"} | (
        {"birthDate": ago(24 * age_days)[:10]} if age_days else {}
    )
    chart = worded({"patient": patient, "findings": bundle_of({}, pulse | fields)})
    about_pulse = [each for each in chart.question[:-1].split(". ") if "Heart" in each]
    assert (about_pulse, chart.left_out) == (([words], 0) if words else ([], 1))
