"""A hub that can't show that it is current sends callers elsewhere, but tells its own view."""

import json
import re
import time

import pytest
from msgspec.structs import replace

from concordance.hub.http.openapi import document
from concordance.lab.chaos.history import Fault
from concordance.wire.api import CalibrationRequest
from concordance.wire.catalogue import Condition
from tests.clusters import eventually
from tests.simulation.calls import send

pytestmark = [pytest.mark.simulated, pytest.mark.long]

OWN_VIEW = {"/v1/status", "/metrics", "/openapi.json"}


def test_it_serves_a_revoked_token_on_no_route_but_its_own_view(consortium):
    body = {"name": "gone", "role": "admin"}
    token = send(consortium, "hub-0", "POST", "/v1/tokens", body)[1]["token"]
    with consortium.during(consortium.apart(["hub-2"])):
        time.sleep(3)
        assert send(consortium, "hub-0", "DELETE", "/v1/tokens/gone")[0] == 200
        for path, methods in document()["paths"].items():
            path = re.sub("{.*?}", "1", path.replace("{service}", "default"))
            is_open = path.replace("/services/default", "") in OWN_VIEW or "health" in path
            for method in map(str.upper, methods):
                status, _ = send(consortium, "hub-2", method, path, None, token)
                assert status == 503 or (is_open and status == 200), (method, path, status)
        assert send(consortium, "hub-2", "GET", "/v1/status")[1]["refusing"]
        assert send(consortium, "hub-2", "GET", "/v1/status?current=true")[0] == 503


def test_a_lone_hub_goes_by_the_nodes_both_to_serve_and_to_refuse(consortium):
    question = consortium.history.questions[0].question
    with consortium.during(Fault("kill", ("hub-0", "hub-1"))):
        time.sleep(3)
        for method, path, body, status in [
            ("POST", "/v1/answers", {"question": question}, 200),
            ("GET", "/v1/catalogue", None, 200),
            ("GET", "/v1/status?current=true", None, 200),
            ("POST", "/v1/checks", {"conditions": []}, 200),
            ("POST", "/v1/answers", {"question": question, "candidates": ["zebra"]}, 422),
            ("POST", "/v1/services/none/answers", {"question": question}, 404),
        ]:
            token = consortium.cluster.token
            assert send(consortium, "hub-2", method, path, body, token)[0] == status, path


def test_its_old_epoch_neither_refuses_a_question_nor_misleads_evaluate(consortium, tmp_path):
    question, cases = consortium.history.questions[0].question, consortium.cases[300:600]
    catalogue = [*consortium.history.catalogue, Condition("zebra disease")]
    request = CalibrationRequest(cases, catalogue=catalogue, no_splits=True)
    (file := tmp_path / "cases.jsonl").write_text(
        "\n".join(json.dumps({"question": e.question, "answer": e.answer}) for e in cases[:40])
    )
    with consortium.during(consortium.apart(["hub-2"])), consortium.client("hub-0") as client:
        time.sleep(3)
        client.calibrate(request)
        newest = client.calibrate(replace(request, no_splits=False), service="drugs").epoch
        for path, more in [
            ("/v1/answers", {"candidates": ["zebra disease"]}),
            ("/v1/reasons", {"candidates": ["zebra disease"]}),
            ("/v1/services/drugs/answers", {}),
        ]:
            asked = "POST", path, {"question": question, **more}, consortium.cluster.token
            assert [send(consortium, hub, *asked)[0] for hub in ("hub-0", "hub-2")] == [200, 503]
        for _ in range(12):  # each begins at any hub
            with consortium.client() as fresh:
                assert fresh.summary().number == newest
        found = json.loads(consortium.command("evaluate", file, "--json").stdout)
        assert found["seen_in_calibration"] == found["answered"] > 0


def test_evaluate_waits_until_a_bridge_has_ended(make_consortium, tmp_path):
    (consortium := make_consortium(bridge_s=60)).first_epoch()
    bridge = consortium.calibrate("hub-0", CalibrationRequest(consortium.cases[300:600])).epoch
    assert eventually(consortium.ask).bridged
    rows = ({"question": e.question, "answer": e.answer} for e in consortium.history.questions[:20])
    (file := tmp_path / "cases.jsonl").write_text("\n".join(map(json.dumps, rows)))
    found = json.loads(consortium.command("evaluate", file, "--json").stdout)
    assert min(found["epochs"]) > bridge and found["bridged"] == 0
