"""What a data frame or a careless caller gives the client is asked rightly, or refused."""

import asyncio
import math

import numpy as np
import pytest

from concordance.client.errors import InvalidRequest
from concordance.wire.api import Finding
from tests.client.scripted_hub import answer, problem, scripted


def with_hub(test):
    async def run():
        async with scripted(count=1) as (client, [hub]):
            await test(client, hub)

    asyncio.run(run())


@pytest.mark.parametrize(
    "fields",
    [
        *({"value": each} for each in (math.nan, math.inf, np.float32("nan"), object())),
        {"value": 5, "unit": math.nan},
        {"code": math.nan},
    ],
)
def test_a_missing_value_is_never_sent_as_a_present_finding(fields):
    async def test(client, hub):
        given = [Finding("potassium", **fields)]
        for call in (
            lambda: client.ask(findings=given),
            lambda: client.reasons(findings=given),
            lambda: client.checks(answer(), given),
            lambda: client.confirm("id", "", "flu", findings=given),
        ):
            with pytest.raises(InvalidRequest):
                await call()
        assert not hub.calls

    with_hub(test)


@pytest.mark.parametrize("given", [("", "flu"), ("fever", ""), (None, "flu"), ("fever", math.nan)])
def test_a_confirmation_with_a_blank_field_is_refused(given):
    async def test(client, hub):
        with pytest.raises(InvalidRequest):
            await client.confirm("id", *given)

    with_hub(test)


def test_numpys_numbers_and_strings_are_sent_as_pythons():
    async def test(client, hub):
        await client.ask(findings=[Finding(np.str_("potassium"), value=np.float64(5.9))])
        assert hub.calls.pop()["findings"] == [
            {"text": "potassium", "mark": "present", "value": 5.9}
        ]
        hub.status.active_epoch = 1
        rows = [(np.str_("fever"), np.array(["a", "b"])), math.nan, np.str_("cough")]
        first, missing, last = [each async for each in client.ask_all(rows)]
        assert first == last == answer() and isinstance(missing, InvalidRequest)
        sent = {each["question"]: each["candidates"] for each in hub.calls}
        assert sent == {"fever": ["a", "b"], "cough": None}

    with_hub(test)


def test_ask_all_keeps_an_iterators_candidates_when_it_asks_again():
    async def test(client, hub):
        async def reply(body):
            return problem("rate_limited") if len(hub.calls) == 1 else answer()

        hub.reply = reply
        assert [each async for each in client.ask_all([("q", iter("ab"))])] == [answer()]
        assert [each["candidates"] for each in hub.calls] == [["a", "b"]] * 2

    with_hub(test)


def test_ask_all_begins_though_its_token_is_busy():
    async def test(client, hub):
        hub.status = problem("rate_limited")
        assert [each async for each in client.ask_all(["q"])] == [answer()]

    with_hub(test)
