"""Summaries that are lost because no hub can know better, or none can reach them."""

import asyncio
from unittest import mock

from concordance.hub.audit.blocks import DAY_S
from tests.hub.test_audit_journal import ask
from tests.hub.test_audit_summaries import NOW_S, story
from tests.known_issues.showing import known, the_fault


@known("it looks as if the time has passed")
@story()
async def test_summaries_outlast_a_time_when_every_hubs_clock_runs_ahead(a, b, c):
    given = await ask(a)
    await asyncio.sleep(1)
    with mock.patch("time.time", return_value=NOW_S + 100 * DAY_S):
        await asyncio.sleep(5)
    with the_fault():
        assert await b.held() == given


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
