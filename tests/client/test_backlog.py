"""A program may ask any number of questions at once, and a hub may be slow but alive."""

import asyncio
import random
import time

import pytest

from concordance.client import backlog, errors, lagging, liveness
from concordance.client.lagging import Lagging
from tests.client.scripted_hub import answer, problem
from tests.client.test_failover import calls, with_hubs


@pytest.mark.long
@with_hubs
async def test_ten_thousand_questions_at_once_each_get_their_own_answer(client, three):
    async def reply(body):
        (served := answer()).answer_id = body["question"]
        return served

    for each in three:
        each.reply = reply
    answers = await asyncio.gather(*(client.ask(str(number)) for number in range(10_000)))
    assert [int(each.answer_id) for each in answers] == list(range(10_000))


def test_a_callers_own_stalls_let_no_more_questions_out():
    async def count_out():
        queue = backlog.Backlog()
        asking = [asyncio.create_task(queue.enter()) for _ in range(4 * backlog.AT_ONCE)]
        for _ in range(2):
            await asyncio.sleep(0.001)
            time.sleep(0.6)  # noqa: ASYNC251
        await asyncio.sleep(0.001)
        after_stalls = sum(each.done() for each in asking)
        await asyncio.wait_for(asyncio.gather(*asking), 30)  # since nothing is answered
        return after_stalls

    assert asyncio.run(count_out()) == backlog.AT_ONCE


@pytest.fixture
def narrow(monkeypatch):
    monkeypatch.setattr(backlog, "AT_ONCE", 8)
    monkeypatch.setattr(backlog, "_PAUSE_S", 0.01)
    monkeypatch.setattr(backlog, "_PLACE_HELD_S", 3600)
    monkeypatch.setattr(liveness, "_PROBE_PATIENCE_S", 30)


@pytest.mark.parametrize("code", ["overloaded", "rate_limited"])
@with_hubs
async def test_a_backlog_is_sent_a_few_at_a_time_and_outlasts_refusals(client, three, narrow, code):
    inside, most = set(), []

    async def reply(body):
        inside.add(body["question"])
        most.append(len(inside))
        is_refused = len(inside) > 3
        await asyncio.sleep(0.002)
        inside.remove(body["question"])
        return problem(code) if is_refused else answer()

    for each in three:
        each.reply = reply
    assert await asyncio.gather(*(client.ask(str(at)) for at in range(100))) == [answer()] * 100
    assert 3 < max(most) <= 8


@with_hubs
async def test_a_backlog_that_gets_no_answers_ends_in_refusals(client, three, narrow, monkeypatch):
    monkeypatch.setattr(backlog, "_GIVE_UP_S", 0.2)
    for each in three:
        each.reply = problem("overloaded")
    ends = await asyncio.gather(*(client.ask("q") for _ in range(50)), return_exceptions=True)
    assert {type(each) for each in ends} == {errors.Overloaded}


@with_hubs
async def test_cancelled_questions_give_their_places_back(client, three, narrow):
    for each in three:
        each.reply = lambda body: asyncio.sleep(600)
    asking = [asyncio.create_task(client.ask("q")) for _ in range(40)]
    while sum(calls(three)) < 8:
        await asyncio.sleep(0.01)
    for each in three:
        each.reply = answer()
    for each in asking:
        each.cancel()
        await asyncio.sleep(0)
    assert await asyncio.gather(*(client.ask("q") for _ in range(20))) == [answer()] * 20
    assert not client._lanes.current().backlog._out_since_s


@with_hubs
async def test_slow_answers_do_not_hold_later_questions_back(client, three, narrow, monkeypatch):
    monkeypatch.setattr(backlog, "_PLACE_HELD_S", 0.02)
    everyone = asyncio.Barrier(40)

    async def reply(body):
        await everyone.wait()
        return answer()

    for each in three:
        each.reply = reply
    assert await asyncio.gather(*(client.ask("q") for _ in range(40))) == [answer()] * 40


@with_hubs
async def test_a_hub_that_is_slow_but_alive_is_left_until_it_is_quick(client, three, monkeypatch):
    monkeypatch.setattr(liveness, "_PROBE_PATIENCE_S", 30)
    monkeypatch.setattr(lagging, "_QUESTIONS_BETWEEN_TRIALS", 50)
    three[0].reply = lambda body: asyncio.sleep(1.5, answer())
    await asyncio.gather(*(client.ask("q") for _ in range(30)))
    for _ in range(120):
        await client.ask("q")
    assert 11 <= calls(three)[0] <= 13
    three[0].reply = answer()
    while [len(each.calls) for each in three] != [10, 10, 10]:
        for each in three:
            each.calls.clear()
        for _ in range(30):
            await client.ask("q")


@with_hubs
async def test_few_questions_go_to_a_hub_before_its_first_slow_answer(client, three, narrow):
    let_go, asked = asyncio.Event(), []
    client._queues, client._slowest_answer_s = False, 1e9

    async def reply(body):
        await let_go.wait()
        return answer()

    three[0].reply = reply
    for _ in range(60):
        asked.append(asyncio.create_task(client.ask("q")))
        while sum(each.done() for each in asked) + calls(three)[0] < len(asked):
            await asyncio.sleep(0.001)
    assert calls(three)[0] == 5
    let_go.set()
    assert await asyncio.gather(*asked) == [answer()] * 60


def test_a_trial_that_another_hub_answers_promptly_does_not_bring_a_slow_one_back():
    watch = Lagging("ab")
    for hub, wait_s in [("a", 0.02)] * 9 + [("b", 1)] * 9:
        watch.note_wait(hub, wait_s)
    watch.note_wait("b", 0.05, has_answered=False)
    assert watch.standings() == {"a": 0, "b": 2}
    watch.note_wait("b", 0.05)
    assert watch.standings() == {"a": 0, "b": 0}


def test_slow_nodes_on_a_fifth_of_questions_leave_every_hub_a_fair_share():
    watch, dice, asked = Lagging("abc"), random.Random(0), []
    for _ in range(30_000):
        asked.append(hub := dice.choice([hub for hub, bad in watch.standings().items() if not bad]))
        watch.note_asked(hub)
        watch.note_ended(hub)
        watch.note_wait(hub, 0.4 if dice.random() < 0.2 else 0.01)
    assert min(map(asked.count, "abc")) > 7_500
