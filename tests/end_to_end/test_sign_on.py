"""Clinicians of a real provider ask real hubs, and an operator reads who did."""

import asyncio
import json
from datetime import UTC, datetime

import pytest
from aiohttp.test_utils import TestClient, TestServer

from concordance import AsyncClient, Client
from concordance.cds.service import make_app
from concordance.client import errors
from concordance.client.profile import Profile
from concordance.files.catalogue import read_catalogue
from concordance.lab.cluster.cluster import Cluster
from concordance.lab.cluster.layout import Recipe
from concordance.wire.api import Issuer, TokenRequest
from tests.charts import bundle_of
from tests.clusters import PATIENT_DEADLINE_MS, calibrate, concordance, eventually, labelled
from tests.providers import provider, sign_on


@pytest.fixture(scope="module")
def north():
    with provider() as url:
        yield url


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, small_workload, north):
    recipe = Recipe(small_workload, budget=2, deadline_ms=PATIENT_DEADLINE_MS, answering_hubs=1)
    with Cluster.create(tmp_path_factory.mktemp("sign-on"), recipe) as cluster:
        cluster.up()
        calibrate(cluster, terse=True, catalogue=read_catalogue(small_workload / "catalogue.jsonl"))
        run(cluster, "issuer", "add", "north", north, "--audience", "concordance")
        yield cluster


@pytest.fixture
def client(cluster):
    with Client.from_profile(cluster.profile) as client:
        yield client


def run(cluster, *arguments, check=True):
    return concordance(*arguments, "--profile", cluster.profile, check=check)


def outcomes(cluster, token):
    """What the hubs do with a question, each asked alone."""

    def at(url):
        with Client(Profile([url], token)) as alone:
            try:
                return alone.ask(labelled(cluster)[0].question) and "answered"
            except errors.Refusal as refusal:
                return refusal.code

    return set(map(at, cluster.urls.values()))


def asker(client, answer_id):
    return eventually(lambda: client.audit_summary(answer_id)).caller


def logs(cluster):
    return "".join(cluster.processes[hub].log.read_text() for hub in cluster.urls)


def test_audit_names_clinicians_and_only_they_confirm_their_answers(cluster, client, north):
    ann, bob = sign_on(north, "Zoë O'Neil@north"), sign_on(north, "bob")
    answer = client.ask("fever", token=ann)
    assert asker(client, client.ask("fever", token=bob).answer_id) == "north/bob"
    today = datetime.now(UTC).date()
    listed = run(cluster, "audit", "--caller", "north/Zoë O'Neil@north", "--until", today).stdout
    assert f"  north/Zoë O'Neil@north  {answer.answer_id}  " in listed
    assert listed.endswith("\n1 answer\n")
    exported = json.loads(run(cluster, "audit", "--caller", "north", "--json").stdout)["answers"]
    assert {each["caller"] for each in exported} >= {"north/Zoë O'Neil@north", "north/bob"}
    assert "downloads '/v1/audit?since_ms=0" in logs(cluster)

    hubs, diagnosis = [cluster.urls["hub-0"]], client.catalogue()[0].text
    with Client(Profile(hubs, ann)) as own, Client(Profile(hubs, bob, bob)) as other:
        assert own.confirm(answer.answer_id, "fever", diagnosis).answer.text == diagnosis
        with pytest.raises(errors.Forbidden):
            other.confirm(answer.answer_id, "fever", diagnosis)
        with pytest.raises(errors.Forbidden):
            other.tokens()
        with pytest.raises(errors.InvalidRequest):
            other.ask("fever", on_behalf_of="ann")
    with pytest.raises(errors.InvalidRequest):
        client.ask("fever", on_behalf_of="ann\nbob")


def test_a_bar_or_a_removal_holds_on_every_hub_once_it_is_acknowledged(cluster, client):
    with provider() as south:
        client.add_issuer("south", Issuer(south, "concordance"))
        cy, di = sign_on(south, "cy&co/1"), sign_on(south, "di")
        assert outcomes(cluster, cy) == outcomes(cluster, di) == {"answered"}
        assert outcomes(cluster, sign_on(south, "di", "another-app")) == {"unauthorized"}
        with pytest.raises(errors.Conflict):
            client.add_issuer("south-again", Issuer(south, "concordance"))
        run(cluster, "issuer", "bar", "south/cy&co/1")
        assert outcomes(cluster, cy) == {"unauthorized"}
        cluster.kill("hub-2")
        cluster.restart("hub-2")
        assert outcomes(cluster, sign_on(south, "cy&co/1")) == {"unauthorized"}
        assert outcomes(cluster, di) == {"answered"}
        assert "barred: south/cy&co/1" in run(cluster, "issuer", "list").stdout
    client.bar("south/cy&co/1", lift=True)
    assert outcomes(cluster, cy) == {"answered"}  # though its provider has stopped
    run(cluster, "issuer", "remove", "south")
    assert outcomes(cluster, di) == {"unauthorized"}
    assert "127.0.0.1 at POST /v1/answers: 'south/cy&co/1 is barred'" in logs(cluster)
    assert not any(part in logs(cluster) for part in (*cy.split("."), *di.split(".")))


def test_a_mistake_in_an_issuer_is_named_and_saves_nothing(cluster, client, north):
    refused = run(cluster, "issuer", "add", "east", f"{north}/", "--audience", "a", check=False)
    assert refused.returncode == 1 and f"gives its own URL as {north}" in refused.stderr
    with pytest.raises(errors.NotFound):
        client.bar("east/ann")


def test_the_use_of_a_revoked_token_is_logged_by_its_name(cluster, client):
    token = client.issue_token(TokenRequest("old-ward")).token
    assert outcomes(cluster, token) == {"answered"}
    client.revoke_token("old-ward")
    assert outcomes(cluster, token) == {"unauthorized"}
    assert "the token old-ward is revoked" in logs(cluster) and token not in logs(cluster)


def test_a_card_has_the_answers_id_and_the_record_has_its_clinician(cluster, client, north):
    prefetch = {"patient": {"resourceType": "Patient"}, "findings": bundle_of({})}
    body = {"context": {"userId": "Practitioner/7"}, "prefetch": prefetch}

    async def card(token=None, **settings):
        async with AsyncClient.from_profile(cluster.profile, "default") as hubs:
            app = make_app(hubs, wait_s=30, **settings)
            async with TestClient(TestServer(app)) as ehr:
                headers = {"Authorization": f"Bearer {token}"} if token else {}
                reply = await ehr.post("/cds-services/differential", json=body, headers=headers)
                return (await reply.json())["cards"][0]

    vouched = asyncio.run(card())
    answer_id = vouched["extension"]["concordance.answer_id"]
    assert answer_id in vouched["detail"].replace("\\", "")
    service, _, person = asker(client, answer_id).partition(":")
    assert person == "Practitioner/7"
    assert answer_id in [each.answer_id for each in client.audit(caller=service).answers]
    with Client(Profile([cluster.urls["hub-0"]], cluster.token)) as own:
        question = vouched["extension"]["concordance.question"]
        assert "fever" in question
        assert own.confirm(answer_id, question, client.catalogue()[0].text).answer_id == answer_id

    verified = asyncio.run(card(sign_on(north, "eve"), sign_on=True))
    assert asker(client, verified["extension"]["concordance.answer_id"]) == "north/eve"
    assert "could not answer" in asyncio.run(card(sign_on=True))["summary"]
