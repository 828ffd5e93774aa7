"""A client keeps a flood's excess from full hubs, and still tells them of every question."""

import asyncio

import pytest
from msgspec.structs import replace

from concordance.client import errors, liveness, pacing, restraint
from concordance.wire.api import TURNED_AWAY
from concordance.wire.calls import MOST_UNSENT, QUESTION_HEADER, UNSENT_HEADER
from tests.client.scripted_hub import answer, problem, scripted


async def flood(client, count, token="ask"):
    async def ask(id):
        try:
            return await client.ask("q", question_id=id, token=token)
        except errors.Overloaded as refusal:
            return refusal

    calls = []
    for number in range(count):
        calls.append(asyncio.create_task(ask(f"{token}-{number}")))
        await asyncio.sleep(0)
    return await asyncio.gather(*calls)


def test_full_hubs_get_few_of_a_floods_requests_and_all_of_its_ids(monkeypatch):
    monkeypatch.setattr(liveness, "_FULL_FOR_S", 3600)
    monkeypatch.setattr(restraint, "_LONGEST_WAIT_S", 1)

    async def main():
        async with scripted(count=1) as (client, [hub]), asyncio.timeout(60):
            heard = []

            async def reply(body):
                if body["question"] == "slow":
                    await asyncio.sleep(600)
                return answer() if body["question"] == "modest" else problem("overloaded")

            def note(request):
                unsent = request.headers.get(UNSENT_HEADER)
                heard.append(
                    [request.headers[QUESTION_HEADER], *(unsent.split(",") if unsent else ())]
                )

            hub.reply, hub.on_request = reply, note
            client._slowest_answer_s, client._queues = 1e9, False
            slow = asyncio.create_task(client.ask("slow"))
            for _ in range(8):
                await flood(client, 8)
            heard.clear()
            assert {type(each) for each in await flood(client, 1_000)} == {errors.Overloaded}
            assert sorted(e for ids in heard for e in ids) == sorted(
                f"ask-{n}" for n in range(1_000)
            )
            assert len(heard) < 100 and max(map(len, heard)) == 1 + MOST_UNSENT
            modest = (client.ask("modest", token="other") for _ in range(20))
            assert await asyncio.gather(*modest) == [answer()] * 20
            slow.cancel()

    asyncio.run(main())


@pytest.mark.parametrize(
    ("fate", "again"),
    [
        ("overloaded", []),
        ("turned away", ["held", "carrier"]),
        ("given up", ["held"]),
        ("unreachable", ["held"]),
    ],
)
def test_ids_that_may_have_reached_no_hub_go_along_again(monkeypatch, fate, again):
    monkeypatch.setattr(restraint, "_LONGEST_WAIT_S", 3600)

    async def main():
        async with scripted(count=1) as (client, [hub]), asyncio.timeout(60):
            held = client._lanes.current().hubs._restraint("ask", "/v1/answers")
            held.note_refusal(problem("overloaded"))
            waiting = asyncio.create_task(held.let_go("held", are_full=True, are_backed_up=True))

            async def reply(body):
                if fate == "given up":
                    carrier.cancel()
                elif fate == "unreachable":
                    return "no answer at all"
                detail = TURNED_AWAY if fate == "turned away" else "why"
                return replace(problem("overloaded"), detail=detail)

            hub.reply, client._queues = reply, False
            carrier = asyncio.create_task(client.ask("q", question_id="carrier"))
            outcomes = await asyncio.gather(waiting, carrier, return_exceptions=True)
            assert isinstance(outcomes[0], errors.Overloaded)
            assert hub.last_request.headers[UNSENT_HEADER] == "held"
            hub.reply = answer()
            for expected in ",".join(again), "":
                await client.ask("q")
                assert hub.last_request.headers.get(UNSENT_HEADER, "") == expected

    asyncio.run(main())


def test_each_answer_earns_a_little_more_than_one_question():
    async def main():
        held = restraint.Restraint()
        held.note_refusal(problem("overloaded"))

        async def sent_at_once(count, **state):
            state = {"are_full": True, "are_backed_up": False} | state
            calls = [asyncio.create_task(held.let_go("id", **state)) for _ in range(count)]
            await asyncio.sleep(0)
            sent = sum(each.done() for each in calls)
            await asyncio.gather(*calls, return_exceptions=True)
            return sent

        assert await sent_at_once(200, are_full=False) == 200
        assert await sent_at_once(30) == 0
        for _ in range(16):
            held.note_answer()
        assert await sent_at_once(30) == 20
        held.note_answer()
        assert await sent_at_once(30, are_backed_up=True) == 0

    asyncio.run(main())


@pytest.mark.parametrize(("status", "is_backed_up"), [(200, False), (503, True)])
def test_calls_that_wait_for_connections_back_up_only_at_a_hub_that_refuses(
    monkeypatch, status, is_backed_up
):
    monkeypatch.setattr(pacing, "NEW_CONNECTION_EVERY_S", 3600)
    monkeypatch.setattr(pacing, "PAUSE_AFTER_OVERLOAD_S", 3600)

    async def main():
        pacer = pacing.Pacer()
        calls = [asyncio.create_task(pacer.enter()) for _ in range(2 * pacing.FIRST_CONNECTIONS)]
        await asyncio.sleep(0.15)
        pacer.leave(status)
        assert pacer.is_backed_up == is_backed_up and not calls[-1].done()

    asyncio.run(main())
