"""Phenopackets that are misread in silence, in cases and questions alike."""

import msgspec
import pytest

from tests.files.test_phenopackets import age, levels, measured, worded
from tests.known_issues.showing import known, the_fault

pytestmark = known("stored cases and answers rest on how a packet is converted")


@pytest.mark.parametrize(
    "when",
    [
        {"ageRange": {"start": age("P1M")["age"], "end": age("P5M")["age"]}},
        {"ontologyClass": {"id": "HP:0003593", "label": "Infantile onset"}},
        {"timestamp": "2021-05-14T10:35:00Z"},
        {"gestationalAge": {"weeks": 33}},
    ],
)
def test_an_infant_is_not_judged_as_an_adult_however_its_age_is_given(when):
    pulse = measured("8867-4", 140)
    assert levels(pulse, timeAtLastEncounter=age("P3M")) == ["no abnormal heart rate"]
    [said] = levels(pulse, timeAtLastEncounter=when, dateOfBirth="2021-03-01T00:00:00Z")
    with the_fault():
        assert "high" not in said


@pytest.mark.parametrize(
    "when",
    [age("P2D"), {"interval": {"start": "1991-03-01T00:00:00Z", "end": "1991-03-02T00:00:00Z"}}],
)
def test_a_measurement_at_birth_is_no_adults_finding(when):
    subject = {"timeAtLastEncounter": age("P30Y"), "dateOfBirth": "1991-03-01T00:00:00Z"}
    [said] = levels(measured("8867-4", 140, when=when), **subject)
    with the_fault():
        assert said == "history of normal heart rate"


def test_a_test_that_was_done_again_is_past():
    pulses = [
        measured("8867-4", rate, when={"timestamp": f"2021-05-{day}T00:00:00Z"})
        for rate, day in ((70, 15), (110, 14))
    ]
    said = levels(*pulses)
    with the_fault():
        assert said == ["no abnormal heart rate", "history of high heart rate"]


@pytest.mark.parametrize(
    ("test", "right"),
    [
        (measured("2532-0", 400, "UCUM:U/L", referenceRange={"high": 480}), "no abnormal LDH"),
        (measured("1-1", 7, referenceRange={"low": 1, "high": 5}), "high The test"),
        (worded("Negativ", "SNOMED:260385009"), "no Culture"),
        (worded("Within Reference Range"), "no abnormal Culture"),
        (worded("Nothing found"), "rule out"),
    ],
)
def test_a_packets_own_range_and_any_worded_result_are_read(test, right):
    [said] = levels(test)
    with the_fault():
        assert said.startswith(right)


def test_an_age_in_snake_case_is_read_or_refused():
    try:
        [said] = levels(measured("8867-4", 140), time_at_last_encounter=age("P3M"))
    except msgspec.ValidationError:
        return
    with the_fault():
        assert said == "no abnormal heart rate"


def test_a_negative_result_with_only_its_code_is_absent():
    result = {"ontologyClass": {"id": "NCIT:C38757"}}
    [said] = levels({"assay": {"label": "Culture"}, "value": result})
    with the_fault():
        assert said == "no Culture"
