"""What goes with a disk when nothing else remembers it."""

from tests.hub.test_audit_copies import lost_with_the_disk
from tests.hub.test_audit_summaries import story
from tests.known_issues.showing import known, the_fault
from tests.node.test_exclusions_file import TWO
from tests.node.test_restored_nodes import BackedUp


@known("it is the node that it once was")
def test_patients_stay_excluded_when_the_whole_node_comes_from_a_backup(make_cluster, tmp_path):
    hospital = BackedUp(make_cluster(hubs=1, start=False), tmp_path)  # so no hub hears of the list
    held = hospital.index(TWO)
    assert held < hospital.everyone
    hospital.restore()
    with the_fault():
        assert hospital.index() == held


@known("a lone hub must go on answering")
@story()
async def test_a_cut_off_hub_that_loses_its_disk_loses_no_summary(a, b, c):
    a.is_linked = False
    with the_fault():
        assert await lost_with_the_disk(a, b, c) == set()
