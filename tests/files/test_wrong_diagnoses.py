"""A note gets its own diagnoses, each in the system that its source names."""

import pyarrow
import pyarrow.parquet
import pytest

from concordance.files.catalogue import read_catalogue
from concordance.files.documents import ReadOptions, read_documents
from concordance.files.streams import UnreadableFile
from concordance.wire.catalogue import Catalogue, Condition
from concordance.wire.codes import read_diagnosis
from tests.files.test_exports import condition, deletion, ndjson, note, read


def saved(folder, **files):
    for name, text in files.items():
        (folder / name.replace("_", ".")).write_text(text)
    return [folder / name.replace("_", ".") for name in files]


def diagnoses(folder, **files):
    return [list(each.diagnoses) for each in read(*saved(folder, **files))[0]]


@pytest.mark.parametrize("system", ["ICPC-2", "ICPC-1", "http://example.org/codes"])
def test_a_bar_after_a_systems_name_parts_nothing(tmp_path, system):
    [path] = saved(tmp_path, c_csv=f"id,text,synonyms\nI10,hypertension,HTN|{system}|K86|read|high")
    assert read_catalogue(path)[0].synonyms == ("HTN", f"{system}|K86", "read", "high")
    found = diagnoses(tmp_path, n_csv=f"id,text,diagnoses\n1,Seen,{system}|K86|ICD10:I10|M10")
    assert found == [[f"{system}|K86", "ICD10:I10", "M10"]]


def test_a_rows_system_is_kept_whatever_it_is_and_whichever_column_has_it(tmp_path):
    head = "id,text,diagnoses,code_system,vocabulary_id\n"
    for cells, label in {
        "ICPC-1,": "ICPC-1|K86",
        "NULL,ICPC": "ICPC|K86",
        **dict.fromkeys(("unknown,", "ICD-CM,"), "K86"),
        **dict.fromkeys(
            ("I10,", "CID-10,", "ICD-10-CM 2026,", "ICD,10", "billing,10"), "ICD10|K86"
        ),
    }.items():
        assert diagnoses(tmp_path, n_csv=f"{head}1,Seen,K86,{cells}") == [[label]]
    for system in ("Ward book", "billing", "0"):
        with pytest.raises(UnreadableFile, match="may be an ICD"):
            diagnoses(tmp_path, n_csv=f"{head}1,Seen,K86,{system},")
    with pytest.raises(UnreadableFile, match="rename 'CODE_SYSTEM'"):
        diagnoses(tmp_path, n_jsonl=ndjson({"id": 1, "text": "Seen", "CODE_SYSTEM": "ICPC"}))


def test_the_items_of_a_parquet_list_are_never_split(tmp_path):
    table = pyarrow.table({"id": ["1"], "text": ["Seen"], "diagnoses": [["Ward book|K86"]]})
    pyarrow.parquet.write_table(table, tmp_path / "n.parquet")
    assert read(tmp_path)[0][0].diagnoses == ("Ward book|K86",)


def test_a_category_with_two_letters_loads_and_has_its_finer_codes(tmp_path):
    [path] = saved(tmp_path, c_txt="A000    Cholera\nQA00101 SCN2A disorder\nR000    Tachycardia\n")
    assert len(read_catalogue(path)) == 3
    catalogue = Catalogue([Condition("genetic disorder", "QA0")])
    for label in ("QA00101", "ICD10CM:QA0.0101", "QA0.0101 - SCN2A disorder"):
        assert [catalogue.places_of(each) for each in read_diagnosis(label).codes] == [[0]]


def named(text, patient="p1", **fields):
    return condition(text, patient, None, code={"text": text}, **fields)


@pytest.mark.parametrize(
    ("in_utc", "local"),
    [
        ("0{1}T02:00:00Z", "0{0}T18:00:00-08:00"),
        ("0{0}T22:00:00+00:00", "0{1}T08:00:00+10:00"),
        ("0{0}T00:00:00Z", "0{0}T10:00:00-05:00"),
    ],
)
def test_a_time_in_utc_belongs_to_the_exports_local_day(tmp_path, in_utc, local):
    for of_note, of_condition in ((in_utc, local), (local, in_utc)):
        resources = []
        for day, name in enumerate(["gout", "asthma"], 1):
            dates = [f"2026-03-{each.format(day, day + 1)}" for each in (of_note, of_condition)]
            resources += [note(name, context={}, date=dates[0]), named(name, recordedDate=dates[1])]
        assert diagnoses(tmp_path, e_ndjson=ndjson(*resources)) == [["gout"], ["asthma"]]


@pytest.mark.parametrize("time", ["", "T15:00:00Z"])
@pytest.mark.parametrize("first", [1, 2])
def test_an_evening_note_in_utc_does_not_get_the_next_days_diagnosis(tmp_path, time, first):
    evening = note("a", context={}, date="2026-03-02T02:00:00Z")  # on the 1st, in New York
    days = [named(f"day {e}", recordedDate=f"2026-03-0{e}{time}") for e in range(first, 3)]
    with pytest.raises(UnreadableFile, match="time_zone ="):
        diagnoses(tmp_path, e_ndjson=ndjson(evening, *days))
    for zone, own in ("America/New_York", ("day 1",) * (first == 1)), ("Europe/Paris", ("day 2",)):
        assert [e.diagnoses for e in read_documents([tmp_path], ReadOptions(time_zone=zone))] == [
            own
        ]
    with pytest.raises(UnreadableFile, match="knows no `time_zone`"):
        list(read_documents([tmp_path], ReadOptions(time_zone="Eastern")))


def test_no_zone_is_needed_where_it_could_change_nothing(tmp_path):
    own = condition("x", code={"text": "gout"}, recordedDate="2026-03-01")
    both = note("a", date="2026-03-02T02:00:00Z"), named("asthma", recordedDate="2026-03-04")
    assert diagnoses(tmp_path, e_ndjson=ndjson(own, *both)) == [["gout"]]


@pytest.mark.parametrize("field", ["created", "indexed"])
def test_the_dates_of_stu3_link_a_note_to_its_day(tmp_path, field):
    both = note("a", context={}, **{field: "2026-03-01"}), named("gout", assertedDate="2026-03-01")
    assert diagnoses(tmp_path, e_ndjson=ndjson(*both)) == [["gout"]]


def test_records_whose_link_was_undone_share_no_diagnosis_but_still_count_once(tmp_path):
    link = {"link": [{"other": {"reference": "Patient/8"}, "type": "replaced-by"}]}
    old, new = ({"resourceType": "Patient", "id": "7", "meta": {"versionId": e}} for e in "12")
    rest = [note(id, id, context={}, date="2026-03-01") for id in "78"]
    rest.append(named("gout", "7", recordedDate="2026-03-01"))
    assert diagnoses(tmp_path, e_ndjson=ndjson(new | link, old, *rest)) == [["gout"], ["gout"]]
    assert diagnoses(tmp_path, e_ndjson=ndjson(new, old | link, *rest)) == [["gout"], []]
    assert {each.patient for each in read(tmp_path)[0]} == {"8"}


def test_omops_ids_are_one_with_and_without_leading_zeros(tmp_path):
    notes = "note_id,person_id,visit_occurrence_id,note_text\n1,007,5,Seen\n"
    conditions = "person_id,visit_occurrence_id,condition_source_value\n7,005,M10.9\n"
    assert diagnoses(tmp_path, n_csv=notes, c_csv=conditions) == [["M10.9"]]


@pytest.mark.parametrize("name", ["Patient/{}", "{}", "M{}", "urn:mrn|M{}"])
def test_a_deleted_patients_notes_are_left_out_of_a_table_too(tmp_path, name):
    identifiers = {id: [{"system": "urn:mrn", "value": f"M{id}"}] for id in "78"}
    people = [{"resourceType": "Patient", "id": id, "identifier": identifiers[id]} for id in "78"]
    export = ndjson(*people, deletion("Patient/7"), deletion("Patient/9"))
    rows = f"id,patient,text\na,{name.format(7)},x\nb,{name.format(8)},x\nc,Patient/9,x\n"
    notes, left_out = read(*saved(tmp_path, e_ndjson=export, n_csv=rows))
    assert ([each.id for each in notes], sum(left_out.values())) == (["b"], 2)


@pytest.mark.parametrize("numbers", [("1001", "2002"), ("3003", "2002")])
def test_a_deleted_records_id_is_not_taken_for_a_tables_record_number(tmp_path, numbers):
    people = [
        {"resourceType": "Patient", "id": f"p{e}", "identifier": [{"system": "urn:m", "value": e}]}
        for e in numbers
    ]
    export, rows = ndjson(*people, deletion("Patient/1001")), "id,patient,text\na,1001,x\nb,2002,x"
    assert len(read(*saved(tmp_path, e_ndjson=export, n_csv=rows))[0]) == 2
