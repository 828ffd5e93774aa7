"""A hospital draws, before its first index, from an export with other names and other wording."""

from contextlib import suppress

from concordance.errors import ConcordanceError
from tests.known_issues.showing import known, the_fault
from tests.node.remembering import build, draw_into
from tests.node.test_drawn_patients import export
from tests.node.test_excluded_patients import patients_in


@known("nothing ties the two exports")
def test_the_drawn_patients_are_not_indexed(tmp_path):
    other = export(tmp_path, "H{}".format, "Short of breath for {} days.\nAssessment: CHF.")
    draw_into(tmp_path, other, tmp_path / "cases.jsonl", 10)
    with the_fault(), suppress(ConcordanceError):
        assert len(patients_in(build(tmp_path, export(tmp_path)))) == 30
