"""A table's record numbers that are also ids of a FHIR export's records."""

import pytest

from concordance.files.streams import UnreadableFile
from tests.files.test_other_names import people, sources


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a table of ids could be the same")
def test_numbers_are_not_read_as_ids_when_the_export_lacks_one_of_them(tmp_path):
    # The first is p0's number. The second is the number of somebody whom the export lacks.
    paths = sources(tmp_path, ["p1", "M1"], ["p1", "p0"])
    try:
        first = people(paths)[0]
    except UnreadableFile:
        return
    assert first == "p0"
