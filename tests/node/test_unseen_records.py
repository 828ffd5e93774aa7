"""With no Patient resource, nothing ties a patient's id to their record number."""

import re

import pytest

from concordance.errors import ConcordanceError
from tests.clusters import concordance
from tests.files.test_exports import ndjson, patient
from tests.node.remembering import build, draw_into
from tests.node.test_stored_names import APART, hospital, listing, people, without_the_patient_file


@pytest.mark.parametrize(
    ("listed", "ids", "refusal"),
    [
        ("Patient/p0", None, "table_ids"),
        ("Patient/p0", "mrn", "lacks the Patient resources"),
        ("mrn|M0", None, "table_ids"),
        ("mrn|m0", "mrn", "add that spelling"),
        ("m0", "mrn", "add that spelling"),
        ("mrn|M0", "mrn", None),
        ("M0", "mrn", None),
        ("M0", "own", None),
        ("M0", None, None),
    ],
)
def test_i3_a_listed_patient_stays_out_of_a_table_of_numbers(tmp_path, listed, ids, refusal):
    table = hospital(tmp_path, APART)["table"]
    if refusal:
        with pytest.raises(ConcordanceError, match=refusal):
            build(tmp_path / "data", table, listing(listed), ids=ids)
    else:
        assert people(build(tmp_path / "data", table, listing(listed, "M9"), ids=ids)) == {1, 2, 3}


def test_a_table_of_ids_need_not_have_everyone_who_is_listed(tmp_path):
    table = hospital(tmp_path, ["p0", "p1", "p2", "p3"])["table"]
    listed = listing("Patient/p0", "Patient/p9")
    assert people(build(tmp_path / "data", table, listed, ids="id")) == {1, 2, 3}


def test_i3_a_list_of_bare_ids_and_numbers_is_refused_until_it_is_vouched_for(
    tmp_path, make_cluster
):
    config, listed = make_cluster(start=False).config_path("hospital-00"), tmp_path / "list.txt"
    export = without_the_patient_file(*hospital(tmp_path, APART)["export"])
    command = "node", "index", config, "--offline", *export, "--exclude-patients", listed
    listed.write_text("M0\np1\n")
    refusal = " ".join(concordance(*command, check=False).stderr.split())
    assert "'M0' is to be excluded" in refusal
    listed.write_text("M0\np0\np1\n")
    config.write_text(f"{re.search('`(.*?)`', refusal)[1]}\n{config.read_text()}")
    assert "holds 2 documents" in concordance(*command).stdout


@pytest.mark.parametrize("listed", ["Patient/p0", "p0", "M0", None])
@pytest.mark.parametrize("has_bare_records", [False, True])
def test_i3_one_who_is_found_in_one_source_may_still_be_in_another(
    tmp_path, listed, has_bare_records
):
    export, table = hospital(tmp_path, APART)["both"]
    without_the_patient_file(export)
    if has_bare_records:
        export.write_text(f"{export.read_text()}\n{ndjson(*(patient(f'p{n}') for n in range(4)))}")
    if not listed:
        draw_into(tmp_path / "data", [export, table], tmp_path / "cases.jsonl")
    with pytest.raises(ConcordanceError, match="lists_give_every_name"):
        build(tmp_path / "data", [export, table], listed and listing(listed))
