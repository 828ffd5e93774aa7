"""A table's patient is the same person as an export's, under any of the export's names."""

import json
import os
import re
from pathlib import Path

import pytest

from concordance.errors import ConcordanceError
from concordance.files.documents import ReadOptions, read_documents
from concordance.files.exclusions import DIGEST, Exclusions
from concordance.files.omissions import Omissions
from concordance.files.streams import UnreadableFile
from concordance.node import snapshots
from concordance.node.search.documents import stored_documents
from tests.clusters import concordance
from tests.files.test_exports import ndjson, note, patient
from tests.node.remembering import build, draw_into, ensure, kept_in, remembered


def sources(folder, numbers, in_table):
    export, table = folder / "export.ndjson", folder / "letters.csv"
    records = [patient(f"p{n}", f"mrn|{number}") for n, number in enumerate(numbers)]
    export.write_text(ndjson(*records, *(note(f"d{n}", f"p{n}") for n in range(2))))
    table.write_text(
        "id,patient,text\n" + "".join(f"l{n},{p},Gout\n" for n, p in enumerate(in_table))
    )
    return [export, table]


def people(paths, **table_ids):
    return [each.patient for each in read_documents(paths, ReadOptions(table_ids=table_ids))]


def named(data):
    return {id for id in remembered(data).ids if not id.startswith(DIGEST)}


def indexed(folder, numbers, in_table, listed, ids=None):
    (export, table), omissions = sources(folder, numbers, in_table), Omissions()
    exclusions = Exclusions(patients=frozenset([listed]))
    snapshot = build(folder / "data", [export, table], exclusions, omissions=omissions, ids=ids)
    assert omissions.counts == {"notes of excluded patients": 2}
    return {each.id for each in stored_documents(snapshot)}


@pytest.mark.parametrize("listed", ["M0", "p0", "Patient/p0"])
@pytest.mark.parametrize("in_table", [["p0", "p1"], ["M0", "M1"]])
def test_their_letters_are_left_out_with_their_notes(tmp_path, listed, in_table):
    assert indexed(tmp_path, ["M0", "M1"], in_table, listed) == {"d1", "l1"}


def test_a_record_whose_id_is_their_number_is_somebody_else(tmp_path):
    assert indexed(tmp_path, ["p1", "M1"], ["p0", "p1"], "Patient/p0", "id") == {"d1", "l1"}


def test_their_number_is_excluded_although_it_is_another_records_id(tmp_path):
    assert indexed(tmp_path, ["p1", "M1"], ["p1", "M1"], "Patient/p0", "mrn") == {"d1", "l1"}
    assert named(tmp_path / "data") == {"Patient/p0", "Borrowed/p1"}


def test_the_record_with_that_id_stays_in_later_snapshots(tmp_path):
    data, told = tmp_path / "data", []
    indexed(tmp_path, ["p1", "M1"], ["p1", "M1"], "Patient/p0", "mrn")
    export, table = sources(tmp_path, ["p1", "M1"], ["p1", "M1"])
    for paths, kept in ([export, table], ["l1", "d1"]), ([export], ["d1"]):
        snapshot = build(data, paths, tell=told.append, allow_shrink=True, ids="mrn")
        assert [each.id for each in stored_documents(snapshot)] == kept
        later = remembered(data).plus(Exclusions(patients=frozenset(["stranger"])))
        assert not snapshots.holds_excluded(snapshot, later)
    assert "matched nothing" not in str(told)


@pytest.mark.parametrize("has_export", [False, True])
def test_i3_a_drawn_number_stays_out_with_no_patient_record_in_the_run(tmp_path, has_export):
    data, (export, table) = tmp_path / "data", overlapping(tmp_path)
    draw_into(data, [export, table], tmp_path / "cases.jsonl", ids="mrn")
    export.write_text(ndjson(note("d1", "p1")))
    paths, omissions = [table, export] if has_export else [table], Omissions()
    ids = "mrn" if has_export else None
    if has_export:
        with pytest.raises(UnreadableFile, match=r"an excluded patient's number.*table_ids"):
            build(data, paths)
    snapshot = build(data, paths, omissions=omissions, ids=ids)
    assert [each.id for each in stored_documents(snapshot)] == ["l1", "l2", *["d1"][:has_export]]
    assert omissions.counts == {"notes under an excluded patient's record number": 1}
    with pytest.raises(ConcordanceError, match="no visit gave a case"):
        draw_into(data, paths, tmp_path / "more.jsonl", ids=ids)


@pytest.mark.parametrize("number", ["M0", "p1"])
def test_i3_their_number_stays_excluded_when_the_table_comes_alone(tmp_path, number):
    indexed(tmp_path, [number, "M1"], [number, "M1"], "Patient/p0", "mrn")
    alone = build(tmp_path / "data", [tmp_path / "letters.csv"], allow_shrink=True)
    assert [each.id for each in stored_documents(alone)] == ["l1"]


@pytest.mark.parametrize(
    ("numbers", "in_table"),
    [
        (["M0", "M1"], ["M0", "M1"]),
        (["007", "008"], ["7", "8"]),
        (["m0", "M0"], ["m0", "M0"]),
        (["p1", "p0"], ["mrn|p1", "Patient/p1"]),
    ],
)
def test_v4_a_person_is_one_patient_in_both_sources(tmp_path, numbers, in_table):
    paths = sources(tmp_path, numbers, [*in_table, "stranger"])
    assert people(paths) == people(paths[::-1]) == ["p0", "p1", "stranger", "p0", "p1"]


def test_v4_so_they_are_in_an_omop_table_and_in_a_pipe(tmp_path):
    export, table = sources(tmp_path, ["70", "71"], [])
    table.write_text("note_id,person_id,note_text\n1,71,Gout\n")
    reading, writing = os.pipe()
    os.write(writing, export.read_bytes())
    os.close(writing)
    with os.fdopen(reading):
        assert people([table, Path(f"/dev/fd/{reading}")]) == ["p1", "p0", "p1"]


@pytest.mark.parametrize(
    ("numbers", "in_table"),
    [
        (["p1", "M1"], ["p1"]),
        (["p1", "M1"], ["p1", "M1"]),
        (["p1", "M1"], ["p1", "p0"]),  # the second may be a number that the export lacks
        (["p1", "M1"], ["p0", "p1", "M1"]),
        (["M0", "M1"], ["M0", "p1"]),
    ],
)
def test_a_table_that_could_hold_either_kind_of_id_is_refused(tmp_path, numbers, in_table):
    setting = 'table_ids = { "letters.csv" = KIND }`. KIND is one of "id", "mrn", or "own"'
    with pytest.raises(UnreadableFile, match=re.escape(setting)):
        people(sources(tmp_path, numbers, in_table))


@pytest.mark.parametrize(
    ("said", "read"),
    [
        ("mrn", ["p0", "mrn|p0", "p1"]),
        ("id", ["p1", "p0", "M1"]),
        ("own", ["own|p1", "own|p0", "own|M1"]),
    ],
)
@pytest.mark.parametrize("pattern", ["letters.csv", "let*"])
def test_the_operator_says_which_it_holds(tmp_path, pattern, said, read):
    paths = sources(tmp_path, ["p1", "M1"], ["p1", "p0", "M1"])
    assert people(paths, **{"other.csv": "nhs", pattern: said})[:3] == read


def test_a_table_may_hold_several_kinds_but_not_one_that_fits_nobody(tmp_path):
    paths = sources(tmp_path, ["M0", "M1"], ["M0", "p1"])
    assert people(paths, **{"*": ["id", "mrn"]})[:2] == ["p0", "p1"]
    with pytest.raises(UnreadableFile, match='any of its patients by "MRN"'):
        people(paths, **{"*": "MRN"})


def test_the_setting_that_a_refusal_gives_works_in_node_toml(tmp_path, make_cluster):
    config = make_cluster(start=False).config_path("hospital-00")
    command = "node", "index", config, "--offline", *sources(tmp_path, ["p1", "M1"], ["p1", "M1"])
    refusal = " ".join(concordance(*command, check=False).stderr.split())
    setting = re.search("`(table_ids.*?)`", refusal)[1].replace("KIND", '"mrn"')
    config.write_text(f"{setting}\n{config.read_text()}")
    assert "holds 4 documents" in concordance(*command).stdout


@pytest.mark.parametrize("later", ["same", "table", "recorded"])
def test_i3_a_drawn_stranger_whose_number_is_a_records_id_stays_out(tmp_path, later):
    data, (export, table) = tmp_path / "data", sources(tmp_path, ["M0", "M1"], [])
    table.write_text("id,patient,text,diagnoses\nl0,p0,Hot toe. Plan: rest.,gout\nl1,M1,Well,\n")
    draw_into(data, [export, table], tmp_path / "cases.jsonl", ids="mrn")
    if later == "recorded":
        export.write_text(export.read_text() + "\n" + ndjson(patient("p2", "mrn|p0")))
    paths = [table] if later == "table" else [export, table]
    held = {each.id for each in stored_documents(build(data, paths, ids="mrn"))}
    assert held == ({"l1"} if later == "table" else {"l1", "d0", "d1"})


@pytest.mark.parametrize("name", ["M0", "mrn|M0"])
def test_a_number_on_two_records_costs_only_its_own_letters(tmp_path, name):
    export, table = sources(tmp_path, ["M0", "M0", "M2"], [name, "M2"])
    export.write_text(export.read_text().replace('"id": "p0"', '"birthDate": "1950", "id": "p0"'))
    omissions = Omissions()
    assert [e.id for e in read_documents([export, table], None, omissions)] == ["l1", "d0", "d1"]
    assert omissions.lines() == [
        f"Left out notes whose patient could be either of two FHIR records: 1, such as {name!r}."
    ]


def overlapping(folder):
    """Each record's number is the next record's id. Only p0's letter can be drawn."""
    export, table = sources(folder, ["p1", "p2", "p3"], [])
    table.write_text(
        "id,patient,text,diagnoses\nl0,p1,Hot toe. Plan: rest.,gout\nl1,p2,Well,\nl2,p3,Well,\n"
    )
    return export, table


def test_i3_a_letter_stays_out_though_its_number_was_remembered_as_an_id(tmp_path):
    data, (export, table) = tmp_path / "data", overlapping(tmp_path)
    (early := tmp_path / "early.ndjson").write_text(ndjson(note("d0", "p0"), note("d1", "p1")))
    draw_into(data, [early, table], tmp_path / "cases.jsonl")
    for _ in range(2):  # and the doubt spreads to nobody else
        snapshot = build(data, [export, table], ids="mrn")
        assert [each.id for each in stored_documents(snapshot)] == ["l2"]  # l1 is p1's


@pytest.mark.parametrize(("said", "kept"), [("Patient/p1", ["l0", "l2", "d0"]), ("p1", ["l2"])])
def test_i3_if_an_earlier_version_remembered_it_so_the_operator_says_who(tmp_path, said, kept):
    data, paths = tmp_path / "data", overlapping(tmp_path)
    kept_in(data).path.write_text('{"format": 1, "patients": ["Patient/p1"]}')
    with pytest.raises(ConcordanceError, match="may have meant the patient whose number is 'p1'"):
        build(data, paths, ids="mrn")
    for listed in ([said], []):
        snapshot = build(data, paths, Exclusions(patients=frozenset(listed)), ids="mrn")
        assert [each.id for each in stored_documents(snapshot)] == kept


def test_a_draw_that_knew_the_record_costs_nobody_else(tmp_path):
    data, (export, table) = tmp_path / "data", overlapping(tmp_path)
    table.write_text(table.read_text().replace("l0,p1", "l0,p2").replace("l1,p2", "l1,p1"))
    draw_into(data, [export, table], tmp_path / "cases.jsonl", ids="mrn")
    snapshot = build(data, [export, table], ids="mrn")
    assert [each.id for each in stored_documents(snapshot)] == ["l1", "l2", "d0"]


def test_a_case_from_the_table_loses_the_name_that_the_record_gives(tmp_path):
    export, table = sources(tmp_path, ["M0"], [])
    export.write_text(ndjson(patient("p0", "mrn|M0") | {"name": [{"family": "Okonjo"}]}))
    table.write_text("id,patient,text,diagnoses\nl0,M0,Okonjo has a hot toe. Plan: rest.,gout\n")
    out = tmp_path / "cases.jsonl"
    draw_into(tmp_path / "data", [export, table], out)
    assert json.loads(out.read_text())["question"].lower() == "has a hot toe."


def test_a_drawn_patient_stays_out_after_a_merge_that_drops_their_record(tmp_path):
    data, (export, table) = tmp_path / "data", sources(tmp_path, [], [])
    table.write_text("id,patient,text,diagnoses\nl0,old,Hot toe. Plan: rest.,gout\n")
    other = patient("other", "plan|shared"), note("d1", "other")
    export.write_text(ndjson(patient("old", "mrn|M0", "plan|shared", birthDate="1950"), *other))
    draw_into(data, [export, table], tmp_path / "cases.jsonl")
    assert "M0" not in str(remembered(data))
    export.write_text(ndjson(patient("new", "mrn|M9", "mrn|M0"), note("d0", "new"), *other))
    assert [each.id for each in stored_documents(build(data, [export]))] == ["d1"]


def test_a_corpus_loses_a_drawn_patient_under_both_names(tmp_path):
    data, corpus = tmp_path / "data", tmp_path / "corpus"
    corpus.mkdir()
    people = [
        each for n in range(5) for each in (patient(f"p{n}", f"mrn|M{n}"), note(f"d{n}", f"p{n}"))
    ]
    (corpus / "export.ndjson").write_text(ndjson(*people))
    rows = (f"l{n},M{n},Hot toe for {n} days. Assessment: gout.,gout\n" for n in range(5))
    (corpus / "letters.csv").write_text("id,patient,text,diagnoses\n" + "".join(rows))
    ensure(data, corpus)
    draw_into(data, [corpus], tmp_path / "cases.jsonl")
    ensure(data, corpus)
    assert len(list(stored_documents(snapshots.listed(data)[-1]))) == 8
