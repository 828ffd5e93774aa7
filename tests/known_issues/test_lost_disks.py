"""What goes with a disk when nothing else remembers it."""

import pytest

from tests.hub.test_audit_copies import lost_with_the_disk
from tests.hub.test_audit_summaries import story
from tests.node.test_restored_nodes import BackedUp


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is the node that it once was")
def test_patients_stay_excluded_when_the_whole_node_comes_from_a_backup(make_cluster, tmp_path):
    hospital = BackedUp(make_cluster(hubs=1, start=False), tmp_path)  # so no hub hears of the draw
    hospital.run("cases", "--out", tmp_path / "cases.jsonl", "--count", 9)
    held = hospital.index()
    hospital.restore()
    assert hospital.index() == held


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a lone hub must go on answering")
@story()
async def test_a_cut_off_hub_that_loses_its_disk_loses_no_summary(a, b, c):
    a.is_linked = False
    assert await lost_with_the_disk(a, b, c) == set()
