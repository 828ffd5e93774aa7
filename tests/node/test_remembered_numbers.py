"""A run has had the excluded patient's resource, so later ones tell them from strangers."""

import pytest

from concordance.errors import ConcordanceError
from concordance.files.documents import ReadOptions, read_documents
from concordance.files.exclusions import digest_of_number
from concordance.files.ids import loosely
from concordance.node.snapshots import holds_excluded
from tests.files.test_exports import ndjson, note, patient
from tests.node.remembering import build, remembered
from tests.node.test_stored_names import (
    APART,
    OVERLAPPING,
    hospital,
    listing,
    people,
    without_records,
)

NUMBERS = ["100", "101", "102", "103"]


def remembering_p0(folder, numbers):
    sources = hospital(folder, numbers)
    build(folder / "data", sources["export"], listing("Patient/p0"))
    return sources["both"]


def test_i3_a_padded_number_with_its_system_stays_out_of_a_table_that_comes_alone(tmp_path):
    _, table = remembering_p0(tmp_path, NUMBERS)
    table.write_text(table.read_text().replace(",10", ",mrn|0010"))
    assert people(build(tmp_path / "data", [table])) == {1, 2, 3}


def test_a_table_with_its_own_numbers_loses_no_stranger(tmp_path):
    sources = remembering_p0(tmp_path, NUMBERS)
    sources[1].write_text("id,patient,text\nl9,100,Well\n")
    assert 9 in people(build(tmp_path / "data", sources, ids="own"))


def test_a_stranger_whose_number_is_a_listed_records_id_stays(tmp_path):
    sources = remembering_p0(tmp_path, OVERLAPPING)
    assert people(build(tmp_path / "data", sources, ids="mrn")) == {1, 2, 3}


@pytest.mark.parametrize(("ids", "out"), [("mrn", {0}), ("id", {1}), ("own", set())])
@pytest.mark.parametrize("is_alone", [False, True])
def test_a_table_is_read_as_stated_with_or_without_the_export(tmp_path, ids, out, is_alone):
    export, table = remembering_p0(tmp_path, OVERLAPPING)
    export.write_text("\n".join(export.read_text().splitlines()[:4]))  # only the records
    snapshot = build(tmp_path / "data", [export, table][is_alone:], ids=ids)
    assert people(snapshot) == {0, 1, 2, 3} - out
    assert not holds_excluded(snapshot, remembered(tmp_path / "data").plus(listing("stranger")))


def test_i3_a_system_that_their_record_never_gave_is_refused(tmp_path):
    _, table = remembering_p0(tmp_path, NUMBERS)
    with pytest.raises(ConcordanceError, match=r"names patients as MRN\|"):
        build(tmp_path / "data", [table], ids="MRN")
    assert people(build(tmp_path / "data", [table], ids=["ehr", "mrn"])) == {1, 2, 3}


def test_a_later_record_whose_id_is_their_number_stays(tmp_path):
    export, table = remembering_p0(tmp_path, NUMBERS)
    build(tmp_path / "data", [export, table])
    export.write_text(f"{export.read_text()}\n{ndjson(patient('100', 'mrn|9'), note('d9', '100'))}")
    assert people(build(tmp_path / "data", [export, table], ids="mrn")) == {1, 2, 3, 9}


@pytest.mark.parametrize("is_alone", [False, True])
def test_v4_a_stated_system_makes_nobody_two_patients(tmp_path, is_alone):
    export, table = hospital(tmp_path, APART)["both"]
    table.write_text("id,patient,text\n" + "".join(f"l,{e},Well\n" for e in (*APART, "m0", "M0.0")))
    paths = [*without_records(export), table][is_alone:]
    documents = read_documents(paths, ReadOptions(table_ids={"*": "mrn"}))
    assert len({loosely(each.patient) for each in documents}) == 4


@pytest.mark.parametrize("records", [[], [patient("p8", "mrn|8")]])
def test_a_snapshot_does_not_take_a_stored_id_for_their_number(tmp_path, records):
    export, table = remembering_p0(tmp_path, NUMBERS)
    export.write_text(ndjson(*records, note("d9", "100")))
    table.write_text("id,patient,text\n" + "".join(f"l{n},10{n},Well\n" for n in range(1, 8)))
    snapshot = build(tmp_path / "data", [export, table], vouched=True)
    excluded = remembered(tmp_path / "data")
    assert 9 in people(snapshot)
    assert not holds_excluded(snapshot, excluded.plus(listing("stranger")))
    assert holds_excluded(snapshot, excluded.plus(listing(digest_of_number("101"))))
