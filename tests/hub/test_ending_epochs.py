"""Liars that hold a question up while its epoch ends must not choose between two epochs' sets."""

import asyncio
from collections import Counter

import numpy as np
import pytest

from concordance.epoch.record import Calibration, ScoredQuestion
from concordance.epoch.rule import EpochRule
from concordance.hub.refusal import HubRefusal
from concordance.lab.first_epoch import first_epoch
from concordance.wire.api import EPOCH_ENDED
from tests.hub.benches import NAMES, until
from tests.hub.test_answering import make_epoch, scenario
from tests.hub.test_cut_off import CANDIDATES, question
from tests.hub.test_fence_check import connect
from tests.replies import giving


def held_in_two_epochs():
    """The share of questions for each pair of outcomes. Two liars vote for all, and then none."""
    dice, count = np.random.default_rng(0), len(CANDIDATES)
    cases = [question(dice, 8, 3)[0] for _ in range(12_000)]
    lies = (giving([1024] * count),) * 2
    stored = Calibration(
        tuple(ScoredQuestion(e.asked, lies + e.replies) for e in cases[4_000:]), ()
    )
    rules = [EpochRule(first_epoch(stored, 2, cap), stored) for cap in (1, 0.1)]
    counts = Counter(
        tuple(e.asked.answer in dict(rule.decide((b"", b"", *e.replies), count)) for rule in rules)
        for e in cases[:4_000]
    )
    return {held: each / 4_000 for held, each in counts.items()}


async def coverage(bench, ask):
    """The liar knows which sets would hold the answer, so one question can stand for each pair."""
    shares, covered = held_in_two_epochs(), 0
    assert all(sum(share for held, share in shares.items() if held[at]) >= 0.95 for at in (0, 1))
    assert shares[True, True] < 0.95
    liar(bench, lambda text: text == "missed")
    for held, share in shares.items():
        bench.epoch = make_epoch(1)
        covered += share * held[(await ask("held" if held[0] else "missed")).epoch - 1]
    return covered


def liar(bench, suits=lambda text: False):
    """Unless the first epoch's set suits it, it declines as that epoch ends."""

    def support(asked):
        if bench.epoch.record.number == 2 or suits(asked.text):
            return b""
        bench.epoch = make_epoch(2)
        return "failed"

    return bench.connect("d", support)


@scenario
async def test_p6_liars_cannot_take_the_worse_of_two_epochs_sets(bench):
    for name in "abc":
        bench.connect(name)
    assert await coverage(bench, bench.ask) >= 0.95


@scenario
async def test_p6_a_refusal_that_liars_chose_stands_though_the_epoch_has_ended(bench):
    first, _, _ = bench.connect("a"), bench.connect("b"), liar(bench)
    with pytest.raises(HubRefusal) as refused:
        await bench.ask()
    problem = refused.value.problem
    assert (problem.code, problem.cause, first.asked) == ("too_many_missing", EPOCH_ENDED, ["why"])
    assert problem.status == 409


@scenario
async def test_a_change_of_epoch_refuses_nothing_while_the_budget_is_in_use(bench):
    def support(asked):
        bench.epoch = make_epoch(2)
        return "failed" if asked.id == 1 else b""

    for at, name in enumerate("abc"):  # the first decline already settles it
        node, later = bench.connect(name, support), asyncio.get_running_loop().call_later
        node.reply = lambda asked, at=at, reply=node.reply, later=later: later(
            at / 20, reply, asked
        )
    assert (await bench.ask()).epoch == 2


@scenario
async def test_p4_before_an_epoch_ends_only_a_fresh_probe_marks_a_question_as_proven(bench):
    bench.running = asyncio.create_task(bench.links.run())
    nodes = [connect(bench, name, True) for name in NAMES]

    async def is_proven():
        nodes[0].stalled, answer = [], bench.ask()
        await until(lambda: nodes[0].stalled)
        [batch] = nodes[0].stalled
        nodes[0].resume()
        await answer
        return batch.is_proven

    assert not await is_proven()
    bench.epochs.is_about_to_end = lambda record: True
    assert await is_proven()
    nodes[1].state.epoch = nodes[2].state.epoch = 2
    assert not await is_proven()


@scenario
async def test_the_fanout_names_the_unproven_questions_until_they_are_settled(bench):
    bench.running = asyncio.create_task(bench.links.run())
    nodes = [connect(bench, name, True) for name in NAMES]
    for is_proven in False, True:
        nodes[0].stalled = []
        settled = bench.fanout.ask(bench.epoch.panel, "why", ["a"], is_proven=is_proven)
        assert bench.fanout.unproven() == [settled] * (not is_proven)
        await until(lambda: nodes[0].stalled)
        assert bench.fanout.unproven() == [settled] * (not is_proven)
        nodes[0].resume()
        await settled
        assert bench.fanout.unproven() == []
