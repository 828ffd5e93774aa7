"""FHIR bulk exports and OMOP tables."""

import base64
import csv
import gzip
import io
import json

import pyarrow.csv
import pyarrow.parquet
import pytest

from concordance.files.documents import Document, read_documents
from concordance.files.omissions import Omissions
from concordance.files.streams import UnreadableFile

HEART_FAILURE = ("I50.9", "Heart failure")


def attached(text, content_type="text/plain", charset="utf-8"):
    data = base64.b64encode(text.encode(charset)).decode()
    return {"attachment": {"contentType": content_type, "data": data}}


def note(id, patient="p1", visit="v1", **fields):
    return {
        "resourceType": "DocumentReference",
        "id": id,
        "status": "current",
        "subject": {"reference": f"Patient/{patient}"},
        "content": [attached("Fièvre")],
        "context": {"encounter": [{"reference": f"Encounter/{visit}"}]},
    } | fields


def condition(id, patient="p1", visit="v1", status="confirmed", **fields):
    return {
        "resourceType": "Condition",
        "id": id,
        "verificationStatus": {"coding": [{"code": status}]},
        "code": {"coding": [{"code": "I50.9", "display": "Heart failure (disorder)"}]},
        "subject": {"reference": f"Patient/{patient}"},
        "encounter": visit and {"reference": f"Encounter/{visit}"},
    } | fields


def deletion(url):
    return {"resourceType": "Bundle", "entry": [{"request": {"method": "DELETE", "url": url}}]}


def ndjson(*resources):
    return "".join(json.dumps(each) + "\n" for each in resources)


def read(*sources):
    omissions = Omissions()
    return list(read_documents(sources, omissions=omissions)), omissions.counts


@pytest.fixture
def read_fhir(tmp_path):
    def save_and_read(*resources):
        (tmp_path / "all.ndjson").write_text(ndjson(*resources))
        return read(tmp_path / "all.ndjson")

    return save_and_read


def test_a_fhir_folder_gives_each_note_its_own_visits_diagnoses(tmp_path):
    files = {
        "DocumentReference": ndjson(note("a"), note("b", visit="v2"), note("c", patient="p2")),
        "z.Condition.ndjson.gz": gzip.compress(
            ndjson(condition("x"), condition("y"), condition("z", visit="v9")).encode()
        ),
        "Patient.000.ndjson": ndjson({"resourceType": "Patient", "id": "p1", "text": {}}),
        "error.ndjson": ndjson({"resourceType": "OperationOutcome"}),
        "log.ndjson": ndjson({"eventId": "kickoff"}),
        "manifest.json": "{\n}",
        "README.txt": "Not a note",
        "scan.pdf": b"\xff\xfe",
    }
    for name, content in files.items():
        (tmp_path / name).write_bytes(content.encode() if isinstance(content, str) else content)
    assert read(tmp_path) == (
        [
            Document("a", "Fièvre", "p1", HEART_FAILURE),
            Document("b", "Fièvre", "p1"),
            Document("c", "Fièvre", "p2"),
        ],
        {
            "files that hold neither notes nor conditions": 4,
            "files of other FHIR resources": 1,
            "the FHIR server's reports of errors in the export": 1,
            "conditions with no note of their visit": 1,
        },
    )


@pytest.mark.parametrize(
    "conditions",
    [
        [condition("x", status="refuted")],
        [condition("x", status="differential")],
        [condition("x", verificationStatus="entered-in-error")],
        [condition("x"), condition("x", status="entered-in-error")],
        [condition("x"), deletion("Condition/x")],
    ],
)
def test_a_withdrawn_or_refuted_condition_labels_nothing(read_fhir, conditions):
    found, left_out = read_fhir(note("a"), *conditions)
    assert found == [Document("a", "Fièvre", "p1")]
    assert left_out.total() >= 1


@pytest.mark.parametrize(
    ("resources", "kept"),
    [
        ([note("a", status="entered-in-error")], ""),
        ([note("a", docStatus="entered-in-error")], ""),
        ([note("a"), note("a", status="entered-in-error")], ""),
        ([note("a"), note("b"), deletion("DocumentReference/a")], "b"),
        ([note("a"), note("b", "p2"), deletion("Patient/p1")], "b"),
        ([note("a"), note("b"), note("a")], "ba"),
        ([note("a", status="superseded"), note("b")], "b"),
        ([note("a", status="superseded"), note("b", visit="v2")], "ab"),
        ([note("a", status="superseded"), note("b", type={"text": "Discharge"})], "ab"),
    ],
)
def test_only_the_notes_that_still_stand_are_read(read_fhir, resources, kept):
    found, left_out = read_fhir(*resources)
    assert [each.id for each in found] == list(kept)
    notes = sum(each["resourceType"] == "DocumentReference" for each in resources)
    assert len(found) + left_out.total() == notes


@pytest.mark.parametrize(("code", "kept"), [("replaces", "b"), ("appends", "ab")])
def test_a_note_gives_way_to_one_that_replaces_it(read_fhir, code, kept):
    relation = {"code": code, "target": {"reference": "DocumentReference/a"}}
    found, _ = read_fhir(note("a"), note("b", visit="v2", relatesTo=[relation]))
    assert [each.id for each in found] == list(kept)


@pytest.mark.parametrize(
    ("subject", "patient"),
    [
        ({"reference": "https://example.org/fhir/Patient/p1/_history/3"}, "p1"),
        ({"reference": "urn:uuid:p1"}, "p1"),
        ({"reference": "Patient?identifier=https://example.org/mrn|p1"}, "p1"),
        ({"identifier": {"value": "p1"}}, "p1"),
        ({"reference": "Group/p1"}, ""),
        ({"reference": "#contained"}, ""),
    ],
)
def test_one_patient_is_one_however_a_reference_spells_them(read_fhir, subject, patient):
    assert read_fhir(note("a", subject=subject))[0][0].patient == patient


@pytest.mark.parametrize(
    "fields",
    [
        {"context": {"encounter": {"reference": "Encounter/v1"}}},  # STU3
        {"context": [{"reference": "CarePlan/c"}, {"reference": "Encounter/v1"}]},  # R5
        {"context": {}, "date": "2030-01-02T10:00:00Z"},
    ],
)
def test_a_notes_visit_is_found_in_each_version_of_fhir_or_by_its_day(read_fhir, fields):
    found, _ = read_fhir(note("a", **fields), condition("x", recordedDate="2030-01-02"))
    assert found[0].diagnoses == HEART_FAILURE


def test_the_plainest_attachment_is_read_and_unreadable_ones_are_reported(read_fhir):
    page = "<style>p {}</style><p>No <b>fe</b>ver\n&amp; rash</p><p>Gout</p>"
    found, left_out = read_fhir(
        note("a", content=[attached("%PDF", "application/pdf"), attached(page, "text/html")]),
        note("b", content=[attached("Fièvre", "text/plain; charset=ISO-8859-1", "latin-1")]),
        note("c", content=[attached("%PDF", "application/pdf")]),
        note("d", content=[{"attachment": {"url": "Binary/7"}}]),
        note("e", content=[attached("Fièvre", charset="latin-1")]),
    )
    assert [each.text for each in found] == ["\nNo fever & rash\n\nGout\n", "Fièvre"]
    assert list(left_out.values()) == [1, 1, 1]


def test_a_damaged_file_in_an_export_is_an_error(tmp_path):
    (tmp_path / "a.ndjson").write_text(ndjson(note("a")))
    (tmp_path / "b.ndjson").write_text(ndjson(note("b"))[:-9])
    with pytest.raises(UnreadableFile, match=r"b\.ndjson, line 1"):
        read(tmp_path)


TABLES = {
    "NOTE": [
        ("NOTE_ID", "PERSON_ID", "NOTE_DATE", "NOTE_TEXT", "VISIT_OCCURRENCE_ID"),
        (1, 7, "2030-01-02", 'Breathless,\n"worse" at night', 10),
        (2, 7, "2030-06-01", "Sprain", 11),
        (3, 7, "2030-01-01", "Phone call", None),
        (4, 8, "2030-01-01", "Cough", 10),
    ],
    "CONDITION_OCCURRENCE": [
        (
            *("person_id", "condition_concept_id", "condition_start_date", "visit_occurrence_id"),
            *("condition_source_value", "condition_status_source_value"),
        ),
        (7, 316139, "2030-01-01", 10.0, "I50.9", "Primary"),
        (7, 255848, "2030-01-01", 10.0, "J18.9", "RULED_OUT"),
        (7, 0, "2030-06-01", None, "S93", None),
        (7, 0, "2030-06-01", 11.0, None, None),
        (7, 0, "2031-01-01", 12.0, "M10", None),
    ],
    "PERSON": [("person_id", "year_of_birth"), (7, 1970)],
}
CONCEPTS = 'concept_id\tconcept_name\tconcept_code\n1\t"Open\t2\n316139\tHeart failure\t84114007\n'


@pytest.mark.parametrize("form", ["csv", "csv.gz", "parquet"])
def test_omop_notes_get_the_conditions_of_their_visit_or_else_their_day(tmp_path, form):
    for name, rows in TABLES.items():
        text, path = io.StringIO(), tmp_path / f"{name}.{form}"
        csv.writer(text).writerows(rows)
        content = text.getvalue().encode()
        if form == "parquet":
            pyarrow.parquet.write_table(pyarrow.csv.read_csv(io.BytesIO(content)), path)
        else:
            path.write_bytes(gzip.compress(content) if form == "csv.gz" else content)
    (tmp_path / "CONCEPT.csv").write_text(CONCEPTS)
    labels = ("I50.9", "316139", "84114007", "Heart failure")
    assert read(tmp_path) == (
        [
            Document("1", 'Breathless,\n"worse" at night', "7", labels),
            Document("2", "Sprain", "7", ("S93",)),
            Document("3", "Phone call", "7", labels),
            Document("4", "Cough", "8"),
        ],
        {
            "conditions ruled out or withdrawn": 1,
            "conditions with no code": 1,
            "conditions with no note of their visit": 1,
            "files that hold neither notes nor conditions": 1,
        },
    )


def test_an_omop_date_that_could_be_either_of_two_days_links_nothing(tmp_path):
    (tmp_path / "a.csv").write_text("note_id,person_id,note_date,note_text\n1,7,01/02/2030,Gout")
    (tmp_path / "b.csv").write_text(
        "person_id,condition_concept_id,condition_start_date\n7,440674,01/02/2030"
    )
    found, left_out = read(tmp_path)
    assert found == [Document("1", "Gout", "7")]
    assert left_out["dates that don't begin with the year, as a link to diagnoses"] == 2


def test_a_large_export_keeps_its_order_and_its_labels(read_fhir):
    numbers = range(5000)  # more than one batch
    conditions = (condition("", visit=f"v{n}", code={"text": f"d{n}"}) for n in numbers)
    found, _ = read_fhir(*(note(str(n), visit=f"v{n}") for n in numbers), *conditions)
    assert [(each.id, each.diagnoses) for each in found] == [(str(n), (f"d{n}",)) for n in numbers]
