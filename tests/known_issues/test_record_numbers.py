"""A table's record numbers that are also ids of a FHIR export's records."""

import pytest

from concordance.files.streams import UnreadableFile
from concordance.node import snapshots
from concordance.node.search.documents import stored_documents
from tests.files.test_other_names import indexed, people, sources


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="such a number is not remembered")
def test_i3_such_a_number_stays_excluded_when_the_table_comes_alone(tmp_path):
    indexed(tmp_path, ["p1", "M1"], ["p1", "M1"], "Patient/p0")
    alone = snapshots.build(tmp_path / "data", [tmp_path / "letters.csv"], allow_shrink=True)
    assert [each.id for each in stored_documents(alone)] == ["l1"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a table of ids could be the same")
def test_numbers_are_not_read_as_ids_when_the_export_lacks_one_of_them(tmp_path):
    # The first is p0's number. The second is the number of somebody whom the export lacks.
    paths = sources(tmp_path, ["p1", "M1"], ["p1", "p0"])
    try:
        first = people(paths)[0]
    except UnreadableFile:
        return
    assert first == "p0"
