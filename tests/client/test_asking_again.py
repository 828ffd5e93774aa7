"""When the client sends a question again: with which id, how soon, and in which epoch."""

import asyncio
import json
import time

import pytest
from msgspec.structs import replace

from concordance.client import backlog, liveness
from concordance.client.errors import Forbidden, InvalidRequest
from concordance.wire import api
from tests.client.scripted_hub import answer, problem, scripted
from tests.clusters import concordance


def reasons(epoch):
    return api.Reasons("id", epoch, [], [])


async def command(hub, folder, *words):
    (profile := folder / "client.toml").write_text(f'hubs = ["{hub.url}"]\ntoken = "ask"\n')
    done = await asyncio.to_thread(concordance, *words, "--json", "--profile", profile)
    return json.loads(done.stdout)


def test_reasons_are_never_older_than_a_set_nor_a_set_than_reasons():
    async def run():
        async with scripted(count=1) as (client, [hub]):

            async def reply(body):
                if body["question"] == "set":
                    return answer(max(body["min_epoch"], 2))
                if body["min_epoch"]:
                    return reasons(3)
                await client.ask("set")
                return reasons(1)

            hub.reply = reply
            assert (await client.reasons("why")).epoch == 3
            assert (await client.ask("set")).epoch == 3

    asyncio.run(run())


def test_the_command_shows_a_set_and_reasons_of_one_epoch(tmp_path):
    async def run():
        async with scripted(count=1) as (_, [hub]):
            ids = []

            async def reply(_):
                if hub.last_request.path == "/v1/reasons":
                    return reasons(len(ids) + 1)
                ids.append(hub.last_request.headers.get("Concordance-Question"))
                return answer(len(ids))

            hub.reply = reply
            shown = await command(hub, tmp_path, "ask", "fever", "--why")
            assert shown["epoch"] == shown["reasons"]["epoch"] == 2
            assert ids[0] and ids == [ids[0]] * 2

    asyncio.run(run())


def test_an_erasure_prints_json_if_asked_to(tmp_path):
    async def run():
        async with scripted(count=1) as (_, [hub]):
            hub.reply = api.Done("erased")
            assert (await command(hub, tmp_path, "confirm", "id", "--erase"))["message"] == "erased"

    asyncio.run(run())


def test_a_question_keeps_its_id_at_every_hub_after_a_refusal_and_in_a_new_epoch():
    async def run():
        async with scripted() as (client, hubs):
            ids = {"first": [], "second": []}

            def reply_of(hub):
                async def reply(body):
                    sent = ids[body["question"]]
                    sent.append(hub.last_request.headers.get("Concordance-Question"))
                    if len(sent) <= 3:
                        return problem("overloaded")
                    while body["question"] == "first" and not client.highest_epoch:
                        await asyncio.sleep(0.01)
                    return answer(max(body["min_epoch"], 1 + (body["question"] == "first")))

                return reply

            for hub in hubs:
                hub.reply = reply_of(hub)
            assert [each.epoch async for each in client.ask_all(ids)] == [2, 2]
            assert len(ids["second"]) >= 5
            [first], [second] = map(set, ids.values())
            assert first != second

    asyncio.run(run())


def test_a_hub_is_not_taken_for_silent_while_its_first_reply_crosses_a_continent():
    class Far:
        async def exchange(self, url, request):
            for _ in range(20):  # in ticks, as the watch counts, so a stall delays both
                await asyncio.sleep(0.01)

    async def run():
        hub, fell_silent = liveness.WatchedHub("http://hub", Far()), asyncio.Event()
        await hub.exchange("a question", fell_silent)
        await hub.close()
        assert not fell_silent.is_set()

    asyncio.run(run())


@pytest.mark.parametrize("way", ["ask_all", "gather"])
def test_a_job_waits_as_long_as_the_hub_says(way, monkeypatch):
    monkeypatch.setattr(backlog, "AT_ONCE", 1)
    times_s = []

    async def reply(body):
        if body["question"] == "b":
            times_s.append(time.monotonic())
            if len(times_s) == 1:
                return replace(problem("rate_limited"), retry_after_s=1)
        return answer()

    async def run():
        async with scripted(count=1) as (client, [hub]):
            hub.reply = reply
            if way == "gather":
                return await asyncio.gather(*map(client.ask, "ab"))
            return [each async for each in client.ask_all([*"ab"])]

    assert asyncio.run(run()) == [answer()] * 2
    assert times_s[1] - times_s[0] >= 0.99


def test_text_that_cannot_be_sent_spoils_no_other_question():
    async def run():
        async with scripted(count=1) as (client, _):
            return [each async for each in client.ask_all(["a", "\ud800", ("b", ["\udc80"]), "c"])]

    kinds = list(map(type, asyncio.run(run())))
    assert kinds == [api.Answer, InvalidRequest, InvalidRequest, api.Answer]


@pytest.mark.parametrize(
    "call",
    [("confirm", "id", "fever", "gout"), ("confirmation", "id"), ("erase_confirmation", "id")],
)
def test_a_clinicians_token_acts_on_a_confirmation_and_never_borrows_the_admins(call):
    async def run():
        async with scripted(count=1) as (client, [hub]):
            hub.reply = problem("forbidden")
            with pytest.raises(Forbidden):
                await getattr(client, call[0])(*call[1:], token="theirs")
            assert hub.last_request.headers["Authorization"] == "Bearer theirs"

    asyncio.run(run())
