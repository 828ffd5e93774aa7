"""Replies are kept for their days, make way on a full disk, and the hub says when it will fill."""

import asyncio
import random
import shutil
from unittest import mock

import pytest

from concordance.durable import write_durably
from concordance.hub.audit.blocks import DAY_S
from concordance.hub.audit.forecast import Forecast
from concordance.hub.http.status import alerts_of
from tests.epoch.clock import SimulatedLoop
from tests.hub.conftest import DISK_BYTES
from tests.hub.test_audit_files import audit_in, found, record
from tests.hub.test_audit_journal import ask
from tests.hub.test_audit_summaries import NOW_S, days_later, story

GB = 10**9


@story()
async def test_replies_go_after_their_days_and_their_summaries_stay(a, b, c):
    a.settings = {"keep_replies_days": 7}
    await a.restart()
    (old,) = await ask(a)
    await asyncio.sleep(40)
    with days_later(7):
        await asyncio.sleep(40)
        (new,) = await ask(a, at_s=NOW_S + 7 * DAY_S)
        await asyncio.sleep(40)
        assert await a.audit.entries.find(old)
    with days_later(8):
        await asyncio.sleep(40)
    assert [bool(await a.audit.entries.find(each)) for each in (old, new)] == [False, True]
    assert await a.held() == {old, new}


@story()
async def test_replies_that_a_slow_clock_dated_are_kept_for_their_days(a, b, c):
    a.settings = {"keep_replies_days": 7}
    await a.restart()
    await asyncio.sleep(5)
    (given,) = await ask(a, at_s=NOW_S - 30 * DAY_S)
    await asyncio.sleep(40)
    for days, is_kept in (7, True), (8, False):
        with days_later(days):
            await asyncio.sleep(40)
        assert bool(await a.audit.entries.find(given)) == is_kept


@story()
async def test_no_jump_of_the_clocks_deletes_replies(a, b, c):
    a.settings = {"keep_replies_days": 7}
    await a.restart()
    (given,) = await ask(a)
    await asyncio.sleep(40)
    with mock.patch("time.time", return_value=NOW_S + 100 * DAY_S):
        await asyncio.sleep(100)
    assert await a.audit.entries.find(given)


def test_the_oldest_replies_make_way_for_new_ones(small_disk):
    audit = audit_in(small_disk, keep_replies_days=7, file_bytes=DISK_BYTES // 64)
    for number in range(100):
        record(audit, number, reply_bytes=DISK_BYTES // 64)
    kept = found(small_disk, range(100))
    assert (audit.problem, kept) == (None, list(range(kept[0], 100))) and 20 < len(kept) < 30


@pytest.mark.parametrize("limit", [{"keep_bytes": GB}, {"files": 99}, {}])
def test_replies_make_way_when_another_fills_the_disk_unless_all_are_to_be_kept(small_disk, limit):
    audit = audit_in(small_disk, file_bytes=DISK_BYTES // 64, **limit)
    for number in range(20):
        record(audit, number, reply_bytes=DISK_BYTES // 64)
    (small_disk / "other").write_bytes(bytes(shutil.disk_usage(small_disk).free))
    promised_bytes = audit.room_bytes()
    record(audit)
    assert found(small_disk, range(20)) == list(range(16 if limit else 0, 20))
    assert shutil.disk_usage(small_disk).free >= promised_bytes >= (DISK_BYTES // 4 if limit else 0)
    if limit:
        write_durably(small_disk / "an order to prune", bytes(DISK_BYTES // 8))


def forecast_after(hours, room_at):
    async def watch():
        forecast = Forecast(lambda: room_at(int(now() // 3_600)))
        now = asyncio.get_running_loop().time
        running = asyncio.create_task(forecast.run())
        await asyncio.sleep(3_600 * hours + 60)
        running.cancel()
        return forecast

    with asyncio.Runner(loop_factory=lambda: SimulatedLoop(random.Random(0))) as runner:
        return runner.run(watch())


def test_a_disk_that_is_filling_raises_the_alert_a_week_ahead():
    def room_at(hour):
        return 20 * GB - hour * GB // 12

    early, sooner, late = (forecast_after(hours, room_at) for hours in (6, 60, 84))
    assert [each.days_left for each in (early, sooner, late)] == [None, 7.5, 6.5]
    hub = mock.MagicMock(**{"epochs.active": None, "catching_up.lags": list, "peers.away": list})
    hub.suspending.problem = None
    hub.config.http_certificate = hub.epochs.tables.problem = None
    status = mock.MagicMock(certificate_expires_s=1 << 40, disk_free_bytes=10 * GB)
    for hub.audit.forecast, is_raised in (sooner, False), (late, True):
        assert ("full in 6.5 days" in (alerts_of(hub, status)["disk_low"] or "")) == is_raised


@pytest.mark.parametrize("hours", [25, 36, 47])
def test_a_record_that_loses_a_day_for_each_that_it_gains_is_not_filling(hours):
    assert forecast_after(hours, lambda hour: 5 * GB - hour % 24 * GB // 12).days_left is None
