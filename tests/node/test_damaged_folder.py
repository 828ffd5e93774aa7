"""Small damage in a node's folder stops neither the node nor its next index."""

import shutil

import pytest

from concordance.node import snapshots
from tests.node.test_first_cases import write_notes


def test_a_damaged_marker_of_the_corpus_has_it_indexed_again(tmp_path):
    snapshots.ensure(tmp_path, notes := write_notes(tmp_path))
    (tmp_path / "snapshots" / "corpus.sha256").write_bytes(b"\xb6" * 64)
    snapshots.ensure(tmp_path, notes)
    assert [each.name for each in snapshots.listed(tmp_path)] == ["000002"]


@pytest.mark.parametrize("name", ["000001.bak", "000001 (copy)", "2030-01-02"])
def test_a_copy_beside_a_snapshot_is_none(tmp_path, name):
    first = snapshots.build(tmp_path, [notes := write_notes(tmp_path)])
    shutil.copytree(first, first.with_name(name))
    assert snapshots.build(tmp_path, [notes]).name == "000002"


@pytest.mark.parametrize(
    ("name", "damage"),
    [
        ("patients.bin", lambda content: content[:-1] + b"\x80"),
        ("snapshot.json", lambda content: content.replace(b'"documents":60', b'"documents":600')),
    ],
)
def test_a_damaged_snapshots_sizes_refuse_no_notes(tmp_path, name, damage):
    path = snapshots.build(tmp_path, [notes := write_notes(tmp_path)]) / name
    path.write_bytes(damage(path.read_bytes()))
    assert snapshots.build(tmp_path, [notes]).name == "000002"
