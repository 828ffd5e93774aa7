"""What goes with a disk when nothing else remembers it."""

from tests.hub.test_audit_copies import lost_with_the_disk
from tests.hub.test_audit_summaries import story
from tests.known_issues.showing import known, the_fault


@known("a lone hub must go on answering")
@story()
async def test_a_cut_off_hub_that_loses_its_disk_loses_no_summary(a, b, c):
    a.is_linked = False
    with the_fault():
        assert await lost_with_the_disk(a, b, c) == set()
