"""Many questions through `ask_all` and `ask --file`."""

import asyncio
import json
import random
import time

from concordance import Client
from concordance.client.bulk import in_order
from concordance.client.errors import InvalidRequest, Unreachable
from concordance.client.in_flight import InFlightLimit
from tests.client.scripted_hub import answer, problem, scripted
from tests.clusters import concordance, labelled


def test_results_come_in_order_with_few_out_and_never_in_an_older_epoch():
    out, shed, dice = [0], set(), random.Random(0)

    async def reply(body):
        number = int(body["question"])
        out.append(out[-1] + 1)
        await asyncio.sleep(0.3 if number == 100 else dice.random() / 500)
        out.append(out[-1] - 1)
        if number % 250 == 7 and number not in shed:
            shed.add(number)
            return problem("overloaded")
        given = answer(max(body["min_epoch"], 1 + (number == 100)))
        given.answer_id = body["question"]
        return problem("invalid_request") if number == 13 else given

    async def run():
        async with scripted(count=1) as (client, [hub]):
            hub.reply = reply
            return [each async for each in client.ask_all(map(str, range(1200)))]

    results = asyncio.run(run())
    assert isinstance(results.pop(13), InvalidRequest)
    assert [int(each.answer_id) for each in results] == [n for n in range(1200) if n != 13]
    epochs = [each.epoch for each in results]
    assert epochs == sorted(epochs) and epochs[-1] == 2
    assert len(shed) == 5 and 1 < max(out) <= 16


def test_leaving_early_stops_the_asking():
    def first_of_many(profile):
        with Client(profile) as client:
            for _ in client.ask_all(["a"] * 5_000):
                break
            time.sleep(1)

    async def run():
        async with scripted(count=1) as (client, [hub]):
            await asyncio.to_thread(first_of_many, client.profile)
            return len(hub.calls)

    assert asyncio.run(run()) < 200


def test_a_file_gets_a_line_for_each_row_and_a_bad_row_spoils_no_other(shared_cluster, tmp_path):
    cases = labelled(shared_cluster)[:30]
    rows = [f'p{n},"{e.question}","{"|".join(e.candidates)}"' for n, e in enumerate(cases * 2)]
    rows.insert(3, "blank, ,a|b")
    (file := tmp_path / "asked.csv").write_text(
        "\r\n".join(["\ufeffID,Question,Candidates", *rows])
    )
    done = concordance("ask", "--file", file, "--profile", shared_cluster.profile, check=False)
    assert done.returncode == 1 and "1 of 61 got no set: 1 invalid_request" in done.stderr
    lines = list(map(json.loads, done.stdout.splitlines()))
    assert [each["line"] for each in lines] == list(range(2, 63))
    assert lines.pop(3)["code"] == "invalid_request"
    for number, (line, case) in enumerate(zip(lines, cases * 2, strict=True)):
        assert line["id"] == f"p{number}"
        assert {each["text"] for each in line["answers"]} <= set(case.candidates)
    assert sum(bool(each["answers"]) for each in lines) > 50


def test_it_goes_on_past_the_results_that_may_wait():
    async def ask(question):
        raise Unreachable(question)

    async def count():
        async with asyncio.timeout(20):
            return len([each async for each in in_order(ask, ["a"] * 3_000, InFlightLimit(400))])

    assert asyncio.run(count()) == 3_000
