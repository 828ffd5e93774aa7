"""A wrong clock deletes nothing early, and once it is right, sealing and expiry go on."""

import asyncio
from unittest import mock

from concordance.hub.audit.blocks import DAY_S
from concordance.hub.audit.entries import files_in
from tests.hub.test_audit_catching_up import run_for
from tests.hub.test_audit_summaries import NOW_S, days_later, story
from tests.hub.test_segments import files_of


def clocks_off_by(days):
    return mock.patch("time.time", return_value=NOW_S + days * DAY_S)


async def check_that_a_new_day_is_sealed_and_expires(first, *others, due=(), kept=()):
    given, kept = first.answer(3).union(due), set(kept)
    await asyncio.sleep(40)
    sealed = len(files_of(first.folder))
    with days_later(1):
        await asyncio.sleep(700)
    assert len(files_of(first.folder)) > sealed
    for days, held in (90, given | kept), (91, kept):
        with days_later(days):
            await asyncio.sleep(5)
            assert all([await hub.held() == held for hub in (first, *others)])


@story(2)
async def test_a_brief_jump_of_every_clock_stops_neither_sealing_nor_expiry(a, b):
    before = a.answer(1)
    await asyncio.sleep(3)
    with clocks_off_by(200):
        await asyncio.sleep(4)
        during = a.answer(1, NOW_S + 200 * DAY_S)
        await asyncio.sleep(40)
        await b.restart()
    await asyncio.sleep(700)
    assert files_of(a.folder)
    await check_that_a_new_day_is_sealed_and_expires(a, b, due=before, kept=during)


@story(1)
async def test_an_hour_of_slow_clocks_stops_neither_sealing_nor_expiry(hub):
    await asyncio.sleep(3)
    with clocks_off_by(-100):
        await asyncio.sleep(3_610)
    await check_that_a_new_day_is_sealed_and_expires(hub)


@story(1)
async def test_an_hour_of_slow_clocks_delays_no_later_expiry(hub):
    hub.settings = {"keep_replies_days": 2}
    await hub.restart()
    await asyncio.sleep(3)
    with clocks_off_by(-100):
        await asyncio.sleep(3_610)
        hub.answer(1, NOW_S - 100 * DAY_S)
        await asyncio.sleep(40)
    hub.answer(3)
    await asyncio.sleep(40)
    assert files_in(hub.folder / "audit")
    await run_for(5, 0)
    with clocks_off_by(4):
        await asyncio.sleep(70)
    assert not files_in(hub.folder / "audit")


@story(2)
async def test_a_new_disk_gets_what_was_answered_after_an_hour_of_slow_clocks(a, b):
    await asyncio.sleep(3)
    with clocks_off_by(-100):
        await asyncio.sleep(3_610)
        given = a.answer(3, NOW_S - 100 * DAY_S)
        await asyncio.sleep(40)
    await a.kill()
    await b.restart(wipe=True)
    await asyncio.sleep(3)  # so its paced time begins before it has any summary
    a.start()
    await asyncio.sleep(40)
    assert await b.held() == given


@story(1)
async def test_a_clock_that_stays_slow_for_hours_costs_no_summary(hub):
    await asyncio.sleep(3)
    with clocks_off_by(-200):
        await asyncio.sleep(3_610)
        given = hub.answer(3, NOW_S - 200 * DAY_S)
        await asyncio.sleep(40)
    await run_for(89, 0)
    assert await hub.held() == given


@story(1, answering=1)
async def test_a_slow_clock_at_a_new_hubs_first_start_shortens_no_replies_days(a, only):
    only.settings, slow_s = {"keep_replies_days": 7}, NOW_S - 10 * DAY_S
    await only.kill()
    (only.folder / "audit/paced-time").write_text(f"{slow_s}\n")
    only.start()
    only.audit.exchange.retention.own_day = lambda: slow_s // DAY_S
    with clocks_off_by(-10), mock.patch.object(a.audit.exchange.retention, "own_day") as own_day:
        own_day.return_value = NOW_S // DAY_S
        await asyncio.sleep(3)
        only.answer(3, slow_s)
        await asyncio.sleep(40)
    del only.audit.exchange.retention.own_day
    await asyncio.sleep(100)
    assert files_in(only.folder / "audit")


@story(1)
async def test_replies_that_outlast_their_summaries_also_outlast_a_jump(hub):
    hub.keep_days, hub.settings = 2, {"keep_replies_days": 20}
    await hub.restart()
    hub.answer(3)
    await asyncio.sleep(40)
    await run_for(10, 100)
    with clocks_off_by(110):
        await asyncio.sleep(40)
    assert files_in(hub.folder / "audit")


@story(1)
async def test_deleting_its_dates_mends_a_hub_whose_first_clock_was_fast(hub):
    with clocks_off_by(200):
        await hub.restart(wipe=True)
        await asyncio.sleep(4)
    await hub.kill()
    for name in "date", "paced-time":
        (hub.folder / "audit" / name).unlink()
    hub.start()
    await asyncio.sleep(3)
    await check_that_a_new_day_is_sealed_and_expires(hub)
