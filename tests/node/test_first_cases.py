import base64
import json
import random
from collections import Counter

import pytest

from concordance.errors import ConcordanceError
from concordance.files.documents import Document, ReadOptions
from concordance.files.exclusions import Exclusions
from concordance.files.omissions import Omissions
from concordance.files.questions import read_questions
from concordance.node import first_cases, snapshots
from concordance.node.exclusions_file import ExclusionsFile
from concordance.node.first_cases import CaseCutter, draw_visits, write_cases
from concordance.node.search.documents import stored_documents
from concordance.wire.catalogue import Catalogue, Condition
from tests.clusters import concordance
from tests.node.remembering import build, draw_into, kept_in, remembered

CATALOGUE = Catalogue([Condition("Gout", "M10"), Condition("Heart failure", "I50", ("CHF",))])


def case_of(text, *diagnoses, catalogue=CATALOGUE):
    cutter = CaseCutter(catalogue)
    case = cutter.case_of(Document("1", text, "K-4417", diagnoses or ("I50.9",)))
    return case.question, case.answer, list(cutter.remarks)


def write_notes(folder, *others):
    text = "Breathless for {} days.\nAssessment: heart failure."
    rows = [
        {"id": f"n{n}", "patient": f"p{n % 20}", "text": text.format(n), "diagnoses": ["I50"]}
        for n in range(60)
    ]
    (path := folder / "notes.jsonl").write_text("\n".join(map(json.dumps, [*rows, *others])))
    return path


@pytest.mark.parametrize(
    "rest",
    [
        "\nAssessment: fluid overload.\nPlan: furosemide.",
        " A/P: furosemide.",
        "\r\n\r\nIMPRESSION AND PLAN\r\nFurosemide.",
        "\n## Hospital course\nGiven furosemide.",
        "\nA: overloaded\nP: furosemide",
        " Final diagnosis: overload.",
        " This is consistent with overload. Furosemide.",
        " Likely CHF. Furosemide.",
    ],
)
def test_nothing_from_the_assessment_on_is_kept(rest):
    assert case_of(f"Breathless. Falls assessment done.{rest}")[:2] == (
        "Breathless. Falls assessment done.",
        "Heart failure",
    )


PLAN = "Started on furosemide, with daily review by the ward team. The clinic will follow him up."


@pytest.mark.parametrize(
    "verdict",
    [
        "Clinical summary:\nHeart failure.",
        "DISCHARGE SUMMARY\nOverloaded.",
        "Nursing assessment: heart failure.",
        "Triage assessment: likely fluid overload.",
        "Pain assessment: 1. Cardiac.",
    ],
)
@pytest.mark.parametrize("later", ["", "\nPlan: home."])
def test_b1_the_plan_is_never_the_case(verdict, later):
    question = case_of(f"Breathless, BP 150/80.\n{verdict} {PLAN}{later}")[0]
    assert question.startswith("Breathless, BP 150/80.")
    assert len(question.split()) <= 4


@pytest.mark.parametrize("later", ["", "\nPlan: home."])
def test_b1_a_summary_that_was_written_after_the_diagnosis_gives_no_case(later):
    with pytest.raises(first_cases._Unusable):
        case_of(f"Discharge Summary\nAdmitted with heart failure. {PLAN}{later}")


def test_a_pain_score_is_a_finding():
    findings = "Breathless for 3 days. Pain assessment: 3/10. Ankles swollen."
    assert case_of(f"{findings}\nAssessment: overload.")[0] == findings


@pytest.mark.parametrize(
    ("sentence", "remark"),
    [
        ("PMH: CHF, asthma.", "named their diagnosis"),
        ("Mrs. Okafor is tired.", "identified a patient"),
        ("Seen with Mr. J. Smith today.", "identified a patient"),
        ("DOB:\n3/4/1961\n", "identified a patient"),
        ("Re K-4417.", "identified a patient"),
    ],
)
def test_a_sentence_that_gives_too_much_away_goes_and_is_counted(sentence, remark):
    question, _, remarks = case_of(f"Breathless. {sentence} Ankles swollen.\nImp: overload")
    assert (question, remarks) == (
        "Breathless. Ankles swollen.",
        [f"lost a sentence which {remark}"],
    )


@pytest.mark.parametrize(
    ("assessment", "answer"),
    [
        ("CHF. Gout, stable.", "Heart failure"),
        ("Unclear. CHF, stable.", "Gout"),
        ("No CHF.", "Gout"),
        ("CHF and gout.", "Gout"),
    ],
)
def test_the_first_diagnosis_is_the_main_one_unless_the_note_says_otherwise(assessment, answer):
    assert case_of(f"Unwell.\nAssessment: {assessment}", "?J18", "M10", "I50")[1] == answer


def test_without_a_catalogue_the_records_own_words_name_the_diagnosis():
    text, coded = "Sore toe. Known gout.\nPlan: rest", "ICD10|M10.0|Gout, unspecified"
    assert case_of(text, coded, catalogue=None)[:2] == ("Sore toe.", coded)
    assert "only --catalogue" in case_of(text, "M10.0", catalogue=None)[2][0]


def test_only_a_catalogue_says_that_a_symptoms_code_is_no_answer():
    assert case_of("Tight chest. Plan: rest", "R07.4", catalogue=None)[1] == "R07.4"


def test_visits_have_even_chances_and_no_patient_has_two():
    random.seed(0)
    notes = [Document(f"{n}", "", f"{max(n, 99)}", ("I50",)) for n in range(1000)]
    draws = [draw_visits(notes, 3, Omissions()) for _ in range(300)]
    assert all(len({each.patient for each in drawn}) == 3 for drawn in draws)
    tenths = Counter(int(each.id) // 100 for drawn in draws for each in drawn)
    assert all(55 < tenths[tenth] < 125 for tenth in range(10))


def test_what_is_left_out_is_counted_and_not_excluded(tmp_path):
    others = [
        {"id": "a", "patient": "a", "text": "Diagnosis: gout. Sore toe.", "diagnoses": ["M10"]},
        {"id": "b", "patient": "b", "text": "Cough. Plan: rest", "diagnoses": ["J18", "M10"]},
        {"id": "c", "patient": "c", "text": "Mrs\nOkafor aches. Plan: rest", "diagnoses": ["M10"]},
    ]
    notes, out, said = write_notes(tmp_path, *others), tmp_path / "cases.jsonl", []
    write_cases(
        tmp_path, [notes], out, ReadOptions(), CATALOGUE, 99, said.append, kept=kept_in(tmp_path)
    )
    assert sum(line.startswith("Left out drawn visits") for line in said) == 2
    assert f"Wrote 21 cases to {out}, from 23 visits drawn at random." in said
    assert remembered(tmp_path).patients == {"b", *(f"p{n}" for n in range(20))}


def test_a_diagnosis_that_the_catalogue_lacks_still_gives_a_case():
    question, answer, remarks = case_of("Cough. Known pneumonia. Imp: pneumonia.", "J18.9")
    assert (question, answer) == ("Cough.", "J18.9")
    assert any("the catalogue lacks" in each for each in remarks)


@pytest.mark.parametrize("family", ["Núñez-Okafor", ["Núñez", "Okafor"]])
def test_what_a_fhir_export_says_of_who_a_patient_is_stays_out_of_their_case(tmp_path, family):
    text = (
        "Ada NUNEZ is breathless. Brought in by Bola, from flat 7b, Weirside. On 0113 496 0000. "
        "Band Z99Q1. Since 1961-04-03. Okafor's ankles are swollen.\nPlan: rest"
    )
    subject = {"subject": {"reference": "Patient/7"}}
    attachment = {"contentType": "text/plain", "data": base64.b64encode(text.encode()).decode()}
    resources = {
        "Patient": {
            "id": "7",
            "name": [{"use": "official", "family": family, "given": ["Ada"]}],
            "birthDate": "1961-04-03",
            "identifier": [{"system": "urn:band", "value": "Z99Q1"}],
            "contact": [{"name": {"text": "Bola"}, "telecom": [{"value": "(0113) 496-0000"}]}],
            "address": [{"line": ["Flat 7B Weirside"]}],
        },
        "Condition": {
            "id": "c",
            **subject,
            "encounter": {"reference": "Encounter/e"},
            "code": {"text": "Heart failure"},
        },
        "DocumentReference": {
            "id": "d",
            **subject,
            "context": {"encounter": [{"reference": "Encounter/e"}]},
            "content": [{"attachment": attachment}],
        },
    }
    (export := tmp_path / "export").mkdir()
    for kind, fields in resources.items():
        (export / f"{kind}.ndjson").write_text(json.dumps({"resourceType": kind, **fields}))
    write_cases(tmp_path, [export], out := tmp_path / "c.jsonl", ReadOptions(), None, 1, print)
    assert json.loads(out.read_text())["question"] == "is breathless. 's ankles are swollen."


def test_no_file_appears_unless_its_patients_are_remembered(tmp_path, monkeypatch):
    def draw():
        draw_into(tmp_path, [write_notes(tmp_path)], out, 5)

    def fail(*_):
        raise OSError("the disk is full")

    out = tmp_path / "cases.jsonl"
    with snapshots.locked(tmp_path), pytest.raises(ConcordanceError, match="already indexing"):
        draw()
    monkeypatch.setattr(ExclusionsFile, "write", fail)
    with pytest.raises(OSError, match="full"):
        draw()
    left = {"notes.jsonl", "snapshots", "excluded.json", "exclusion-marks"}
    assert {each.name for each in tmp_path.iterdir()} == left


def test_the_command_draws_new_patients_each_time_and_the_next_index_lacks_them(
    tmp_path, make_cluster
):
    cluster, notes = make_cluster(start=False), write_notes(tmp_path)
    config, data_dir = cluster.config_path("hospital-00"), cluster.config("hospital-00").data_dir
    first, second = tmp_path / "first.jsonl", tmp_path / "second.jsonl"
    said = concordance("node", "cases", config, notes, "--offline", "--out", first).stdout
    assert "still holds them" in said
    assert "will leave the hospital" in said
    concordance(
        "node", "cases", config, notes, "--offline", "--out", second, "--count", 6, "--words", 3
    )
    again = concordance("node", "cases", config, notes, "--offline", "--out", first, check=False)
    assert "exists" in again.stderr
    cases = [e for path in (first, second) for e in read_questions(path, (), CATALOGUE).questions]
    drawn = {f"p{int(each.question.split()[2]) % 20}" for each in cases}
    assert [len(each.question.split()) for each in cases] == [4] * 4 + [3] * 6
    assert len(drawn) == 4 + 6
    concordance("node", "index", config, notes, "--offline")
    kept = {each.patient for each in stored_documents(snapshots.listed(data_dir)[-1])}
    assert kept == {f"p{n}" for n in range(20)} - drawn


def test_by_default_a_case_is_no_longer_than_a_typed_question(tmp_path, make_cluster):
    config, notes = make_cluster(start=False).config_path("hospital-00"), tmp_path / "notes.jsonl"
    note = {
        "id": "1",
        "patient": "p1",
        "diagnoses": ["gout"],
        "text": "Sore. " * 40 + "Plan: x",
    }
    notes.write_text(json.dumps(note))
    concordance("node", "cases", config, notes, "--offline", "--out", tmp_path / "cases.jsonl")
    assert len(json.loads((tmp_path / "cases.jsonl").read_text())["question"].split()) == 32


def test_notes_that_a_draw_took_are_no_sign_of_a_failed_export(tmp_path):
    notes, said = write_notes(tmp_path), []
    build(tmp_path, [notes])
    draw_into(tmp_path, [notes], tmp_path / "c.jsonl", 15, said.append, 32)
    assert "Their patients have 75% of the notes, which the index loses." in said

    (part := tmp_path / "part.jsonl").write_text("\n".join(notes.read_text().splitlines()[:20]))
    with pytest.raises(snapshots.Collapse, match=r"only 5 documents, where .* has 15"):
        build(tmp_path, [part])
    with pytest.raises(snapshots.Collapse):
        kept = sorted({f"p{n}" for n in range(20)} - remembered(tmp_path).patients)
        build(tmp_path, [notes], Exclusions(patients=frozenset(kept[1:])))
    assert len(list(stored_documents(build(tmp_path, [notes])))) == 15


@pytest.mark.parametrize(
    "layout",
    [
        *("\n\t{}\n", "\n{}\t\n", f"\n{' ' * 25}{{}}{' ' * 25}\n", "\n[{}]\n", "\n--- {} ---\n"),
        *("\n{}\xa0:\n", "\r{}\r", "\n\f{}\n", "\nIV. {}\n", "\n3) {}\n", "\n__{}__\n", " {}："),
        *("\n**{}** ", "\n{}\t", "\n{}—", "\n{}. ", "\n| {} | ", " [{}] ", " == {} == "),
    ],
)
@pytest.mark.parametrize("title", ["ASSESSMENT", "Final\xa0diagnosis", "I M P R E S S I O N"])
def test_an_assessment_is_cut_off_however_its_heading_is_set(layout, title):
    note = f"Sore toe.{layout.format(title)}Urate crystals.\nPlan: review."
    assert case_of(note, "M10") == ("Sore toe.", "Gout", [])


def test_a_cut_at_the_plan_is_not_taken_for_a_cut_at_the_assessment():
    note = "Sore toe.\nFormulation\nIt is consistent with urate crystals.\nPlan: review."
    question, _, remarks = case_of(note, "M10")
    assert "crystals" not in question
    assert any("read them with care" in each for each in remarks)


def test_a_sentence_that_names_the_diagnosis_in_british_spelling_goes():
    note, catalogue = (
        "Referred with anaemia. Pale.\nImp: low iron",
        Catalogue([Condition("Anemia")]),
    )
    assert case_of(note, "Anemia", catalogue=catalogue)[0] == "Pale."


@pytest.mark.parametrize(
    "title",
    [
        *(
            "DIAGNOSTIC IMPRESSION",
            "Provisional diagnosis",
            "ASSESSMENT AND TREATMENT PLAN",
            "A+P:",
        ),
        *("Assessment and Plan of Care:", "Assessment (day 1):", "**Initial Assessment**"),
        *("Diagnosis on admission:", "Assessment (day 1)"),
    ],
)
def test_a_heading_may_have_other_words_but_a_complaint_is_none(title):
    note = f"Referred for assessment of toe pain\n{title}\nUrate crystals.\nFinal diagnosis: gout."
    assert case_of(note, "M10")[0] == "Referred for assessment of toe pain"
