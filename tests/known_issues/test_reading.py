"""A list whose title can be told from a condition only by its meaning."""

import pytest

from concordance.files.catalogue import read_catalogue
from concordance.files.streams import UnreadableFile

pytestmark = pytest.mark.xfail(raises=AssertionError, strict=True, reason="a known issue")


def test_an_unusual_title_is_not_a_condition(tmp_path):
    (path := tmp_path / "list.txt").write_text("Winter pressures\nflu\ngout\n")
    try:
        conditions = read_catalogue(path)
    except UnreadableFile:
        return
    assert [each.text for each in conditions] == ["flu", "gout"]
