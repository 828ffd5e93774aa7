"""No answer leaves before a disk has its summary, whatever then happens to the hub."""

import asyncio
import os
import stat
from contextlib import contextmanager
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import pytest

from concordance.epoch.store import DiskError
from concordance.hub.app import Hub
from concordance.hub.audit.blocks import DAY_S, summaries_in
from concordance.hub.audit.entries import find_entry
from concordance.hub.audit.store import SummaryStore
from concordance.hub.http.confirming import Confirming
from concordance.hub.refusal import HubRefusal
from tests.hub.test_audit_summaries import NOW_S, story


@contextmanager
def power_cut_at_the_end(folder):
    """The journal keeps only the names and the bytes that were synced."""
    names, contents = set(), {}

    def sync(descriptor):
        path = Path(f"/proc/self/fd/{descriptor}").resolve()
        if stat.S_ISDIR(os.fstat(descriptor).st_mode):
            names.update(path.iterdir())
        else:
            contents[path] = path.read_bytes()

    with mock.patch("os.fsync", sync), mock.patch("os.fdatasync", sync):
        yield
    for path in folder.resolve().glob("audit/*.pending"):
        path.write_bytes(contents.get(path, b"") if path in names else b"")


@contextmanager
def full(hub):
    hub.fill_disk()
    with mock.patch.object(hub.audit._journal, "_check_room", side_effect=OSError(28, "No space")):
        yield
    hub.fill_disk(False)


@contextmanager
def hanging(hub):
    """Every write of the hub's summaries waits until the block ends."""
    loop, is_back = asyncio.get_running_loop(), asyncio.Event()
    run = loop.run_in_executor

    async def later(*call):
        await is_back.wait()
        return await run(*call)

    def run_or_hang(executor, function, *arguments):
        is_store = getattr(function, "args", [None])[0] == hub.audit.summaries.add
        hangs = is_store or executor is hub.audit._journal._thread
        call = executor, function, *arguments
        return loop.create_task(later(*call)) if hangs else run(*call)

    with mock.patch.object(loop, "run_in_executor", run_or_hang):
        yield
    is_back.set()


async def ask(hub, **fields):
    """As a request does."""
    hub.audit.check()
    given = hub.answer(**fields)
    await hub.audit.written()
    return given


async def killed_after_answering(hub, **fields):
    given = await ask(hub, count=3, **fields)
    await hub.kill()
    return given


@story(1)
async def test_a_power_cut_loses_no_summary_of_an_answer_that_left(hub):
    given = set()
    for count in 1, 4_000, 2:
        with power_cut_at_the_end(hub.folder):
            given |= await ask(hub) | await ask(hub, count=count)
            await hub.kill()
        hub.start()
        await asyncio.sleep(0.1)
        assert await hub.held() == given


@pytest.mark.parametrize("fault", [full, hanging])
def test_a_hub_whose_disk_takes_nothing_answers_once_another_has_the_summary(
    tmp_path, caplog, fault
):
    @story()
    async def check(a, b, c):
        now = asyncio.get_running_loop().time
        c.is_linked = False
        with fault(a):
            for _ in range(30):
                asked_s = now()
                assert await ask(a) <= await b.held()
                assert now() - asked_s < 0.3
        await c.kill()

    check(tmp_path, caplog)


@pytest.mark.parametrize("fault", [full, hanging])
@pytest.mark.parametrize("mended", ["disk", "link"])
def test_a_hub_refuses_for_just_as_long_as_no_disk_takes_a_summary(tmp_path, caplog, fault, mended):
    @story()
    async def check(a, *_):
        now = asyncio.get_running_loop().time
        a.is_linked = False
        with fault(a):
            for longest_s in 2.1, 0.01:
                asked_s = now()
                with pytest.raises(HubRefusal) as refused:
                    await ask(a)
                assert (refused.value.problem.code, now() - asked_s < longest_s) == ("not_saved", 1)
                await asyncio.sleep(100)
            assert "questions are refused" in a.audit.alert
            if mended == "link":
                a.is_linked = True
                await asyncio.sleep(2)
                await ask(a)
        await asyncio.sleep(0.2)
        assert await ask(a) <= await a.held()
        a.is_linked = True

    check(tmp_path, caplog)


@pytest.mark.parametrize("fault", [full, hanging])
def test_a_hub_whose_disk_takes_no_copy_does_not_deny_the_answer(tmp_path, caplog, fault):
    @story()
    async def check(a, b, _):
        currency = mock.Mock(voters=list)
        services = mock.Mock(peers=a.peers, currency=currency, config=mock.Mock(audit=None))
        with fault(a):
            (given,) = await ask(b)
            with pytest.raises(HubRefusal, match="may lack the answer's record"):
                await Confirming(services)._summary(a.audit, given)
        await asyncio.sleep(3)
        assert (await Confirming(services)._summary(a.audit, given)).answer_id == given
        with pytest.raises(HubRefusal, match="no such answer"):
            await Confirming(services)._summary(a.audit, given + "0")

    check(tmp_path, caplog)


@story(1)
async def test_a_pause_of_the_hub_is_not_taken_for_a_stuck_disk(hub):
    with hanging(hub):
        asking = asyncio.create_task(ask(hub))
        await asyncio.sleep(0.15)
        asyncio.get_running_loop()._clock.now_s += 60
        await asyncio.sleep(0.1)
    assert await asking == await hub.held()


@story(1)
async def test_a_hub_whose_store_takes_nothing_refuses_once_its_memory_is_full(hub, caplog):
    hub.fill_disk()
    with mock.patch("concordance.hub.audit.indexing._MAX_UNSAVED_BLOCKS", 1):
        given = await ask(hub, count=10)
        await asyncio.sleep(1)
        assert await hub.held() == given
        given |= await ask(hub, count=20_000)
        await asyncio.sleep(100)
        with pytest.raises(HubRefusal, match="cannot put an answer on record"):
            await ask(hub)
        with pytest.raises(HubRefusal, match="wait for the disk"):
            await hub.held()
        await hub.audit.close()
    assert "unrecorded" not in caplog.text
    await hub.restart()
    await asyncio.sleep(0.1)
    assert await hub.held() == given


@story()
async def test_a_hub_that_restarts_on_a_full_disk_leaves_no_gap_anywhere(a, b, _):
    given = await killed_after_answering(a)
    a.start()
    with full(a):
        await asyncio.sleep(0.1)
        assert await a.held() == await b.held() == given


@story(1)
async def test_summaries_that_wait_for_room_after_a_kill_are_listed_with_an_alert(hub):
    given = await killed_after_answering(hub)
    for _ in range(2):
        hub.start()
        with mock.patch("shutil.disk_usage", return_value=mock.Mock(free=0, total=1 << 40)):
            for wait_s in 0.1, 100:
                await asyncio.sleep(wait_s)
                assert await hub.held() == given
                assert "kept for epochs" in hub.audit.alert
            await hub.kill()


@pytest.mark.long
@story()
async def test_a_killed_hub_whose_clock_is_still_slow_loses_no_summary(a, b, _):
    slow_s = NOW_S - 100 * DAY_S
    a.audit.exchange.retention.own_day = lambda: slow_s // DAY_S
    given = await killed_after_answering(a, at_s=slow_s)
    a.start()
    a.audit.exchange.retention.own_day = lambda: slow_s // DAY_S
    await asyncio.sleep(5)
    del a.audit.exchange.retention.own_day
    for wait_s in 100, 3_900:  # and past the hourly removal of what is too old
        await asyncio.sleep(wait_s)
        assert await a.held() == await b.held() == given


@story(1)
async def test_a_backup_of_a_killed_hub_has_its_last_summaries_once(hub):
    given = await ask(hub)
    await asyncio.sleep(1)
    given |= await killed_after_answering(hub)
    blocks = SummaryStore(hub.folder / "audit", hub.folder).every_block()
    assert sorted(each.answer_id for b in blocks for each in summaries_in(b)) == sorted(given)


@story(1)
async def test_a_journal_that_cannot_be_read_is_reported_and_read_later(hub):
    given = await killed_after_answering(hub)
    hub.start()
    with mock.patch.object(Path, "read_bytes", side_effect=OSError(5, "Input/output error")):
        await asyncio.sleep(1)
        assert "Input/output error" in hub.audit.lag
        with pytest.raises(DiskError, match="Input/output error"):
            list(hub.audit.summaries.every_block())
    await asyncio.sleep(30)
    assert (await hub.held(), hub.audit.alert) == (given, None)


@story(1)
async def test_a_hub_whose_background_task_crashes_closes_its_record(hub):
    await hub.kill()
    hub.start()
    hub.task.cancel()
    given = set()

    async def crash():
        given.update(await ask(hub))
        raise RuntimeError("a duty crashed")

    server = SimpleNamespace(serve_until=lambda stopping: stopping.wait())
    parts = SimpleNamespace(
        _duties=[hub.audit.run, crash], parts=mock.AsyncMock(), _audit=hub.audit, server=server
    )
    with pytest.RaisesGroup(RuntimeError):
        await Hub.run(parts, asyncio.Event())
    assert not list(hub.folder.glob("audit/*.pending"))
    assert await hub.held() == given
    assert find_entry(hub.folder / "audit", *given)
