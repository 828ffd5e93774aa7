"""Summaries that are lost to wrong clocks, or to the forced removal of a hub that is cut off."""

import asyncio
from unittest import mock

from concordance.hub.audit import retention
from concordance.hub.audit.blocks import DAY_S
from tests.hub.test_audit_journal import ask
from tests.hub.test_audit_summaries import NOW_S, days_later, story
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


@known("it looks as if the hubs had been stopped all that time")
@story()
async def test_summaries_last_their_90_days_if_every_clock_jumps_ahead_and_stays(a, b, c):
    """Here a second stands for ten days."""
    given = a.answer(3)
    await asyncio.sleep(40)  # after which no journal has them
    pace = retention._PACE * 10 * DAY_S
    with days_later(100), mock.patch.object(retention, "_PACE", pace):
        await asyncio.sleep(2)
        assert await b.held() == given
        await asyncio.sleep(6)
    held = await b.held()
    with the_fault():
        assert held == given


@known("nothing on its disk showed a later date")
@story(1)
async def test_a_lone_hub_with_a_slow_clock_and_an_empty_disk_files_by_the_true_date(hub):
    with mock.patch("time.time", return_value=NOW_S - 80 * DAY_S):
        await hub.restart(wipe=True)
        given = hub.answer(3, NOW_S - 80 * DAY_S)
        await asyncio.sleep(40)
    await asyncio.sleep(5)
    assert await hub.held() == given
    with days_later(60):
        await asyncio.sleep(5)
    held = await hub.held()
    with the_fault():
        assert held == given
