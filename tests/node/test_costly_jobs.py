"""A flood of lists that are new to a plug-in, beside another caller. The clocks are simulated."""

import asyncio
import itertools
import threading
from contextlib import nullcontext
from types import SimpleNamespace

import pytest

from concordance.node.config import ScorerConfig
from concordance.node.job import Job
from concordance.node.scorer import OpenScorer
from concordance.node.workers import Workers
from tests.hub.benches import until


class Node:
    """Its plug-in takes 1 ms, and 3 ms for each new candidate. Only calls move its clock."""

    def __init__(self, monkeypatch, concurrency=1, computes=True, batches=False):
        self.now_s, self.begun, self.answered = 0.0, [], []
        clocks = SimpleNamespace(
            monotonic=lambda: self.now_s, thread_time=lambda: self.now_s * computes
        )
        for module in ("workers", "job", "costly"):
            monkeypatch.setattr(f"concordance.node.{module}.time", clocks)
        config = ScorerConfig(concurrency=concurrency)
        plug_in = SimpleNamespace(score=self.score)
        if batches:
            plug_in.score_batch = lambda requests: [self.score(*each) for each in requests]
        self.scorer = OpenScorer(plug_in, None, "", config)
        self.call_s, self.candidate_s = 0.001, 0.003
        self.workers, self.release = Workers(config), threading.Event()
        # As the real one is, once the running calls have computed for long.
        self.workers._turnstile = SimpleNamespace(
            room=None,
            passing=nullcontext,
            longest_computing_s=lambda: self.is_computing * self.computed_s,
        )
        self.is_computing, self.computed_s = computes, 0.001
        self.names, self.known = map(str, itertools.count()), set()

    def score(self, question, candidates):
        self.begun.append(question)
        if question == "held":
            self.release.wait(60)
        self.now_s += self.call_s + self.candidate_s * len({*candidates} - self.known)
        self.known.update(candidates)
        return [1] * len(candidates)

    def new(self, count):
        return list(itertools.islice(self.names, count))

    def submit(self, question, candidates, hub=0):
        channel = SimpleNamespace(send=lambda _: self.answered.append(question))
        asked = self.scorer, question, candidates, self.now_s + 0.4
        self.workers.submit(Job(channel, 0, 1, True, *asked, share=(question, hub)))

    async def ask(self, question, candidates):
        self.submit(question, candidates)
        await until(lambda: question in self.answered)

    async def finish(self):
        self.release.set()
        await self.workers._all_done.wait()


def test_a_caller_waits_for_one_costly_list_however_many_hubs_send_those(monkeypatch):
    async def run():
        node = Node(monkeypatch)
        await node.ask("first", node.new(1))
        for hub in [0, 1, 2] * 4:
            node.submit("flood", node.new(50), hub)
        for hub in [0, 1, 2] * 3:
            node.submit("light", node.new(3), hub)
        await node.finish()
        assert node.answered == ["first", "flood", *["light"] * 9, "flood"]
        assert node.begun == node.answered  # none was begun too late to end in time

    asyncio.run(run())


@pytest.mark.parametrize(
    ("computes", "is_new", "at_once"), [(True, True, 1), (True, False, 6), (False, True, 6)]
)
def test_only_a_plug_in_that_computes_gets_new_lists_one_at_a_time(
    monkeypatch, computes, is_new, at_once
):
    async def run():
        node = Node(monkeypatch, concurrency=32, computes=computes)
        await node.ask("first", usual := node.new(50))
        for hub in range(6):
            node.submit("held", node.new(50) if is_new else usual, hub)
        await node.ask("light", node.new(3))
        running = len(node.workers._running)
        await node.finish()
        assert running == at_once

    asyncio.run(run())


def test_a_plug_in_that_has_slowed_gets_no_new_list_while_one_computes_for_long(monkeypatch):
    async def run():
        node = Node(monkeypatch, concurrency=32)
        node.candidate_s = 0.0002
        await node.ask("first", node.new(50))
        await node.ask("light", node.new(3))
        node.submit("held", node.new(50))
        await until(lambda: "held" in node.begun)
        node.now_s, node.computed_s = node.now_s + 0.1, 0.1
        for hub in range(5):
            node.submit("held", node.new(50), hub)
        node.answered.clear()
        await node.ask("light", node.new(3))
        running = len(node.workers._running)
        await node.finish()
        assert running == 1

    asyncio.run(run())


@pytest.mark.parametrize(("is_computing", "for_s"), [(True, 3), (False, 0.1)])
def test_a_costly_call_that_hangs_or_waits_keeps_no_new_list_out(monkeypatch, is_computing, for_s):
    async def run():
        node = Node(monkeypatch, concurrency=2)
        await node.ask("first", node.new(50))
        await node.ask("light", node.new(3))
        node.submit("held", node.new(50))
        await until(lambda: "held" in node.begun)
        node.now_s, node.is_computing = node.now_s + for_s, is_computing
        await node.ask("later", node.new(50))
        await node.finish()

    asyncio.run(run())


@pytest.mark.parametrize("options", [{"concurrency": 8}, {"batches": True}], ids=str)
@pytest.mark.parametrize(
    ("costs_s", "other", "ago_s"),
    [
        pytest.param((0.05, 0), "light", 0, id="new candidates cost nothing"),
        pytest.param((0.003, 0.0002), "light", 0, id="they cost little"),
        pytest.param((0.003, 0.003), "first", 0, id="there is no other caller"),
        pytest.param((0.003, 0.003), "light", 6, id="the other caller has gone"),
    ],
)
def test_new_lists_keep_concurrency_and_batches(monkeypatch, options, costs_s, other, ago_s):
    async def run():
        node = Node(monkeypatch, **options)
        node.call_s, node.candidate_s = costs_s
        await node.ask("first", usual := node.new(50))
        node.submit(other, usual)
        await node.workers._all_done.wait()
        node.now_s += ago_s
        for _ in range(6):
            node.submit("held", node.new(50))
        await until(lambda: "held" in node.begun)
        running = node.workers._jobs_running
        await node.finish()
        assert running == 6

    asyncio.run(run())
