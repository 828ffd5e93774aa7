"""`Name` beside an empty heading has the layout of a form whose name was left blank."""

import pytest

from concordance.wire.identifiers import identifiers_in
from tests.wire.test_identifiers import TABLES


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it could be a form's next key")
def test_a_name_is_found_though_the_next_column_has_no_heading():
    rows = [["Name", "", "Ward", "Problem"], ["Ada Okafor", "7", "East", "fever"]]
    assert identifiers_in(TABLES["markdown"](rows)) == ["a name"]
