"""When a hub waits, asks again or sheds load, so as not to spend the budget by its own doing."""

import asyncio
import time
from types import SimpleNamespace

import pytest

from concordance.hub.answering.answerer import Answerer
from concordance.hub.http.asking import Asking
from concordance.hub.nodes.tally import Panel, Tally
from concordance.hub.refusal import HubRefusal
from concordance.wire.api import AskRequest
from concordance.wire.channel import WITH_NODE
from tests.hub.benches import NAMES, make_bench, until


def make_epoch(number=1, deadline_ms=20_000):
    return SimpleNamespace(
        panel=Panel(number, NAMES, ["fingerprint"] * 4, 1, deadline_ms),
        record=SimpleNamespace(number=number, alpha=0.05),
        summary=SimpleNamespace(longest_list=50, muted=[]),
        calibration=SimpleNamespace(catalogue=None),
        rule=SimpleNamespace(
            is_exact=lambda candidates: True,
            decide=lambda replies, candidates: [],
            not_excluded=lambda replies, kept: [],
        ),
        missing=lambda replies: [n for n, each in zip(NAMES, replies, strict=True) if not each],
    )


def scenario(test):
    def run(tmp_path):
        async def main():
            bench = make_bench(tmp_path)
            bench.epoch, bench.observers = make_epoch(), []
            epochs = SimpleNamespace(current=lambda at_least=0: bench.epoch)
            bench.answering = Answerer(
                "hub", epochs, bench.links, bench.fanout, None, bench.observers
            )
            bench.ask = lambda text="why", candidates=("x", "y"): asyncio.ensure_future(
                bench.answering.answer(AskRequest(text, list(candidates)), "ward")
            )
            async with asyncio.timeout(60):
                await test(bench)

        asyncio.run(main())

    return run


def late_tally(epoch, wait_ms=1, stalled=False):
    """Node d let the deadline pass."""
    tally = Tally(epoch.panel, 1)
    tally.ask(NAMES)
    for name in NAMES[:3]:
        tally.take(name, bytes(2), True, wait_ms)
    tally.expired, tally.hub_stalled = True, stalled
    return tally


@scenario
async def test_a_hub_that_had_lost_its_nodes_waits_for_the_last_but_only_once(bench):
    nodes = [bench.connect(name) for name in NAMES[:3]]
    bench.links._last_opened_s += 20  # as if they kept arriving
    answer = bench.ask()
    await asyncio.sleep(0.1)
    assert nodes[0].asked == []
    last = bench.connect("d")
    assert (await answer).missing == []

    last.close()  # within the budget, so it can't make anyone wait
    bench.links._last_opened_s += 100
    assert (await bench.ask()).missing == ["d"]


@scenario
async def test_p4_a_question_caught_by_a_switch_is_asked_again_in_the_new_epoch(bench):
    def switches(question):
        if bench.epoch.record.number == 2:
            return bytes(4)
        bench.epoch = make_epoch(2)
        return "failed"

    nodes = [*map(bench.connect, NAMES[:3]), bench.connect("d", switches)]
    answer = await bench.ask()
    assert (answer.epoch, answer.missing, nodes[0].asked) == (2, [], ["why", "why"])


@scenario
async def test_p1_a_node_that_was_late_only_while_the_hub_stalled_is_asked_again(bench):
    objection, epoch = bench.answering._objection, bench.epoch
    assert objection(epoch, late_tally(epoch, stalled=True)).problem.code == "overloaded"
    assert objection(epoch, late_tally(epoch)) is None
    assert objection(epoch, late_tally(epoch, stalled=True)) is None  # it is late anyway


@scenario
async def test_p1_under_load_a_late_node_means_a_refusal_unless_the_quorum_was_quick(bench):
    objection, epoch = bench.answering._objection, bench.epoch
    bench.answering._limit._queued_s = time.monotonic() + 100
    assert objection(epoch, late_tally(epoch)) is None
    with pytest.raises(HubRefusal, match="the load"):
        objection(epoch, late_tally(epoch, wait_ms=0.6 * epoch.panel.deadline_ms))


@scenario
async def test_long_questions_are_shed_before_honest_nodes_seem_to_have_stopped_reading(bench):
    nodes = [bench.connect(name) for name in NAMES]
    candidates = [f"{number:01000}" for number in range(50)]
    answers = [bench.ask("x" * 20_000, candidates) for _ in range(200)]
    outcomes = await asyncio.gather(*answers, return_exceptions=True)
    assert {each.problem.code for each in outcomes if isinstance(each, HubRefusal)} == {
        "overloaded"
    }
    assert 0 < len(nodes[0].asked) * 70_000 < WITH_NODE.backlog_limit_bytes
    assert (await bench.ask()).missing == []


@scenario
async def test_a_failing_observer_leaves_no_question_waiting(bench):
    bench.epoch = make_epoch(deadline_ms=20)
    bench.observers.append(lambda *seen: 1 / 0)
    for name in NAMES:
        bench.connect(name, lambda question: None)
    answers = [bench.ask(), bench.ask()]
    await until(lambda: all(each.done() for each in answers))
    assert all(isinstance(each.exception(), HubRefusal) for each in answers)


@scenario
async def test_a_hub_is_not_ready_while_too_few_nodes_are_confirmed(bench):
    epochs = SimpleNamespace(wait_for=lambda: asyncio.sleep(0, bench.epoch))
    asking = Asking(SimpleNamespace(epochs=epochs, links=bench.links), None)
    for name in NAMES:
        bench.connect(name)
    bench.links.by_name["a"].confirmed = False
    assert (await asking.ready(None)).status == 200
    bench.links.by_name["b"].confirmed = False
    with pytest.raises(HubRefusal, match="majority of hubs"):
        await asking.ready(None)
