"""Names under a heading that has no colon, on lines that have no mark."""

import pytest

from tests.reading.notes import weights


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="`Denies` could be an answer")
def test_unmarked_lines_under_denies_are_denied():
    assert weights("Gout.\n\nDenies\nAsthma\nStroke", "gout", "asthma", "stroke") == [1, 0, 0]
