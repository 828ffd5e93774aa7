"""Questions that are let through with no sign."""

import pytest

from concordance.cds.personal import People
from concordance.reading.identifiers import identifiers_in
from tests.known_issues.showing import known, the_fault


@known("no pattern finds every name")
def test_a_name_with_no_title_or_label_is_refused():
    with the_fault():
        assert identifiers_in("Seen with Ada Okafor, who has a cough")


@known("MR ANGIOGRAM has the same shape")
def test_a_title_in_capitals_is_refused():
    with the_fault():
        assert identifiers_in("Saw MR KHAN today")


@known("the chart's Patient lacks it, and it is written as any word may be")
@pytest.mark.parametrize("finding", ["Okafor informed", "Bruising, told okafor", "Seen by KHAN"])
def test_a_charts_finding_that_names_somebody_is_left_out(finding):
    people = People({"resourceType": "Patient", "name": [{"family": "Quill"}]}, [])
    assert people.may_be_in("Quill informed", is_public=False)
    with the_fault():
        assert people.may_be_in(finding, is_public=False)
