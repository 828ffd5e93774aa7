"""The client against scripted hubs: spreading, failover, hedging and the order of epochs."""

import asyncio
import functools
import inspect

import pytest

import concordance
from concordance.client import asynchronous, errors, hubs, liveness
from concordance.wire import api
from tests.client.scripted_hub import answer, problem, scripted, status, summary


def with_hubs(test):
    """Runs an async test, passing a client and three hubs before its fixtures."""

    @functools.wraps(test)
    def run(**fixtures):
        async def body():
            async with scripted() as (client, three), asyncio.timeout(60):
                await test(client, three, **fixtures)

        asyncio.run(body())

    run.__signature__ = inspect.signature(functools.partial(test, None, None))
    return run


@pytest.fixture
def patient(monkeypatch):
    """For tests that count calls: no probe is late, however busy the machine."""
    monkeypatch.setattr(liveness, "_PROBE_PATIENCE_S", 30)


@pytest.fixture
def impatient(monkeypatch):
    monkeypatch.setattr(hubs, "_SILENCE_S", 1.0)


def calls(three):
    return [len(each.calls) for each in three]


@with_hubs
async def test_questions_spread_evenly(client, three, patient):
    for _ in range(30):
        await client.ask("q", ["a"])
    assert calls(three) == [10, 10, 10]


@with_hubs
async def test_no_question_is_lost_when_hubs_die_with_it_in_hand(client, three):
    for each in three[:2]:
        each.reply = lambda body: asyncio.sleep(60)
    asked = asyncio.gather(*(client.ask("q", ["a"]) for _ in range(9)))
    while sum(calls(three)) < 9:
        await asyncio.sleep(0.01)
    for each in three[:2]:
        await each.kill()
    assert await asked == [answer()] * 9


@with_hubs
async def test_a_paused_hub_is_hedged_past_then_avoided_then_used_again(client, three):
    three[0].running.clear()
    client._slowest_answer_s = 1e9  # so that only a probe can set off a hedge
    assert await asyncio.gather(*(client.ask("q", ["a"]) for _ in range(9))) == [answer()] * 9
    assert client._hubs._hubs[0].silent
    three[0].running.set()
    three[0].reply = answer(epoch=2)
    while (await client.ask("q", ["a"])).epoch == 1:
        await asyncio.sleep(0.01)


@with_hubs
async def test_slow_answers_from_running_hubs_are_not_hedged(client, three, monkeypatch):
    monkeypatch.setattr(liveness, "_PROBE_PATIENCE_S", 1)
    for each in three:
        each.reply = lambda body: asyncio.sleep(2, answer())
    await asyncio.gather(*(client.ask("q", ["a"]) for _ in range(12)))
    assert sum(calls(three)) == 12


@with_hubs
async def test_a_question_that_a_running_hub_sits_on_is_asked_elsewhere(client, three):
    three[0].reply = lambda body: asyncio.sleep(600)
    client._slowest_answer_s = 0
    assert await asyncio.gather(*(client.ask("q", ["a"]) for _ in range(3))) == [answer()] * 3


@pytest.mark.parametrize("code", ["too_many_missing", "overloaded", "not_calibrated"])
@with_hubs
async def test_one_hubs_refusal_goes_to_the_next(client, three, code):
    three[0].reply = three[1].reply = problem(code)
    for _ in range(3):
        assert await client.ask("q", ["a"]) == answer()


@with_hubs
async def test_after_any_number_of_refusals_the_one_hub_that_can_answer_is_found(
    client, three, patient
):
    for code, kind in (
        ("overloaded", errors.Overloaded),
        ("too_many_missing", errors.TooManyMissing),
    ):
        for each in three:
            each.reply, each.calls = problem(code), []
        for _ in range(100):
            with pytest.raises(kind):
                await client.ask("q", ["a"])
        assert max(calls(three)) <= 100  # no hub is asked a question twice
        three[1].reply = answer()
        for _ in range(6):
            assert await client.ask("q", ["a"]) == answer()


@with_hubs
async def test_a_busy_caller_does_not_multiply_the_load_of_full_hubs(
    client, three, patient, monkeypatch
):
    monkeypatch.setattr(liveness, "_FULL_FOR_S", 3600)

    async def refuse(body):
        return await asyncio.sleep(600) if body["question"] == "slow" else problem("overloaded")

    for each in three:
        each.reply = refuse
    client._slowest_answer_s, slow = 1e9, asyncio.create_task(client.ask("slow"))
    await asyncio.sleep(0)
    for _ in range(100):
        with pytest.raises(errors.Overloaded):
            await client.ask("q")
    assert 100 < sum(calls(three)) < 120
    three[1].reply = answer()
    ends = [(await asyncio.gather(client.ask("q"), return_exceptions=True))[0] for _ in range(100)]
    assert ends[-20:] == [answer()] * 20
    slow.cancel()


@with_hubs
async def test_a_bad_request_goes_to_one_hub(client, three, patient):
    for each in three:
        each.reply = problem("invalid_request")
    with pytest.raises(errors.InvalidRequest, match="why"):
        await client.ask("q", ["a"])
    assert sum(calls(three)) == 1


@with_hubs
async def test_p2_a_refusal_reaches_the_caller_past_a_paused_and_a_dead_hub(client, three):
    three[0].running.clear()
    await three[1].kill()
    three[2].reply = problem("too_many_missing")
    with pytest.raises(concordance.TooManyMissing) as refusal:
        await client.ask("q", ["a"])
    assert refusal.value.missing == ["north"]


@with_hubs
async def test_with_every_hub_dead_or_paused_the_error_names_each(client, three, impatient):
    three[0].running.clear()
    for each in three[1:]:
        await each.kill()
    with pytest.raises(errors.Unreachable) as failure:
        await client.ask("q", ["a"])
    assert f"{three[0].url}: silent" in str(failure.value)
    assert f"{three[2].url}: connection refused" in str(failure.value)


@with_hubs
async def test_the_first_question_after_an_outage_is_answered(client, three, monkeypatch):
    monkeypatch.setattr(hubs, "_SILENCE_S", 2.0)
    for each in three:
        each.running.clear()
    with pytest.raises(errors.Unreachable):
        await client.ask("q", ["a"])
    for each in three:
        each.running.set()
    assert await client.ask("q", ["a"]) == answer()


@with_hubs
async def test_a_question_waits_out_a_change_of_epoch(client, three):
    async def reply(body):
        return problem("epoch_not_ready") if sum(calls(three)) < 8 else answer(epoch=2)

    for each in three:
        each.reply = reply
    assert (await client.ask("q", ["a"])).epoch == 2


@with_hubs
async def test_p4_an_older_answer_that_finishes_later_is_asked_again(client, three):
    received, release = asyncio.Event(), asyncio.Event()

    async def reply(body):
        if body["question"] == "slow" and not body["min_epoch"]:
            received.set()
            await release.wait()
            return answer(epoch=1)
        return answer(epoch=2)

    for each in three:
        each.reply = reply
    slow = asyncio.create_task(client.ask("slow", ["a"]))
    await received.wait()
    assert (await client.ask("quick", ["a"])).epoch == 2
    release.set()
    assert (await slow).epoch == 2


@with_hubs
async def test_p4_a_hub_that_ignores_min_epoch_is_not_believed(client, three):
    with pytest.raises(errors.Unreachable, match="epoch 1, below 2"):
        await client.ask("q", ["a"], min_epoch=2)


@with_hubs
async def test_a_calibration_goes_to_a_running_hub_that_votes(client, three):
    three[0].running.clear()
    three[1].status = status(voting=False)
    three[2].reply = api.CalibrationReport(outcome="acknowledged", epoch=4)
    for _ in range(3):
        assert (await client.calibrate(api.CalibrationRequest())).epoch == 4
    assert calls(three) == [0, 0, 3]
    assert client.highest_epoch == 4


@with_hubs
async def test_a_write_goes_to_a_hub_with_a_slow_disk_only_if_no_other_votes(client, three):
    for each in three:
        each.reply, each.status = api.CalibrationReport(outcome="acknowledged", epoch=4), status()
        each.status.alerts = ["disk_slow: a write takes hub 900 ms"] * (each is not three[2])
    for _ in range(3):
        await client.calibrate(api.CalibrationRequest())
    assert calls(three) == [0, 0, 3]
    three[1].status = three[2].status = status(voting=False)
    await client.calibrate(api.CalibrationRequest())
    assert calls(three) == [1, 0, 3]


@with_hubs
async def test_a_calibration_whose_hub_pauses_fails_and_is_not_sent_again(client, three, impatient):
    for each in three:

        async def pause(body, each=each):
            each.running.clear()

        each.reply = pause
    with pytest.raises(errors.Unreachable, match="may still have acted"):
        await client.calibrate(api.CalibrationRequest())
    assert sum(calls(three)) == 1


@with_hubs
async def test_a_quarantine_reports_on_every_hub(client, three):
    three[0].running.clear()
    three[1].reply = problem("conflict")
    three[2].reply = api.Done("done")
    outcomes = await client.quarantine("north")
    kinds = [type(outcomes[each.url]) for each in three]
    assert kinds == [errors.Unreachable, errors.Conflict, api.Done]


@with_hubs
async def test_an_answer_is_not_called_unknown_while_a_hub_is_down(client, three):
    for each in three:
        each.reply = problem("not_found")
    with pytest.raises(errors.NotFound):
        await client.explain("id")
    await three[0].kill()
    with pytest.raises(errors.Unreachable, match=f"no hub that replied has it; {three[0].url}"):
        await client.explain("id")


@with_hubs
async def test_a_url_that_is_no_hub_spoils_only_its_own_status(client, three):
    three[0].status = ["another service"]
    kinds = [type(each) for each in (await client.statuses()).values()]
    assert kinds == [errors.Unreachable, api.Status, api.Status]


@pytest.mark.parametrize("ending", [answer(), problem("invalid_request")])
@with_hubs
async def test_new_questions_wait_behind_those_that_no_hub_has_an_epoch_for(
    client, three, patient, ending
):
    for each in three:
        each.reply = problem("epoch_not_ready")
    first = [asyncio.create_task(client.ask("first", ["a"])) for _ in range(200)]
    while sum(calls(three)) < 3 * len(first) + 3:
        await asyncio.sleep(0.01)
    # The hubs count a call before the client has read its refusal.
    while len(client._lanes.current().epoch_queue._waiting) < 100 and not first[0].done():
        await asyncio.sleep(0.01)
    later = [asyncio.create_task(client.ask("later", ["a"])) for _ in range(50)]
    await asyncio.sleep(0.2)
    assert {body["question"] for each in three for body in each.calls} == {"first"}
    for each in three:
        each.reply = ending
    outcomes = await asyncio.gather(*first, *later, return_exceptions=True)
    assert [getattr(each, "problem", each) for each in outcomes] == [ending] * 250


@with_hubs
async def test_questions_for_an_epoch_that_never_comes_hold_up_no_others(client, three, patient):
    refusing = True

    async def reply(body):
        return problem("epoch_not_ready") if refusing or body["min_epoch"] > 1 else answer()

    async def refused_everywhere(question, count, **options):
        asking = [asyncio.create_task(client.ask(question, ["a"], **options)) for _ in range(count)]
        while sum(body["question"] == question for body in three[0].calls) < count:
            await asyncio.sleep(0.01)
        await asyncio.sleep(0.1)
        return asking

    for each in three:
        each.reply = reply
    hopeless = await refused_everywhere("hopeless", 200, min_epoch=1_000)
    [ordinary] = await refused_everywhere("ordinary", 1)
    refusing, before = False, sum(calls(three))
    assert await asyncio.gather(ordinary, client.ask("later", ["a"])) == [answer()] * 2
    assert sum(calls(three)) - before < len(hopeless)
    for task in hopeless:
        task.cancel()


@with_hubs
async def test_a_question_that_waited_out_its_time_is_not_sent(client, three, patient, monkeypatch):
    for each in three:
        each.reply = problem("epoch_not_ready")
    first = [asyncio.create_task(client.ask("first", ["a"])) for _ in range(200)]
    while sum(calls(three)) < 3 * len(first) + 3:
        await asyncio.sleep(0.01)
    monkeypatch.setattr(asynchronous, "_EPOCH_WAIT_S", 0.01)
    with pytest.raises(errors.EpochNotReady, match="why"):
        await client.ask("later", ["a"])
    assert {body["question"] for each in three for body in each.calls} == {"first"}
    for task in first:
        task.cancel()


@with_hubs
async def test_questions_are_held_back_while_every_hub_hangs(client, three):
    sent, exchange = [], client._hubs.transport.exchange
    client._hubs.transport.exchange = lambda url, call: sent.append(call) or exchange(url, call)
    for each in three:
        each.running.clear()
    asked = [asyncio.create_task(client.ask("first", ["a"]))]
    while not all(hub.silent for hub in client._hubs._hubs):
        await asyncio.sleep(0.01)
    asked += [asyncio.create_task(client.ask("later", ["a"])) for _ in range(50)]
    await asyncio.sleep(0.1)
    assert not [call for call in sent if b"later" in (call.body or b"")]
    three[2].running.set()
    assert await asyncio.gather(*asked) == [answer()] * 51


@with_hubs
async def test_dead_hubs_are_not_dialled_for_every_question(client, three, patient, monkeypatch):
    monkeypatch.setattr(liveness, "_RECONNECT_AFTER_S", 60)
    sent, exchange = [], client._hubs.transport.exchange
    client._hubs.transport.exchange = lambda url, call: sent.append(call) or exchange(url, call)
    for each in three:
        await each.kill()
    for _ in range(20):
        with pytest.raises(errors.Unreachable, match="connection refused"):
            await client.ask("q", ["a"])
    assert [call.method for call in sent].count("POST") == 3


def test_a_dozen_hubs_share_questions_and_few_are_asked_for_a_missing_epoch(patient, monkeypatch):
    async def run():
        async with scripted(count=12) as (client, dozen):
            for _ in range(24):
                await client.ask("q", ["a"])
            assert calls(dozen) == [2] * 12
            for each in dozen:
                each.reply = problem("epoch_not_ready")
            with monkeypatch.context() as patch, pytest.raises(errors.EpochNotReady):
                patch.setattr(asynchronous, "_EPOCH_WAIT_S", 0)
                await client.ask("q", ["a"])
            assert sum(calls(dozen)) == 24 + 3
            dozen[0].reply = answer()
            assert await client.ask("q", ["a"]) == answer()

    asyncio.run(run())


@with_hubs
async def test_y1_a_status_is_of_no_older_epoch_than_an_answer(client, three, monkeypatch):
    for hub, number in zip(three, (4, 1, 1), strict=True):
        hub.reply = answer(epoch=4)
        hub.status.epoch = summary(number)
    await client.ask("q")
    assert [(await client.status()).epoch.number for _ in range(3)] == [4] * 3
    assert sorted(each.epoch.number for each in (await client.statuses()).values()) == [1, 1, 4]
    monkeypatch.setattr(asynchronous, "_EPOCH_WAIT_S", 0.1)
    await three[0].kill()
    with pytest.raises(errors.EpochNotReady, match="is in epoch 1"):
        await client.status()


@with_hubs
async def test_y1_a_status_passes_over_a_hub_that_has_no_epoch_yet(client, three):
    for hub, epoch in zip(three, (summary(4), None, None), strict=True):
        hub.reply, hub.status.epoch = answer(epoch=4), epoch
    await client.ask("q")
    assert [(await client.status()).epoch for _ in range(3)] == [summary(4)] * 3


@with_hubs
async def test_y1_a_status_is_of_no_older_epoch_than_an_earlier_status(client, three):
    for hub, number in zip(three, (4, 1, 1), strict=True):
        hub.status.epoch = summary(number)
    numbers = [(await client.status()).epoch.number for _ in range(6)]
    assert numbers == sorted(numbers) and client.highest_epoch == numbers[-1]
