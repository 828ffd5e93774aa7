"""Layouts that only their meaning tells from others: a title, and a dash beside a plus."""

import pytest

from concordance.files.catalogue import read_catalogue
from concordance.files.markup import plain_text
from concordance.files.streams import UnreadableFile
from tests.reading.notes import weights

pytestmark = pytest.mark.xfail(raises=AssertionError, strict=True, reason="a known issue")


def test_an_unusual_title_is_not_a_condition(tmp_path):
    (path := tmp_path / "list.txt").write_text("Winter pressures\nflu\ngout\n")
    try:
        conditions = read_catalogue(path)
    except UnreadableFile:
        return
    assert [each.text for each in conditions] == ["flu", "gout"]


def test_a_dash_before_a_finding_beside_a_plus_is_not_always_a_denial():
    assert weights(plain_text("-gout +crystals"), "gout") == [1]
