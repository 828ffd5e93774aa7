"""`Name` beside an empty heading has the layout of a form whose name was left blank."""

import pytest

from concordance.wire.identifiers import identifiers_in
from tests.wire.test_identifiers import TABLES


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it could be a form's next key")
def test_a_name_is_found_though_no_heading_shows_a_table():
    rows = [["Name", ""], ["Ada Okafor", "7"]]
    assert identifiers_in(TABLES["markdown"](rows)) == ["a name"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the next key is taken for a name")
def test_a_form_whose_name_was_left_blank_passes():
    assert identifiers_in("Name\t\tHeart Rate\t70") == []
