"""With no Patient resource, nothing ties a patient's id to their record number."""

import pytest

from tests.node.remembering import build
from tests.node.test_stored_names import APART, hospital, listing, people, without_the_patient_file

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="it may be a stranger's")


def test_i3_a_patient_who_is_listed_by_id_stays_out_of_a_table_of_numbers(tmp_path):
    table = hospital(tmp_path, APART)["table"]
    assert 0 not in people(build(tmp_path / "data", table, listing("Patient/p0")))


def test_i3_a_list_of_bare_ids_and_numbers_keeps_both_out(tmp_path):
    export = without_the_patient_file(*hospital(tmp_path, APART)["export"])
    assert 0 not in people(build(tmp_path / "data", export, listing("M0", "p1")))
