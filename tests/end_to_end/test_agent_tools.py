"""`concordance mcp`, as the protocol's own client sees it."""

import asyncio
import json
import sys

import jsonschema
import mcp
import pytest
from msgspec.structs import replace

from concordance import Client
from concordance.agent_tools import promise_of
from concordance.wire.api import Answer, KeptCandidate, NotExcluded
from tests.clusters import calibrate, labelled


def as_an_agent(profile, act, *options):
    async def run():
        arguments = ["-m", "concordance", "mcp", "--profile", str(profile), *options]
        command = mcp.StdioServerParameters(command=sys.executable, args=arguments)
        async with mcp.Client(command) as agent:
            return await act(agent)

    return asyncio.run(run())


def fields_of(result):
    assert json.loads(result.content[0].text) == result.structured_content
    return result.structured_content


def test_an_agent_gets_the_set_with_its_promise_and_confirms_it(make_cluster):
    calibrate(cluster := make_cluster(hubs=1))
    case = labelled(cluster)[0]
    asked = {"question": case.question, "candidates": list(case.candidates)}

    async def act(agent):
        tools = {each.name: each for each in (await agent.list_tools()).tools}
        assert tools.keys() == {"ask", "checks", "confirm"}
        assert "identify the patient" in tools["ask"].description
        schema = tools["ask"].input_schema
        jsonschema.validate(asked | {"findings": [{"text": "fever", "mark": "absent"}]}, schema)
        with pytest.raises(jsonschema.ValidationError):
            jsonschema.validate({"findings": [{"text": "fever", "mark": "maybe"}]}, schema)
        result = await agent.call_tool("ask", asked)
        assert not result.is_error
        known = {"answer_id": fields_of(result)["answer_id"], "diagnosis": case.answer}
        wrong = await agent.call_tool("confirm", known | {"question": "another question"})
        assert wrong.is_error
        right = await agent.call_tool("confirm", known | {"question": case.question})
        return fields_of(result), fields_of(right)

    answer, confirmed = as_an_agent(cluster.profile, act)
    with Client.from_profile(cluster.profile) as client:
        explained = client.explain(answer["answer_id"])
        assert client.confirmation(answer["answer_id"]).answer.text == case.answer
    kept = {each["text"] for each in answer["answers"]}
    assert kept == {each.text for each in explained.answers}
    assert "at least 95% of questions" in answer["promise"]
    assert answer["reading"]
    assert confirmed["covered"] == (case.answer in kept)


def test_an_agent_reorders_only_a_set_that_it_was_given(shared_cluster):
    async def act(agent):
        for case in labelled(shared_cluster):
            asked = {"question": case.question, "candidates": list(case.candidates)}
            first = fields_of(await agent.call_tool("ask", asked))
            named = {"answer_id": first.get("answer_id", "")}
            if checks := fields_of(await agent.call_tool("checks", named)).get("checks"):
                break
        learned = [{"text": each["finding"], "mark": "absent"} for each in checks]
        assert (await agent.call_tool("checks", {"answer_id": "another"})).is_error
        return first, fields_of(await agent.call_tool("checks", named | {"learned": learned}))

    first, after = as_an_agent(shared_cluster.profile, act)
    assert after["answer_id"] == first["answer_id"] and after["unweighed"] == []
    assert sorted(after["answers"], key=str) == sorted(first["answers"], key=str)
    assert "no guarantee" in after["promise"] and first["promise"] in after["promise"]


def test_a_refusal_is_an_error_and_has_no_set(shared_cluster):
    listed = list(labelled(shared_cluster)[0].candidates)
    calls = [
        ({"question": "fever and cough", "candidates": listed}, "not_proven", "too short"),
        ({"question": "MRN: 12345678, cough", "candidates": listed}, "invalid_request", "record"),
        ({"question": 7}, "invalid_request", "$.question"),
        ({"findings": [{"mark": "absent"}]}, "invalid_request", "text"),
        ({"text": "fever"}, "invalid_request", "unknown field"),
        ({}, "invalid_request", "question"),
    ]

    async def act(agent):
        with pytest.raises(mcp.MCPError, match="ask, checks, confirm"):
            await agent.call_tool("calibrate", {})
        return [await agent.call_tool("ask", arguments) for arguments, _, _ in calls]

    for result, (_, code, cause) in zip(
        as_an_agent(shared_cluster.profile, act), calls, strict=True
    ):
        problem = fields_of(result)
        assert result.is_error
        assert (problem["code"], cause in problem["detail"]) == (code, True), problem["detail"]
        assert "not an empty set" in problem["refused"]
        assert "answers" not in problem


def test_leads_promise_nothing(shared_cluster):
    asked = {"question": "fever and cough", "candidates": labelled(shared_cluster)[0].candidates}
    result = as_an_agent(
        shared_cluster.profile, lambda agent: agent.call_tool("ask", asked), "--accept-unproven"
    )
    leads = fields_of(result)
    assert leads["promise"].startswith("None.")
    assert "leads" in leads
    assert not {"answers", "coverage"} & leads.keys()


def test_hubs_that_are_down_are_a_refusal(make_cluster):
    profile = make_cluster(hubs=1, start=False).profile
    result = as_an_agent(profile, lambda agent: agent.call_tool("ask", {"question": "a cough"}))
    assert result.is_error
    assert fields_of(result)["code"] == "unreachable"


@pytest.mark.quick
@pytest.mark.parametrize(
    ("fields", "words"),
    [
        ({"answers": []}, "is empty"),
        ({"answers": [], "whole_catalogue": True}, "nothing is ruled out"),
        ({"not_excluded": [NotExcluded("gout", None, False)]}, "`not_excluded`"),
        ({"whole_strata": ("rare",)}, "`whole_strata`"),
        ({"unusual": True}, "unlike"),
        ({"unread": ["kein Fieber"]}, "`unread`"),
    ],
)
def test_the_promise_has_each_remark_only_where_it_applies(fields, words):
    plain = Answer("id", 1, 0.95, True, [KeptCandidate("asthma", 0.5)], [], [])
    promise = promise_of(replace(plain, **fields))
    assert words not in promise_of(plain)
    assert promise.removeprefix(promise_of(plain)).count(".") == 1
    assert words in promise
