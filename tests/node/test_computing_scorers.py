"""A plug-in that computes keeps the threads that its configuration allows."""

import asyncio
import hashlib
import threading
import time
from types import SimpleNamespace
from unittest import mock

from concordance.node.config import ScorerConfig
from concordance.node.job import Job
from concordance.node.scorer import OpenScorer
from concordance.node.workers import Workers


def compute(for_s, step=lambda: sum(range(2_000))):
    until_s = time.thread_time() + for_s
    while time.thread_time() < until_s:
        step()
    return [1]


class Node:
    def __init__(self, score, concurrency):
        config = ScorerConfig(concurrency=concurrency)
        self.scorer = OpenScorer(SimpleNamespace(score=score), None, "", 1, config)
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
