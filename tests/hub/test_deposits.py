"""A hub that reaches no other has the nodes for its second disk, of which two of seven may lie."""

import asyncio
import random
import shutil
from pathlib import Path

import pytest
from msgspec.structs import replace

from concordance.hub.audit.blocks import DAY_S
from concordance.hub.audit.entries import entries_between
from concordance.hub.refusal import HubRefusal
from concordance.node.deposits import DepositBox
from concordance.wire.api import LAST_MS, MAX_CANDIDATES
from concordance.wire.messages import DEPOSITS_PAGE_BYTES, Collected, Deposited, Release
from tests.hub.test_audit_copies import lost_with_the_disk, timed
from tests.hub.test_audit_journal import ask, full, hanging
from tests.hub.test_audit_summaries import NOW_S, days_later, story

SAMPLE = Path(__file__).parents[1] / "samples" / "deposits-1"


def restart(node, *hubs):
    node.task.cancel()
    node.box = DepositBox(node.folder, 1 << 30)
    node.task = asyncio.create_task(node.box.run())
    for hub in hubs:
        hub.hear_nodes()


def with_replies(hub):
    return [each.answer_id for each in entries_between(hub.folder / "audit", range(LAST_MS))]


def two_have_replies(hubs, given):
    return all(sum(each in with_replies(hub) for hub in hubs) >= 2 for each in given)


@story()
async def test_u2_a_cut_off_hub_that_loses_its_disk_loses_no_summary(a, b, c):
    a.is_linked = False
    assert await lost_with_the_disk(a, b, c) == set()


@story(answering=1)
async def test_the_last_summaries_of_a_hub_that_is_removed_while_cut_off_are_kept(a, b, c, only):
    only.is_linked = False
    given = await ask(only)
    for replica in a, b, c:
        replica.peers.admit([])
    await asyncio.sleep(5)
    assert await a.held() == given


@story()
async def test_deposits_outlast_the_only_hub_and_the_nodes_processes_and_then_go(a, b, c):
    await b.kill()
    await c.kill()
    given = await ask(a, count=3) | await ask(a, candidates=["x", "y"], kept=[1])
    before = (await a.audit.search(0, LAST_MS)).answers
    await a.restart(wipe=True)
    for node in a.nodes:
        restart(node, a)
    await asyncio.sleep(60)
    assert any(node.deposits for node in a.nodes)  # one disk is not enough to let them go
    b.start()
    await asyncio.sleep(10)
    assert (await b.audit.search(0, LAST_MS)).answers == before
    assert two_have_replies([a, b], given)
    assert not any(node.deposits for node in a.nodes)
    assert (a.audit.lag, b.audit.lag) == (None, None)


@pytest.mark.parametrize("liars", [(0, 1), (2, 4), (5, 6)])
@pytest.mark.parametrize("lie", ["silent", "forgetful", "garbling", "endless"])
def test_a_budget_of_liars_holds_up_no_answer_and_loses_none(tmp_path, caplog, liars, lie):
    def told(sent):
        if lie == "silent":
            return None
        if not isinstance(sent, Collected):
            return sent
        endless = Collected(1, random.randbytes(DEPOSITS_PAGE_BYTES))
        garbled = replace(sent, data=sent.data[:40] + sent.data[:39:-1])
        return {"forgetful": Collected(0, b""), "garbling": garbled, "endless": endless}[lie]

    @story()
    async def check(a, b, c):
        for seat in liars:
            a.nodes[seat].lie = told
        a.is_linked = False
        assert max([await timed(a) for _ in range(10)]) < 0.05
        given = await a.held()
        await a.kill()
        await asyncio.sleep(20)
        assert await b.held() == await c.held() == given
        assert b.audit.lag is None

    check(tmp_path, caplog)


@pytest.mark.parametrize("mended", ["link", "nodes"])
def test_a_lone_hub_refuses_for_just_as_long_as_only_liars_may_have_its_record(
    tmp_path, caplog, mended
):
    @story()
    async def check(a, b, c):
        now, honest = asyncio.get_running_loop().time, a.nodes[2:]
        given, a.is_linked = await ask(a), False
        for node in honest:
            node.lie = lambda sent: None if isinstance(sent, Deposited) else sent
        for longest_s in 2.1, 0.01:
            asked_s = now()
            with pytest.raises(HubRefusal) as refused:
                await ask(a)
            assert (refused.value.problem.code, now() - asked_s < longest_s) == ("not_saved", True)
        a.is_linked = mended == "link"
        for node in honest if mended == "nodes" else ():
            node.lie = lambda sent: sent
        await asyncio.sleep(1.2)
        given |= await ask(a)
        await a.restart(wipe=True)
        await asyncio.sleep(10)
        assert await a.held() == await b.held() == await c.held() == given

    check(tmp_path, caplog)


@story()
async def test_an_answer_goes_on_to_other_nodes_if_those_of_its_turn_stall(a, b, c):
    a.is_linked = False
    for node in a.nodes[:4]:
        node.lie = lambda _: None
    assert max([await timed(a) for _ in range(10)]) < 0.1


@pytest.mark.parametrize("old", [2, 3])
def test_a_lone_hub_goes_without_deposits_only_if_an_honest_node_is_of_0_6(tmp_path, caplog, old):
    @story()
    async def check(a, b, c):
        a.is_linked = b.is_linked = c.is_linked = False
        for node in a.nodes[:old]:
            node.version = "0.6"
        await ask(a)
        await asyncio.sleep(1)
        assert [bool(node.deposits) for node in a.nodes] == [False] * old + [old == 2] * (7 - old)

    check(tmp_path, caplog)


@story(1)
async def test_a_consortium_of_one_hub_makes_no_deposits_since_none_could_be_collected(hub):
    await ask(hub)
    await asyncio.sleep(1)
    assert not any(node.deposits for node in hub.nodes)


@pytest.mark.parametrize("fault", [full, hanging])
def test_a_hub_whose_partners_disks_fail_loses_no_replies_with_its_own(tmp_path, caplog, fault):
    @story()
    async def check(a, b, c):
        with fault(b), fault(c):
            given = await ask(a) | await ask(a)
            await a.restart(wipe=True)
        await asyncio.sleep(10)
        assert await a.held() == given
        assert two_have_replies([a, b, c], given)

    check(tmp_path, caplog)


@story()
async def test_a_deposit_shows_nothing_and_is_taken_once_however_often_it_is_given(a, b, c):
    a.is_linked, liar = False, a.nodes[0]
    take = liar.box.take
    liar.box.take = lambda link, sent: None if isinstance(sent, Release) else take(link, sent)
    (given,) = await ask(a, caller="cardiology")
    await asyncio.sleep(60)
    (path,) = liar.deposits
    assert not any(each in path.read_bytes() for each in (b"cardiology", given.encode()))
    assert with_replies(b) == [given] * 2  # as it collected it, and as c did


@story()
async def test_a_liar_cannot_bring_back_a_summary_that_is_past_its_retention(a, b, c):
    a.is_linked = b.is_linked = c.is_linked = False
    await ask(a)
    liar = next(node for node in a.nodes if node.deposits)
    shutil.copytree(liar.folder / "deposits", kept := liar.folder / "kept")
    a.is_linked = b.is_linked = c.is_linked = True
    await asyncio.sleep(5)
    with days_later(100):
        await asyncio.sleep(3_900)  # past the hourly removal of what is too old
        for hub in a, b, c:
            await hub.restart()  # so that none recalls the deposit
        await asyncio.sleep(5)
        shutil.copytree(kept, liar.folder / "deposits", dirs_exist_ok=True)
        assert (await b.held(), bool(liar.deposits)) == (set(), True)
        restart(liar, a, b, c)
        await asyncio.sleep(5)
        assert (await b.held(), [node.deposits for node in a.nodes]) == (set(), [[]] * 7)


@pytest.mark.parametrize("wrong", ["the lone hub's", "the collectors'"])
def test_u7_no_wrong_clock_has_a_deposit_taken_for_too_old(tmp_path, caplog, wrong):
    @story()
    async def check(a, b, c):
        await asyncio.sleep(5)
        a.is_linked, at_s = False, NOW_S
        if wrong == "the lone hub's":
            at_s -= 100 * DAY_S
            a.audit.exchange.retention.own_day = lambda: at_s // DAY_S
        else:
            for hub in b, c:
                hub.audit.exchange.retention.own_day = lambda: NOW_S // DAY_S + 100
        given = await ask(a, at_s=at_s)
        await asyncio.sleep(5)
        await a.restart(wipe=True)
        await asyncio.sleep(5)
        assert await b.held() == given

    check(tmp_path, caplog)


@story()
async def test_the_longest_list_of_the_longest_names_can_be_deposited(a, b, c):
    letters = [chr(code) for code in range(0x20000, 0x2A000)]
    texts = ["".join(random.choices(letters, k=1_000)) for _ in range(MAX_CANDIDATES)]
    a.is_linked = False
    given = await ask(a, candidates=texts, kept=range(MAX_CANDIDATES))
    await asyncio.sleep(20)
    assert await b.held() == given


@story()
async def test_a_list_that_is_asked_for_as_deposits_come_back_waits_for_them(a, b, c):
    a.is_linked = b.is_linked = c.is_linked = False
    given = await ask(a)
    await asyncio.sleep(1)
    await a.restart(wipe=True)
    b.is_linked = c.is_linked = True
    assert "what a hub answered alone" in b.audit.collector.lag
    await b.audit.catch_up()
    assert await b.held() == given


@story()
async def test_the_sample_of_a_nodes_deposits_opens(a, b, c):
    shutil.copytree(SAMPLE, a.nodes[0].folder / "deposits")
    restart(a.nodes[0], a)
    await asyncio.sleep(5)
    (summary,) = (await c.audit.search(0, LAST_MS)).answers
    assert [each.id for each in summary.answers] == ["C7", "C2"]
    assert (await a.audit.entries.find(summary.answer_id)).kept == [7, 2]
