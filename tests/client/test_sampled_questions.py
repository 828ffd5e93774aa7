"""Real hubs count what their callers were told, and take each documented confirmation."""

import csv
import json

import pytest

from concordance import Client
from concordance.client.errors import InvalidRequest, RateLimited
from concordance.client.profile import Profile
from concordance.lab.chaos.sightings import client_of
from concordance.measure.evaluation.asking import evaluate
from concordance.wire.api import TokenRequest
from tests.clusters import calibrate, concordance, eventually, labelled
from tests.hub.test_http_api import headers_of


def test_neither_copies_nor_an_evaluation_leave_draws_that_nobody_can_confirm(make_cluster):
    calibrate(cluster := make_cluster())
    cases, told = labelled(cluster), 0
    with client_of(cluster, "hub-0") as one, client_of(cluster, "hub-1") as other:
        evaluate(Profile(one.profile.hubs, cluster.token), cases[80:140])
        for number, case in enumerate(cases[:80]):
            unseen, seen = (
                each.ask(case.question, case.candidates, question_id=f"case-{number}")
                for each in (one, other)
            )
            assert unseen.sampled == seen.sampled
            if seen.sampled:
                told += bool(other.confirm(seen.answer_id, case.question, case.answer))

        def coverage():
            return cluster.status("hub-0").live_coverage

        eventually(lambda: coverage() and coverage().confirmed == told)
        assert (coverage().sampled, coverage().repeats) == (told, 0)


def test_a_files_row_and_a_clinicians_question_can_be_confirmed(make_cluster, tmp_path):
    calibrate(cluster := make_cluster(hubs=1))
    case = labelled(cluster)[0]
    cells = [f" {case.question} ", f"{case.question}\r\nNo fever"]
    with (path := tmp_path / "asked.csv").open("w", newline="") as file:
        rows = [(cell, "|".join(case.candidates)) for cell in cells]
        csv.writer(file).writerows([("question", "candidates"), *rows])
    lines = concordance("ask", "--file", path, "--profile", cluster.profile).stdout.splitlines()
    with Client.from_profile(cluster.profile) as client:
        for line, cell in zip(lines, cells, strict=True):
            id = json.loads(line)["answer_id"]
            assert client.confirm(id, cell, case.answer)
            with pytest.raises(InvalidRequest, match="not the question"):
                client.confirm(id, f"{cell} and gout ", case.answer)
        theirs = client.issue_token(TokenRequest("ada")).token
        slow = client.issue_token(TokenRequest("slow", rate_per_s=0.001)).token
    with Client(Profile(client.profile.hubs, slow)) as client:
        id = client.ask(case.question, case.candidates, token=theirs).answer_id
        client.confirm(id, case.question, case.answer, token=theirs)
        assert client.confirmation(id, token=theirs).answer.text == case.answer
        client.status()
        with pytest.raises(RateLimited) as refused:
            client.status()
        assert refused.value.problem.retry_after_s > 500


def test_a_challenge_names_the_least_role_that_would_do(shared_cluster):
    for path, role in ("/v1/audit", "read"), ("/v1/tokens", "admin"):
        challenge = headers_of(shared_cluster, path, shared_cluster.token)["WWW-Authenticate"]
        assert challenge.endswith(f'scope="{role}"')
