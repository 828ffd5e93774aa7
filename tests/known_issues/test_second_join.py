"""`node join` is run again, with a list that names patients whom it has already drawn."""

import re

import pytest

from concordance import ConcordanceError
from concordance.cli.commands import joining
from tests.known_issues.showing import known, the_fault
from tests.provision.test_invitations import hubs as hubs
from tests.provision.test_invitations import invited
from tests.provision.test_joining_with_notes import PATIENTS
from tests.provision.test_joining_with_notes import notes as notes
from tests.provision.test_joining_with_notes import unexamined as unexamined

pytestmark = pytest.mark.small


@known("it says that the file was drawn earlier, and goes on")
def test_cases_of_patients_who_are_now_excluded_are_withdrawn(hubs, notes, tmp_path, unexamined):
    out, listed = tmp_path / "cases.jsonl", tmp_path / "listed.txt"
    terms = tmp_path / "node", invited(hubs, "twice"), [notes]
    joining.join(*terms, draw_cases=out, count=4, run=False)
    drawn = out.read_text()
    listed.write_text(sorted(PATIENTS)[int(re.search(r"(\d+) nights", drawn)[1]) - 2])
    try:
        joining.join(*terms, draw_cases=out, count=4, run=False, exclude_patients=[listed])
    except ConcordanceError as refusal:
        assert out.name in str(refusal)
    else:
        with the_fault():
            assert not out.exists() or out.read_text() != drawn
