"""A run has had the excluded patient's resource, and a later one still gets somebody wrong."""

import pytest

from tests.node.remembering import build
from tests.node.test_stored_names import (
    OVERLAPPING,
    hospital,
    listing,
    people,
)

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="numbers are matched ill")
NUMBERS = ["100", "101", "102", "103"]


def remembering_p0(folder, numbers):
    sources = hospital(folder, numbers)
    build(folder / "data", sources["export"], listing("Patient/p0"))
    return sources["both"]


def test_i3_a_padded_number_with_its_system_stays_out_of_a_table_that_comes_alone(tmp_path):
    _, table = remembering_p0(tmp_path, NUMBERS)
    table.write_text(table.read_text().replace(",10", ",mrn|0010"))
    assert 0 not in people(build(tmp_path / "data", [table]))


def test_a_table_with_its_own_numbers_loses_no_stranger(tmp_path):
    sources = remembering_p0(tmp_path, NUMBERS)
    sources[1].write_text("id,patient,text\nl9,100,Well\n")
    assert 9 in people(build(tmp_path / "data", sources, ids="own"))


def test_a_stranger_whose_number_is_a_listed_records_id_stays(tmp_path):
    sources = remembering_p0(tmp_path, OVERLAPPING)
    assert people(build(tmp_path / "data", sources, ids="mrn")) == {1, 2, 3}
