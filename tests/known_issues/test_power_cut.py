"""What a hub loses when its unsynced writes never reach the disk."""

import asyncio

import pytest

from tests.hub.test_audit_summaries import story


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the journal is not synced")
@story(1)
async def test_a_power_cut_loses_no_summary_of_an_answer_that_left(hub):
    given = hub.answer(5)
    await hub.audit.written()
    await hub.kill()
    for path in hub.folder.glob("audit/*.pending"):
        path.write_bytes(b"")
    hub.start()
    await asyncio.sleep(0.01)
    assert await hub.held() == given


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the journal is offered to no peer")
@story()
async def test_a_killed_hub_with_a_full_disk_leaves_no_silent_gap_at_the_others(a, b, _):
    given = a.answer(5)
    await a.audit.written()
    await a.kill()
    a.start()
    a.fill_disk()
    await asyncio.sleep(5)
    assert await b.held() == given or b.audit.exchange.lag
