"""An excluded patient stays out of a table that calls them by another of an export's names."""

import pytest

from concordance.files.exclusions import Exclusions
from concordance.files.omissions import Omissions
from concordance.node import snapshots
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
