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
from datetime import UTC, datetime, timedelta, timezone

import pytest
from aiohttp.test_utils import TestClient, TestServer

from concordance import Client
from concordance.files.catalogue import read_catalogue
from concordance.lab.cluster.ports import claim_port
from concordance.wire.api import KeptCandidate, NotExcluded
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


@pytest.mark.parametrize("is_open", [False, True])
def test_the_cds_service_shows_the_set_for_a_patients_findings(make_cluster, is_open):
    cluster = make_cluster(hubs=1)
    case = next(each for each in labelled(cluster) if each.group == "common")
    if is_open:
        calibrate(cluster, catalogue=read_catalogue(cluster.workload / "catalogue.jsonl"))
    else:
        calibrate(cluster, default_candidates=case.candidates)
    bundle = {"entry": [observation(case.question), observation("fever", present=False)]}
    question = cds_hooks.question_for(bundle)
    assert question == case.question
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
            [sys.executable, cds_hooks.__file__, cluster.profile, str(port), "--wait", "30"]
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
    listed = [
        line[2:].replace("\\", "")
        for line in card["detail"].split("Such lists")[0].split("\n")
        if line[:2] == "- "
    ]
    assert expected and sorted(listed) == expected


def test_a_card_escapes_markdown_and_never_hides_a_refusal():
    async def run():
        async with scripted() as (client, hubs):
            for hub in hubs:
                hub.reply.answers = [KeptCandidate("[a](b)", 0.5)]
            assert r"- \[a\]\(b\)" in (await cds_hooks.card_for(client, "q", 30))["detail"]
            for hub in hubs:
                hub.reply = problem("too_many_missing")
            assert "could not answer" in (await cds_hooks.card_for(client, "q", 30))["summary"]

    asyncio.run(run())


def concept(code=None, text=None):
    return {"coding": [{"code": code}]} if code else {"text": text}


def bundle_of(*observations):
    fever = {"resourceType": "Observation", "status": "final", "code": concept(text="fever")}
    return {
        "resourceType": "Bundle",
        "entry": [{"resource": fever | each} for each in observations],
    }


PRESENT = [
    {},
    {"status": "corrected", "valueBoolean": True},
    {"valueCodeableConcept": concept("52101004")},
    {"valueString": "Present"},
    {"valueQuantity": {"value": 39}, "interpretation": [concept("A")]},
    {"code": concept("ASSERTION"), "valueCodeableConcept": concept(text="fever")},
]
NOT_PRESENT = [
    *({"status": status, "valueBoolean": True} for status in ("cancelled", "entered-in-error")),
    {"status": "registered"},
    {"valueBoolean": False},
    {"valueCodeableConcept": concept("2667000")},
    {"valueCodeableConcept": concept(text="Absent"), "interpretation": [concept("A")]},
    {"valueString": "denies"},
    {"valueQuantity": {"value": 37}},
    {"interpretation": [concept("NEG")]},
    *({"interpretation": [concept(flag)]} for flag in ("IND", "NR")),
    {"valueString": "Present", "interpretation": [concept("N")]},
    {
        "code": concept("ASSERTION"),
        "valueCodeableConcept": concept(text="fever"),
        "component": [{"code": concept(text="Presence"), "valueString": "Absent"}],
    },
    {"dataAbsentReason": concept("not-performed")},
    {"modifierExtension": [{"url": "urn:negated"}]},
]


@pytest.mark.parametrize("fields", PRESENT + NOT_PRESENT, ids=str)
def test_only_a_finding_that_the_patient_has_is_asked(fields):
    asked = "fever" if fields in PRESENT else ""
    assert cds_hooks.question_for(bundle_of(fields)) == asked


def test_the_newest_valid_observation_of_a_finding_decides():
    assert not cds_hooks.question_for(bundle_of({"valueBoolean": False}, {}))
    assert cds_hooks.question_for(bundle_of({"valueBoolean": False, "status": "cancelled"}, {}))


def ago(hours, zone=UTC):
    return (datetime.now(zone) - timedelta(hours=hours)).isoformat()


def test_dates_decide_which_is_newest_whatever_the_order_and_the_zone():
    earlier = {"effectiveDateTime": ago(3, timezone(timedelta(hours=10))), "issued": ago(0)}
    for later in ({"effectiveInstant": ago(1)}, {"effectivePeriod": {"start": ago(2)}}):
        for present in (True, False):
            both = [earlier | {"valueBoolean": not present}, later | {"valueBoolean": present}]
            for order in (both, both[::-1]):
                assert cds_hooks.question_for(bundle_of(*order)) == "fever" * present


def test_a_later_denial_ends_a_finding_under_any_name_and_in_an_open_period():
    def coded(display):
        return {"code": {"coding": [{"code": "386661006", "display": display}]}}

    ongoing = coded("Fever") | {"effectivePeriod": {"start": ago(9000)}}
    denial = coded("Pyrexia") | {"effectiveDateTime": ago(24), "valueBoolean": False}
    assert cds_hooks.question_for(bundle_of(ongoing)) == "Fever"
    assert not cds_hooks.question_for(bundle_of(ongoing, denial))
    assert cds_hooks.question_for(bundle_of(coded("Rash"), coded("Cough"))) == "Rash. Cough"


@pytest.mark.parametrize(
    "fields",
    [
        *({"effectiveDateTime": each} for each in ("2015", "2015-03", "2015-03-01", ago(31 * 24))),
        {"effectivePeriod": {"start": "2015", "end": "2016-01-01T10:00:00Z"}},
        {"issued": "2015-03-01T10:00:00.123+01:00"},
    ],
)
def test_an_old_finding_is_not_asked(fields):
    assert not cds_hooks.question_for(bundle_of(fields))
    assert cds_hooks.question_for(bundle_of(fields), days=100_000) == "fever"


@pytest.mark.parametrize(
    "text", ["rash, MRN 8812345", "rash, born 1/2/80", "rash on Mr. Doe", "roe has a rash"]
)
def test_free_text_that_may_identify_the_patient_is_not_asked(text):
    typed = {"code": {"text": text}, "subject": {"display": "R. Roe"}}
    assert cds_hooks.question_for(bundle_of({}, typed)) == "fever"
    typed["code"]["coding"] = [{"display": "Positive Murphy sign"}]
    assert cds_hooks.question_for(bundle_of({}, typed)) == "fever. Positive Murphy sign"


def with_service(test, **settings):
    async def run():
        async with (
            scripted() as (client, hubs),
            TestClient(TestServer(cds_hooks.make_app(client, **{"wait_s": 30, **settings}))) as ehr,
        ):

            async def cards(findings):
                body = {"prefetch": {"findings": findings}}
                return (await (await ehr.post("/cds-services/differential", json=body)).json())[
                    "cards"
                ]

            await test(ehr, cards, hubs)

    asyncio.run(run())


def test_findings_that_cannot_be_read_get_a_card_that_says_so():
    failure = {"resourceType": "OperationOutcome", "issue": [{"severity": "error"}]}
    unclear = {"code": concept(text="pulse"), "valueQuantity": {"value": 70}}

    async def test(ehr, cards, hubs):
        for findings in (failure, {"entry": [{"resource": failure}]}, bundle_of(unclear)):
            [card] = await cards(findings)
            assert "could not read" in card["summary"]
        assert not any(hub.calls for hub in hubs)
        [card] = await cards(bundle_of({}, unclear))
        assert card["detail"].endswith("not clearly present or absent: 1.")

    with_service(test)


def test_what_is_not_excluded_is_shown_apart_from_the_set():
    async def test(ehr, cards, hubs):
        for hub in hubs:
            hub.reply.not_excluded = [NotExcluded("b", None, True), NotExcluded("c", None, False)]
        [card] = await cards(bundle_of({}))
        assert card["summary"] == "Diagnoses to consider: 1"
        the_set, rest = card["detail"].split("Not ruled out")
        assert "- a" in the_set and "- b" in rest and "- c" not in card["detail"]
        assert rest.endswith("nor rule out: 1.\n\nThe answer's id: id")

    with_service(test)


def test_a_precaution_counts_in_the_set_and_is_listed_last():
    async def test(ehr, cards, hubs):
        for hub in hubs:
            hub.reply.answers = [KeptCandidate("a", 0, precaution=True), KeptCandidate("b", 0.5)]
        [card] = await cards(bundle_of({}))
        assert card["summary"] == "Diagnoses to consider: 2"
        supported, rest = card["detail"].split("Kept as a precaution")
        assert supported.strip() == "- b" and "- a" in rest

    with_service(test)


def test_an_unusual_question_is_said_to_be_so_above_its_set():
    async def test(ehr, cards, hubs):
        for hub in hubs:
            hub.reply.unusual = True
        [card] = await cards(bundle_of({}))
        assert card["detail"].startswith("These findings are unlike") and "- a" in card["detail"]

    with_service(test)


def test_paused_hubs_get_a_card_before_the_client_gives_up():
    async def test(ehr, cards, hubs):
        for hub in hubs:
            hub.running.clear()
        assert (await cards(bundle_of({})))[0]["detail"] == "No hub replied within 0.2 s."

    with_service(test, wait_s=0.2)


@pytest.mark.parametrize(
    ("origins", "allowed"),
    [([], None), (["https://ehr.test"], "https://ehr.test"), (["https://other.test"], None)],
)
def test_a_browser_may_call_only_from_the_origins_named(origins, allowed):
    async def test(ehr, cards, hubs):
        for method, status in (("OPTIONS", 204), ("POST", 400)):
            headers = {"Origin": "https://ehr.test"}
            reply = await ehr.request(method, "/cds-services/differential", headers=headers)
            assert (reply.status, reply.headers.get("Access-Control-Allow-Origin")) == (
                status if allowed else 403,
                allowed,
            )

    with_service(test, origins=origins)
