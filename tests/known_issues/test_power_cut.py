"""What a hub loses of its last summaries, in a power cut or when a kill meets a second fault."""

import asyncio

import pytest

from concordance.epoch.store import DiskError
from concordance.hub.consensus.summary_blocks import DAY_S
from tests.hub.test_audit_summaries import NOW_S, story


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="recovery comes before the links")
@story()
async def test_a_killed_hub_whose_clock_is_still_slow_loses_no_summary(a, b, _):
    slow_s = NOW_S - 100 * DAY_S
    given = a.answer(3, at_s=slow_s)
    await a.audit.written()
    await a.kill()
    a.start()
    a.audit.exchange._own_day = lambda: slow_s // DAY_S
    await asyncio.sleep(5)
    del a.audit.exchange._own_day
    await asyncio.sleep(4_000)
    assert await b.held() == given


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a failed save is retried soon")
@story(1)
async def test_summaries_that_wait_for_room_after_a_kill_raise_an_alert(hub):
    given = hub.answer(3)
    await hub.audit.written()
    await hub.kill()
    hub.start()
    add = hub.audit.summaries.add

    def add_nothing(blocks=()):
        if blocks:
            raise DiskError("the disk is nearly full")
        add()

    hub.audit.summaries.add = add_nothing
    await asyncio.sleep(5)
    assert await hub.held() == given or hub.audit.alert
