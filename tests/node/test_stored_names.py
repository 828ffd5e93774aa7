"""A snapshot and a draw may each have had a FHIR export, its table of letters, or both."""

import itertools
import json
import shutil
from functools import partial
from pathlib import Path

import pytest

from concordance.errors import ConcordanceError
from concordance.files.exclusions import Exclusions
from concordance.node import snapshots
from concordance.node.search.documents import stored_documents
from concordance.node.search.manifest import read_manifest
from concordance.node.search.scorer import open_scorer
from tests.files.test_exports import ndjson, note, patient
from tests.node import remembering
from tests.node.remembering import draw_into, ensure, remembered
from tests.search.corpora import supported

build = partial(remembering.build, ids="mrn")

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
    draw_into(folder / "data", sources, folder / "cases.jsonl", ids="mrn")


def as_released(snapshot):
    """As version 0.3.0 made it: in format 3, with no names."""
    manifest = json.loads((snapshot / "snapshot.json").read_text())
    del manifest["file_bytes"]["other-names.json"]
    (snapshot / "snapshot.json").write_text(json.dumps(manifest | {"format": 3}))
    (snapshot / "other-names.json").unlink()
    return snapshot


def lose_names(snapshot):
    (snapshot / "other-names.json").unlink()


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
    names.write_text("x" * names.stat().st_size)
    with pytest.raises(ConcordanceError, match="damaged"):
        snapshots.check_exclusions(snapshot, Exclusions(patients=frozenset(["M0"])))


def test_a_saved_file_of_names_is_read(tmp_path):
    snapshot = build(tmp_path / "data", hospital(tmp_path, list("abcd"))["both"])
    sample = Path(__file__).parents[1] / "samples" / "other-names-1.json"
    shutil.copy(sample, as_released(snapshot) / "other-names.json")
    assert snapshots.holds_excluded(snapshot, Exclusions(patients=frozenset(["M0"])))


def test_a_saved_snapshot_of_format_4_opens_whole(tmp_path):
    saved = shutil.copytree(Path(__file__).parents[1] / "samples" / "snapshot-4", tmp_path / "s")
    assert people(saved) == {0, 1, 2, 3}
    assert read_manifest(saved).notes_until_s == 1_798_000_000
    assert supported(open_scorer("test", {"snapshot": saved, "min_patients": 1}), "toe", ["gout"])
    assert snapshots.holds_excluded(saved, listing("M0"))
    assert not snapshots.holds_excluded(saved, listing("M9"))
    lose_names(saved)
    with pytest.raises(ConcordanceError, match=r"unusable .*other-names\.json"):
        read_manifest(saved)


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


def without_records(export, system="mrn"):
    """The Patient file is lost, and the notes name their patients by identifier."""
    subjects = ({"identifier": {"system": system, "value": number}} for number in APART)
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


def listing(*patients):
    return Exclusions(patients=frozenset(patients))


def without_the_patient_file(export):
    export.write_text(ndjson(*(note(f"d{n}", f"p{n}") for n in range(4))))
    return [export]


@pytest.mark.parametrize("listed", ["Patient/p0", "p0", "mrn|M0", "M0"])
@pytest.mark.parametrize("later", [without_records, without_the_patient_file, None])
def test_i3_a_listed_patient_stays_out_of_any_source_once_their_record_was_seen(
    tmp_path, listed, later
):
    data, sources = tmp_path / "data", hospital(tmp_path, APART)
    build(data, sources["export"], listing(listed))
    paths = later(*sources["export"]) if later else sources["table"]
    for _ in range(2):
        assert people(build(data, paths)) == {1, 2, 3}
    assert listed.endswith("M0") or "M0" not in str(remembered(data))


@pytest.mark.parametrize(
    ("listed", "export", "is_checked"),
    [
        ("Patient/p0", without_records, False),
        ("p0", without_records, False),
        ("mrn|M0", without_records, True),
        ("M0", without_records, True),
        ("Patient/p0", without_the_patient_file, True),
        ("p0", without_the_patient_file, True),
        ("mrn|M0", without_the_patient_file, False),
        ("M0", without_the_patient_file, False),
    ],
)
def test_i3_an_export_that_a_list_cannot_be_checked_against_is_refused(
    tmp_path, listed, export, is_checked
):
    data, paths = tmp_path / "data", export(*hospital(tmp_path, APART)["export"])
    if is_checked:
        assert people(build(data, paths, listing(listed))) == {1, 2, 3}
        return
    with pytest.raises(ConcordanceError, match="lacks the Patient resources"):
        build(data, paths, listing(listed))
    assert not snapshots.listed(data)


def test_i3_so_is_one_by_identifiers_that_their_record_never_gave(tmp_path):
    draw(tmp_path, export := hospital(tmp_path, APART)["export"])
    with pytest.raises(ConcordanceError, match=r"names patients as nhs\|"):
        build(tmp_path / "data", without_records(*export, "nhs"))


def test_a_list_with_somebody_who_has_no_notes_needs_no_patient_file(tmp_path):
    paths = without_the_patient_file(*hospital(tmp_path, APART)["export"])
    assert people(build(tmp_path / "a", paths, listing("p0", "Patient/p8"))) == {1, 2, 3}
    notes = Exclusions(either=frozenset(["d0"]), notes=frozenset(["d9"]))
    assert people(build(tmp_path / "b", paths, notes)) == {1, 2, 3}


def test_an_identifier_that_others_share_excludes_none_of_them(tmp_path):
    data, (export,) = tmp_path / "data", hospital(tmp_path, APART)["export"]
    family = [patient(f"p{n}", f"mrn|M{n}", "plan|1", birthDate=f"200{n}") for n in range(4)]
    export.write_text(ndjson(*family, *(note(f"d{n}", f"p{n}") for n in range(4))))
    for listed in (listing("Patient/p2"), listing()):
        assert people(build(data, [export], listed)) == {0, 1, 3}


def test_i3_every_copy_of_their_record_gives_its_identifiers(tmp_path):
    data, (export,) = tmp_path / "data", hospital(tmp_path, APART)["export"]
    export.write_text(export.read_text() + "\n" + ndjson(patient("p0", "mrn|new")))
    build(data, [export], listing("mrn|new"))
    assert people(build(data, without_records(export))) == {1, 2, 3}


@pytest.mark.parametrize("fault", [as_released, lose_names])
@pytest.mark.parametrize("numbers", [APART, OVERLAPPING])
def test_i3_nobody_is_drawn_while_the_snapshot_lacks_its_names(tmp_path, numbers, fault):
    sources, data = hospital(tmp_path, numbers), tmp_path / "data"
    fault(older := build(data, sources["both"]))
    with pytest.raises(ConcordanceError, match="index"):
        draw(tmp_path, sources["table"])
    assert not remembered(data).ids
    newer = build(data, sources["both"])
    draw(tmp_path, sources["table"])
    for snapshot in (older, newer):
        with pytest.raises(ConcordanceError):
            snapshots.check_exclusions(snapshot, remembered(data))


def test_a_corpus_with_no_names_loses_no_record_whose_id_is_an_excluded_number(tmp_path, caplog):
    data, (export,) = tmp_path / "data", hospital(tmp_path, OVERLAPPING)["export"]
    ensure(data, export)
    older = as_released(snapshots.listed(data)[-1])
    remembering.kept_in(data).write(listing("p3"))
    ensure(data, export)
    assert snapshots.listed(data) == [older]
    assert "run `concordance node index`" in caplog.text


def test_an_earlier_snapshot_that_kept_its_exclusions_still_calibrates(tmp_path):
    data, sources = tmp_path / "data", hospital(tmp_path, APART)
    snapshot = as_released(build(data, sources["both"], listing("M0")))
    snapshots.check_exclusions(snapshot, remembered(data))
    assert people(snapshot) == {1, 2, 3}


def test_i3_a_number_that_is_also_an_id_stays_out_beside_an_export_with_no_patients(tmp_path):
    export, table = hospital(tmp_path, OVERLAPPING)["both"]
    build(tmp_path / "data", [export], listing("Patient/p0"))
    paths = [*without_the_patient_file(export), table]
    with pytest.raises(ConcordanceError, match="table_ids"):
        remembering.build(tmp_path / "data", paths)
    assert len(list(stored_documents(snapshot := build(tmp_path / "data", paths)))) == 6
    assert people(snapshot) == {1, 2, 3}
