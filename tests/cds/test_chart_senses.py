"""A finding reaches the hospitals with the sense that it has in the chart, or is counted."""

import asyncio
import json
import re
from datetime import UTC, datetime
from types import SimpleNamespace

import numpy as np
import pytest
from hypothesis import HealthCheck, example, given, settings
from hypothesis import strategies as st

from concordance import ConcordanceError
from concordance.cds.cards import cards_for
from concordance.cds.cases import cases_in
from concordance.cds.charts import worded
from concordance.cds.fhir import UnreadableChart
from concordance.reading.questions import packed, read_question, unpacked
from concordance.reading.rules import RULES, Context, contexts
from concordance.reading.rules.cues import cues
from concordance.reading.terms.stems import term_of
from tests.charts import ago, bundle_of, concept

SNOMED, LOINC = "http://snomed.info/sct", "http://loinc.org"
CATEGORY = "http://terminology.hl7.org/CodeSystem/observation-category"
PATIENT = {
    "resourceType": "Patient",
    "id": "p1",
    "name": [{"family": "Okafor", "given": ["Ngozi", "Zoë"]}, {"text": "王芳"}],
    "identifier": [{"value": "AB-12-CD"}],
    "address": [{"city": "Little Snoring"}],
    "contact": [{"name": {"family": "O'Shea"}}],
}


def coded(system, code, display=None, **more):
    return {"coding": [{"system": system, "code": code, "display": display}], **more}


LAB = {"category": [coded(CATEGORY, "laboratory")]}
NO, LATER = {"valueBoolean": False}, {"effectiveDateTime": ago(1)}


def read(*observations, **bundle):
    """What is asked beside a cough, and how many findings are left out."""
    cough = {"code": concept(text="cough"), "effectiveDateTime": ago(0)}
    chart = worded({"patient": PATIENT, "findings": bundle_of(cough, *observations) | bundle})
    return chart.question.removesuffix(".").split(". ")[1:], chart.left_out


@pytest.mark.parametrize(
    ("positive", "negative"),
    [
        ({}, {}),
        ({"bodySite": concept(text="right")}, {"bodySite": concept(text="left"), **LATER}),
        ({}, {"bodySite": concept(text="left"), **LATER}),
        ({"specimen": {"reference": "Specimen/1"}}, {"specimen": {"reference": "#2"}, **LATER}),
        ({"method": concept(text="rectal")}, {"method": concept(text="touch"), **LATER}),
        (LAB, LAB | LATER),
        ({"code": coded(LOINC, "1", "fever")}, {"code": coded(LOINC, "2", "fever"), **LATER}),
        ({"effectiveDateTime": ago(72)[:10]}, {"effectiveDateTime": ago(72)}),
        ({"effectivePeriod": {"start": ago(9), "end": ago(0.5)}}, LATER),
    ],
)
def test_a_negative_result_of_something_else_does_not_reverse_a_finding(positive, negative):
    assert read(positive, negative | NO) == read(negative | NO, positive) == (["fever"], 1)


def test_nothing_is_denied_while_another_result_of_it_is_unclear():
    right = {"bodySite": concept(text="right"), "valueString": "3 cm more"}
    assert read(right, NO | LATER) == ([], 1)


@pytest.mark.parametrize(
    "fields",
    [
        {"valueBoolean": None},
        {"valueBoolean": None, "note": [{"text": "No growth"}], **LAB},
        {"status": "preliminary", "interpretation": [concept("N")]},
        {"status": "unknown"},
        {"status": None},
        {"valueCodeableConcept": coded("urn:local", "ND", "Not done")},
        {"valueCodeableConcept": coded("urn:local", "A")},
        {"valueCodeableConcept": coded(SNOMED, "10828004", text="Negative")},
        {"valueString": "NR"},
        {"valueString": "Sample lost", "interpretation": [concept("N")]},
        {"interpretation": [coded("urn:local", "H", "Hemolyzed")]},
        {"valueQuantity": {"value": 0.01, "comparator": "<"}, "interpretation": [concept("<")]},
        {
            "valueQuantity": {"value": 9},
            "referenceRange": [{"high": {"value": 5}, "appliesTo": [concept(text="men")]}],
        },
        {"valueBoolean": True, "component": [{"code": concept(text="Who"), "valueString": "Son"}]},
        {"focus": [{"reference": "Patient/donor"}]},
        {"subject": {"reference": "https://ehr.test/Patient/p2/_history/1"}},
        {"subject": {"reference": "Device/p1"}},
        {"implicitRules": "urn:rules"},
        {"meta": {"tag": [{"code": "SUBSETTED"}]}},
        {"category": [coded(CATEGORY, "survey")]},
        {"effectiveDateTime": None},
        {"effectiveTiming": {"event": ["2015-01-01"]}},
        {"effectivePeriod": {"start": "2015-01-01"}},
        {"effectiveDateTime": "2999-01-01"},
    ],
    ids=str,
)
def test_what_is_not_known_to_be_this_patients_result_is_counted(fields):
    assert read(fields) == ([], 1)


def test_a_repeat_with_no_result_leaves_the_last_result_standing():
    pending = {"status": "preliminary", "valueBoolean": None, **LATER}
    assert read(NO, pending) == (["No fever"], 1)
    not_done = {"valueCodeableConcept": coded("urn:local", "ND", "Not done"), **LATER}
    assert read({}, not_done) == (["fever"], 1)


@pytest.mark.parametrize(
    ("name", "fields", "words"),
    [
        ("O/E - calf swelling (finding)", NO, "No O/E calf swelling"),
        ("Extremities: edema", NO, "No Extremities edema"),
        ("Creatine kinase.MB [Presence] in Serum", NO, "No Creatine kinase MB in Serum"),
        ("Non-blanching rash", {}, "Non-blanching rash"),
        (
            "T4 free",
            {"valueQuantity": {"value": 9}, "interpretation": [concept("H")]},
            "High T4 unbound",
        ),
        ("Pain due to injury", NO, "No Pain due to injury"),
        *((name, NO, None) for name in ("No appetite", "Non-tender")),
        *((name, {}, None) for name in ("Rash [absent]", "Rash (-)", "✗ rash", "Negative smear")),
    ],
)
def test_a_name_is_put_in_words_that_keep_its_sense(name, fields, words):
    assert read({"code": coded(SNOMED, "1", name), **fields}) == (
        ([words], 0) if words else ([], 1)
    )


MARKERS = ["zork", "quux", "blorp", "frob"]
PLACES = {term_of(each): at for at, each in enumerate(MARKERS)}
PIECES = st.one_of(
    st.sampled_from([phrases for _, phrases in cues()]).flatmap(st.sampled_from),
    st.sampled_from([*".:;,-?!()[]/+|•\n—。", " - ", "B", "a", "sp.", "N.", "O/E", "Yes", "0"]),
    st.sampled_from(["calf", "Swelling", "serum", "HER2", "2.5"]),
    st.text(max_size=3),
)
AROUND = st.lists(st.tuples(PIECES, st.sampled_from([" ", " ", ""])).map("".join), max_size=2)


@settings(
    max_examples=300, derandomize=True, deadline=None, suppress_health_check=list(HealthCheck)
)
@given(st.lists(st.tuples(AROUND, AROUND, st.sampled_from(["POS", "NEG", "H", "N"])), max_size=4))
@example([(["O/E - "], [], "NEG"), ([], ["free"], "H")])
@example([(["hepatic"], ["A"], "POS"), (["is ruled out"], [], "POS")])
def test_any_finding_is_read_by_a_node_as_the_chart_has_it_and_alike_in_a_case(findings):
    observations = [{}] + [
        {
            "code": coded(SNOMED, marker, f"{''.join(before)} {marker} {''.join(after)}"),
            "interpretation": [concept(flag)],
        }
        for marker, (before, after, flag) in zip(MARKERS, findings, strict=False)
    ]
    chart = worded({"findings": bundle_of(*observations)})
    assert chart == worded({"findings": bundle_of(*observations[::-1])}, at=datetime.now(UTC))
    terms, marks = unpacked(packed(read_question(chart.whole).findings))  # what a node gets
    said = zip(np.frombuffer(terms, "<u4"), contexts(np.frombuffer(marks, np.uint8)), strict=True)
    senses = {PLACES[term]: sense for term, sense in said if term in PLACES}
    assert len(senses) + chart.left_out == len(findings)
    for at, sense in senses.items():
        before, _, flag = findings[at]
        has_non = bool(re.search(r"(?i)\bnon\s*$", "".join(before)))  # a "non tender" abdomen
        assert not (has_non and flag[0] == "N"), chart.question
        is_denied = has_non or flag[0] == "N"
        assert sense == (Context.NEGATED if is_denied else Context.PRESENT), chart.question


def test_the_service_changes_with_the_reader_that_checks_the_wording():
    assert (worded({"findings": None}).service, RULES.split()[0]) == ("cds-no-patient", "reading-4")


@pytest.mark.parametrize(
    "name",
    [
        *(
            "Ngozi reports pain",
            "OKAFOR, NGOZI - film",
            "okafor_wound",
            "nokafor rash",
            "zoe's rash",
        ),
        *("rash seen by oshea", "王芳皮疹", "film ab12cd", "rash 03/02/80", "little snoring rash"),
    ],
)
def test_what_the_chart_says_of_a_person_is_in_no_findings_name(name):
    for code in (concept(text=name), {"coding": [{"display": name}]}, coded(SNOMED, "1", name)):
        assert read({"code": code}) == ([], 1)
        assert read({"code": concept("ASSERTION"), "valueCodeableConcept": code}) == ([], 1)


def test_only_a_public_codes_name_may_look_like_a_persons():
    assert read({"code": coded("urn:local", "1", "Photo of Ada Roe")}) == ([], 1)
    assert read({"code": coded(SNOMED, "1", "Sign of Leser")}) == (["Sign of Leser"], 0)


def test_a_chart_that_may_lack_findings_is_refused():
    def outcome(severity, code):
        return {"resourceType": "OperationOutcome", "issue": [{"severity": severity, "code": code}]}

    assert read({}, outcome("information", "informational"), total=2) == (["fever"], 0)
    many = [{"code": coded(LOINC, str(n), f"a{n} b{n} c{n} d{n} e{n}")} for n in range(999)]
    for resources, fields in (
        ([outcome("warning", "incomplete")], {}),
        ([outcome("warning", "processing")], {}),
        ([outcome("information", "suppressed")], {}),
        ([{}, outcome("information", "informational")], {"total": 3}),
        ([{"id": "twice"}, {"id": "twice"}], {"total": 3}),
        ([], {"entry": [{"fullUrl": "Observation/1"}]}),
        (many, {}),
    ):
        with pytest.raises(UnreadableChart):
            read(*resources, **fields)


def case_with(fields, time="2025-06-03T09:00:00+02:00"):
    early = {"effectiveDateTime": "2025-06-03T08:00:00+02:00"}
    findings = bundle_of(early, early | {"code": concept(text="troponin")} | fields)
    line = json.dumps({"prefetch": {"findings": findings}, "time": time, "answer": "flu"})
    return cases_in([line])[0][0].question


def test_a_case_has_no_result_that_came_after_its_chart_was_opened():
    before, after = "2025-06-03T08:30:00+02:00", "2025-06-03T10:30:00+02:00"
    for fields in (
        {"effectiveDateTime": "2025-06-03", "meta": {"lastUpdated": after}},
        {"effectiveDateTime": None, "effectivePeriod": {"start": before, "end": after}},
    ):
        assert "troponin" not in case_with(LAB | fields)
    assert "troponin" in case_with(LAB | {"issued": before, "meta": {"lastUpdated": after}})


def test_a_case_is_refused_if_nothing_tells_which_results_it_had():
    for time in ("2025-06-03 09:00:00", "2025-06-03"):
        with pytest.raises(ConcordanceError, match="line 1: `time` needs"):
            case_with({}, time)
    for fields in (LAB, {"effectiveDateTime": "2025-06-03"}, {"issued": "2025-06-03T06:00:00"}):
        with pytest.raises(ConcordanceError, match="Give `issued`"):
            case_with(fields)


def test_a_retracted_entry_is_as_if_it_had_never_been():
    assert read({}, {"status": "entered-in-error", **LATER}) == (["fever"], 0)


@pytest.mark.parametrize(
    "name",
    ["↓ glucose", "refill < 2 s", "rash −", "rash -", "∅ rash", "rash?", "+/- rash", "-rash"],
)
def test_a_name_whose_sign_may_carry_its_sense_is_counted(name):
    assert read({"code": coded(SNOMED, "1", name)}) == ([], 1)


@pytest.mark.parametrize(
    "who", ["(Roe)", "- Roe", "per O'Brien", "per Émile", "Петров", "per ADAEZE", "per ADA ROE"]
)
def test_a_typed_name_has_no_capitalised_word_after_any_mark(who):
    assert read({"code": concept(text=f"Bruising {who}")}) == ([], 1)
    assert read({"code": concept(text="Serum CMV IgG")}) == (["Serum CMV IgG"], 0)


@pytest.mark.parametrize("stages", [("preliminary", "final"), ("final", "corrected")])
def test_a_later_stage_of_one_samples_result_replaces_the_earlier(stages):
    culture = {"code": concept(text="growth"), "specimen": {"reference": "Specimen/1"}}
    for hours, said in ((2, 1), "no growth"), ((1, 2), "growth"):
        both = [
            culture | {"status": each, "valueBoolean": each == stages[0], "issued": ago(age)}
            for each, age in zip(stages, hours, strict=True)
        ]
        for results in both, both[::-1]:
            question = worded({"findings": bundle_of({}, *results)}).question
            assert question.lower() == f"fever. {said}."


def test_a_finding_with_a_foreign_negation_is_left_out_and_the_rest_is_asked():
    chart = worded({"findings": bundle_of({}, {"code": concept(text="kein husten")})})
    assert (chart.question, chart.left_out) == ("fever.", 1)


def test_another_patients_chart_is_not_asked_about():
    client = SimpleNamespace(profile=SimpleNamespace(service=None))  # which can't ask
    prefetch = {"patient": PATIENT, "findings": bundle_of({})}
    [card] = asyncio.run(cards_for(client, {"context": {"patientId": "p2"}, "prefetch": prefetch}))
    assert "another patient's chart" in card["detail"]
    prefetch = {"patient": None, "findings": bundle_of({"subject": {"reference": "Patient/p1"}})}
    [card] = asyncio.run(cards_for(client, {"context": {"patientId": "p2"}, "prefetch": prefetch}))
    assert "could not read" in card["summary"]


WITHDRAWN = {"status": "corrected", "dataAbsentReason": concept(text="contaminated")}


@pytest.mark.parametrize("hours", [1, 2, None])
@pytest.mark.parametrize(
    "sample", [{"reference": "Specimen/1"}, {"identifier": {"value": "S"}}, {}]
)
@pytest.mark.parametrize(
    ("status", "revision"),
    [
        ("final", WITHDRAWN),
        ("preliminary", {"status": "cancelled"}),
        *((each, {"status": "corrected", **NO}) for each in ("final", "amended", "corrected")),
    ],
)
def test_a_result_that_may_have_been_taken_back_is_not_asked(status, revision, sample, hours):
    test, issued = LAB | {"specimen": sample}, {"issued": ago(hours)} if hours else {}
    both = (
        test | {"status": status, "valueBoolean": True, "issued": ago(2.5)},
        test | revision | issued,
    )
    assert "fever" not in read(*both)[0] + read(*both[::-1])[0]


def test_a_result_stands_beside_a_cancelled_copy_and_a_report_that_it_corrects():
    test = LAB | {"specimen": {"reference": "Specimen/1"}}
    found = test | {"valueBoolean": True, "issued": ago(2)}
    assert read(found, test | {"status": "cancelled", "issued": ago(1)})[0] == ["fever"]
    assert read(found | {"status": "corrected"}, test | WITHDRAWN | {"issued": ago(3)})[0] == [
        "fever"
    ]


@pytest.mark.parametrize(
    "text",
    [
        "No fever",
        "No signs of pyrexia",
        "Pt has no pyrexia",
        "Family history of fever",
        "Mother's results",
    ],
)
def test_words_beside_a_code_that_give_it_another_sense_leave_it_out(text):
    assert read({"code": coded(SNOMED, "386661006", "Fever", text=text)}) == ([], 1)
    part = {"code": concept(text="glucose"), "valueQuantity": {"value": 30}}
    panel = {"component": [part | {"interpretation": [concept("H")]}]}
    assert "High glucose" in read(panel | {"code": concept(text="Drug screen")})[0]
    assert not read(panel | {"code": concept(text=text)})[0]


@pytest.mark.parametrize("day", ["march 14", "mar 14, '26", "14th of march", "3/14", "14.3."])
def test_a_typed_name_with_a_date_is_left_out(day):
    assert read({"code": concept(text=f"rash seen {day}")}) == ([], 1)
    assert read({"code": concept(text="mass 2.5 cm")})[1] == 0


def test_a_finding_of_a_contained_person_is_left_out():
    assert read({"subject": {"reference": "#mother"}})[0] == []


@pytest.mark.parametrize("first", [{"status": "preliminary"}, {"effectiveDateTime": ago(9)}])
def test_one_bottle_does_not_undo_another_with_its_accession_number(first):
    bottle = LAB | {"specimen": {"identifier": {"value": "S"}}}
    found = bottle | {"valueBoolean": True, "issued": ago(2)} | first
    assert read(found, bottle | NO | {"issued": ago(1)}) == (["fever"], 1)


@pytest.mark.parametrize("text", ["CBC W/O Differential", "Glucose, not fasting"])
def test_a_label_that_denies_something_else_leaves_the_finding_in(text):
    assert read({"code": coded(LOINC, "2345-7", "Glucose", text=text)}) == (["Glucose"], 0)


@pytest.mark.parametrize("name", ["HIV 1/2 antibody", "CA 19-9", "pain 8/10", "tone decreased 1+"])
def test_a_grade_is_no_date(name):
    asked, left_out = read({"code": concept(text=name)})
    assert (asked[0].lower(), left_out) == (name.lower(), 0)


@pytest.mark.parametrize("pair", ["3/4", "12-03", "3/7", "8/9", "3 / 4", "3/10", "3–4"])
def test_a_pair_of_numbers_that_may_be_a_date_is_taken_out_of_a_typed_name(pair):
    assert read({"code": concept(text=f"fell {pair} at home")}) == (["fell at home"], 0)
    assert read({"code": concept(text=pair)}) == ([], 1)


@pytest.mark.parametrize(
    "name",
    [
        *("GCS 14/15", "GCS 3/15", "GCS score of 12/15", "MMSE: 12/30", "HPV 16/18", "pain 10/10"),
        *("chest pain (10/10)", "vision 20/20", "visual acuity 6/60", "grip 15/20"),
    ],
)
def test_a_score_that_is_no_date_is_asked(name):
    asked, left_out = read({"code": concept(text=name)})
    assert (len(asked), left_out) == (1, 0)


@pytest.mark.parametrize(
    "name",
    [
        *("rash seen 10/10", "rash seen 14/03", "rash seen 12/15", "born 03/61", "born 61/03"),
        *("pain 10/10/25", "GCS 14/15 on 3/14", "pain 3/14", "GCS 14/3", "pain since 10/10"),
        *("GCS 12/15/61", "ref 14/15/16", "vision 6/12 born 6/60", "ref 1234/15", "born 14/03 61"),
        *("born mar 14/61", "born 3 14/61", "born 61/14 march"),
    ],
)
def test_a_date_is_left_out_beside_a_score_too(name):
    assert read({"code": concept(text=name)}) == ([], 1)


@pytest.mark.parametrize(
    "text",
    [
        *("Fever in mother", "Fever (father)", "Fever runs in the family", "Pyrexia in mother"),
        *("Fever - family history", "Fever, PMH", "Rule out fever", "Risk of pyrexia"),
    ],
)
def test_a_finding_whose_text_says_that_the_patient_may_not_have_it_is_left_out(text):
    assert read({"code": coded(SNOMED, "386661006", "Fever", text=text)}) == ([], 1)


@pytest.mark.parametrize(
    "text", ["Glucose pre meal", "Glucose screen", "Sugar screening", "Glucose, rule out DKA"]
)
def test_a_result_is_asked_whatever_its_text_says_it_was_for(text):
    assert read({"code": coded(LOINC, "2345-7", "Glucose", text=text)}) == (["Glucose"], 0)


@pytest.mark.parametrize("name", ["chest pain 25/10", "blurred vision 24/12", "acuity 11/12"])
def test_a_date_that_the_scale_has_no_score_for_is_left_out(name):
    assert read({"code": concept(text=name)}) == ([], 1)


@pytest.mark.parametrize(
    ("text", "left_out"),
    [
        *(("Blood test for troponin", 0), ("Troponin rule out", 0)),
        *(("Troponin in mother", 1), ("Troponin (father)", 1)),
    ],
)
def test_a_laboratorys_result_is_asked_though_its_name_only_seeks(text, left_out):
    code = coded(LOINC, "10839-9", "Troponin", text=text)
    asked, count = read({"code": code, "category": [concept(text="laboratory")]})
    assert (len(asked), count) == (1 - left_out, left_out)


def sign(codings, flag="H", **concept_fields):
    listed = [dict(zip(("system", "code", "display"), each, strict=True)) for each in codings]
    measured = {"valueQuantity": {"value": 9}, "interpretation": [concept(flag)]}
    return {"code": {"coding": listed, **concept_fields}, **measured}


PULSE, HEAT = (LOINC, "8867-4", "Heart rate"), (LOINC, "8310-5", "Body temperature")
BROAD = [
    (LOINC, "8716-3", "Vital signs"),
    (LOINC, "85353-1", None),
    (LOINC, "1-1", "Bedside observations"),
    (SNOMED, "2", "Bedside observation"),
    (SNOMED, "46680005", "Vital signs (observable entity)"),
    ("urn:flowsheet", "VS", "Ward round"),
    (CATEGORY, "vital-signs", "Vital Signs"),
]


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("broad", BROAD, ids=str)
def test_a_code_that_tests_share_neither_names_nor_replaces_them(broad, order):
    fever, pulse = sign([broad, HEAT][::order]), [broad, PULSE][::order]
    assert read(fever, sign(pulse)) == (["High Body temperature", "High Heart rate"], 0)
    both = ["High Body temperature", "No abnormal Heart rate"]
    assert read(fever, sign(pulse, "N") | LATER) == (both, 0)
    assert read(fever, sign([broad, HEAT], "N") | LATER, sign(pulse, "N"))[0] == [
        "No abnormal Body temperature",
        "No abnormal Heart rate",
    ]


@pytest.mark.parametrize("order", [1, -1])
def test_a_lone_finding_is_named_by_its_narrow_code_or_left_out(order):
    def name(*codings, **fields):
        return read(sign(codings[::order], **fields))

    named, unknown = (["High Heart rate"], 0), BROAD[2]
    assert name(BROAD[0], PULSE) == name(BROAD[0], PULSE, text="Vital signs") == named
    assert name((LOINC, "3", "Cardiac panel"), PULSE) == named
    assert name(BROAD[0], text="Heart rate") == name(unknown, PULSE, text="heart rate") == named
    assert name(unknown, PULSE) == name(BROAD[0]) == ([], 1)


OPENED, BEFORE, AFTER = (f"2025-06-03T{hour}:00:00+02:00" for hour in ("09", "08", "10"))
UPDATED = {"meta": {"lastUpdated": AFTER}}
ENDED = {"effectiveDateTime": None, "effectivePeriod": {"start": BEFORE, "end": AFTER}}
CHANGES = [
    *({"status": each, "issued": AFTER, **NO} for each in ("corrected", "amended", "cancelled")),
    {"status": "corrected", **UPDATED, **NO},
    {"status": "entered-in-error", **UPDATED},
]


def past_case(*rashes):
    early = {"effectiveDateTime": BEFORE, "issued": BEFORE}
    rash = early | {"code": concept(text="rash"), "status": "preliminary"}
    prefetch = {"findings": bundle_of(early, *(rash | each for each in rashes))}
    line = json.dumps({"prefetch": prefetch, "time": OPENED, "answer": "flu"})
    return cases_in([line]).made[0].question


@pytest.mark.parametrize("both", [{}, {"id": "r"}, {"specimen": {"reference": "Specimen/1"}}])
@pytest.mark.parametrize("later", [*CHANGES, {"status": "final", "issued": AFTER, **NO}, ENDED])
def test_nothing_that_came_later_takes_a_finding_out_of_a_case(both, later):
    assert "rash" in past_case(both)
    assert past_case(both, both | later) == past_case(both | later, both) == past_case(both)


@pytest.mark.parametrize(
    "changed",
    [*CHANGES, ENDED, {"status": "entered-in-error"}, {"status": "corrected", "issued": None}],
)
def test_a_case_is_refused_if_a_later_change_has_overwritten_what_its_chart_said(changed):
    with pytest.raises(ConcordanceError, match=r"line 1: .*the version that it replaced"):
        past_case(changed)
    old = {"effectiveDateTime": "2020-01-01", "effectivePeriod": None}
    assert past_case(changed | old) == past_case()


def test_a_case_has_the_last_version_before_its_time():
    withdrawn = {"status": "entered-in-error", "meta": {"lastUpdated": "2025-06-03T08:30:00+02:00"}}
    assert past_case({"id": "r"} | withdrawn, {"id": "r"}) == past_case()
