"""Questions that are let through with no sign."""

import pytest

from concordance.cds.personal import People
from concordance.wire.identifiers import identifiers_in
from tests.files.test_exports import attached, condition, ndjson, note
from tests.known_issues.showing import known, the_fault
from tests.node.remembering import draw_into


@known("no pattern finds every name")
def test_a_name_with_no_title_or_label_is_refused():
    with the_fault():
        assert identifiers_in("Seen with Ada Okafor, who has a cough")


@known("the chart's Patient lacks it, and it is written as any word may be")
@pytest.mark.parametrize("finding", ["Okafor informed", "Bruising, told okafor", "Seen by KHAN"])
def test_a_charts_finding_that_names_somebody_is_left_out(finding):
    people = People({"resourceType": "Patient", "name": [{"family": "Quill"}]}, [])
    assert people.may_be_in("Quill informed", is_public=False)
    with the_fault():
        assert people.may_be_in(finding, is_public=False)


@known("it is sought only as the record writes it")
def test_a_drawn_case_loses_its_patients_birth_date_in_another_form(tmp_path):
    text = "Cough and fever for a week. Since 03/04/1961 well. Since 1961-03-04 fit. Feels tired."
    patient = {"resourceType": "Patient", "id": "p1", "birthDate": "1961-03-04"}
    resources = patient, note("a", content=[attached(text)]), condition("c")
    (export := tmp_path / "export.ndjson").write_text(ndjson(*resources))
    draw_into(tmp_path, [export], out := tmp_path / "cases.jsonl", words=16)
    assert "Feels tired" in out.read_text() and "1961-03-04" not in out.read_text()
    with the_fault():
        assert "03/04/1961" not in out.read_text()
