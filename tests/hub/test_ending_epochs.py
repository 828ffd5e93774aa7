"""Liars that hold a question up while its epoch ends must not choose between two epochs' sets."""

import asyncio
from functools import cache

import numpy as np
import pytest
from msgspec.structs import replace

from concordance.epoch.record import Bridged, Calibration, ScoredQuestion
from concordance.epoch.rule import EpochRule
from concordance.hub.answering.bridging import widened
from concordance.hub.epochs.prepared import PreparedEpoch
from concordance.hub.refusal import HubRefusal
from concordance.lab.first_epoch import first_epoch
from concordance.reading.questions import READER
from concordance.wire.api import BridgedInput
from concordance.wire.catalogue import Catalogue, Condition
from concordance.wire.cohorts import Cohort
from tests.hub.test_answering import make_epoch, scenario
from tests.hub.test_cut_off import CANDIDATES, question
from tests.replies import giving

COUNT = len(CANDIDATES)


@cache
def three_epochs():
    """An epoch, a bridge and its end, with questions. Two liars vote for all, and then for none."""
    dice = np.random.default_rng(0)
    cases = [question(dice, 8, 3)[0] for _ in range(12_000)]
    lies = (giving([1024] * COUNT),) * 2
    stored = Calibration(tuple(ScoredQuestion(e.asked, lies + e.replies) for e in cases[4_000:]))
    old, new = (first_epoch(stored, 2, cap) for cap in (1, 0.1))
    first, rule = PreparedEpoch(old, stored, EpochRule(old, stored)), EpochRule(new, stored)
    bridge = replace(new, number=2, bridged=(Bridged(old.number, b""),))
    epochs = first, PreparedEpoch(bridge, stored, rule, earlier=[first])
    questions = [(e.asked.answer, (b"", b"", *e.replies)) for e in cases[:4_000]]
    return (*epochs, PreparedEpoch(replace(new, number=3), stored, rule)), questions


def served(epoch, replies):
    inputs = [BridgedInput(each.number, {}) for each in epoch.record.bridged]
    return widened(epoch, (epoch.rule.decision(replies, COUNT), []), replies, CANDIDATES, inputs)[0]


@cache
def held():
    """For each question, whether each of the three epochs' sets holds the answer."""
    epochs, questions = three_epochs()
    return np.array(
        [[right in dict(served(e, replies).kept) for e in epochs] for right, replies in questions]
    )


def test_p6_the_worse_of_two_epochs_in_a_row_covers_only_if_one_is_a_bridge():
    first, bridge, last = held().T
    assert min(first.mean(), last.mean()) >= 0.95 > (first & last).mean()
    assert min((first & bridge).mean(), (bridge & last).mean()) >= 0.95


def test_what_only_the_earlier_rule_keeps_comes_last_as_a_precaution():
    (first, bridge, last), questions = three_epochs()
    added = 0
    for _, replies in questions[:200]:
        old, both, new = (served(each, replies) for each in (first, bridge, last))
        assert both.kept[: len(new.kept)] == new.kept
        assert both.precautions == dict(old.kept).keys() - dict(new.kept).keys()
        assert dict(both.kept) == dict(old.kept) | dict(new.kept)
        added += len(both.precautions)
    assert added


def lacking(count, cohorts):
    """A bridge from 10 nodes that mostly agree, whose earlier rule lacks so many of them."""
    dice, catalogue = (
        np.random.default_rng(0),
        Catalogue([Condition(e, stratum="rare") for e in CANDIDATES]),
    )
    cases = [question(dice, 10, 10)[0] for _ in range(1_020)]
    cases = [ScoredQuestion(replace(e.asked, candidates=()), e.replies) for e in cases]
    stored = Calibration(tuple(cases[20:]), catalogue=catalogue)
    old, new = (first_epoch(stored, 2, 0.1, cohorts) for _ in range(2))
    first = PreparedEpoch(old, stored, EpochRule(old, stored))
    bridged = Bridged(old.number, b"", tuple(first.panel.names[:count]))
    record = replace(new, number=2, bridged=(bridged,))
    return first, PreparedEpoch(record, stored, first.rule, earlier=[first]), cases[:20]


@pytest.mark.parametrize("count", [3, 4, 10])
def test_p7_an_earlier_rule_that_lacks_more_than_its_budget_adds_only_what_whole_votes_do(count):
    first, bridge, cases = lacking(count, (Cohort("text", 1, None, 0, 1_000, 1, READER),))
    whole, sizes = giving([1024] * COUNT), []
    for case in cases:
        voting = dict(first.rule.decide((*[whole] * count, *case.replies[count:]), COUNT))
        assert dict(served(bridge, case.replies).kept).keys() == voting.keys()
        sizes.append(len(voting))
    assert (min(sizes) == COUNT) == (count == 10)


def test_it_rules_nothing_out_in_a_bridge_that_a_hub_of_0_7_0_may_have_served():
    (first, bridge, _), [(_, replies), *_] = three_epochs()
    changed = tuple(first.panel.names[-3:])
    record = replace(bridge.record, bridged=(Bridged(first.record.number, b"", changed),))
    short = PreparedEpoch(record, bridge.calibration, bridge.rule, earlier=[first])
    assert len(served(bridge, replies).kept) < len(served(short, replies).kept) == COUNT


async def coverage(bench, ask, second=1):
    """The liar knows which sets would hold the answer, so one question can stand for each pair."""
    pairs, covered = held()[:, [0, second]], 0
    liar(bench, lambda text: text == "missed")
    for pair, count in zip(*np.unique(pairs, axis=0, return_counts=True), strict=True):
        bench.epoch = make_epoch(1)
        covered += count * pair[(await ask("held" if pair[0] else "missed")).epoch - 1]
    return covered / len(pairs)


def liar(bench, suits):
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


def persistently(bench):
    """Asks again after a refusal. One honest node is away, so the liar can cause one."""

    async def ask(text):
        try:
            return await bench.ask(text)
        except HubRefusal:
            return await bench.ask(text)

    for name in "ab":
        bench.connect(name)
    return ask


@scenario
async def test_p6_questions_that_are_asked_again_after_every_refusal_are_covered(bench):
    assert await coverage(bench, persistently(bench)) >= 0.95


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
async def test_a_change_of_epoch_costs_no_answer_a_node(bench):
    for name in "abc":
        bench.connect(name)
    liar(bench, lambda text: False)  # as an honest node does that has pinned the next epoch
    answer = await bench.ask()
    assert (answer.epoch, answer.missing) == (2, [])
