"""When a hub waits, asks again or sheds load, so as not to go without nodes by its own doing."""

import asyncio
import dataclasses
import itertools
import time
from copy import copy
from functools import partial
from types import SimpleNamespace

import pytest

from concordance.hub.answering.answerer import Answerer
from concordance.hub.answering.question import Question
from concordance.hub.answering.readiness import Readiness
from concordance.hub.http.asking import Asking
from concordance.hub.nodes.outcome import Panel
from concordance.hub.refusal import HubRefusal
from concordance.merge.rule import Decision
from concordance.reading.vocabulary import Vocabulary
from concordance.wire.api import AskRequest
from concordance.wire.channel import WITH_NODE
from concordance.wire.cohorts import Cohort
from concordance.wire.messages import Capacity
from tests.hub.benches import NAMES, make_bench, until

ANY_TEXT = Cohort("text", 1, None, 50, 199, 1)


class EmptySets:
    known = SimpleNamespace(lacking=lambda question, place: None)

    def place_for(self, question, listed):
        return 0

    def at(self, place):
        return self

    def advice(self, question, listed, findings):
        return None

    def decision(self, responses, candidates, advice):
        return Decision([], frozenset(), True)

    def not_excluded(self, responses, kept, advice):
        return []


def make_epoch(number=1, deadline_ms=20_000, slack=0):
    return SimpleNamespace(
        panel=Panel(
            number, NAMES, ["fingerprint"] * 4, 1, deadline_ms, slack=slack, has_useful_bound=True
        ),
        record=SimpleNamespace(number=number, alpha=0.05, budget=1, calibration_digest=b""),
        summary=SimpleNamespace(
            longest_list=50, muted=[], cohorts=[ANY_TEXT], unproven=None, suspended=(), reserve=0
        ),
        calibration=SimpleNamespace(catalogue=None),
        rule=EmptySets(),
        familiar=None,
        vocabulary=Vocabulary(),
        earlier=(),
        assured_unit=1,
        missing=lambda replies: [n for n, each in zip(NAMES, replies, strict=True) if each is None],
    )


def scenario(test):
    def run(tmp_path):
        async def main():
            bench = make_bench(tmp_path)
            bench.epoch, bench.observers = make_epoch(), []
            epochs = SimpleNamespace(
                current=lambda *_: bench.epoch, answering=lambda *_: bench.epoch
            )
            bench.epochs = epochs
            bench.answering = Answerer(
                "hub", epochs, bench.links, bench.fanout, None, bench.observers
            )
            bench.ask = lambda text="why", candidates=("x", "y"), token="ward": (
                asyncio.ensure_future(
                    bench.answering.answer(Question(AskRequest(text, list(candidates)), token))
                )
            )
            async with asyncio.timeout(60):
                await test(bench)

        asyncio.run(main())

    return run


async def with_timed_links(bench, deadline_ms=4_000):
    """Nodes whose links have been timed, in an epoch that can do without one."""
    bench.epoch = make_epoch(deadline_ms=deadline_ms, slack=1)
    nodes = [bench.connect(name) for name in NAMES]
    for link in bench.links.by_name.values():
        link.activation = SimpleNamespace(number=1)
    await bench.ask()
    await asyncio.sleep(0.11)  # until the timers are next refreshed
    return nodes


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
async def test_no_node_sees_an_identifier_in_a_question_or_its_list(bench):
    nodes = [bench.connect(name) for name in NAMES]
    for question, candidates in [("Cough. MRN 4417702", "xy"), ("Cough", ["x", "MRN 4417702"])]:
        with pytest.raises(HubRefusal, match="seems to hold a record number") as refused:
            await bench.ask(question, candidates)
        assert "4417702" not in repr(refused.value.problem)
    await bench.ask()
    assert [len(node.asked) for node in nodes] == [1] * 4


@scenario
async def test_p4_a_question_caught_by_a_switch_is_asked_again_in_the_new_epoch(bench):
    def switches(question):
        bench.epoch = make_epoch(2)
        return "failed" if question.id == 1 else b""

    nodes = [*map(bench.connect, "ab"), *(bench.connect(name, switches) for name in "cd")]
    observed = []
    bench.observers.append(lambda epoch, asked, served: observed.append(epoch.record.number))
    answer = await bench.ask()
    assert (answer.epoch, answer.missing, nodes[0].asked) == (2, [], ["why", "why"])
    await until(lambda: observed)
    assert observed == [2]


@scenario
async def test_p6_a_stalled_node_is_passed_over_until_it_has_caught_up(bench):
    *_, last = await with_timed_links(bench)
    last.stalled, started_s = [], time.monotonic()
    for _ in range(50):  # only the first waits for the timer, and none for the deadline
        answer = await bench.ask()
        assert answer.missing == ["d"]
    assert time.monotonic() - started_s < 4
    last.resume()
    await asyncio.sleep(0)
    assert (await bench.ask()).missing == []


@scenario
async def test_p6_a_node_that_stalls_with_a_question_in_hand_is_passed_over(bench):
    *_, last = await with_timed_links(bench, deadline_ms=8_000)
    last.support, started_s = lambda question: setattr(last, "stalled", []), time.monotonic()
    assert (await bench.ask()).missing == ["d"]
    assert time.monotonic() - started_s < 8


@scenario
async def test_a_node_that_is_a_little_slower_on_a_batch_that_slows_them_all_is_awaited(bench):
    """Its timer ends after 0.2 s. The others reply after 0.4 s, and it after 0.55."""
    *others, last = await with_timed_links(bench, deadline_ms=8_000)
    later = asyncio.get_running_loop().call_later
    for node in (*others, last):
        node.reply = partial(later, 0.55 if node is last else 0.4, node.reply)
    answer = bench.ask("burst")
    await until(lambda: "burst" in last.asked)
    last.stalled, following = [], bench.ask()
    assert (await answer).missing == []
    await following


@scenario
async def test_a_plug_in_with_a_queue_gets_the_time_that_it_asks_for_and_no_more(bench):
    *_, last = await with_timed_links(bench, deadline_ms=3_000)  # any plug-in gets 1 s
    last.capacity = Capacity(3, 1, 300_000)
    last.reply = partial(asyncio.get_running_loop().call_later, 1.3, last.reply)
    assert (await bench.ask()).missing == []
    last.support, started_s = lambda question: None, time.monotonic()
    assert (await bench.ask()).missing == ["d"]
    assert time.monotonic() - started_s < 3


@scenario
async def test_a_distant_node_has_its_own_time(bench):
    """The others' timers end after 0.1 s, and its replies take 0.5."""
    await with_timed_links(bench, deadline_ms=4_000)
    far, later = bench.connect("d"), asyncio.get_running_loop().call_later
    far.send_now = partial(later, 0.5, far.send_now)
    for _ in range(3):
        assert (await bench.ask()).missing == []


@pytest.mark.long
@scenario
async def test_a_distant_node_that_loses_a_packet_is_awaited_or_soon_counts_again(bench):
    """Its replies take 0.5 s, and the one whose packet is lost comes after 1.4."""
    await with_timed_links(bench, deadline_ms=4_000)
    far, later = bench.connect("d"), asyncio.get_running_loop().call_later
    far.send_now = partial(later, 0.5, far.send_now)
    for has_useful_bound in (False, True):
        panel = dataclasses.replace(bench.epoch.panel, has_useful_bound=has_useful_bound)
        bench.epoch.panel = panel
        assert (await bench.ask()).missing == []
        reply, far.reply = far.reply, partial(later, 0.9, far.reply)
        answer = await bench.ask()
        assert has_useful_bound or answer.missing == []
        far.reply = reply
    await asyncio.sleep(1)
    await bench.ask()  # which shows that it has caught up
    await asyncio.sleep(1)
    assert (await bench.ask()).missing == []


@scenario
async def test_p1_with_no_useful_bound_a_silent_node_is_awaited_until_the_deadline(bench):
    *_, last = await with_timed_links(bench, deadline_ms=400)
    bench.epoch.panel = dataclasses.replace(bench.epoch.panel, has_useful_bound=False)
    last.support, started_s = lambda question: None, time.monotonic()
    assert (await bench.ask()).missing == ["d"]
    assert time.monotonic() - started_s >= 0.4


@scenario
async def test_p1_a_batch_that_left_late_because_the_hub_stood_still_is_sent_again(bench):
    bench.epoch = make_epoch(deadline_ms=200)
    *_, last = [bench.connect(name) for name in NAMES]
    last.stalled, answer = [], bench.ask()
    await until(lambda: last.stalled)
    last.stalled = None  # as a node drops what has expired
    time.sleep(0.3)  # noqa: ASYNC251
    assert (await answer).missing == []


@scenario
async def test_p1_a_hub_that_stands_still_between_two_writes_sends_the_batch_again(bench):
    nodes = await with_timed_links(bench, deadline_ms=200)
    deliver = nodes[1].send_now

    def stand_still(message):
        nodes[1].send_now = deliver
        deliver(message)
        time.sleep(0.25)

    nodes[1].send_now = stand_still
    answer = await bench.ask("once")
    assert len(answer.missing) <= 1  # the slack, if a timer ran out meanwhile
    times_scored = [node.asked.count("once") for node in nodes]
    assert times_scored[2:] == [1, 1]  # their first copies had expired
    assert {*times_scored[:2]} <= {1, 2}  # the hub had yet to read their replies


@scenario
async def test_p6_a_node_that_declines_blocks_or_crashes_is_missing_until_it_scores_again(bench):
    await with_timed_links(bench, deadline_ms=8_000)
    troubles = lambda _: "failed", lambda _: setattr(node, "stalled", []), lambda _: node.close()
    for trouble in troubles:
        node = bench.connect("d")
        assert (await bench.ask()).missing == []
        node.support = trouble
        for text in ("hard", "hard.", "still hard"):
            started_s = time.monotonic()
            answer = await bench.ask(text)
            assert (answer.missing, answer.liars_tolerated) == (["d"], 1)
            assert time.monotonic() - started_s < 8  # it is not awaited until the deadline


@scenario
async def test_load_on_slow_scorers_is_shed_before_any_node_sees_it(bench):
    nodes = await with_timed_links(bench, deadline_ms=20_000)
    for node in nodes:
        node.capacity = Capacity(0, 1, 2_000_000)
    await bench.ask()
    outcomes = await asyncio.gather(
        *(bench.ask("burst") for _ in range(50)), return_exceptions=True
    )
    refused = [each.problem.code for each in outcomes if isinstance(each, HubRefusal)]
    assert set(refused) == {"overloaded"}
    assert 3 <= nodes[0].asked.count("burst") == 50 - len(refused) <= 4


@scenario
async def test_p2_too_many_busy_nodes_mean_overloaded_and_too_many_down_do_not(bench):
    nodes = await with_timed_links(bench)
    for intake, is_busy, code in (
        ("taken", True, "overloaded"),
        ("taken", False, "too_many_missing"),
        ("declined", False, "too_many_missing"),
    ):
        for node in nodes[:2]:
            node.intake, node.is_busy, node.support = intake, is_busy, lambda question: "failed"
        with pytest.raises(HubRefusal) as refusal:
            await bench.ask()
        assert refusal.value.problem.code == code


async def admitted(answers):
    """How many were answered. Any others must have been refused for load."""
    outcomes = await asyncio.gather(*answers, return_exceptions=True)
    codes = [each.problem.code for each in outcomes if isinstance(each, Exception)]
    assert set(codes) <= {"overloaded"}
    return len(outcomes) - len(codes)


@scenario
async def test_a_token_that_fills_the_nodes_with_costly_questions_keeps_out_no_other(bench):
    nodes = [bench.connect(name) for name in NAMES]
    bench.epoch, numbers = make_epoch(deadline_ms=2_000), itertools.count()
    for costly in (
        lambda token: bench.ask("\u75c5" * 20_000, token=token),
        lambda token: bench.ask("\u75c5" * 2_000, token=token),
        lambda token: bench.ask("why", [f"new {next(numbers)}" for _ in range(50)], token),
    ):
        nodes[0].asked.clear()
        greedy = [costly("greedy") for _ in range(200)]
        others = [costly("clinic"), *(bench.ask(token=t) for t in ("ward", "greedy") * 50)]
        assert await admitted(others) == 101
        assert 5 < await admitted(greedy) == len(nodes[0].asked) - 101 < 50


@scenario
async def test_candidates_cost_nothing_more_once_they_have_been_answered(bench):
    for name in NAMES:
        bench.connect(name)
    bench.epoch, listed = make_epoch(deadline_ms=2_000), [f"new {n}" for n in range(50)]
    assert await admitted([bench.ask("why", listed) for _ in range(100)]) < 20
    assert await admitted([bench.ask("why", listed) for _ in range(100)]) == 100


@scenario
async def test_tokens_share_slow_scorers_and_many_tokens_cannot_swamp_them(bench):
    nodes = await with_timed_links(bench, deadline_ms=60_000)
    for node in nodes:
        node.capacity = Capacity(0, 8, 6_000_000)  # room for 36, and for one more each 0.75 s
    for tokens, least, most in ((["clinic"], 17, 25), (list(map(str, range(100))), 1, 50)):
        await bench.ask()
        greedy = [bench.ask(token="greedy") for _ in range(100)]
        others = [bench.ask(token=token) for token in tokens * 20]
        assert least <= await admitted(others) <= most
        assert await admitted(greedy) <= 50


def in_service(bench, name):
    """Adds a service with the same settings, and gives the way to ask it."""
    epoch = copy(bench.epoch)
    epoch.panel = dataclasses.replace(epoch.panel, service=name)
    bench.epochs.current = lambda _, service: bench.served[service]
    bench.epochs.answering = lambda _, service: bench.served[service]
    bench.served = getattr(bench, "served", {}) | {name: epoch}

    def ask():
        question = Question(AskRequest("why", ["x", "y"]), "ward", service=name)
        return asyncio.ensure_future(bench.answering.answer(question))

    return ask


@scenario
async def test_a_token_that_floods_one_service_keeps_its_share_of_another(bench):
    for node in await with_timed_links(bench, deadline_ms=60_000):
        node.capacity = Capacity(0, 8, 6_000_000)
    flooded, calm = in_service(bench, "default"), in_service(bench, "drugs")
    await flooded()
    flood, others = [flooded() for _ in range(100)], [calm() for _ in range(10)]
    assert await admitted(others) == 10
    assert await admitted(flood) <= 50


@scenario
async def test_a_quick_services_timers_pass_over_no_node_in_a_slow_one(bench):
    *_, last = await with_timed_links(bench, deadline_ms=24_000)
    slow, last.stalled = in_service(bench, "documents"), []
    asyncio.get_running_loop().call_later(2.2, last.resume)  # a new service allows 3 s
    assert (await slow()).missing == []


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
    seen = []
    bench.observers.append(lambda *each: seen.append(each) or 1 / 0)
    nodes = [bench.connect(name) for name in NAMES]
    answers = await asyncio.gather(bench.ask(), bench.ask())
    await until(lambda: len(seen) == 2)
    assert [each.missing for each in answers] == [[], []]
    assert [node.close_reason for node in nodes] == [None] * 4


async def observed_after_a_late_reply(bench, liar):
    """The liar sends true scores just after the answer."""
    held, seen, decided = [], [], []
    truth, decide = liar.support, bench.epoch.rule.decision
    bench.observers.append(lambda epoch, asked, served: seen.append(served))
    bench.epoch.rule.decision = lambda *given: decided.append(given[0]) or decide(*given)

    def hold(question):
        held.append(question)
        liar.stalled, liar.support = [], truth

    liar.support = hold
    answer = await bench.ask()
    liar.reply(*held)
    await until(lambda: seen)
    assert seen[0].counted is decided[0]
    return answer, seen[0]


@scenario
async def test_observers_see_a_node_as_it_was_served_though_its_scores_came_just_after(bench):
    *_, liar = await with_timed_links(bench)
    answer, served = await observed_after_a_late_reply(bench, liar)
    assert answer.missing == ["d"]
    assert served.counted[3] is served.with_muted()[3] is None
    assert bench.answering.unanswered == {"d": 1}


@scenario
async def test_observers_also_get_what_a_muted_node_sent_after_the_answer(bench):
    *_, muted = await with_timed_links(bench)
    bench.epoch.panel.muted = frozenset("d")
    _, served = await observed_after_a_late_reply(bench, muted)
    assert (served.counted[3], served.with_muted()[3]) == (None, b"")
    assert not bench.answering.unanswered


@scenario
async def test_a_hub_is_not_ready_while_too_few_nodes_are_confirmed(bench):
    epochs = SimpleNamespace(wait_to_answer=lambda: asyncio.sleep(0, bench.epoch))
    epochs.answering, currency = lambda *_: bench.epoch, SimpleNamespace(is_current=lambda: True)
    readiness = Readiness(currency, epochs, None, bench.links, None)
    asking = Asking(SimpleNamespace(epochs=epochs, links=bench.links, readiness=readiness), None)
    for name in NAMES:
        bench.connect(name)
    bench.links.by_name["a"].confirmed = False
    assert (await asking.ready(None)).status == 200
    bench.links.by_name["b"].confirmed = False
    with pytest.raises(HubRefusal, match="majority of hubs"):
        await asking.ready(None)
