"""What goes with a disk when nothing else remembers it."""

import asyncio

from tests.hub.test_audit_journal import ask
from tests.hub.test_audit_summaries import story
from tests.known_issues.showing import known, the_fault


@known("replies would crowd out the summaries")
@story()
async def test_a_lone_hub_whose_nodes_are_short_of_room_loses_no_replies_with_its_disk(a, b, c):
    for node in a.nodes:
        node.box._max_bytes = 14_000
    a.is_linked = b.is_linked = c.is_linked = False
    given = [await ask(a) for _ in range(30)]
    await a.restart(wipe=True)
    b.is_linked = c.is_linked = True
    await asyncio.sleep(10)
    assert await b.held() == set().union(*given)
    with the_fault():
        assert any([await hub.audit.entries.find(*given[-1]) for hub in (a, b, c)])


@known("no hub copies replies again")
@story()
async def test_replies_outlast_disks_that_are_lost_one_at_a_time(*hubs):
    given = await ask(hubs[0])
    await asyncio.sleep(10)
    assert any([await hub.audit.entries.find(*given) for hub in hubs])
    for hub in hubs:
        await hub.restart(wipe=True)
        await asyncio.sleep(120)
    assert await hubs[0].held() == given
    with the_fault():
        assert any([await hub.audit.entries.find(*given) for hub in hubs])
