"""A hospital draws, before its first index, from an export with other names and other wording."""

from contextlib import suppress

import pytest

from concordance.errors import ConcordanceError
from tests.node.remembering import build, draw_into
from tests.node.test_drawn_patients import export
from tests.node.test_excluded_patients import patients_in


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="nothing ties the two exports")
def test_the_drawn_patients_are_not_indexed(tmp_path):
    other = export(tmp_path, "H{}".format, "Short of breath for {} days.\nAssessment: CHF.")
    draw_into(tmp_path, other, tmp_path / "cases.jsonl", 10)
    with suppress(ConcordanceError):
        assert len(patients_in(build(tmp_path, export(tmp_path)))) == 30
