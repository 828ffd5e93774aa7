"""Record numbers that a FHIR export does not tie to the right record."""

import pytest

from concordance.files.exclusions import Exclusions
from concordance.files.streams import UnreadableFile
from concordance.node.search.documents import stored_documents
from tests.files.test_other_names import people, sources
from tests.node.remembering import build
from tests.node.test_stored_names import APART, hospital, without_records


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a table of ids could be the same")
def test_numbers_are_not_read_as_ids_when_the_export_lacks_one_of_them(tmp_path):
    # The first is p0's number. The second is the number of somebody whom the export lacks.
    paths = sources(tmp_path, ["p1", "M1"], ["p1", "p0"])
    try:
        first = people(paths)[0]
    except UnreadableFile:
        return
    assert first == "p0"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a draw keeps identifiers")
def test_i3_a_listed_patient_stays_out_of_an_export_that_lacks_their_record(tmp_path):
    data, export = tmp_path / "data", hospital(tmp_path, APART)["export"]
    build(data, export, Exclusions(patients=frozenset(["Patient/p0"])))
    held = stored_documents(build(data, without_records(*export)))
    assert "d0" not in [each.id for each in held]
