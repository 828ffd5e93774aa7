"""A drawn case says what its note said, and its patient is the one who leaves the index."""

import json

import pytest

from concordance.errors import ConcordanceError
from concordance.files.documents import Document, ReadOptions
from concordance.files.fhir_details import Details
from concordance.files.markup import plain_text
from concordance.files.spellings import Spellings
from concordance.node.first_cases import CaseCutter, write_cases
from concordance.node.search.documents import stored_documents
from tests.files.test_exports import attached, condition, ndjson, note, patient
from tests.node.remembering import build, draw_into
from tests.node.test_first_cases import CATALOGUE, case_of

TEXT = "Breathless.\nAssessment: overload."


@pytest.mark.parametrize(
    ("assessment", "answer"),
    [
        ("A man with a history of gout, now overloaded.", "Heart failure"),
        ("A man with gout presents with overload.", "Heart failure"),
        ("Overload, rule out gout.", "Heart failure"),
        ("Possible gout.", "Heart failure"),
        ("Gout?", "Heart failure"),
        ("Probable gout.", "Gout"),
        ("Treating as gout.", "Gout"),
        ("Gout, now with overload.", "Heart failure"),
        ("Gout, unlikely.", "Heart failure"),
        ("Gout - stable.", "Heart failure"),
        ("Gout has been\nruled out.", "Heart failure"),
        ("Gout and heart\nfailure.", "Heart failure"),
        ("Gout of the\nfather.", "Heart failure"),
        ("\n1. Acute gout, left foot.\n2. CHF", "Gout"),
    ],
)
def test_only_an_assessments_subject_takes_the_first_diagnosis_place(assessment, answer):
    assert case_of(f"Unwell.\nAssessment: {assessment}", "I50", "M10")[1] == answer


@pytest.mark.parametrize(
    ("text", "question"),
    [
        ("He has had no\nchest pain.", "He has had no chest pain."),
        ("Tired. No CHF, and no\r\nCOPD.", "Tired."),
        ("Tired. Known Heart\nFailure today.", "Tired."),
        (
            "TIRED. HE SAYS THAT HE NEVER HAD CHF OR CHEST\nPAIN. SLEEPS WELL.",
            "TIRED. SLEEPS WELL.",
        ),
        ("Tired. Known heart fail-\nure.", "Tired."),
        ("Has had no\r\r\nfever\n\nor cough.", "Has had no fever or cough."),
        ("Tired. He denies CHF, and also any sign of recent\nParkinson tremor.", "Tired."),
        ("No fever\nChest pain", "No fever. Chest pain"),
        ("Tired.\nFamily history:\nCHF\nGout\n\nPale.", "Tired. Pale."),
        ("Denies:\n- fever\n- cough\n\nPale.", "Denies: - fever. Pale."),
    ],
)
def test_a_notes_lines_neither_hide_a_name_nor_change_a_denial(text, question):
    assert case_of(f"{text}\n\nPlan: rest")[0] == question


@pytest.mark.parametrize(
    "heading",
    ["Past diagnoses", "Ruled out diagnoses", "Admitting diagnosis", "DDx", "CXR impression"],
)
def test_what_another_heading_names_is_not_the_answer(heading):
    assert case_of(f"Tired.\n{heading}: gout.\nAssessment: overload.", "I50", "M10")[1] != "Gout"
    assert case_of(f"Tired.\n{heading}: asthma.\nAssessment: gout.", "I50", "M10")[1] == "Gout"


def test_a_word_of_a_name_does_not_make_it_background():
    text = "Tired. Assessment: chronic pancreatitis."
    assert case_of(text, "I50", "chronic pancreatitis")[1] == "chronic pancreatitis"


def test_a_case_is_not_cut_between_a_finding_and_its_denial():
    visit = Document("1", "Tired. Chest pain was ruled out. Plan: rest", "p", ("I50",))
    assert CaseCutter(CATALOGUE, 4).case_of(visit).question == "Tired."


@pytest.mark.parametrize(
    "diagnoses",
    [Spellings.of({"SNOMED|42343007|CCF": 0, "ICD10CM|I50.9": 0, "M10": 1}), ("I50.9 M10",)],
)
def test_any_spelling_of_the_main_diagnosis_finds_the_answer(diagnoses):
    visit = Document("1", TEXT, "p", diagnoses)
    assert CaseCutter(CATALOGUE).case_of(visit).answer == "Heart failure"
    assert CaseCutter(None).case_of(visit).answer.endswith("I50.9")


def drawn_and_kept(folder, rows, count):
    (source := folder / "notes.ndjson").write_text(ndjson(*rows))
    draw_into(folder, [source], out := folder / "out.jsonl", count, print)
    snapshot = build(folder, [source], allow_shrink=True)
    return len(out.read_text().splitlines()), len(list(stored_documents(snapshot)))


@pytest.mark.parametrize(("count", "expected"), [(2, (2, 6)), (9, (5, 0))])
def test_a_patient_in_two_spellings_is_drawn_and_excluded_as_one(tmp_path, count, expected):
    ids = [form.format(n) for n in range(1, 6) for form in ("{}", "{:05}")]
    rows = [{"id": id, "patient": id, "text": TEXT, "diagnoses": ["I50"]} for id in ids]
    assert drawn_and_kept(tmp_path, rows, count) == expected


@pytest.mark.parametrize("number", ["1", "0001"])
def test_whoever_has_a_drawn_id_as_a_record_number_stays_in(tmp_path, number):
    rows = [patient("2", f"mrn|{number}"), note("b", "2"), condition("c", "1")]
    assert drawn_and_kept(tmp_path, [*rows, note("a", "1", content=[attached(TEXT)])], 1) == (1, 1)


def test_cases_are_not_written_among_the_notes(tmp_path):
    (tmp_path / "notes.jsonl").write_text(json.dumps({"id": "1", "text": TEXT}))
    with pytest.raises(ConcordanceError, match="would be read as notes"):
        write_cases(tmp_path / "d", [tmp_path], tmp_path / "c.jsonl", ReadOptions(), None, 1, print)


@pytest.mark.parametrize("assessment", ["overload", "No infection, but overload"])
def test_a_query_does_not_hide_the_assessments_heading(assessment):
    text = plain_text(f"O: Crackles, effusion?\nA: {assessment}\nP: Furosemide")
    assert case_of(text, "I50")[0] == "O: Crackles, effusion?"


@pytest.mark.parametrize(
    ("name", "sentence", "kept"),
    [
        ("No Contact", "No fever.", "No fever."),
        ("Not on file", "Not short of breath.", "Not short of breath."),
        ("Min No", "No fever.", ""),
        ("Min No", "MIN NO FEVER.", ""),
        ("Ada Low", "Low blood pressure.", ""),
        ("Ada Rash", "Rash is not itchy.", "is not itchy."),
        ("Ada Stone", "No kidney Stone.", ""),
        ("Ada Short", "Is short of breath.", ""),
        ("May Okafor", "She may have asthma.", ""),
        ("Ada Okafor", "Seen with ada today.", ""),
        ("Ada van Dijk", "Ada van Dijk has no fever.", "has no fever."),
        ("Ada Okafor", "No fever, Ada says.", "No fever, says."),
    ],
)
def test_taking_out_a_name_changes_no_finding(name, sentence, kept):
    cutter = CaseCutter(CATALOGUE)
    cutter.described_as("7", Details((name,)))
    text = f"Tired. {sentence}\nAssessment: overload."
    visit = Document(id="a", text=text, patient="7", diagnoses=("I50",))
    assert cutter.case_of(visit).question == f"Tired. {kept}".strip()
