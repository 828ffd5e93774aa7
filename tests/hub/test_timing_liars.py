"""Liars that send true scores, and play only with receipts and timing."""

import asyncio
import time

import pytest

from concordance.hub.nodes.outcome import Panel
from concordance.hub.orders.standing import key_of
from concordance.wire.messages import Order, Probe, Receipt
from tests.hub.benches import make_bench, until

NAMES = [f"n{number:02}" for number in range(40)]
LIARS, SLOW = NAMES[:8], NAMES[-3:]


async def timed_links(bench, deadline_ms):
    panel = Panel(1, NAMES, ["fingerprint"] * 40, 8, deadline_ms, spare=3)
    nodes = {name: bench.connect(name) for name in NAMES}
    await bench.fanout.ask(panel, "why", ["x"])
    await asyncio.sleep(0.11)  # until the timers are next refreshed
    return panel, nodes


@pytest.mark.parametrize(("quarantined", "failing"), [(0, 0), (2, 3), (4, 3), (6, 0)])
def test_p6_liars_cannot_choose_which_slow_nodes_count(tmp_path, quarantined, failing):
    """A late reply that is let in loses its spare place, which no quarantined liar makes good."""

    async def missing(folder, liars_are_last):
        folder.mkdir()
        bench = make_bench(folder)
        panel, nodes = await timed_links(bench, 4_000)
        order = Order(1, "operator")
        bench.orders.merge({key_of("quarantine", name): order for name in LIARS[:quarantined]})
        for name in NAMES[8 : 8 + failing]:
            nodes[name].support = lambda question: "failed"
        for name in SLOW:
            nodes[name].stalled = []
        liar, held = nodes[LIARS[-1]], []
        if liars_are_last:
            truth, liar.support = liar.support, held.append
        used = []
        result = bench.fanout.ask(panel, "why", ["x"])
        result.add_done_callback(lambda done: used.extend(done.result().responses.replies))
        await asyncio.sleep(0.4)  # well past the timers
        for name in SLOW:
            nodes[name].resume()
            await asyncio.sleep(0.01)
        for question in held:
            liar.support = truth
            liar.reply(question)
        await until(lambda: used)
        return used

    async def run():
        first, last = await asyncio.gather(
            missing(tmp_path / "first", False), missing(tmp_path / "last", True)
        )
        assert first == last

    asyncio.run(run())


@pytest.mark.parametrize("forges", [False, True])
def test_a_liar_that_holds_many_questions_draws_few_probes(tmp_path, forges):
    async def run():
        bench = make_bench(tmp_path)
        panel, nodes = await timed_links(bench, 1_000)
        liar, probes = nodes[LIARS[0]], []
        liar.support, deliver = lambda question: None, liar.send_now

        def watch(message):
            if type(message) is Probe:
                probes.append(message)
            deliver(message)
            if forges:  # so that it never seems to owe a receipt
                asyncio.get_running_loop().call_soon(bench.links.received, liar, [Receipt(2**60)])

        liar.send_now, started_s, results = watch, time.monotonic(), []
        for _ in range(100):
            results.append(bench.fanout.ask(panel, "why", ["x"]))
            await asyncio.sleep(0.003)
        await asyncio.gather(*results)
        assert 0 < len(probes) <= 1 + (time.monotonic() - started_s) / 0.025

    asyncio.run(run())
