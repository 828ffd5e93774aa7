"""A snapshot with no `other-names.json`, as 0.3.0 made them, can't say what its ids are."""

import pytest

from concordance.node import snapshots
from concordance.node.stored_names import FILE_NAME
from tests.node.remembering import build, ensure, remembered
from tests.node.test_stored_names import APART, OVERLAPPING, draw, hospital, people

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="it passes for a table's")


def test_i3_it_is_known_to_hold_a_patient_who_is_drawn_from_the_table(tmp_path):
    sources, data = hospital(tmp_path, APART), tmp_path / "data"
    (build(data, sources["both"]) / FILE_NAME).unlink()
    draw(tmp_path, sources["table"])
    assert snapshots.holds_excluded(snapshots.listed(data)[-1], remembered(data))


def test_a_corpus_loses_no_record_whose_id_is_a_drawn_number(tmp_path):
    data, (export,) = tmp_path / "data", hospital(tmp_path, OVERLAPPING)["export"]
    ensure(data, export)
    (snapshots.listed(data)[-1] / FILE_NAME).unlink()
    draw(tmp_path, [export])
    ensure(data, export)
    assert people(snapshots.listed(data)[-1]) == {1, 2, 3}
