"""An answer waits for a second disk whenever one can be had, and a confirmation always does."""

import asyncio
import random
import shutil
from contextlib import ExitStack, suppress
from unittest import mock

import pytest

from concordance.epoch.record import Calibration
from concordance.epoch.store import DiskError
from concordance.hub.audit.blocks import summaries_in
from concordance.hub.audit.journal import Journal
from concordance.hub.http.confirming import Confirming
from concordance.hub.refusal import HubRefusal
from concordance.wire.api import LAST_MS, ConfirmationRequest
from concordance.wire.catalogue import Catalogue, Condition
from tests.hub import test_audit_summaries
from tests.hub.test_audit_journal import ask, full, hanging
from tests.hub.test_audit_summaries import story


async def timed(hub):
    now = asyncio.get_running_loop().time
    asked_s = now()
    await ask(hub)
    return now() - asked_s


async def lost_with_the_disk(hub, *others):
    given = set()
    for _ in range(30):
        await asyncio.sleep(0.011)
        given |= await ask(hub)
    await hub.restart(wipe=True)
    await asyncio.sleep(100)
    return given.difference(*[await each.held() for each in (hub, *others)])


@story()
async def test_a_running_hub_that_loses_its_disk_loses_no_summary(a, b, c):
    assert await lost_with_the_disk(a, b, c) == set()


@story()
async def test_one_stuck_replica_holds_up_no_answer_and_costs_no_summary(a, b, c):
    with hanging(c):
        assert max([await timed(a) for _ in range(30)]) < 0.1
        assert await lost_with_the_disk(a, b) == set()


@pytest.mark.parametrize("fault", [full, hanging])
def test_stuck_replicas_hold_answers_up_once_and_are_awaited_again_when_they_return(
    tmp_path, caplog, fault
):
    @story()
    async def check(a, b, c):
        with ExitStack() as faults:
            for each in b, c:
                faults.enter_context(fault(each))
            assert 0.2 < await timed(a) < 0.3
            for _ in range(30):
                assert await timed(a) < 0.1
                await asyncio.sleep(1)
        await asyncio.sleep(3)
        assert await lost_with_the_disk(a, b, c) == set()

    check(tmp_path, caplog)


@story()
async def test_a_hub_that_is_truly_alone_waits_for_no_copy(a, *_):
    a.is_linked = False
    assert max([await timed(a) for _ in range(30)]) < 0.1
    a.is_linked = True


@story()
async def test_overlapping_answers_share_blocks(a, *_):
    async with asyncio.TaskGroup() as tasks:
        for _ in range(300):
            tasks.create_task(ask(a))
            await asyncio.sleep(1 / 300)
    assert sum(a.audit.summaries.counts.values()) < 100


@story()
async def test_no_confirmation_is_saved_while_one_disk_alone_has_its_answer(a, b, c):
    hub = mock.Mock(required_audit=lambda: a.audit, confirmations=mock.AsyncMock())
    hub.confirmations.sample = mock.Mock(has=lambda _: False)
    epoch = mock.Mock(calibration=Calibration(()))
    hub.epochs = mock.AsyncMock(served={"default": epoch})

    async def confirm():
        (summary,) = (await a.audit.search(0, LAST_MS)).answers
        given = ConfirmationRequest(summary.answer_id, "why", "flu")
        with (
            mock.patch("concordance.hub.http.confirming.read_body", return_value=given),
            mock.patch.object(a.audit, "hash_question", return_value=summary.question_hash),
        ):
            await Confirming(hub).confirm(mock.Mock(query_params={}), mock.Mock(role="admin"))

    with full(b), full(c):
        answered = await ask(a)
        with pytest.raises(HubRefusal, match="no other replica has copied"):
            await confirm()
        hub.confirmations.confirm.assert_not_called()
    await confirm()
    hub.confirmations.confirm.assert_called_once()
    await a.restart(wipe=True)
    assert answered <= await b.held() | await c.held()


@story()
async def test_a_hub_that_cannot_read_its_summaries_says_that_nothing_was_confirmed(a, *_):
    await ask(a)
    (summary,) = (await a.audit.search(0, LAST_MS)).answers
    with (
        mock.patch.object(a.audit.summaries, "search", side_effect=DiskError("disk I/O error")),
        pytest.raises(HubRefusal, match="disk I/O error; nothing was changed") as refused,
    ):
        await Confirming(mock.Mock())._summary(a.audit, summary.answer_id)
    assert refused.value.problem.code == "not_saved"


def stored(hub):
    """The ids in the hub's store, each as often as it is there."""
    blocks = hub.audit.summaries._select("true")
    return sorted(each.answer_id for block in blocks for each in summaries_in(block))


@pytest.mark.parametrize("fault", [full, hanging])
def test_a_hub_whose_own_disk_fails_waits_for_two_others(tmp_path, caplog, fault):
    @story()
    async def check(a, b, c):
        with fault(a):
            for _ in range(30):
                assert await ask(a) <= await b.held() & await c.held()
                await asyncio.sleep(0.1)
            assert a.audit.disks.is_paired
            c.is_linked = False  # and then no two disks are left, which b must not deny
            await ask(a)
            await asyncio.sleep(3)
            assert not (a.audit.disks.is_paired or b.audit.disks.is_paired)
        await c.kill()

    check(tmp_path, caplog)


@story(answering=1)
async def test_u2_an_answering_only_hubs_disk_will_do_for_the_second_copy(a, b, c, near):
    a.hear_nodes(False)
    a.cut_from = b, c
    assert await lost_with_the_disk(a, b) == set()


@story(answering=1)
async def test_a_region_with_two_hubs_pays_no_distant_round_trip(a, b, c, near):
    b.delay_s = c.delay_s = 0.055
    given = set()
    for _ in range(100):
        assert await timed(a) < 0.05
        await asyncio.sleep(0.03)
    await asyncio.sleep(40)
    given = await a.held()
    assert (stored(a), stored(b), stored(near)) == (sorted(given), sorted(given), [])
    assert (len(given), await near.held()) == (100, set())


@story()
async def test_a_copy_is_listed_before_its_block_comes_and_outlives_its_holders_crash(a, b, c):
    await c.kill()
    given = await ask(a)
    await a.kill()
    assert await b.held() == await b.held(caller="ward") == given
    assert await b.held(caller="lab") == await b.held(0, 1) == set()
    await b.restart()
    await asyncio.sleep(1)
    (summary,) = (await b.audit.search(0, LAST_MS)).answers
    assert (stored(b), summary.answers[0].id) == (sorted(given), "C7")


@story()
async def test_a_catalogue_that_is_larger_than_a_frame_goes_with_its_copy(a, b, c):
    large = Catalogue(Condition(f"{place:05} {'long ' * 190}") for place in range(6_000))
    with mock.patch.object(test_audit_summaries, "CATALOGUE", large):
        given = await ask(a)
    await a.kill()
    assert await b.held() | await c.held() == given


@pytest.mark.long
@pytest.mark.parametrize("seed", range(4))
def test_u2_no_answer_is_lost_with_one_disk_whatever_else_fails(tmp_path, caplog, seed):
    @story(seed=seed, answering=1)
    async def check(*hubs):
        dice, given = random.Random(seed), set()

        async def ask_once(hub):
            life = hub.task
            with suppress(HubRefusal):
                answered = await ask(hub)
                given.update(answered if hub.task is life and not life.done() else ())

        async def keep_asking():
            while True:
                if not (hub := dice.choice(hubs)).task.done():
                    asking.create_task(ask_once(hub))
                await asyncio.sleep(dice.expovariate(20))

        async with asyncio.TaskGroup() as asking:
            traffic = asking.create_task(keep_asking())
            for _ in range(6):
                victim, other = dice.sample(hubs, 2)
                victim.cut_from = dice.sample(hubs, dice.randrange(5))
                with dice.choice([full, hanging])(other):
                    await asyncio.sleep(dice.uniform(0, 3))
                await asyncio.sleep(dice.uniform(0, 0.3))
                await victim.kill()
                await other.restart()
                shutil.rmtree(victim.folder)
                victim.cut_from = ()
                victim.start()
                await asyncio.sleep(4)
            traffic.cancel()
        await asyncio.sleep(5)
        assert len(given) > 300
        for hub in hubs[:3]:
            assert given <= await hub.held()

    check(tmp_path, caplog)


@story()
async def test_a_busy_hub_packs_few_blocks_and_every_replica_soon_has_them(a, b, c):
    given = set()
    for _ in range(200):
        given |= a.answer()
        await asyncio.sleep(0.01)
    await asyncio.sleep(0.7)
    assert sum(a.audit.summaries.counts.values()) <= 7
    assert c.audit.summaries.on_disk == b.audit.summaries.on_disk == a.audit.summaries.counts
    assert await c.held() == given


@story(5)
async def test_copies_that_are_always_slow_go_to_one_hub_and_still_pass_one_that_hangs(a, *others):
    for each in others:
        each.delay_s = 0.07
    now, add, copied = asyncio.get_running_loop().time, Journal.add, []

    def noting(journal, *arguments):
        copied.append(journal)
        add(journal, *arguments)

    for _ in range(30):
        await ask(a)
    await asyncio.sleep(0.2)
    with mock.patch.object(Journal, "add", noting):
        for _ in range(50):
            await ask(a)
    assert len(copied) < 3 * 50
    nearest = next(
        each for each in others if each.name == a.audit.disks.copies._nearest[0].peer.name
    )
    with hanging(nearest):
        asked_s = now()
        await ask(a)
        assert now() - asked_s < 0.3


async def writes_for_each(hub, count, uncounted=0):
    """How many journals take each answer of a steady load."""
    add, copied = Journal.add, []

    def noting(journal, lots, summaries, on_synced):
        copied.append(summaries)
        add(journal, lots, summaries, on_synced)

    with mock.patch.object(Journal, "add", noting):
        async with asyncio.TaskGroup() as tasks:
            for number in range(uncounted + count):
                if number == uncounted:
                    copied.clear()
                tasks.create_task(ask(hub))
                await asyncio.sleep(0.02)
    return sum(copied) / count


@pytest.mark.parametrize(("delay_s", "most"), [(0.12, 2.2), (0.19, 3.2), (0.3, 3.5), (0.42, 3.5)])
def test_a_busy_hub_whose_copies_lag_does_not_send_them_to_all(tmp_path, caplog, delay_s, most):
    @story(5)
    async def check(a, *others):
        for each in others:
            each.delay_s = delay_s
        assert await writes_for_each(a, 200, uncounted=400) < most

    check(tmp_path, caplog)


@story(5)
async def test_a_busy_hub_moves_its_copies_to_a_hub_that_has_become_the_nearest(a, *others):
    for each in others:
        each.delay_s = 0.1
    await writes_for_each(a, 100)
    for each in others:
        each.delay_s = 0.002
        await writes_for_each(a, 80)
        assert a.audit.disks.copies._nearest[0].peer.name == each.name
        each.delay_s = 0.1


@story(5)
async def test_two_hung_disks_beside_a_hubs_own_are_passed_before_its_answer_is_late(a, *others):
    for at, each in enumerate(others):
        each.delay_s = 0.01 * at
    await writes_for_each(a, 100)
    with hanging(others[0]), hanging(others[1]):
        assert await timed(a) < 0.2
        assert max([await timed(a) for _ in range(10)]) < 0.1
