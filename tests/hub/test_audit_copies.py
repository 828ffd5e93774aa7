"""An answer waits for a second disk whenever one can be had, and a confirmation always does."""

import asyncio
from contextlib import ExitStack
from unittest import mock

import pytest

from concordance.epoch.store import DiskError
from concordance.hub.http.confirming import Confirming
from concordance.hub.refusal import HubRefusal
from concordance.wire.api import LAST_MS, ConfirmationRequest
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
async def test_a_hub_that_is_cut_off_waits_for_no_copy(a, *_):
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
    hub.access, hub.epochs = mock.AsyncMock(), mock.AsyncMock()
    hub.epochs.wait_for.return_value.calibration.catalogue = None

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
