"""An excluded patient stays out of a table that calls them by another of an export's names."""

import pytest

from concordance.files.documents import ReadOptions
from concordance.files.exclusions import Exclusions
from concordance.files.omissions import Omissions
from concordance.node import snapshots
from concordance.node.first_cases import write_cases
from concordance.node.search.documents import stored_documents
from tests.files.test_exports import ndjson, note, patient


def indexed(folder, numbers, in_table, listed):
    export, table, omissions = folder / "export.ndjson", folder / "letters.csv", Omissions()
    records = [patient(f"p{n}", f"mrn|{number}") for n, number in enumerate(numbers)]
    export.write_text(ndjson(*records, *(note(f"d{n}", f"p{n}") for n in range(2))))
    table.write_text(
        "id,patient,text\n" + "".join(f"l{n},{p},Gout\n" for n, p in enumerate(in_table))
    )
    exclusions = Exclusions(patients=frozenset([listed]))
    snapshot = snapshots.build(folder / "data", [export, table], exclusions, omissions=omissions)
    assert omissions.counts == {"notes of excluded patients": 2}
    return {each.id for each in stored_documents(snapshot)}


@pytest.mark.parametrize("listed", ["M0", "p0", "Patient/p0"])
@pytest.mark.parametrize("in_table", [["p0", "p1"], ["M0", "M1"]])
def test_their_letters_are_left_out_with_their_notes(tmp_path, listed, in_table):
    assert indexed(tmp_path, ["M0", "M1"], in_table, listed) == {"d1", "l1"}


def test_a_record_whose_id_is_their_number_is_somebody_else(tmp_path):
    assert indexed(tmp_path, ["p1", "M1"], ["p0", "p1"], "Patient/p0") == {"d1", "l1"}


def test_a_corpus_loses_a_drawn_patient_under_both_names(tmp_path):
    data, corpus = tmp_path / "data", tmp_path / "corpus"
    corpus.mkdir()
    people = [
        each for n in range(5) for each in (patient(f"p{n}", f"mrn|M{n}"), note(f"d{n}", f"p{n}"))
    ]
    (corpus / "export.ndjson").write_text(ndjson(*people))
    rows = (f"l{n},M{n},Hot toe for {n} days. Assessment: gout.,gout\n" for n in range(5))
    (corpus / "letters.csv").write_text("id,patient,text,diagnoses\n" + "".join(rows))
    snapshots.ensure(data, corpus)
    write_cases(data, [corpus], tmp_path / "cases.jsonl", ReadOptions(), None, 1, print)
    snapshots.ensure(data, corpus)
    assert len(list(stored_documents(snapshots.listed(data)[-1]))) == 8
