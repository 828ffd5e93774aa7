"""Summaries that are lost to the forced removal of a hub that is cut off."""

import asyncio

from tests.hub.test_audit_journal import ask
from tests.hub.test_audit_summaries import story
from tests.known_issues.showing import known, the_fault


@known("they are on its disk alone")
@story(answering=1)
async def test_the_last_summaries_of_a_hub_that_is_removed_while_cut_off_are_kept(a, b, c, only):
    only.is_linked = False
    given = await ask(only)
    for replica in a, b, c:
        replica.peers.admit([])
    await asyncio.sleep(5)
    with the_fault():
        assert await a.held() == given
