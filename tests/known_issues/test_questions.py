"""Questions that are let through with no sign."""

import pytest

from concordance.wire.identifiers import identifiers_in


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no pattern finds every name")
def test_a_name_with_no_title_or_label_is_refused():
    assert identifiers_in("Seen with Ada Okafor, who has a cough")
