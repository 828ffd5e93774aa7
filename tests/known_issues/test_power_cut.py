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
