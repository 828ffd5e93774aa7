"""What stays in an index, and what stays out, when a FHIR export's records and notes change."""

import pytest

from concordance.errors import ConcordanceError
from concordance.files.exclusions import Exclusions
from concordance.node import snapshots
from concordance.node.search.documents import stored_documents
from tests.files.test_exports import attached, deletion, link, meta, ndjson, note, patient
from tests.node.remembering import build


@pytest.fixture
def indexed(tmp_path):
    def index(*resources, **lists):
        (export := tmp_path / "all.ndjson").write_text(ndjson(*resources))
        snapshot = build(tmp_path, [export], Exclusions(**lists), allow_shrink=True)
        return "".join(each.id for each in stored_documents(snapshot))

    return index


def after(id, code="replaces"):
    return {"relatesTo": [{"code": code, "target": {"reference": f"DocumentReference/{id}"}}]}


def test_a_respelt_record_number_is_refused_though_it_is_another_patients_id(indexed):
    export = patient("7", "mrn|000012"), patient("12", "mrn|450"), note("a", "7"), note("b", "12")
    with pytest.raises(ConcordanceError, match="also '000012'"):
        indexed(*export, patients={"12"})
    assert indexed(*export, patients={"Patient/12"}) == "a"
    assert indexed(*export, patients={"12", "000012"}) == ""


@pytest.mark.parametrize(("gone", "kept"), [("a", "bc"), ("b", "ac")])
def test_deleting_a_duplicate_record_leaves_the_others_notes(indexed, gone, kept):
    records = patient("a", "mrn|1"), patient("b", "mrn|1"), deletion(f"Patient/{gone}")
    by_number = note("c", subject={"identifier": {"system": "mrn", "value": "1"}})
    assert indexed(*records, note("a", "a"), note("b", "b"), by_number) == kept


@pytest.mark.parametrize(("kind", "kept"), [("replaced-by", ""), ("seealso", "a")])
def test_a_merged_record_goes_with_its_successor(indexed, kind, kept):
    records = patient("a", link=link(kind, "b")), patient("b"), deletion("Patient/b")
    assert indexed(*records, note("a", "a")) == kept


@pytest.mark.parametrize(("time", "kept"), [("09:00:00Z", ""), ("11:00:00Z", "a")])
def test_a_record_that_is_newer_than_its_deletion_stands(indexed, time, kept):
    gone = deletion("Patient/p1") | {"meta": meta("", "10:00:00Z")}
    assert indexed(patient("p1", meta=meta("", time)), gone, note("a")) == kept


@pytest.mark.parametrize(
    ("change", "kept"),
    [
        (note("b", status="entered-in-error", **after("a")), "a"),
        (deletion("DocumentReference/b"), "a"),
        (note("b"), "ab"),
        (note("c", **after("b")), "c"),
    ],
)
def test_only_an_amendment_that_stands_replaces_its_original(indexed, change, kept):
    assert indexed(note("a"), note("b", **after("a")), change) == kept


@pytest.mark.parametrize(
    "versions",
    [
        [note("b", **after("a")), note("c", **after("b"))],
        [note("a"), note("c", **after("a", "transforms"))],
        [note("c"), note("a", status="entered-in-error", **after("c"))],
        [note("a", status="superseded"), note("b"), note("c")],
        [
            note("a", identifier=[{"value": "7"}]),
            note("c", relatesTo=[{"code": "replaces", "target": {"identifier": {"value": "7"}}}]),
        ],
    ],
)
def test_every_version_of_an_excluded_note_stays_out_for_good(indexed, versions):
    other = note("z", visit="v2")
    assert indexed(*versions, other, notes={"a"}) == "z"
    assert indexed(note("c"), other) == "z"


def test_rtf_in_a_binary_is_read_whole(indexed, tmp_path):
    body = attached(r"{\rtf1 Gout}", "application/rtf")["attachment"]
    content = [{"attachment": {"url": "Binary/1"}}]
    indexed({"resourceType": "Binary", "id": "1"} | body, note("a", content=content))
    assert [each.text for each in stored_documents(snapshots.listed(tmp_path)[-1])] == ["Gout"]
