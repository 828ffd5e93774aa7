"""The record has each answer that left, with its draw and its replies, and no other."""

import asyncio
import shutil
from pathlib import Path
from unittest import mock

import pytest
from msgspec.structs import replace

from concordance.hub.audit.blocks import DAY_S
from concordance.hub.audit.entries import find_entry
from concordance.hub.audit.record import Audit
from concordance.hub.ledger.confirmations import ConfirmationStore
from concordance.hub.refusal import HubRefusal
from concordance.wire.api import LAST_MS
from tests.hub.test_audit_journal import ask, hanging, killed_after_answering, power_cut_at_the_end
from tests.hub.test_audit_summaries import CATALOGUE, NOW_S, Hub, entry_at, story

SAMPLES = Path(__file__).parents[1] / "samples"


@pytest.fixture(autouse=True)
def with_samples(monkeypatch):
    """Their own exchange never runs, so a draw can last only by the audit record."""

    def audit_of(config, secret, folder, peers, *nodes):
        store = ConfirmationStore(folder, peers)
        audit = Audit(config, secret, folder, peers, *nodes, store)
        audit.sample = store.sample
        return audit

    monkeypatch.setitem(Hub.start.__globals__, "Audit", audit_of)
    monkeypatch.setattr("concordance.hub.ledger.confirmations.HIGHEST_CHANCE", 1)


async def sampled(hub):
    (given,) = hub.answer()
    assert hub.audit.sample.draw(given, "cases", NOW_S * 1000)
    await hub.audit.written()
    return given


@story()
async def test_a_draw_outlasts_the_disk_of_a_hub_that_dies_as_it_answers(a, b, c):
    given = await sampled(a)
    await a.restart(wipe=True)
    assert b.audit.sample.has(given) or c.audit.sample.has(given)


@story(1)
async def test_the_journal_keeps_a_draw_until_the_map_has_it_on_disk(hub):
    given = await sampled(hub)
    await asyncio.sleep(100)
    await hub.restart()
    await asyncio.sleep(1)
    assert [each.answer_id for each in hub.audit.sample.answers()] == [given]


@story()
async def test_an_answer_that_was_refused_for_want_of_disks_is_listed_nowhere(a, b, c):
    given = await ask(a)
    c.is_linked = False
    a.hear_nodes(False)
    with hanging(a), pytest.raises(HubRefusal, match="nothing was changed"):
        await ask(a)
    assert len(await b.held()) == 2  # so it is too late to hold the summary back
    c.is_linked = True
    for hub in a, b, c:
        await asyncio.sleep(5)
        assert await a.held() == await b.held() == await c.held() == given
        await hub.restart()


@story(1)
async def test_a_question_is_no_repeat_of_one_whose_answer_was_withdrawn(hub):
    refused, given = entry_at(1_000), entry_at(2_000)
    given.question_hash = refused.question_hash
    hub.audit.add(refused, [], CATALOGUE)
    hub.audit.disks.withdraw_last()
    hub.audit.add(given, [], CATALOGUE)
    (summary,) = (await hub.audit.search(0, LAST_MS)).answers
    assert summary.answer_id == given.answer_id
    assert not hub.audit.summaries.has_earlier(summary, 1_500)


@story(1)
async def test_a_killed_hub_keeps_the_replies_of_every_answer_that_left(hub):
    for _ in range(10):
        given = await killed_after_answering(hub)
        assert all(find_entry(hub.folder / "audit", each) for each in given)
        hub.start()


@story(1)
async def test_no_answer_waits_for_a_file_of_replies_that_is_stuck(hub):
    now = asyncio.get_running_loop().time
    async with hub.audit.entries._taking:
        await ask(hub)
        await asyncio.sleep(40)
        began_s = now()
        given = [await ask(hub) for _ in range(10)]
        assert now() - began_s < 0.25
        assert all([await hub.audit.entries.find(*each) for each in given])


@pytest.mark.parametrize("wait_s", [0, 100])
def test_the_replies_outlast_the_disk_of_the_hub_that_answered(tmp_path, caplog, wait_s):
    @story()
    async def check(a, b, c):
        entries = [replace(entry_at(1_000 + n), replies=[b"%d" % n, None]) for n in range(30)]
        for entry in entries:
            a.audit.add(entry, [], CATALOGUE)
            await a.audit.written()
        await asyncio.sleep(wait_s)
        await a.restart(wipe=True)
        for entry in entries:
            assert entry in [await hub.audit.entries.find(entry.answer_id) for hub in (b, c)]

    check(tmp_path, caplog)


@story(1)
async def test_a_power_cut_loses_no_replies(hub):
    with power_cut_at_the_end(hub.folder):
        given = await killed_after_answering(hub)
    hub.start()
    await asyncio.sleep(1)
    assert not list(hub.folder.glob("audit/*.pending"))
    assert all(find_entry(hub.folder / "audit", each) for each in given)


@story()
async def test_a_turn_with_more_replies_than_a_link_may_queue_is_copied_in_small_batches(a, b, c):
    await c.kill()
    entries = [replace(entry_at(1_000 + n), replies=[bytes(770)] * 250) for n in range(200)]
    with mock.patch.object(a.audit.disks.copies, "push", wraps=a.audit.disks.copies.push) as push:
        for entry in entries:
            a.audit.add(entry, [], CATALOGUE)
        await a.audit.written()
    assert max(call.args[0].size_bytes for call in push.call_args_list) < 2 << 20
    await asyncio.sleep(5)
    assert sum(path.stat().st_size for path in b.folder.glob("audit/*.pending")) < 20 << 20
    assert [await b.audit.entries.find(e.answer_id) for e in entries[::40]] == entries[::40]


@story(1)
async def test_the_sample_of_a_journal_with_replies_opens(hub):
    await hub.kill()
    shutil.copy(SAMPLES / "summaries-1-replies.pending", hub.folder / "audit")
    hub.start()
    await asyncio.sleep(1)
    assert await hub.held() == {"hub-0-3e8-00"}
    assert (await hub.audit.entries.find("hub-0-3e8-00")).replies == [b"\0\0\4", None]


@story(1)
async def test_a_lone_hub_whose_clock_has_fallen_back_loses_no_summary(hub):
    await asyncio.sleep(2)
    with mock.patch("time.time", return_value=NOW_S - 200 * DAY_S):
        await hub.restart()
        given = await ask(hub, at_s=NOW_S - 200 * DAY_S)
        await asyncio.sleep(1)
    await asyncio.sleep(5)
    assert await hub.held() == given


@story(1)
async def test_the_samples_of_a_journal_with_a_draw_and_a_withdrawal_and_of_the_date_open(hub):
    await hub.kill()
    shutil.copytree(SAMPLES / "summaries-1-withdrawn", hub.folder / "audit", dirs_exist_ok=True)
    hub.start()
    await asyncio.sleep(1)
    assert await hub.held() == {"hub-0-3e8-00"} and hub.audit.sample.has("hub-0-3e8-00")
    assert hub.audit.exchange.retention.today() == NOW_S // DAY_S + 1
