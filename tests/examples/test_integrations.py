"""The curl and CDS Hooks examples."""

import asyncio
import json
import os
import shutil
import subprocess
import sys
import urllib.error
import urllib.request
from contextlib import suppress

import pytest

from concordance import Client
from concordance.lab.cluster.ports import claim_port
from concordance.wire.api import KeptCandidate
from examples import cds_hooks
from tests.client.scripted_hub import problem, scripted
from tests.clusters import calibrate, eventually, labelled


def observation(name, present=True):
    code = {"coding": [{"display": name}]}
    subject = {"display": "A patient's name"}
    fields = {"code": code, "valueBoolean": present, "subject": subject}
    return {"resource": {"resourceType": "Observation", **fields}}


@pytest.mark.skipif(not shutil.which("curl"), reason="curl is not installed")
def test_the_curl_example_gets_an_answer(shared_cluster, pytestconfig):
    settings = {**os.environ, "HUB": shared_cluster.urls["hub-0"], "TOKEN": shared_cluster.token}
    printed = subprocess.check_output([pytestconfig.rootpath / "examples/ask.sh"], env=settings)
    assert json.loads(printed)["coverage"] == 0.95


def test_the_cds_service_shows_the_set_for_a_patients_findings(make_cluster):
    cluster = make_cluster(hubs=1)
    case = next(each for each in labelled(cluster) if each.group == "common")
    calibrate(cluster, default_candidates=case.candidates)
    bundle = {"entry": [observation(case.question), observation("fever", present=False)]}
    question = cds_hooks.question_for(bundle)
    assert question == f"Patient with {case.question}. What is the likely cause?"
    with Client.from_profile(cluster.profile) as client:
        expected = sorted(kept.text for kept in client.ask(question).answers)

    def fetch(path, body=None):
        data = body and json.dumps(body).encode()
        with suppress(ConnectionError, urllib.error.URLError):
            try:
                with urllib.request.urlopen(
                    f"http://127.0.0.1:{port}/cds-services{path}", data
                ) as reply:
                    return json.load(reply)
            except urllib.error.HTTPError as error:
                return error.code

    with claim_port() as marker:
        port = marker.getsockname()[1]
        with subprocess.Popen(
            [sys.executable, cds_hooks.__file__, cluster.profile, str(port)]
        ) as service:
            try:
                [described] = eventually(lambda: fetch(""))["services"]
                path = f"/{described['id']}"
                [card] = fetch(path, {"hook": "patient-view", "prefetch": {"findings": bundle}})[
                    "cards"
                ]
                assert fetch(path, {"prefetch": {"findings": None}}) == {"cards": []}
                assert fetch(path, {"hook": "patient-view"}) == 412
                assert fetch(path, ["not a request"]) == 400
            finally:
                service.kill()
    listed = [line[2:].replace("\\", "") for line in card["detail"].split("\n") if line[:2] == "- "]
    assert expected and sorted(listed) == expected


def test_a_card_escapes_markdown_and_never_hides_a_refusal():
    async def run():
        async with scripted() as (client, hubs):
            for hub in hubs:
                hub.reply.answers = [KeptCandidate("[a](b)", 0.5)]
            assert r"- \[a\]\(b\)" in (await cds_hooks.card_for(client, "q"))["detail"]
            for hub in hubs:
                hub.reply = problem("too_many_missing")
            assert "could not answer" in (await cds_hooks.card_for(client, "q"))["summary"]

    asyncio.run(run())
