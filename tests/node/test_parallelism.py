"""A plug-in that computes gets few threads, and one that waits gets all that it may have."""

import asyncio
import threading
from types import SimpleNamespace

from concordance.node import workers
from concordance.node.config import ScorerConfig
from concordance.node.job import Job
from concordance.node.parallelism import Parallelism, Timing
from concordance.node.scorer import OpenScorer

COMPUTING, WAITING = Timing(0.01, 0.0098, 0.01), Timing(0.2, 0.001, 0.02)


def after(*timings):
    parallelism = Parallelism(32)
    for timing in timings:
        for _ in range(15):
            parallelism.note_call(timing)
    return parallelism.threads, parallelism.at_once, parallelism.call_s


def test_threads_that_share_the_gil_are_no_capacity():
    assert after(COMPUTING) == (2, 1, 0.0098)
    assert after(COMPUTING, Timing(0.02, 0.0098, 0.02)) == (2, 1, 0.0098)


def test_a_scorer_that_waits_keeps_every_thread_even_when_its_node_is_busy():
    assert after(WAITING) == after(COMPUTING, WAITING) == (32, 32, 0.2)
    assert after(COMPUTING, Timing(0.2, 0.005, 0.19)) == (32, 32, 0.2)


def test_a_scorer_that_computes_without_the_gil_gets_a_thread_for_each_core():
    assert after(COMPUTING, Timing(0.01, 0.01, 0.02))[:2] == (3, 2)
    assert after(Timing(0.01, 0.01, 0.08), COMPUTING)[:2] == (9, 8)


def serve(monkeypatch, score, test):
    """By its clocks, the scorer has only ever computed."""
    ticks = iter(range(10**6))
    monkeypatch.setattr(workers, "_clocks", lambda _: [next(ticks) / 1000] * 3)

    async def run():
        config, sent = ScorerConfig(concurrency=32), asyncio.Queue()
        opened = OpenScorer(SimpleNamespace(score=score), None, "", 1, config)
        node, channel = workers.Workers(config), SimpleNamespace(send=sent.put_nowait)

        async def ask(question, count):
            for number in range(count):
                node.submit(Job(channel, number, 1, True, opened, question, ["a"], float("inf")))
            return [await sent.get() for _ in range(count)]

        async with asyncio.timeout(30):
            await ask("first", 1)
            await test(ask, lambda: node.consider(opened, 60, 60)[1])

    asyncio.run(run())


def test_a_node_queues_what_its_scorer_could_only_compute_by_turns(monkeypatch):
    monkeypatch.setattr(workers, "_others_cpu_s", iter(range(10**6)).__next__)
    threads = set()

    async def test(ask, capacity):
        assert capacity().at_once == 1
        await ask("why", 100)
        assert len(threads) == 2

    serve(monkeypatch, lambda *_: threads.add(threading.get_ident()) or [1], test)


def test_a_scorer_that_begins_to_wait_gets_its_threads_back_before_any_call_ends(monkeypatch):
    all_running = threading.Barrier(32, timeout=20)

    def score(question, candidates):
        return [all_running.wait() if question == "together" else 1]

    async def test(ask, capacity):
        await ask("together", 32)
        assert not all_running.broken

    serve(monkeypatch, score, test)
