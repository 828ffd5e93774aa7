"""The HTTP API as an integrator meets it: bad requests, the empty set, and its OpenAPI document."""

import http.client
import json
import shutil
import subprocess
import sys
import urllib.error
import urllib.request
from contextlib import closing
from pathlib import Path

import pytest

from concordance import Client
from concordance.client.errors import Refusal
from concordance.hub.http.openapi import document
from concordance.wire.api import MAX_REQUEST_BYTES, Candidate, TokenRequest
from tests.clusters import at_length, calibrate, eventually, labelled


def call(cluster, body=None, path="/v1/answers", token=None, method=None):
    data = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
    headers = {"Authorization": f"Bearer {token or cluster.token}"}
    request = urllib.request.Request(cluster.urls["hub-0"] + path, data, headers, method=method)
    try:
        reply = urllib.request.urlopen(request)
    except urllib.error.HTTPError as error:
        reply = error
    with reply:
        return reply.status, reply.headers["Content-Type"], json.load(reply)


BAD_REQUESTS = {
    "no candidates": ({"question": "q"}, "no candidates"),
    "an empty list": ({"question": "q", "candidates": []}, "candidates"),
    "duplicates": ({"question": "q", "candidates": ["a", {"text": "a"}]}, "'a' is listed twice"),
    "more than the limit": ({"question": "q", "candidates": [*map(str, range(1001))]}, "1000"),
    "a blank question": ({"question": " ", "candidates": ["a"]}, "blank"),
    "a long question": ({"question": "q" * 20_001, "candidates": ["a"]}, "20000"),
    "a number": ({"question": "q", "candidates": [1]}, "candidates[0]"),
    "a misspelt field": ({"question": "q", "candidate": ["a"]}, "unknown field `candidate`"),
    "half a character": ({"question": "\ud800", "candidates": ["a"]}, "not JSON"),
    "not JSON": (b"question=q", "not JSON"),
    "not UTF-8": (b'{"question": "\xe9", "candidates": ["a"]}', "UTF-8"),
    "no body": (b"", "not JSON"),
}


@pytest.mark.parametrize("case", BAD_REQUESTS)
def test_a_bad_request_gets_a_4xx_that_names_the_cause(shared_cluster, case):
    body, cause = BAD_REQUESTS[case]
    status, media_type, problem = call(shared_cluster, body)
    assert (status, media_type) == (422, "application/problem+json")
    assert (problem["status"], problem["code"]) == (422, "invalid_request")
    assert cause in problem["detail"]


def test_an_oversized_body_gets_413(shared_cluster):
    status, _, problem = call(shared_cluster, b" " * (MAX_REQUEST_BYTES + 1))
    assert (status, problem["code"]) == (413, "too_large")


def test_a_list_far_longer_than_the_cases_is_refused(shared_cluster):
    question = labelled(shared_cluster)[0].question
    asked = {"question": question, "candidates": [*map(str, range(56))]}
    status, _, problem = call(shared_cluster, asked)
    assert (status, problem["code"]) == (422, "not_proven")
    assert "lists longer than 50" in problem["detail"]


def headers_of(cluster, path, token=None):
    connection = http.client.HTTPConnection(cluster.urls["hub-0"].removeprefix("http://"))
    with closing(connection):
        connection.request(
            "GET", path, headers={"Authorization": f"Bearer {token}"} if token else {}
        )
        return connection.getresponse().headers


def test_retry_after_says_when_the_token_may_ask_again(make_cluster):
    cluster = make_cluster(hubs=1)
    with Client.from_profile(cluster.profile) as client:
        token = client.issue_token(TokenRequest("slow", rate_per_s=0.001)).token
    assert "Retry-After" not in headers_of(cluster, "/v1/status", token)
    assert 900 < int(headers_of(cluster, "/v1/status", token)["Retry-After"]) <= 1_000


def test_several_members_are_removed_together_or_not_at_all(make_cluster):
    cluster = make_cluster(hubs=1)

    def roster():
        return [node.name for node in cluster.status("hub-0").nodes if node.next_member]

    with Client.from_profile(cluster.profile) as client:
        for others, cause in (["north"], "north is not"), (["a"] * 200, "most"):
            with pytest.raises(Refusal, match=cause):
                client.remove_member(*cluster.nodes[:3], *others)
        assert roster() == cluster.nodes
        client.remove_member(*cluster.nodes[:3])
        assert roster() == cluster.nodes[3:]


def test_an_action_runs_once_for_one_key_and_only_while_its_token_is_valid(make_cluster):
    cluster, revisions = make_cluster(hubs=1), {}

    def send(method, path, key, token):
        headers = {"Authorization": f"Bearer {token}", "Idempotency-Key": key}
        with closing(http.client.HTTPConnection(cluster.urls["hub-0"][7:])) as connection:
            if (key, token, path) not in revisions:  # a copy names the same one
                connection.request("POST", "/v1/order-revisions", headers=headers)
                revisions[key, token, path] = json.load(connection.getresponse())["revision"]
            query = f"?revision={revisions[key, token, path]}"
            connection.request(method, path + query, headers=headers)
            return connection.getresponse().status

    with Client.from_profile(cluster.profile) as client:
        token = client.issue_token(TokenRequest("second", "admin")).token
        assert send("DELETE", "/v1/members/north", "1", token) == 404  # no failure is remembered
        client.add_member("north")
        assert send("DELETE", "/v1/members/north", "1", token) == 409  # it ran, and was overtaken
        assert send("DELETE", "/v1/members/north", "2", token) == 200
        assert send("DELETE", "/v1/members/south", "1", token) == 404
        assert send("DELETE", "/v1/automatic-muting", "1", token) == 200
        for key, sender, runs in (("1", token, 0), ("2", token, 1), ("1", cluster.admin_token, 1)):
            client.set_automatic_muting(True)
            assert send("DELETE", "/v1/automatic-muting", key, sender) == 200
            assert client.status().automatic_muting != runs
        client.revoke_token("second")
        assert send("DELETE", "/v1/automatic-muting", "1", token) == 401


def test_a_refused_token_gets_the_challenge_of_rfc_6750(shared_cluster):
    def challenge(token):
        return headers_of(shared_cluster, "/v1/tokens", token)["WWW-Authenticate"]

    assert challenge(None) == 'Bearer realm="concordance"'
    assert challenge("unknown") == 'Bearer realm="concordance", error="invalid_token"'
    assert 'error="insufficient_scope"' in challenge(shared_cluster.token)


@pytest.mark.parametrize(
    "segment", ["9" * 4_301, "9" * 20, "0", "-1", "%D9%A3", "%00", "%ff", "a-9-b"]
)
def test_no_path_fails_the_hub(shared_cluster, segment):
    for template in (
        "/v1/epochs/{}",
        "/v1/epochs/{}/record",
        "/v1/answers/{}",
        "/v1/answers/a-{}-b",
    ):
        path = template.format(segment)
        assert call(shared_cluster, None, path, shared_cluster.admin_token)[0] == 404
        assert call(shared_cluster, None, path, "unknown")[0] == 401


@pytest.mark.skipif(not shutil.which("javac"), reason="no Java development kit is installed")
def test_javas_default_client_can_ask_over_plain_http(shared_cluster):
    source = Path(__file__).with_name("Ask.java")
    command = ["java", source, shared_cluster.urls["hub-0"], shared_cluster.token]
    assert subprocess.check_output(command, text=True).split() == ["200"] * 3


def test_an_empty_set_is_an_answer_and_no_refusal(shared_cluster):
    unknown = {"question": at_length("zzz"), "candidates": [f"q{number}" for number in range(50)]}
    status, media_type, body = call(shared_cluster, unknown)
    assert (status, media_type) == (200, "application/json")
    assert (body["answers"], body["missing"]) == ([], [])


def test_ids_come_back_with_their_candidates(shared_cluster):
    case = next(each for each in labelled(shared_cluster) if each.group == "common")
    with Client.from_profile(shared_cluster.profile) as client:
        kept = client.ask(case.question, [Candidate(text, text[::-1]) for text in case.candidates])
    assert kept.answers and all(each.id == each.text[::-1] for each in kept.answers)


def test_spellings_of_one_candidate_do_not_split_its_support(shared_cluster):
    case = next(each for each in labelled(shared_cluster) if each.group == "common")
    spellings = [case.answer.upper(), case.answer[0] + "\u0301" + case.answer[1:]]

    def supports(candidates):
        with Client.from_profile(shared_cluster.profile) as client:
            answer = client.ask(case.question, candidates)
        return {each.text: each.assured_support for each in answer.answers}

    once = supports(case.candidates)
    expected = once | dict.fromkeys(spellings, once[case.answer])
    assert supports([*case.candidates, *spellings]) == expected


def test_every_documented_operation_exists_and_checks_its_role(shared_cluster):
    assert call(shared_cluster, path="/openapi.json")[2] == json.loads(json.dumps(document()))
    for template, operations in document()["paths"].items():
        path = template.format(name="x", number=1, serial="1", answer_id="x", service="default")
        for method, operation in operations.items():
            status = call(shared_cluster, None, path, "unknown", method.upper())[0]
            assert status == (200 if operation.get("security") == [] else 401), (method, path)
            if operation.get("x-role") == "admin":
                assert call(shared_cluster, None, path, None, method.upper())[0] == 403


def test_the_askers_document_has_just_what_an_ask_token_can_call(shared_cluster):
    own = call(shared_cluster, path="/openapi.json?role=ask")[2]
    for template, operations in document()["paths"].items():
        path = template.format(name="x", number=1, serial="1", answer_id="x", service="default")
        for method in (each for each in operations if "x-role" in operations[each]):
            status = call(shared_cluster, None, path, None, method.upper())[0]
            lacks_role = status == 403
            assert lacks_role != (method in own["paths"].get(template, {})), (method, path)
    schemas = own["components"]["schemas"]
    assert "CalibrationRequest" not in schemas
    for kind in ("AskRequest", "Answer", "KeptCandidate"):
        assert all("description" in each for each in schemas[kind]["properties"].values())


@pytest.mark.long
@pytest.mark.parametrize("calibrated", [False, True])
def test_schemathesis_finds_no_mismatch_with_the_document(make_cluster, tmp_path, calibrated):
    cluster = make_cluster()
    # A 503 is a documented refusal, and a schema can't say that candidates must differ. Any
    # undocumented status, a 500 too, fails status_code_conformance.
    excused = "not_a_server_error,positive_data_acceptance"
    # An erased confirmation reads as `erased`, since hubs must go on refusing a new one.
    # `--checks all` would overrule this file. Only the check of time is off by default.
    (tmp_path / "schemathesis.toml").write_text(
        '[[operations]]\ninclude-name = "GET /v1/confirmations/{answer_id}"\n'
        "checks.use_after_free.enabled = false\n"
    )
    command = [
        *(sys.executable, "-m", "schemathesis.cli", "run", f"{cluster.urls['hub-0']}/openapi.json"),
        *("--header", f"Authorization: Bearer {cluster.admin_token}", "--seed", "0"),
        *("--exclude-checks", excused, "--max-examples", "50"),
        *("--request-timeout", "60", "--max-response-time", "10"),
        *("--suppress-health-check", "all"),
        *("--exclude-operation-id", "add_issuer"),  # the hub would connect to made-up hosts
    ]
    if calibrated:
        calibrate(cluster)
        # With stored questions, a valid request for the lowest rate would run for over an hour.
        command += ["--exclude-operation-id-regex", "^calibrate"]
    done = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr


def test_no_token_is_issued_under_a_name_that_could_not_be_revoked(shared_cluster):
    body, admin = {"name": "ward\n"}, shared_cluster.admin_token
    assert call(shared_cluster, body, "/v1/tokens", admin)[0] == 422


def test_a_calibration_stops_when_its_caller_leaves(shared_cluster):
    body = json.dumps({"rate_per_s": 0.1, "trial": True})
    connection = http.client.HTTPConnection(shared_cluster.urls["hub-0"].removeprefix("http://"))
    with closing(connection):
        headers = {"Authorization": f"Bearer {shared_cluster.admin_token}"}
        connection.request("POST", "/v1/calibrations", body, headers)
        eventually(lambda: (now := shared_cluster.status("hub-0").calibrating) and now.done)
    eventually(lambda: shared_cluster.status("hub-0").calibrating is None)
