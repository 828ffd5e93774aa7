"""A token with the role `read` sees the status and the audit record, and nothing else."""

import json
import re
import urllib.error
import urllib.request
from unittest import mock

import pytest

from concordance import Client
from concordance.client.profile import Profile
from concordance.hub.http.openapi import document
from concordance.hub.http.page.files import PAGE_PATHS
from concordance.hub.http.routes import Routes
from concordance.hub.ledger.callers.tokens import Tokens, draw_token
from concordance.hub.ledger.standing import StandingOrders
from concordance.hub.refusal import HubRefusal
from concordance.provision.storage import write_settings
from concordance.wire.api import TokenRequest
from concordance.wire.messages import Order
from tests.clusters import concordance, labelled

OPEN_TO_ALL = {"/health/live", "/health/ready", *PAGE_PATHS}
READABLE = {"/v1/status", "/metrics", "/openapi.json", "/v1/audit", "/v1/answers/1"}
READABLE |= {"/v1/services", "/v1/services/1/status"}


@pytest.fixture(scope="module")
def token(shared_cluster):
    options = "--role", "read", "--profile", shared_cluster.profile
    yield concordance("token", "issue", "auditor", *options).stdout.strip()
    concordance("token", "revoke", "auditor", *options[2:])


def test_every_other_route_forbids_it(shared_cluster, token):
    calls = {
        (method, re.sub(r"\(.*?\)", "1", route.path.pattern).replace("\\", ""))
        for route in Routes(mock.MagicMock())._routes
        for method in set(route.methods) - {"HEAD"}
    }
    paths = document()["paths"]
    assert calls >= {(m.upper(), re.sub("{.*?}", "1", path)) for path in paths for m in paths[path]}

    def status(method, path):
        url, headers = shared_cluster.urls["hub-1"] + path, {"Authorization": f"Bearer {token}"}
        body = None if method == "GET" else b"{}"
        try:
            reply = urllib.request.urlopen(
                urllib.request.Request(url, body, headers, method=method)
            )
        except urllib.error.HTTPError as error:
            reply = error
        with reply:
            return reply.status

    allowed = {("GET", path) for path in READABLE | OPEN_TO_ALL} | {("POST", "/v1/explanations")}
    assert {call for call in calls if status(*call) != 403} == allowed


@pytest.mark.long
def test_its_holder_can_run_status_audit_and_explain(shared_cluster, token, tmp_path):
    with Client.from_profile(shared_cluster.profile) as client:
        case = labelled(shared_cluster)[0]
        answer_id = client.ask(case.question, case.candidates).answer_id
    write_settings(profile := tmp_path / "auditor.toml", Profile(client.profile.hubs, token))
    assert "Budget in use" in concordance("status", "--profile", profile).stdout
    assert answer_id in concordance("audit", "--profile", profile).stdout
    explained = concordance("explain", answer_id, "--json", "--profile", profile).stdout
    assert json.loads(explained)["matches"]
    refused = concordance("ask", "a cough", "-c", "asthma", "--profile", profile, check=False)
    assert refused.returncode == 1 and "auditor has the role read" in refused.stderr


@pytest.mark.parametrize("expires_in_s", [None, 60])
def test_it_is_stored_where_no_older_hub_looks_and_can_be_revoked(tmp_path, expires_in_s):
    tokens = Tokens((), orders := StandingOrders(tmp_path))
    entry, issued = draw_token(TokenRequest("auditor", "read", expires_in_s=expires_in_s))
    orders.merge({k: Order(1, v) for k, v in tokens.issuing(entry, issued.expires_s).items()})
    assert tokens.check(f"Bearer {issued.token}", "read") == entry
    assert not any([*orders.of("token").values(), *orders.of("expiring-token").values()])
    assert [each.expires_s for each in tokens.listed()] == [issued.expires_s]
    orders.merge({key: Order(2, value) for key, value in tokens.revoking("auditor").items()})
    with pytest.raises(HubRefusal, match="revoked"):
        tokens.check(f"Bearer {issued.token}", "read")
