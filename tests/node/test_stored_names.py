"""A snapshot and a draw may each have had a FHIR export, its table of letters, or both."""

import itertools
import shutil
from pathlib import Path

import pytest

from concordance.errors import ConcordanceError
from concordance.files.exclusions import Exclusions
from concordance.node import snapshots
from concordance.node.search.documents import stored_documents
from tests.files.test_exports import ndjson, note, patient
from tests.node.remembering import build, draw_into, ensure, remembered

SOURCES = ["table", "export", "both"]
APART, OVERLAPPING = ["M0", "M1", "M2", "M3"], ["p3", "p0", "p1", "M3"]


def hospital(folder, numbers):
    """Four people have a note and a letter each. Only p0 has a diagnosis, and so can be drawn."""
    (folder := folder / "corpus").mkdir()
    visit = {"reference": "Encounter/e0"}
    gout = {"resourceType": "Condition", "id": "c0", "encounter": visit, "code": {"text": "gout"}}
    records = [patient(f"p{n}", f"mrn|{number}") for n, number in enumerate(numbers)]
    first = note("d0", "p0", "Hot toe. Assessment: gout.") | {"context": {"encounter": [visit]}}
    notes = [first, *(note(f"d{n}", f"p{n}") for n in (1, 2, 3))]
    export, table = folder / "export.ndjson", folder / "letters.csv"
    export.write_text(ndjson(*records, *notes, gout | {"subject": {"reference": "Patient/p0"}}))
    rows = [f"l0,{numbers[0]},Hot toe. Assessment: gout.,gout"]
    rows += [f"l{n},{numbers[n]},Well," for n in (1, 2, 3)]
    table.write_text("\n".join(["id,patient,text,diagnoses", *rows]))
    return {"table": [table], "export": [export], "both": [export, table]}


def draw(folder, sources):
    draw_into(folder / "data", sources, folder / "cases.jsonl")


def people(snapshot):
    return {int(each.id[1:]) for each in stored_documents(snapshot)}


@pytest.mark.parametrize("numbers", [APART, OVERLAPPING])
@pytest.mark.parametrize(("indexed", "drawn"), list(itertools.product(SOURCES, SOURCES)))
def test_i3_a_drawn_patient_is_found_under_any_name(tmp_path, numbers, indexed, drawn):
    sources, data = hospital(tmp_path, numbers), tmp_path / "data"
    before = build(data, sources[indexed])
    draw(tmp_path, sources[drawn])
    assert snapshots.holds_excluded(before, remembered(data))
    after = build(data, sources[indexed], allow_shrink=True)
    assert 0 not in people(after)
    assert numbers is OVERLAPPING or people(after) == {1, 2, 3}
    assert people(build(data, sources[indexed])) == people(after)
    stranger = Exclusions(patients=frozenset(["stranger"]))
    assert not snapshots.holds_excluded(after, remembered(data).plus(stranger))


@pytest.mark.parametrize("drawn", ["export", "both"])
def test_a_drawn_number_costs_no_record_with_that_id(tmp_path, drawn):
    sources = hospital(tmp_path, OVERLAPPING)
    draw(tmp_path, sources[drawn])
    for each in ("export", "both"):
        assert people(build(tmp_path / "data", sources[each])) == {1, 2, 3}


@pytest.mark.parametrize("drawn", SOURCES)
def test_i3_so_they_are_in_a_table_that_states_the_system(tmp_path, drawn):
    sources, data = hospital(tmp_path, APART), tmp_path / "data"
    [table] = sources["table"]
    table.write_text(table.read_text().replace(",M", ",mrn|M"))
    before = [build(data, sources[each]) for each in SOURCES]
    draw(tmp_path, sources[drawn])
    assert all(snapshots.holds_excluded(each, remembered(data)) for each in before)
    assert people(build(data, [table])) == {1, 2, 3}


def test_a_corpus_loses_a_patient_who_was_drawn_from_its_table_alone(tmp_path):
    sources, data = hospital(tmp_path, APART), tmp_path / "data"
    ensure(data, tmp_path / "corpus")
    draw(tmp_path, sources["table"])
    ensure(data, tmp_path / "corpus")
    assert people(again := snapshots.listed(data)[-1]) == {1, 2, 3}
    assert snapshots.holds_excluded(again, Exclusions(patients=frozenset(["M1"])))


@pytest.mark.parametrize("first", ["export", "both"])
def test_a_second_index_drops_no_stranger(tmp_path, first):
    sources, data = hospital(tmp_path, OVERLAPPING), tmp_path / "data"
    build(data, sources[first], Exclusions(patients=frozenset(["mrn|p3"])))
    for _ in range(2):
        assert people(build(data, sources["both"])) == {1, 2, 3}


def test_the_names_are_digests_and_a_damaged_file_clears_nothing(tmp_path):
    snapshot = build(tmp_path / "data", hospital(tmp_path, APART)["both"])
    names = snapshot / "other-names.json"
    assert "M0" not in names.read_text()
    names.write_text("")
    with pytest.raises(ConcordanceError, match="damaged"):
        snapshots.check_exclusions(snapshot, Exclusions(patients=frozenset(["M0"])))


def test_a_saved_file_of_names_is_read(tmp_path):
    snapshot = build(tmp_path / "data", hospital(tmp_path, list("abcd"))["both"])
    sample = Path(__file__).parents[1] / "samples" / "other-names-1.json"
    shutil.copy(sample, snapshot / "other-names.json")
    assert snapshots.holds_excluded(snapshot, Exclusions(patients=frozenset(["M0"])))


def test_nor_does_a_linked_record_whose_id_is_a_strangers_number(tmp_path):
    sources = hospital(tmp_path, ["M0", "old", "M2", "M3"])["both"]
    link = {"link": [{"type": "replaced-by", "other": {"reference": "Patient/p0"}}]}
    sources[0].write_text(sources[0].read_text() + "\n" + ndjson(patient("old") | link))
    for listed in (["Patient/p0"], []):
        snapshot = build(tmp_path / "data", sources, Exclusions(patients=frozenset(listed)))
        assert people(snapshot) == {1, 2, 3}


def test_i3_a_record_that_repeats_its_id_as_an_identifier_frees_no_excluded_number(tmp_path):
    data, (export, table) = tmp_path / "data", hospital(tmp_path, ["p3", *APART[1:]])["both"]
    build(data, [export, table], Exclusions(patients=frozenset(["Patient/p0"])))
    others = [patient(f"p{n}", f"mrn|M{n}", f"ehr|p{n}") for n in (1, 2, 3)]
    export.write_text(ndjson(*others, *(note(f"d{n}", f"p{n}") for n in (1, 2, 3))))
    assert 0 not in people(build(data, [export, table], allow_shrink=True))


def without_records(export):
    """The Patient file is lost, and the notes name their patients by identifier."""
    subjects = ({"identifier": {"system": "mrn", "value": number}} for number in APART)
    export.write_text(ndjson(*(note(f"d{n}", "") | {"subject": s} for n, s in enumerate(subjects))))
    return [export]


def test_i3_a_drawn_patient_stays_out_of_an_export_that_lacks_their_record(tmp_path):
    draw(tmp_path, sources := hospital(tmp_path, APART)["export"])
    assert people(build(tmp_path / "data", without_records(*sources))) == {1, 2, 3}


def test_i3_a_letter_is_found_though_the_snapshots_export_lacked_its_patient(tmp_path):
    data, (export, table) = tmp_path / "data", hospital(tmp_path, APART)["both"]
    earlier = tmp_path / "earlier.ndjson"
    earlier.write_text(ndjson(patient("p1", "mrn|M1"), note("d1", "p1")))
    before = build(data, [earlier, table])
    draw(tmp_path, [export])
    assert snapshots.holds_excluded(before, remembered(data))
    after = build(data, [earlier, table], allow_shrink=True)
    assert people(after) == {1, 2, 3}
    stranger = Exclusions(patients=frozenset(["stranger"]))
    assert not snapshots.holds_excluded(after, remembered(data).plus(stranger))
