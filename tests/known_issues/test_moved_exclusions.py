"""`node init` forgets everyone when `exclusions` names another file than before."""

import pytest

from tests.node.test_exclusions_file import TWO, Hospital


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it writes over the count")
def test_init_with_no_list_forgets_nobody_when_the_file_has_moved(make_cluster, tmp_path):
    hospital = Hospital(make_cluster(hubs=1, start=False), tmp_path)
    hospital.index(TWO)
    old = hospital.kept.path
    hospital.cluster.configure("hospital-00", exclusions=tmp_path / "writable.json")
    assert "excluded 2 ids" in hospital.init(check=False).stderr
    hospital.init("--exclude", old)
    assert hospital.index() == 18
