"""An export's conditions reach the index whole, however each is spelt and its visit is named."""

import base64
from pathlib import Path

import pytest

from concordance.files.documents import Document
from concordance.files.spellings import conditions_of
from concordance.node.search.documents import labels, stored_documents
from concordance.wire.catalogue import Condition
from tests.files.test_exports import ICD, coded, condition, encounter, ndjson, note, read
from tests.search.corpora import scorer_of, snapshot_of
from tests.search.test_fitting import cases_of

SNOMED = "http://snomed.info/sct"
FAILURE, PRESSURE = Condition("heart failure", "I50"), Condition("hypertension", "I10")


def documents(folder, *resources):
    (folder / "all.ndjson").write_text(ndjson(*resources))
    return read(folder / "all.ndjson")[0]


def spelt(id, who, *codings):
    keys = "system", "code", "display"
    coding = [dict(zip(keys, each, strict=False)) for each in codings]
    return condition(f"{id}{who}", who, code={"coding": coding})


def main_conditions(folder, notes):
    cases = cases_of(scorer_of(folder, notes), [FAILURE, PRESSURE])
    return {owner for name in cases.names for owner in cases.owners[name]}


@pytest.mark.parametrize("order", [1, -1])
def test_every_spelling_of_the_first_condition_is_the_main_diagnosis(tmp_path, order):
    resources = [
        each
        for who in "abcdef"
        for each in (
            note(who, who),
            spelt("x", who, *[(ICD, "I50.9"), (SNOMED, "84114007")][::order]),
            spelt("y", who, (ICD, "I10")),
        )
    ]
    notes = documents(tmp_path, *resources)
    assert main_conditions(tmp_path, notes) == {0}
    assert main_conditions(tmp_path, stored_documents(snapshot_of(tmp_path, notes))) == {0}


def test_of_several_codes_in_one_cell_only_the_first_is_main(tmp_path):
    notes = [Document(who, "Unwell", who, ("I50.9 I10",)) for who in "abcdef"]
    assert main_conditions(tmp_path, notes) == {0}


def test_one_conditions_code_hides_only_its_own_name(tmp_path):
    failure, high = (ICD, "I50.9", "Heart failure"), (SNOMED, "70995007", "Pulmonary hypertension")
    notes = documents(
        tmp_path,
        *(note(who, who) for who in "abc"),
        *(spelt("x", who, failure) for who in "abc"),
        condition("y", "a", code={"text": "Hypertension"}),
        spelt("y", "b", (SNOMED, "59621000", "Essential hypertension")),
        spelt("y", "c", high, (ICD, "I27.20")),
    )
    notes.append(Document("d", "Gout", "d", ("I50.9 - Heart failure", "hypertension")))
    found, places, _ = labels(
        snapshot_of(tmp_path, notes), [FAILURE, PRESSURE, Condition("gout", "M10")], 1
    )
    assert [found[places == each].tolist() for each in range(3)] == [[0, 1, 2, 3], [0, 1, 3], []]


def test_a_visit_number_that_two_encounters_share_stands_for_both(tmp_path):
    visits = ["in", "out", "V1"]
    found = documents(
        tmp_path,
        *(note(each, visit=each) for each in visits),
        *(coded(each, code, visit=each) for each, code in zip(visits, "ABC", strict=True)),
        *(encounter(each, identifier=[{"value": "V1"}]) for each in visits[:2]),
    )
    assert ["".join(each.diagnoses) for each in found] == ["AC", "BC", "ABC"]


@pytest.mark.parametrize(
    ("data", "texts"),
    [
        (base64.b64encode(b"Cough. ") + b"\r\n" + base64.b64encode(b"No flu."), ["Cough. No flu."]),
        (base64.urlsafe_b64encode(b"Flu??? Or >>> gout"), ["Flu??? Or >>> gout"]),
        (b"Rmx1.Rmx1", []),
    ],
)
def test_base64_is_read_whole_or_not_at_all(tmp_path, data, texts):
    content = [{"attachment": {"contentType": "text/plain", "data": data.decode()}}]
    assert [each.text for each in documents(tmp_path, note("a", content=content))] == texts


def test_a_source_value_is_not_put_in_the_vocabulary_of_another_code(tmp_path):
    tables = {
        "a": "note_id,person_id,visit_occurrence_id,note_text\n1,1,1,Unwell",
        "b": "person_id,visit_occurrence_id,condition_source_value,condition_source_concept_id\n"
        "1,1,I500,7",
        "c": "concept_id,concept_name,vocabulary_id,concept_code\n7,CCF,SNOMED,42343007",
    }
    for name, table in tables.items():
        (tmp_path / f"{name}.csv").write_text(table)
    assert read(tmp_path)[0][0].diagnoses == ("I500", "SNOMED|42343007|CCF")


def test_the_saved_sample_keeps_its_conditions():
    [saved] = stored_documents(Path(__file__).parents[1] / "samples" / "snapshot-3-spellings")
    failure = "SNOMED|84114007|Heart failure", "ICD10CM|I50.9"
    assert conditions_of(saved.diagnoses) == [failure, ("gout",)]
