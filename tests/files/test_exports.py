"""FHIR bulk exports and OMOP tables."""

import base64
import csv
import gzip
import io
import json

import pyarrow.csv
import pyarrow.parquet
import pytest

from concordance.errors import ConcordanceError
from concordance.files.documents import Document, ReadOptions, read_documents
from concordance.files.exclusions import ExclusionFilter, Exclusions
from concordance.files.omissions import Omissions
from concordance.files.streams import UnreadableFile
from concordance.files.visits import MOST_DIAGNOSES
from concordance.node.search.documents import labels, stored_documents
from concordance.wire.catalogue import Condition
from tests.node.remembering import build
from tests.search.corpora import scorer_of, snapshot_of, supported

ICD = "http://hl7.org/fhir/sid/icd-10-cm"
HEART_FAILURE = (f"{ICD}|I50.9|Heart failure",)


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
        "code": {
            "coding": [{"system": ICD, "code": "I50.9", "display": "Heart failure (disorder)"}]
        },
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
        "Device.000.ndjson": ndjson({"resourceType": "Device"}, {"resourceType": "Device"}),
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
        {"context": {}, "date": "2030-01-02T10:00:00+01:00"},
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
    assert [each.text for each in found] == ["No fever & rash\nGout", "Fièvre"]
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
CONCEPTS = (
    "concept_id\tconcept_name\tconcept_code\tvocabulary_id\n"
    '1\t"Open\t2\tNone\n316139\tHeart failure\t84114007\tSNOMED\n'
    "5\tHome accident\tE849.0\tICD9CM\n6\tRefuted\t9\tSNOMED\n"
)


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
    spelt = ("I50.9", "SNOMED|84114007|Heart failure", "OMOP|316139")
    assert read(tmp_path) == (
        [
            Document("1", 'Breathless,\n"worse" at night', "7", spelt),
            Document("2", "Sprain", "7", ("S93",)),
            Document("3", "Phone call", "7", spelt),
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
    numbers = range(1000)
    conditions = (condition("", visit=f"v{n}", code={"text": f"d{n}"}) for n in numbers)
    found, _ = read_fhir(*(note(str(n), visit=f"v{n}") for n in numbers), *conditions)
    assert [(each.id, each.diagnoses) for each in found] == [(str(n), (f"d{n}",)) for n in numbers]


def test_a_long_stay_gives_each_of_its_notes_its_first_diagnoses(read_fhir):
    numbers = range(MOST_DIAGNOSES + 1)
    conditions = (condition(f"c{n}", code={"text": f"d{n}"}) for n in numbers)
    found, left_out = read_fhir(note("a"), note("b"), *conditions)
    assert {each.diagnoses for each in found} == {tuple(f"d{n}" for n in numbers[:-1])}
    assert left_out.total() == 2


def patient(id, *identifiers, **fields):
    pairs = [each.split("|") for each in identifiers]
    identifier = [{"system": system, "value": value} for system, value in pairs]
    return {"resourceType": "Patient", "id": id, "identifier": identifier} | fields


def link(kind, other):
    return [{"type": kind, "other": {"reference": f"Patient/{other}"}}]


SPELLINGS = [
    {"reference": "Patient/7"},
    {"reference": "urn:uuid:0af3"},
    {"identifier": {"system": "http://h.example/mrn", "value": "A1"}},
    {"identifier": {"value": "N2"}},
    {"reference": "Patient?identifier=http%3A%2F%2Fh.example%2Fmrn%7CA1"},
]
SEVEN = patient("7", "http://h.example/mrn|A1", "nhs|N2", "urn:ietf:rfc:3986|urn:uuid:0af3")


def test_references_are_resolved_through_the_patient_resources(read_fhir):
    notes = [note(str(n), subject=each) for n, each in enumerate(SPELLINGS)]
    found, _ = read_fhir(*notes, note("x", "A1"), condition("c", "7"), SEVEN, patient("A1", "o|7"))
    expected = [("7", HEART_FAILURE)] * 5 + [("A1", ())]
    assert [(each.patient, each.diagnoses) for each in found] == expected


@pytest.mark.parametrize("other", SPELLINGS[1:])
def test_a_mixture_of_references_that_nothing_resolves_is_refused(read_fhir, other):
    with pytest.raises(UnreadableFile, match="export the Patient resources"):
        read_fhir(note("a", "7"), note("b", subject=other), patient("7"))


@pytest.mark.parametrize(
    ("records", "people"),
    [
        ([patient(a, link=link("replaced-by", b)) for a, b in ("ab", "bc")], "ccc"),
        ([patient("a", link=link("replaces", "b")), patient("b", link=link("refer", "a"))], "aac"),
        ([patient(a, link=link("seealso", b)) for a, b in ("ab", "ba")], "aac"),
        ([patient("a", "mrn|1"), patient("b", "mrn|1"), patient("c", "other|1")], "aac"),
        ([patient(id, "policy|1", birthDate=f"200{n}") for n, id in enumerate("abc")], "abc"),
        ([patient(id, "ssn|999-99-9999") for id in "abcdefghijk"], "abc"),
        ([patient("b", link=link("replaces", "a")), deletion("Patient/a")], "bc"),
        ([patient("a", link=link("replaced-by", "b")), deletion("Patient/b")], "c"),
        ([patient("a", link=link("refer", "b")), deletion("Patient/b")], "bc"),  # a is in use
    ],
)
def test_one_persons_records_count_as_one_patient(read_fhir, records, people):
    found, _ = read_fhir(*(note(id, id) for id in "abc"), *records)
    assert "".join(each.patient for each in found) == people


def test_a_reference_by_an_identifier_that_two_people_have_is_refused(read_fhir):
    with pytest.raises(UnreadableFile, match="Patient/7 and Patient/8 both have"):
        read_fhir(note("a", subject=SPELLINGS[3]), SEVEN, patient("8", "other|N2"))


def test_a_patient_is_excluded_by_any_of_their_names(tmp_path):
    def kept(id):
        excluding = ExclusionFilter(Exclusions(patients={id}))
        documents = read_documents([tmp_path], known_as=excluding.known_as)
        return [each.id for each in excluding.apply(documents, Omissions())], excluding.unmatched

    resources = [note("a", "7"), note("b", "old"), note("c", "8"), patient("8", "mrn|7")]
    (tmp_path / "a.ndjson").write_text(
        ndjson(*resources, SEVEN | {"link": link("replaces", "old")})
    )
    for id in ("Patient/7", "old", "Patient/old", "A1", "nhs|N2"):
        assert kept(id) == (["c"], set())
    assert kept("7") == ([], set())
    with pytest.raises(ConcordanceError, match="only 'A1'"):
        kept("a1")


def test_an_excluded_patient_stays_out_when_the_patient_resources_are_missing(tmp_path):
    export, others = tmp_path / "a.ndjson", [note("a", "7"), note("b", "old"), note("c", "8")]
    export.write_text(ndjson(*others, SEVEN | {"link": link("replaces", "old")}))
    build(tmp_path, [export], Exclusions(patients={"A1"}))
    export.write_text(ndjson(*others))
    assert [each.id for each in stored_documents(build(tmp_path, [export]))] == ["c"]


def coded(id, code, **fields):
    return condition(id, code={"coding": [{"code": code}]}, **fields)


def meta(version, time=""):
    return {"versionId": version, "lastUpdated": time and f"2030-01-02T{time}"}


@pytest.mark.parametrize(
    ("old", "new"),
    [
        (meta("9"), meta("10")),
        (meta("b", "11:00:00+02:00"), meta("a", "10:00:00Z")),
        (meta("1", "10:00:00Z"), meta("2")),
    ],
)
def test_the_newest_version_stands_in_whichever_order_they_come(read_fhir, old, new):
    resources = [
        coded("x", "L03.0", meta=old),
        coded("y", "J18.9", meta=old, status="refuted"),
        note("a", meta=old),
        note("a", meta=new, content=[attached("Gout")]),
        coded("x", "M10.9", meta=new),
        coded("y", "M10.9", meta=new),
    ]
    for each in (resources, resources[::-1]):
        assert read_fhir(*each)[0] == [Document("a", "Gout", "p1", ("M10.9",))]


@pytest.mark.parametrize(
    ("change", "expected"),
    [
        (coded("x", "M10.9"), {"a": ("M10.9",), "b": ()}),
        (coded("x", "L03.0", patient="p2"), {"a": (), "b": ("L03.0",)}),
        (condition("x", code={}), {"a": (), "b": ()}),
        (note("a", content=[attached("%PDF", "application/pdf")]), {"b": ()}),
        (note("a", content=[]), {"b": ()}),
    ],
)
def test_a_change_leaves_nothing_of_the_earlier_copy(read_fhir, change, expected):
    found, _ = read_fhir(note("a"), note("b", "p2"), coded("x", "L03.0"), change)
    assert {each.id: each.diagnoses for each in found} == expected


@pytest.mark.parametrize("system", [{}, {"system": "notes"}])
def test_replacing_by_identifier_finds_that_patients_note_with_that_identifier(read_fhir, system):
    identifier = {"system": "notes", "value": "77"}
    relation = {"code": "replaces", "target": {"identifier": {"value": "77"} | system}}
    found, _ = read_fhir(
        note("77", "p2", identifier=[identifier]),
        note("old", masterIdentifier=identifier),
        note("new", identifier=[identifier], relatesTo=[relation]),
    )
    assert [each.id for each in found] == ["77", "new"]


def test_text_is_read_from_binaries(read_fhir):
    def binary(id, text, content_type="text/plain", **fields):
        body = attached(text, content_type)["attachment"]
        return {"resourceType": "Binary", "id": id} | body | fields

    def at(*urls):
        return [{"attachment": {"url": url}} for url in urls]

    found, left_out = read_fhir(
        binary("1", "Gout", meta=meta("2")),
        note("a", content=at("Binary/pdf", "https://h.example/fhir/Binary/1")),
        note("b", content=at("#1"), contained=[patient("p"), binary("1", "Flu")]),
        note("c", content=at("Binary/pdf")),
        note("d", content=at("Binary/gone")),
        *(binary("1", "Sprain", meta=meta("1")), binary("pdf", "%PDF-1.7", "application/pdf")),
        *(binary("gone", "Sprain"), deletion("Binary/gone")),
    )
    assert [each.text for each in found] == ["Gout", "Flu"]
    assert list(left_out.values()) == [1, 1]


def encounter(id, *diagnoses, **fields):
    subject = {"reference": "Patient/p1"}
    return {
        "resourceType": "Encounter",
        "id": id,
        "subject": subject,
        "diagnosis": diagnoses,
    } | fields


def listed(id, rank=0, use=""):
    condition = {"reference": id if "#" in id else f"Condition/{id}"}
    return {"condition": condition, "rank": rank, "use": {"coding": [{"code": use}]}}


@pytest.mark.parametrize("others", [[], [listed("y", 0, "AD")], [listed("y", 2, "DD")]])
@pytest.mark.parametrize("rank", [0, 1])
def test_a_comorbidity_never_goes_before_the_visits_other_conditions(read_fhir, rank, others):
    visit = encounter("v1", listed("x", rank, "CM"), *others)
    (found,), _ = read_fhir(note("a"), coded("x", "X"), coded("y", "Y"), visit)
    assert found.diagnoses == ("Y", "X")


def test_an_encounter_lists_and_ranks_its_diagnoses(read_fhir):
    in_r5 = {
        "condition": [{"concept": {"text": "Gout"}}, {"reference": {"reference": "Condition/y"}}]
    }
    found, _ = read_fhir(
        *(note("a"), note("b", visit="v2"), note("c", visit="visit number")),
        *(coded("v", "V", status="provisional"), coded("w", "W"), coded("x", "X", visit=None)),
        *(coded("y", "Y"), coded("z", "Z"), coded("no", "N", status="refuted")),
        encounter(
            "v1", listed("y", 2), listed("x", 1, "AD"), listed("z", 1, "DD"), listed("no", 1)
        ),
        encounter("v2", listed("w"), {"condition": [{"concept": {"text": "Sprain"}}]}),
        encounter("v2", in_r5),
        encounter(
            "v3", listed("#1"), contained=[coded("1", "C")], identifier=[{"value": "visit number"}]
        ),
    )
    assert [each.diagnoses for each in found] == [("Z", "X", "Y", "W", "?V"), ("Gout", "Y"), ("C",)]


def test_a_provisional_diagnosis_weighs_as_a_possible_one_does(read_fhir, tmp_path):
    statuses = ["confirmed", "provisional", "unconfirmed"]
    resources = [each for s in statuses for each in (note(s, s), condition(s, s, status=s))]
    documents = [*read_fhir(*resources)[0], Document("text", "Possible heart failure")]
    for entry in (
        Condition(id="I50", text="cardiac insufficiency"),
        Condition(id="hf", text="heart failure"),
    ):
        weights = labels(snapshot_of(tmp_path, documents), [entry], 1)[2].tolist()
        assert weights[0] == 1 > weights[1] == weights[2] == weights[-1]


@pytest.fixture
def read_omop(tmp_path):
    def save_and_read(notes, conditions):
        (tmp_path / "CONCEPT.csv").write_text(CONCEPTS)
        (tmp_path / "a.csv").write_text(
            "note_id,note_text,person_id,visit_occurrence_id,note_date\n"
            + "".join(f"{n},Fever,{each}\n" for n, each in enumerate(notes))
        )
        (tmp_path / "b.csv").write_text(
            "person_id,visit_occurrence_id,condition_start_date,condition_source_value,"
            "condition_status_concept_id,condition_status_source_value,condition_source_concept_id\n"
            + "".join(f"{each}{',' * (6 - each.count(','))}\n" for each in conditions)
        )
        return [each.diagnoses for each in read(tmp_path)[0]]

    return save_and_read


@pytest.mark.parametrize("visit", ["0", "0.0", "-1"])
def test_a_placeholder_joins_no_visits_or_days(read_omop, visit):
    occasions = [f"7,{visit},{day}" for day in ("2020-01-02", "2030-01-02", "1900-01-01")]
    conditions = [f"{each},{code}" for each, code in zip(occasions, "ABC", strict=True)]
    assert read_omop(occasions, conditions) == [("A",), ("B",), ()]


@pytest.mark.parametrize(
    ("status", "expected"),
    [
        ("32902,", "X A"),
        ("0,Principal diagnosis", "X A"),
        ("0,non-primary", "A X"),
        ("32899,", "A ?X"),
        ("0,Not ruled out", "A ?X"),
        ("0,cannot be fully excluded", "A ?X"),
        ("0,NOT_CONFIRMED", "A ?X"),
        ("32902,Ruled out", "A"),
        ("6,", "A"),
    ],
)
def test_an_omop_status_says_which_is_main_uncertain_or_denied(read_omop, status, expected):
    assert read_omop(["7,1,"], ["7,1,,A", f"7,1,,X,{status}"]) == [tuple(expected.split())]


def test_a_source_value_is_in_its_concepts_vocabulary_and_an_id_is_one_however_written(read_omop):
    found = read_omop(["1e+05,1,"], ["100000,1.0000000000,,E8490,,,5"])
    assert found == [("ICD9CM|E8490|Home accident", "ICD9CM|E849.0|Home accident")]


def test_a_partitioned_parquet_table_is_read_with_its_folders_columns(tmp_path):
    ids = pyarrow.array([0, 1]).cast(pyarrow.decimal128(38, 10))
    table = pyarrow.table({"id": ids, "text": ["Flu", "Gout"], "patient": ["a/b", None]})
    pyarrow.parquet.write_to_dataset(table, tmp_path, ["patient"])
    (tmp_path / "_SUCCESS").touch()
    assert read(tmp_path)[0] == [Document("1", "Gout"), Document("0", "Flu", "a/b")]
    (tmp_path / "_delta_log").mkdir()
    (tmp_path / "_delta_log" / "0.json").touch()
    with pytest.raises(UnreadableFile, match="deleted rows"):
        read(tmp_path)


@pytest.mark.parametrize("name", ["Maple", "Smith", "4West", "Ward 3", "3", "20300102", "PICU2"])
def test_the_operator_says_what_a_folder_means_unless_its_name_does(tmp_path, name):
    def patients(said):
        options = ReadOptions(folders_are_patients=said)
        return {each.patient for each in read_documents([tmp_path], options)}

    def add(folder):
        (tmp_path / folder).mkdir()
        (tmp_path / folder / "visit.txt").write_text("Gout")

    plain = {"p7", "Patient_0012", "MRN 99", "patient=3"}
    for folder in plain:
        add(folder)
    assert patients(None) == plain
    add(name)
    with pytest.raises(UnreadableFile, match=f"'{name}' could be .* `folders_are_patients = true`"):
        patients(None)
    assert patients(True) == {*plain, name}
    assert patients(False) == {""}


def test_one_patient_in_five_spellings_does_not_pass_the_floor(tmp_path):
    def support(patients):
        notes = [Document(each, "fever gout", each) for each in patients]
        others = [Document(f"o{n}", "cough flu", f"o{n}") for n in range(9)]
        return supported(scorer_of(tmp_path, notes + others, min_patients=5), "fever", ["gout"])

    assert support("12345") == {"gout"}
    assert support(["7", "007", "Patient/7", "7.000", "urn:uuid:7"]) == set()


def test_patients_that_a_spreadsheet_has_rounded_are_refused(tmp_path):
    (tmp_path / "a.csv").write_text("id,text,patient\n1,Gout,1.23457E+11\n")
    with pytest.raises(UnreadableFile, match="a spreadsheet has rounded"):
        read(tmp_path)
