"""Under a title such as "Discharge Summary", the site says what came before the diagnosis."""

import json

import pytest

from concordance.errors import ConcordanceError
from concordance.files.documents import Document
from concordance.node.first_cases import CaseCutter, _Unusable
from concordance.node.search.documents import stored_documents
from concordance.node.snapshots import listed
from tests.clusters import concordance
from tests.node.test_first_cases import CATALOGUE, PLAN
from tests.reading.notes import marks_in, weights

FINDINGS = "Breathless for 3 days. Ankles swollen."
TITLES = ["Discharge Summary", "General Medicine\nDISCHARGE SUMMARY", "# Discharge summary:\r"]


def case_of(text, sections, catalogue=CATALOGUE):
    cutter = CaseCutter(catalogue, None, sections)
    [visit] = cutter.checking_titles([Document("n7", text, "K-4417", ("I50.9",))])
    return cutter.case_of(visit).question


@pytest.mark.parametrize("title", [*TITLES, "Ward 7, Main Site.\nClinical Summary", "Summary:"])
def test_a_title_stops_the_draw_until_the_site_lists_its_sections(title):
    with pytest.raises(ConcordanceError, match=r"'n7'.*sections_before_diagnosis"):
        case_of(f"{title}\n{FINDINGS}\nAssessment: overload.", None)


@pytest.mark.parametrize(
    "heading", ["Summary:", "Clinical summary:", "Imp: HF.\nDischarge Summary"]
)
def test_a_summary_after_the_findings_needs_no_setting(heading):
    assert case_of(f"{FINDINGS}\n{heading}\nOverloaded. {PLAN}", None) == FINDINGS


@pytest.mark.parametrize("catalogue", [CATALOGUE, None])
@pytest.mark.parametrize("title", TITLES)
def test_the_findings_under_a_listed_title_are_the_case(title, catalogue):
    note = f"{title}\n{FINDINGS}\nAssessment: overload. {PLAN}"
    assert case_of(note, ["Discharge Summary"], catalogue) == FINDINGS


@pytest.mark.parametrize("title", TITLES)
@pytest.mark.parametrize("sections", [[], ["Presenting complaint"]])
def test_neither_a_letterhead_nor_the_plan_is_a_case(title, sections):
    with pytest.raises(_Unusable):
        case_of(f"{title}\nOverloaded. {PLAN}\nPlan: home.", sections)


@pytest.mark.parametrize("catalogue", [CATALOGUE, None])
@pytest.mark.parametrize("after", ["Given on the ward: ", "TREATMENT\n", "Hospital course\n"])
def test_listed_sections_are_taken_from_wherever_they_stand(after, catalogue):
    note = (
        f"Main Site.\nDischarge Summary\nPRESENTING COMPLAINT: Breathless.\n{after}{PLAN}\n"
        f"Diagnosis: overload.\nExamination:\nAnkles swollen.\nBP: 150/80.\n{after}{PLAN}"
    )
    expected = "PRESENTING COMPLAINT: Breathless. Examination: Ankles swollen. BP: 150/80."
    assert case_of(note, ["Presenting complaint", "examination:"], catalogue) == expected


def test_a_listed_assessment_is_no_cut():
    note = "Breathless. Triage assessment: pale.\nAssessment: overload."
    assert case_of(note, ["Triage assessment"]) == "Breathless. Triage assessment: pale."


def test_a_bullet_in_a_case_denies_nothing():
    question = case_of("-cough +smoker\nAssessment: overload.", None)
    assert marks_in(question, "cough") == ["present"]
    assert weights(question, "cough") == [1]


@pytest.mark.long
def test_a_test_cluster_takes_the_settings_too(tmp_path):
    (tmp_path / "hospital-00.jsonl").write_text(json.dumps({"id": "1", "text": "-gout +crystals"}))
    up = "cluster", "up", tmp_path / "cluster", "--workload", tmp_path, "--hubs", 1
    assert "`cluster up` the option" in concordance(*up, check=False).stderr
    try:
        concordance(*up, "--dashes", "deny")
        [note] = stored_documents(listed(tmp_path / "cluster" / "data" / "hospital-00")[-1])
    finally:
        concordance("cluster", "down", tmp_path / "cluster")
    assert weights(note.text, "gout") == [0]


@pytest.mark.long
def test_the_commands_take_the_settings_that_their_refusals_name(tmp_path, make_cluster):
    cluster, name, notes = make_cluster(start=False), "hospital-00", tmp_path / "notes.jsonl"
    text = "Discharge Summary\n-fever +cough\n\nDenies\nRash\n\nAssessment: flu."
    rows = ({"id": n, "patient": f"p{n}", "text": text, "diagnoses": ["flu"]} for n in range(10))
    notes.write_text("\n".join(map(json.dumps, rows)))
    index = "node", "index", cluster.config_path(name), notes, "--offline"
    draw = (
        "node",
        "cases",
        cluster.config_path(name),
        notes,
        "--offline",
        "--out",
        tmp_path / "cases.jsonl",
    )
    settings = [(index, "dashes", "deny"), (index, "bare_denies", "heading")]
    for command, key, value in [*settings, (draw, "sections_before_diagnosis", [text[:17]])]:
        assert f"`{key} = " in concordance(*command, check=False).stderr
        cluster.configure(name, **{key: value})
    concordance(*draw)
    concordance(*index)
    case = json.loads((tmp_path / "cases.jsonl").read_text().splitlines()[0])
    note = next(stored_documents(listed(cluster.config(name).data_dir)[-1]))
    for each in (case["question"], note.text):
        assert weights(each, "fever", "cough", "rash") == [0, 1, 0]
