"""Helpers give what the hub itself would, and whatever becomes of them costs only time."""

import asyncio
import os
import signal
from contextlib import asynccontextmanager, suppress
from pathlib import Path

import numpy as np
import pytest

from concordance.epoch.record import Calibration
from concordance.epoch.rule import EpochRule
from concordance.hub.answering import helpers as module
from concordance.hub.answering.deciding import Concluding, Examining, answer_in, as_sampled
from concordance.hub.answering.helpers import Helpers
from concordance.hub.epochs.prepared import PreparedEpoch
from concordance.hub.refusal import HubRefusal
from tests.hub.made_up_epochs import CATALOGUE, COMMON, open_question, record_for

pytestmark = pytest.mark.skipif(not hasattr(os, "memfd_create"), reason="helpers need Linux")

TEXT = "a woman with a fever and no rash, whose mother had gout"


def epoch_of(seed):
    dice = np.random.default_rng(seed)
    cases = tuple(open_question(dice, int(dice.integers(COMMON))) for _ in range(500))
    calibration = Calibration(cases, catalogue=CATALOGUE)
    return PreparedEpoch(
        record := record_for(calibration), calibration, EpochRule(record, calibration)
    )


def jobs_in(epoch):
    dice = np.random.default_rng(1)
    for answer in range(len(CATALOGUE)):
        examined = Examining(TEXT, [None, CATALOGUE.texts[:9]][answer % 2], False).do(epoch)
        examined.read = epoch.panel.reading_of(TEXT)
        replies = (*open_question(dice, answer, 2).replies[:6], None)
        yield Concluding(examined, replies, [], answer % 3 == 0, answer % 5 == 0, "default")


@pytest.fixture(autouse=True)
def always_busy(monkeypatch):
    for name, value in {"_BUSY_FROM": -1, "_BUSY_UNTIL": -1, "_LOOK_S": 0.02}.items():
        monkeypatch.setattr(module, name, value)


@pytest.fixture
def patient(monkeypatch):
    monkeypatch.setattr(module, "_STEP_S", 60)


@asynccontextmanager
async def running(most=1):
    task = asyncio.create_task((helpers := Helpers(most)).run())
    try:
        async with asyncio.timeout(80):
            yield helpers
    finally:
        task.cancel()
        with suppress(asyncio.CancelledError):
            await task


async def is_helped(helpers, epoch, is_small=True):
    """A helper's reading comes as a copy, and the hub's own from its cache."""
    examined = await helpers.do(epoch, Examining(TEXT, None, False), is_small)
    return examined.read is not epoch.panel.reading_of(examined.reworded)


async def until_helped(helpers, epoch):
    while not await is_helped(helpers, epoch):
        await asyncio.sleep(0.01)
    return helpers._helpers[0].process


def all_done_by(helpers, epoch):
    return asyncio.gather(*(helpers.do(epoch, each, True) for each in jobs_in(epoch)))


def test_a_helper_gives_the_same_bytes_in_each_epoch_and_the_same_refusals(patient, monkeypatch):
    epochs = epoch_of(0), epoch_of(1)
    expected = [[each.do(epoch) for each in jobs_in(epoch)] for epoch in epochs]
    assert expected[0] != expected[1]

    async def main():
        async with running() as helpers:
            for epoch in epochs:
                await until_helped(helpers, epoch)
            with monkeypatch.context() as patch:
                patch.delattr(Concluding, "do")
                assert [await all_done_by(helpers, epoch) for epoch in epochs] == expected
            read = (await helpers.do(epochs[0], Examining(TEXT, None, False), True)).read
            assert list(read.findings) == epochs[0].panel.reading_of(TEXT).findings
            with pytest.raises(HubRefusal, match="a name"):
                await helpers.do(epochs[0], Examining("Mr. John Smith has gout", None, False), True)
            assert not await is_helped(helpers, epochs[0], is_small=False)

    asyncio.run(main())


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_the_hub_does_what_a_lost_helper_was_given_and_is_then_helped_again(fault):
    epoch = epoch_of(0)

    async def main():
        async with running() as helpers:
            process = await until_helped(helpers, epoch)
            process.send_signal(signal.SIGSTOP)
            await asyncio.to_thread(os.waitid, os.P_PID, process.pid, os.WSTOPPED | os.WNOWAIT)
            results = all_done_by(helpers, epoch)
            await asyncio.sleep(0)
            assert helpers._helpers[0].jobs
            process.send_signal(fault)
            assert await results == [each.do(epoch) for each in jobs_in(epoch)]
            assert not await is_helped(helpers, epoch)
            process.send_signal(signal.SIGCONT)
            assert (await until_helped(helpers, epoch) is process) == (fault == signal.SIGSTOP)

    asyncio.run(main())


def test_a_job_that_cannot_be_sent_gives_no_question_the_result_of_another(patient):
    epoch = epoch_of(0)
    first, second, *_ = jobs_in(epoch)
    unsendable = Examining("a fever \ud800", None, True)

    async def main():
        async with running() as helpers:
            await until_helped(helpers, epoch)
            earlier = asyncio.gather(*(helpers.do(epoch, e, True) for e in (first, unsendable)))
            await asyncio.sleep(0.01)
            later = asyncio.gather(*(helpers.do(epoch, second, True) for _ in range(2)))
            assert await earlier == [first.do(epoch), unsendable.do(epoch)]
            assert await later == [second.do(epoch)] * 2
            assert await is_helped(helpers, epoch) and not helpers._helpers[0].jobs

    asyncio.run(main())


def test_helpers_end_after_a_quiet_spell_and_leave_no_table_in_memory(monkeypatch, patient):
    epoch = epoch_of(0)

    def tables():
        links = (each for each in Path("/proc/self/fd").iterdir() if each.exists())
        return sum("memfd:epoch" in str(each.readlink()) for each in links)

    async def main():
        async with running() as helpers:
            process = await until_helped(helpers, epoch)
            assert tables() == 1
            monkeypatch.setattr(module, "_BUSY_FROM", 1_000)
            while tables():
                await asyncio.sleep(0.02)
            assert (helpers.count, process.returncode) == (0, -signal.SIGKILL)

    asyncio.run(main())


def test_a_hub_with_two_cores_has_no_helpers(monkeypatch):
    for cores, most in (1, 0), (2, 0), (4, 2), (64, 6):
        monkeypatch.setattr(os, "sched_getaffinity", lambda _, cores=cores: range(cores))
        assert module.most_helpers() == most


def test_no_words_of_a_question_can_take_the_mark_of_being_sampled():
    epoch, text = epoch_of(0), '"sampled":false'
    job = next(jobs_in(epoch))
    job.examined.read = job.examined.read._replace(unread=[text])
    answer = answer_in(as_sampled(job.do(epoch).as_json("hub-1-2")))
    assert (answer.answer_id, answer.sampled, answer.unread) == ("hub-1-2", True, [text])
