"""A first start with a fast clock looks just like a right one, after which clocks are slow."""

import asyncio

from tests.hub.test_audit_summaries import story
from tests.hub.test_wrong_clocks import check_that_a_new_day_is_sealed_and_expires, clocks_off_by
from tests.known_issues.showing import known, the_fault


@known("setting the paced time back would lose answers whenever clocks are slow")
@story(1)
async def test_a_fast_clock_at_the_first_start_stops_neither_sealing_nor_expiry(hub):
    with clocks_off_by(200):
        await hub.restart(wipe=True)
        await asyncio.sleep(4)
    await asyncio.sleep(3_610)
    await hub.restart()
    with the_fault():
        await check_that_a_new_day_is_sealed_and_expires(hub)
