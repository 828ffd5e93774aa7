"""A plug-in that computes uses as many of its threads as are of use."""

import asyncio
import hashlib
import threading
import time
from contextlib import ExitStack
from types import SimpleNamespace
from unittest import mock

import pytest

from concordance.node.config import ScorerConfig
from concordance.node.job import Job
from concordance.node.scorer import OpenScorer
from concordance.node.turnstile import Turnstile
from concordance.node.workers import Workers


def compute(for_s, step=lambda: sum(range(2_000))):
    until_s = time.thread_time() + for_s
    while time.thread_time() < until_s:
        step()
    return [1]


class Node:
    def __init__(self, score, concurrency):
        config = ScorerConfig(concurrency=concurrency)
        self.scorer = OpenScorer(SimpleNamespace(score=score), None, "", config)
        self.workers, self.sent = Workers(config), asyncio.Queue()

    def submit(self, question, count):
        channel = SimpleNamespace(send=self.sent.put_nowait)
        for number in range(count):
            job = Job(channel, number, 1, True, self.scorer, question, ["a"], float("inf"))
            self.workers.submit(job)

    async def ask(self, question, count=1):
        self.submit(question, count)
        async with asyncio.timeout(30):
            for _ in range(count):
                await self.sent.get()

    async def warm_up(self):
        """One call at a time. By the clocks each has a core to itself, even on a busy machine."""
        with mock.patch("time.thread_time", time.monotonic):
            for _ in range(20):
                await self.ask("why")

    def capacity(self):
        return self.workers.consider(self.scorer, 60, 60)[1]


def test_a_native_scorer_whose_calls_have_not_yet_overlapped_offers_all_its_threads():
    block = bytes(1 << 18)

    async def run():
        node = Node(lambda *_: compute(0.002, lambda: hashlib.sha256(block)), concurrency=3)
        await node.warm_up()
        assert node.capacity().at_once == 3

    asyncio.run(run())


def test_two_calls_that_compute_without_end_do_not_hold_up_the_rest(monkeypatch):
    monkeypatch.setattr(time, "process_time", time.monotonic)  # never idle for want of a core
    ended = threading.Event()

    def score(question, candidates):
        while question == "endless" and not ended.is_set():
            compute(0.002)
        return compute(0.002)

    async def run():
        node = Node(score, concurrency=32)
        await node.warm_up()
        node.submit("endless", 2)
        await node.ask("why", 3)
        assert node.capacity().held == 2

    try:
        asyncio.run(run())
    finally:
        ended.set()


@pytest.mark.parametrize("concurrency", [1, 32])
def test_a_plug_in_that_computes_finishes_the_first_of_a_burst_in_time(concurrency):
    """By the processor's clock, so that a busy machine changes nothing."""
    call_s, burst, ended_s = 0.1, 32, []

    def score(question, candidates):
        if question == "wait":
            time.sleep(call_s)
            return [1]
        weights = compute(call_s)
        ended_s.append(time.process_time())
        return weights

    async def run():
        node = Node(score, concurrency)
        await node.ask("wait", concurrency)  # so that the threads have started
        await node.ask("why")
        await node.ask("why", burst)
        assert node.capacity().at_once <= 4

    asyncio.run(run())
    in_half_the_time = sum(each - ended_s[0] < call_s * burst / 2 for each in ended_s[1:])
    assert in_half_the_time >= burst / 4


@pytest.mark.parametrize("way", ["waits", "computes outside the GIL"])
def test_calls_that_leave_the_gil_free_all_run_at_once(way, monkeypatch):
    monkeypatch.setattr("os.sched_getaffinity", lambda _: range(64))
    monkeypatch.setattr("concordance.node.turnstile._LONGEST_HOLD_S", 600)
    block, inside = bytes(1 << 24), []

    def score(question, candidates):
        compute(0.002)
        if question == "together":
            inside.append(time.monotonic())
            while len(inside) < 4 and time.monotonic() < inside[0] + 40:
                time.sleep(0.01) if way == "waits" else hashlib.sha256(block)
        return [1]

    async def run():
        node = Node(score, concurrency=4)
        await node.ask("why", 3)
        await node.ask("together", 4)

    asyncio.run(run())


def test_no_question_is_lost_when_the_system_has_no_more_threads(monkeypatch):
    start, allowed = threading.Thread.start, iter([False, True])

    def start_one(thread):
        if not next(allowed, False):
            raise RuntimeError("can't start new thread")
        start(thread)

    async def run():
        with monkeypatch.context() as patch:
            patch.setattr(threading.Thread, "start", start_one)
            await Node(lambda *_: [1], concurrency=8).ask("why", 8)

    asyncio.run(run())


@pytest.mark.parametrize("quick_calls", [1, 12])
def test_a_short_hold_after_quick_calls_is_not_taken_for_a_queue(monkeypatch, quick_calls):
    """As when a cache's hits skip the wait for a service."""
    turnstile, now_s = Turnstile(), [0.0]
    monkeypatch.setattr(time, "monotonic", lambda: now_s[0])

    def call(held_s, took_s):
        def wait():
            now_s[0] += held_s
            return held_s > 0

        monkeypatch.setattr(turnstile, "_wait", wait)
        with turnstile.passing(0.4):
            now_s[0] += took_s

    for took_s in [0.2] + [0.003] * quick_calls:
        call(0, took_s)
    call(0.03, 0.2)
    assert turnstile.width is None
    call(0.3, 0.2)
    assert turnstile.width == 1


@pytest.mark.parametrize(
    ("earlier_calls_s", "computed_s", "ran_s", "is_held"),
    [
        (0, 0.005, 0.005, True),
        (0.02, 0.05, 3, True),
        (0.02, 0.2, 0.2, False),
        (0, 0.0002, 3, False),
    ],
    ids=["a flood begins", "slowed by others", "endless", "cheap"],
)
def test_a_call_holds_others_back_by_what_it_has_computed(
    monkeypatch, earlier_calls_s, computed_s, ran_s, is_held
):
    clocks = SimpleNamespace(wall_s=0.0, processor_s=0.0, naps=0)

    def gil_is_taken():
        clocks.naps += 1
        clocks.processor_s += 0.0001
        return clocks.naps < 3

    monkeypatch.setattr(time, "monotonic", lambda: clocks.wall_s)
    monkeypatch.setattr(time, "thread_time", lambda: clocks.processor_s)
    monkeypatch.setattr(time, "clock_gettime", lambda _: clocks.processor_s)
    monkeypatch.setattr("os.sched_getaffinity", lambda _: range(64))
    monkeypatch.setattr("concordance.node.turnstile._gil_is_taken", gil_is_taken)
    turnstile = Turnstile()
    for _ in range(20):
        with turnstile.passing(0.4):
            clocks.processor_s += earlier_calls_s
    with turnstile.passing(0.4):
        clocks.wall_s += ran_s
        clocks.processor_s += computed_s
        with turnstile.passing(0.4):
            assert clocks.naps == (3 if is_held else 0)


def test_a_call_is_not_made_dearer_by_many_that_wait(monkeypatch):
    """As when a service is slow for some questions. One of those calls has computed a little."""
    clocks = SimpleNamespace(processor_s=0.0, reads=0, naps=0)

    def read(clock):
        clocks.reads += 1
        return clocks.processor_s

    def gil_is_taken():
        clocks.naps += 1
        return False

    monkeypatch.setattr(time, "thread_time", lambda: clocks.processor_s)
    monkeypatch.setattr(time, "clock_gettime", read)
    monkeypatch.setattr("concordance.node.turnstile._gil_is_taken", gil_is_taken)
    turnstile = Turnstile()
    with ExitStack() as waiting:
        for number in range(60):
            waiting.enter_context(turnstile.passing(0.4 + number / 1000))
            clocks.processor_s += 0.002 * (number == 0)
        clocks.reads = clocks.naps = 0
        with turnstile.passing(0.4):
            assert clocks.naps == 0
            assert clocks.reads <= 3


def test_a_call_that_has_nearly_expired_holds_others_back_for_as_long_as_a_new_one():
    async def run():
        node = Node(lambda *_: [1], concurrency=2)
        turnstile = node.workers._turnstile
        with (
            mock.patch("concordance.node.workers._time_left_s", return_value=0.001),
            mock.patch.object(turnstile, "passing", wraps=turnstile.passing) as passing,
        ):
            await node.ask("why")
        assert passing.call_args.args[0] >= 0.4

    asyncio.run(run())
