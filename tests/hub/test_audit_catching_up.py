"""A replica knows when it lacks summaries, is sent each once, and deletes none that a hub wants."""

import asyncio
import shutil
from collections import Counter
from pathlib import Path
from unittest import mock

import pytest

from concordance.hub.audit import retention
from concordance.hub.audit.blocks import DAY_S
from concordance.wire.messages import AuditBlocks
from tests.hub.test_audit_summaries import NOW_S, Link, days_later, story


@pytest.fixture(autouse=True)
def one_block_in_a_page(monkeypatch):
    monkeypatch.setattr("concordance.hub.audit.exchange._PAGE_BYTES", 1)


def backlog(hub):
    return set().union(*(hub.answer(1, NOW_S + second) for second in range(30)))


@story()
async def test_a_replica_that_was_cut_off_says_that_it_lags_until_it_has_caught_up(a, b, c):
    c.is_linked = False
    given = backlog(a)
    await asyncio.sleep(5)
    c.is_linked, c.delay_s = True, 0.1
    c.link()
    await asyncio.sleep(1)
    assert await c.held() < given
    assert "copying the audit record from hub-0, hub-1" in c.audit.lag
    await asyncio.sleep(10)
    assert (await c.held(), c.audit.lag) == (given, None)


@story(answering=1)
async def test_a_round_shows_what_a_hub_gave_while_its_link_was_only_quiet(a, b, c, only):
    c.is_linked = False
    given = backlog(only)
    await asyncio.sleep(3)
    c.is_linked, c.delay_s = True, 0.1
    assert only.name in await c.audit.catch_up(0.5)
    assert await c.audit.catch_up(10) == []
    assert await c.held() == given


@story()
async def test_a_round_brings_answers_that_are_in_no_block_yet(a, b, c):
    for _ in range(5):
        given = a.answer(3)
        await a.audit.written()
        for other in b, c:
            assert await other.audit.catch_up(1) == []
            assert given <= await other.held()


@story()
async def test_a_hub_that_has_linked_but_said_nothing_is_unread(a, b, c):
    c.delay_s = 1
    await c.restart(wipe=True)
    assert await c.audit.catch_up(0.1) == [a.name, b.name]


@story()
async def test_no_block_crosses_a_slow_link_twice(a, b, c):
    given, sent, send = backlog(a), Counter(), Link.send
    await asyncio.sleep(3)

    def count(link, message):
        if isinstance(message, AuditBlocks):
            sent.update((link, block.number) for block in message.blocks)
        send(link, message)

    c.delay_s = 1.5
    with mock.patch.object(Link, "send", count):
        await c.restart(wipe=True)
        await asyncio.sleep(60)
    assert (await c.held(), max(sent.values())) == (given, 1)


@story()
async def test_the_longest_retention_counts_while_its_replica_is_replaced(a, b, c):
    given, c.keep_days = a.answer(3), 365
    await asyncio.sleep(40)  # after which no journal has them
    await c.restart()
    await asyncio.sleep(1)
    with days_later(100):
        await asyncio.sleep(3)
        await c.kill()
        await asyncio.sleep(5)
        await a.restart()  # so that it has never heard of that setting
        await asyncio.sleep(5)
        assert await a.held() == await b.held() == given


@story()
async def test_a_majority_of_fast_clocks_deletes_nothing(a, b, c):
    given = a.answer(3)
    await asyncio.sleep(1)
    c.is_linked = False
    with days_later(365):
        await asyncio.sleep(5)
    assert await a.held() == await b.held() == given


@story()
async def test_a_replica_that_cannot_yet_delete_old_summaries_passes_on_none(a, b, c):
    a.answer(3)
    await asyncio.sleep(1)
    with days_later(100):
        with mock.patch.object(b.audit.summaries, "expire"):
            await asyncio.sleep(5)
            await c.kill()
            await b.restart()
        with mock.patch.object(a.audit.summaries, "add") as add:
            await asyncio.sleep(15)
        assert await b.held() and not await a.held()
        assert (add.call_count, a.audit.alert, b.audit.alert) == (0, None, None)


@story()
async def test_summaries_outlast_a_time_when_every_hubs_clock_runs_ahead(a, b, c):
    given = a.answer(3)
    await asyncio.sleep(40)  # after which no journal has them
    with mock.patch("time.time", return_value=NOW_S + 100 * DAY_S):
        await asyncio.sleep(5)
        for hub in a, b, c:
            await hub.restart()
        await asyncio.sleep(5)
    assert await b.held() == given


@story(1)
async def test_deletions_catch_up_after_a_stop_and_a_clock_that_began_slow(hub):
    given, hub.keep_days = hub.answer(3), 1
    await asyncio.sleep(40)
    await hub.kill()
    shutil.copy(Path(__file__).parents[1] / "samples/paced-time-1", hub.folder / "audit/paced-time")
    with days_later(3), mock.patch("concordance.hub.audit.retention._PACE", DAY_S / 10):
        hub.start()
        await asyncio.sleep(15)
        assert await hub.held() == given
        await asyncio.sleep(15)
        assert not await hub.held()


async def run_for(days, clock_day):
    """Here a second stands for a day. The clocks go on from that many days after the start."""
    for day in range(days):
        pace = retention._PACE * DAY_S
        with days_later(clock_day + day), mock.patch.object(retention, "_PACE", pace):
            await asyncio.sleep(1)


@story()
async def test_summaries_last_their_90_days_if_every_clock_jumps_ahead_and_stays(a, b, c):
    given = a.answer(3)
    await asyncio.sleep(40)  # after which no journal has them
    await run_for(45, 100)
    with mock.patch("time.time", return_value=NOW_S + 145 * DAY_S):
        await b.restart()
    await run_for(44, 145)
    assert await b.held() == given
    await run_for(8, 189)
    assert not await b.held()


@story(1)
async def test_summaries_last_their_90_days_at_a_lone_hub_whose_clock_began_slow(hub):
    with mock.patch("time.time", return_value=NOW_S - 80 * DAY_S):
        await hub.restart(wipe=True)
        given = hub.answer(3, NOW_S - 80 * DAY_S)
        await asyncio.sleep(40)
    await run_for(89, 0)
    assert await hub.held() == given
    await run_for(8, 89)
    assert not await hub.held()


@story(1)
async def test_a_stop_delays_no_deletion_for_good_even_across_a_restart(hub):
    """The sample is 30 days behind its clock, which is to be believed in two more days."""
    await hub.kill()
    path = hub.folder / "audit/paced-time"
    shutil.copy(Path(__file__).parents[1] / "samples/paced-time-2", path)
    first_day = (int(path.read_text().split()[1]) - NOW_S) // DAY_S + 1
    with mock.patch("time.time", return_value=NOW_S + first_day * DAY_S):
        hub.start()
        await run_for(6, first_day)
    assert int(path.read_text().split()[0]) > NOW_S + first_day * DAY_S


@story(1)
async def test_summaries_outlast_a_fast_clock_at_the_first_start_after_an_upgrade(hub):
    given = hub.answer(3)
    await asyncio.sleep(40)
    await hub.kill()
    for name in retention.FILE, retention.PACED_FILE:
        (hub.folder / "audit" / name).unlink()
    with mock.patch("time.time", return_value=NOW_S + 100 * DAY_S):
        hub.start()
        await asyncio.sleep(10)
    assert await hub.held() == given
