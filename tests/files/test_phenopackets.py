"""Phenopackets as questions and as cases."""

import json

import msgspec
import pytest
from msgspec.structs import replace

from concordance.files.phenopackets import read_phenopacket
from concordance.files.questions import read_questions, read_unlabelled
from concordance.files.streams import UnreadableFile
from concordance.reading.findings import Finding, findings_given, in_words
from concordance.reading.questions import read_question
from concordance.wire.api import AskRequest, ConfirmationRequest, LabelledQuestion
from concordance.wire.catalogue import Catalogue, Condition
from tests.packets import DISEASE, PRIVATE, feature, packet

TALL, THIN = feature("HP:0000098", "Tall stature"), feature("HP:0001533", "Slender build")


def asked(body):
    return findings_given(msgspec.convert({"phenopacket": body}, AskRequest).question)


def test_features_are_present_absent_or_past_and_nothing_else_is_kept():
    ended = feature("HP:0002107", resolution={"timestamp": "2020-05-06T00:00:00Z"})
    body = packet(TALL, TALL, THIN | {"excluded": True}, ended, feature("X:1", "MARFAN syndrome"))
    assert asked(body) == (
        Finding("Tall stature", "present", "HP:0000098"),
        Finding("Slender build", "absent", "HP:0001533"),
        Finding("", "present", "HP:0002107", past=True),
    )
    sent_on = msgspec.json.encode(msgspec.convert({"phenopacket": body}, AskRequest)).decode()
    assert not [each for each in PRIVATE if each.casefold() in sent_on.casefold()]


@pytest.mark.parametrize(
    ("duration", "age"),
    [("P14Y3M", "14 year"), ("P1Y2M", "14 month"), ("P10W", "2 month"), ("P104Y", "90 year")],
)
def test_age_and_sex_are_findings(duration, age):
    subject = {"sex": "FEMALE", "timeAtLastEncounter": {"age": {"iso8601duration": duration}}}
    assert asked(packet(TALL, subject=subject))[:2] == (Finding(f"{age} old"), Finding("female"))


def test_measurements_are_findings_with_values():
    unit = {"id": "UCUM:mmol/L", "label": "millimole per liter"}
    sodium, nitrite = {"id": "LOINC:2951-2", "label": "Sodium"}, {"label": "Urine nitrite"}
    quantity = {"unit": unit, "value": 121}
    results = [
        {"assay": sodium, "value": {"quantity": quantity}},
        {"assay": nitrite, "value": {"ontologyClass": {"label": "positive"}}},
        {"assay": {}, "complexValue": {"typedQuantities": [{"type": nitrite, "quantity": {}}]}},
    ]
    assert asked(packet(measurements=results)) == (
        Finding("Sodium", "present", "LOINC:2951-2", 121, "mmol/L"),
        Finding("Urine nitrite positive"),
        Finding("Urine nitrite", value=0),
    )


@pytest.mark.parametrize(
    ("result", "finding"),
    [
        ({"label": "Negative"}, Finding("HIV antibody", "absent")),
        ({"label": "Not Detected"}, Finding("HIV antibody", "absent")),
        ({"label": "Normal"}, Finding("abnormal HIV antibody", "absent")),
        ({"label": "Pending"}, Finding("HIV antibody", "sought")),
        ({"id": "NCIT:C38757"}, Finding("HIV antibody", "sought")),
    ],
)
def test_a_test_that_found_nothing_is_not_present(result, finding):
    test = {"assay": {"label": "HIV antibody"}, "value": {"ontologyClass": result}}
    assert asked(packet(measurements=[test])) == (finding,)


def age(duration):
    return {"age": {"iso8601duration": duration}}


def measured(code, value, unit="UCUM:/min", label="", when=None, **quantity):
    quantity |= {"value": value, "unit": {"id": unit, "label": label}}
    assay = {"id": f"LOINC:{code}", "label": "The test"}
    return {"assay": assay, "value": {"quantity": quantity}, "timeObserved": when}


def levels(*measurements, **subject):
    body = {"phenopacket": packet(measurements=list(measurements), subject=subject)}
    findings = read_question(msgspec.convert(body, AskRequest).question).findings
    return [in_words(replace(e, value=None, unit=None)) for e in findings[-len(measurements) :]]


def worded(label, code=""):
    result = {"id": code, "label": label}
    return {"assay": {"label": "Culture"}, "value": {"ontologyClass": result}}


@pytest.mark.parametrize(
    ("test", "said"),
    [
        (measured("26515-7", 90_000, "UO:0000316", "cells per microliter"), "low platelets"),
        (measured("2345-7", 200, "UCUM:mg.dL-1"), "high glucose"),
        (measured("8462-4", 99, "NCIT:C49670", "Millimeter of Mercury"), "high diastolic"),
        (worded("Negative Finding"), "no Culture"),
        (worded("Negative (qualifier value)"), "no Culture"),
        (worded("No growth"), "no Culture"),
    ],
)
def test_the_standards_units_and_negative_results_are_read(test, said):
    assert levels(test)[0].startswith(said)


def test_a_packet_gives_the_findings_that_stored_cases_and_answers_have():
    """These are release 0.7.0's. Calibrations and confirmations rest on them."""
    tests = [
        worded("Grade 2"),
        worded("Within Reference Range"),
        worded("Present") | {"timeObserved": age("P2Y")},
        measured("8867-4", 140, when=age("P2D"), referenceRange={"low": 90, "high": 180}),
    ]
    assert asked(packet(measurements=tests, subject={"timeAtLastEncounter": age("P30Y")})) == (
        Finding("30 year old"),
        Finding("Culture Grade 2"),
        Finding("Culture Within Reference Range"),
        Finding("Culture Present"),
        Finding("The test", "present", "LOINC:8867-4", 140, "/min"),
    )


@pytest.mark.parametrize(
    ("body", "cause"),
    [
        (packet(TALL, phenotypic_features=[TALL]), "camel case"),
        (packet(TALL, subject={"sex": "female"}), "subject.sex"),
        (packet(TALL, interpretations=[{"progressStatus": "in progress"}]), "progressStatus"),
        (packet(TALL | {"negated": True}), "version 1"),
        (packet(TALL | {"excluded": "true"}), "excluded"),
        (packet(), "no `phenotypicFeatures`"),
        ({"proband": packet(TALL)}, "each patient's own packet"),
        (packet(TALL, subject={"timeAtLastEncounter": {"age": {"iso8601duration": "3"}}}), "8601"),
    ],
)
def test_a_packet_that_could_be_misread_is_refused(body, cause, tmp_path):
    with pytest.raises(msgspec.ValidationError, match=cause):
        asked(body)
    (path := tmp_path / "one.json").write_text(json.dumps(body))
    with pytest.raises(UnreadableFile, match=cause):
        read_phenopacket(path)


def test_a_case_has_the_packets_one_diagnosis_unless_it_gives_an_answer():
    def answer(body, **more):
        return msgspec.convert({"phenopacket": body, **more}, LabelledQuestion).answer

    other = {"term": {"id": "OMIM:1", "label": "Another"}}
    several = packet(TALL, diseases=[other, {"term": DISEASE}])
    assert answer(several) == "Marfan syndrome"
    several["interpretations"][0]["progressStatus"] = "IN_PROGRESS"
    with pytest.raises(msgspec.ValidationError, match="2 diagnoses"):
        answer(several)
    assert answer(several, answer="Another") == "Another"
    other["excluded"] = True
    confirmed = msgspec.convert({"answer_id": "1", "phenopacket": several}, ConfirmationRequest)
    assert confirmed.answer == "Marfan syndrome"


def test_a_folder_an_array_and_lines_of_packets_give_the_same_cases(tmp_path):
    packets = [packet(TALL), packet(THIN)]
    (folder := tmp_path / "store" / "FBN1").mkdir(parents=True)
    for at, each in enumerate(packets):
        (folder / f"{at}.json").write_text(json.dumps(each, indent=2))
    (folder / "README.md").write_text("no packet")
    (array := tmp_path / "array.json").write_text(json.dumps(packets, indent=2))
    rows = packets[0], {"phenopacket": packets[1]}
    (lines := tmp_path / "lines.jsonl").write_text("\n".join(map(json.dumps, rows)))
    catalogue = Catalogue([Condition("MFS", "OMIM:154700"), Condition("Another")])
    for path in folder.parent, array, lines:
        cases = read_questions(path, None, catalogue).questions
        assert [(findings_given(e.question), e.answer) for e in cases] == [
            (asked(each), "MFS") for each in packets
        ]
        assert [row.question for _, row in read_unlabelled(path)] == [e.question for e in cases]
    (folder / "2.json").write_text(json.dumps(packet(TALL, diseases=[], interpretations=[])))
    with pytest.raises(UnreadableFile, match=r"2\.json, line 1: .* 0 diagnoses"):
        read_questions(folder.parent, None, catalogue)
