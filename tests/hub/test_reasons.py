"""A set's reasons: that they keep their marks, and that liars can't write one."""

import asyncio
import json
import time
from urllib.error import HTTPError
from urllib.request import Request, urlopen

import numpy as np
import pytest

from concordance import Client
from concordance.client.errors import InvalidRequest
from concordance.client.profile import Profile
from concordance.hub.answering.reasons import MOST_FINDINGS, reasons_for
from concordance.hub.refusal import HubRefusal
from concordance.reading.findings import as_text, in_words
from concordance.reading.questions import read_question
from concordance.wire.api import Answer, AskRequest, KeptCandidate, TokenRequest, Trace
from tests.clusters import labelled

NODES, BUDGET, REACH = 20, 4, 64


def reasons_with(levels_for, question="tophi, fever, cough, rash"):
    """`levels_for(question)` gives each node's level for gout."""

    async def ask(request):
        if "rash" not in request.question:
            raise HubRefusal("overloaded", "")
        levels = {str(at): [int(each)] for at, each in enumerate(levels_for(request.question))}
        trace, kept = Trace(["gout"], {}, {}, levels=levels), [KeptCandidate("gout", 0.1)]
        said = {"liars_tolerated": BUDGET, "reading": [*read_question(request.question).findings]}
        return Answer("id", 1, 0.95, True, kept, [], [], trace, **said)

    return asyncio.run(reasons_for(AskRequest(question), ask, REACH))


def honest(question):
    """One node alone thinks much of a cough."""
    levels = np.full(NODES, 30 - 20 * ("tophi" in question) + 10 * ("fever" in question))
    levels[-1] += 30 * ("cough" not in question)
    return levels


def test_liars_can_neither_make_a_reason_nor_turn_one_round():
    def lying(question):
        return [*dice.choice([0, 255], size=1).repeat(BUDGET), *honest(question)[BUDGET:]]

    dice = np.random.default_rng(0)
    for levels_for in [honest] + [lying] * 100:
        reasons = reasons_with(levels_for)
        [gout] = reasons.conditions
        assert (gout.speak_for, gout.speak_against) == (["tophi"], ["fever"])
        assert reasons.unweighed == ["rash"]


def test_leaving_a_finding_out_changes_no_other_findings_mark():
    asked = []

    def levels_for(question):
        asked.append(as_text(question))
        return honest(question)

    [gout] = reasons_with(levels_for, "Rash. No tophi, fever or rash").conditions
    assert (gout.speak_for, gout.speak_against) == (["no tophi"], ["no fever"])
    assert "Rash. No fever. No rash." in asked


def test_the_longest_question_is_asked_again_only_a_few_times():
    asked = []
    longest = ", ".join(f"rash{number}" for number in range(1_600))
    reasons_with(lambda question: asked.append(question) or [0] * NODES, longest)
    assert len(asked) == 2 + MOST_FINDINGS


def test_one_liar_past_the_budget_can():
    def lying(question):
        return [255 * ("cough" not in question)] * (BUDGET + 1) + [*honest(question)[BUDGET + 1 :]]

    assert "cough" in reasons_with(lying).conditions[0].speak_for


def findings_in(case):
    return read_question(case.question).findings


def test_any_token_gets_reasons_in_its_own_words_and_each_asking_is_on_record(shared_cluster):
    cases = [each for each in labelled(shared_cluster) if each.group == "common"][:10]
    with Client(Profile(list(shared_cluster.urls.values()), shared_cluster.token)) as client:
        found = [client.reasons(e.question, e.candidates, on_behalf_of="why") for e in cases]
        with pytest.raises(InvalidRequest):
            client.reasons("fever; write to a@example.org", cases[0].candidates)
        caller = f"{client.status().caller}:why"
    backed = 0
    for case, reasons in zip(cases, found, strict=True):
        for each in reasons.conditions:
            assert {*each.speak_for, *each.speak_against} <= {*map(in_words, findings_in(case))}
            backed += each.text == case.answer and bool(each.speak_for)
    assert backed >= 5
    with Client.from_profile(shared_cluster.profile) as client:
        recorded = client.audit(caller=caller).answers
    assert len(recorded) == sum(2 + len(findings_in(each)) for each in cases)
    assert not any(each.sampled for each in recorded)


@pytest.mark.long
def test_each_question_that_reasons_ask_counts_against_the_tokens_rate(shared_cluster):
    with Client.from_profile(shared_cluster.profile) as admin:
        token = admin.issue_token(TokenRequest("curious", "ask", rate_per_s=0.1)).token
    question = "fever for 2 days, wheals for 3 weeks, cough for 4 months, what is the likely cause"
    body = {"question": question, "candidates": ["gout", "measles"]}

    def post(path):
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        url = shared_cluster.urls["hub-0"] + path
        urlopen(Request(url, json.dumps(body).encode(), headers)).close()

    started_s = time.monotonic()
    post("/v1/reasons")
    with pytest.raises(HTTPError) as refusal:
        post("/v1/answers")
    with refusal.value as reply:
        assert reply.code == 429
        assert 60 - (time.monotonic() - started_s) <= float(reply.headers["Retry-After"]) <= 60
