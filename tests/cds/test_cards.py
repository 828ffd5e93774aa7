"""The CDS Hooks service's cards, and cases in its wording."""

import asyncio
import json
import re
import subprocess
import sys
import threading
import urllib.error
import urllib.request
from contextlib import suppress

import pytest
from aiohttp import web
from aiohttp.test_utils import TestClient, TestServer
from yarl import URL

from concordance import AsyncClient, Client, ConcordanceError
from concordance.cds import cards as cards_module
from concordance.cds.cards import card_for, cards_for
from concordance.cds.cases import cases_in
from concordance.cds.charts import worded
from concordance.cds.fhir import UnreadableChart
from concordance.cds.pages import _on_server
from concordance.cds.service import make_app
from concordance.files.catalogue import read_catalogue
from concordance.lab.cluster.ports import claim_port
from concordance.reading.findings import findings_given
from concordance.wire.api import (
    Finding,
    KeptCandidate,
    NotExcluded,
)
from tests.charts import ago, bundle_of, concept
from tests.client.scripted_hub import problem, scripted, server_tls
from tests.clusters import calibrate, concordance, eventually, labelled


def observation(name, present=True):
    code = {"coding": [{"display": name}]}
    subject = {"display": "A patient's name"}
    fields = {"code": code, "valueBoolean": present, "subject": subject}
    return bundle_of(fields)["entry"][0]


def complaints_in(case):
    """Without the denials that follow, which a finding's name may not hold."""
    return case.question.partition(".")[0].replace(",", "")


@pytest.mark.parametrize("is_open", [False, True])
def test_the_cds_service_shows_leads_where_the_cases_were_typed(make_cluster, is_open):
    cluster = make_cluster(hubs=1)
    case = next(each for each in labelled(cluster) if each.group == "common")
    if is_open:
        calibrate(cluster, catalogue=read_catalogue(cluster.workload / "catalogue.jsonl"))
    else:
        calibrate(cluster, default_candidates=case.candidates)
    bundle = {"entry": [observation(complaints_in(case)), observation("fever", present=False)]}
    chart = worded({"findings": bundle})
    assert chart.findings == [Finding(complaints_in(case)), Finding("fever", "absent")]
    with Client.from_profile(cluster.profile) as client:
        leads = client.ask(findings=chart.findings, accept_unproven=True).leads
    expected = sorted(each.text for each in leads)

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
            [
                *(
                    sys.executable,
                    "-m",
                    "concordance",
                    "cds",
                    "serve",
                    str(port),
                    "--behind-gateway",
                ),
                *("--profile", cluster.profile, "--wait", "30", "--accept-unproven"),
            ]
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
    listed = re.search(r"Leads: (.*)\.", card["detail"])[1].replace("\\", "").split("; ")
    assert expected and sorted(listed) == expected and "\n- " not in card["detail"]
    assert "no guarantee" in card["summary"] and "95%" not in card["detail"]


@pytest.mark.long
def test_a_card_claims_the_guarantee_only_for_charts_that_are_read_as_the_cases_were(
    make_cluster, tmp_path
):
    def prefetch(case):
        findings = {"entry": [observation(complaints_in(case))]}
        return {"patient": {"resourceType": "Patient"}, "findings": findings}

    def shown(**settings):
        async def run():
            async with AsyncClient.from_profile(cluster.profile) as client:
                return await cards_for(client, {"prefetch": prefetch(live)}, 30, **settings)

        return asyncio.run(run())[0]["detail"]

    cluster = make_cluster(hubs=1)
    calibrate(cluster)
    live, *past = (each for each in labelled(cluster) if each.group == "common")
    charts = [{"prefetch": prefetch(e), "time": ago(0), "answer": e.answer} for e in past[:400]]
    (tmp_path / "charts.jsonl").write_text("".join(json.dumps(each) + "\n" for each in charts))
    made = subprocess.check_output(
        [sys.executable, "-m", "concordance", "cds", "cases", tmp_path / "charts.jsonl"]
    )
    (tmp_path / "cases.jsonl").write_bytes(made)
    assert "has not calibrated the service cds" in shown()
    catalogue, profile = cluster.workload / "catalogue.jsonl", str(cluster.profile)
    concordance(
        *("calibrate", tmp_path / "cases.jsonl", "--catalogue", catalogue, "--service", "cds"),
        env={"CONCORDANCE_PROFILE": profile},
    )
    detail = shown()
    assert "at least 95%" in detail
    chart = worded(prefetch(live))
    with Client.from_profile(cluster.profile, "cds") as client:
        expected = [e.text for e in client.ask(chart.question, findings=chart.findings).answers]
    lines = detail.split("Such lists")[0].split("\n")
    rows = [line[2:].replace("\\", "") for line in lines if line[:2] == "- "]
    listed = [name for row in rows for name in row.split(" kinds: ")[-1].split("; ")]
    assert expected and sorted(listed) == sorted(expected)
    assert "has not shown" in shown(days=7)
    calibrate(cluster, catalogue=read_catalogue(catalogue))  # the default one, on typed cases
    assert "Leads: " in shown(days=7, accept_unproven=True)
    assert shown().partition("Epoch")[0] == detail.partition("Epoch")[0]


def test_cases_are_made_of_the_charts_that_the_service_would_ask_about():
    def line(findings, **fields):
        prefetch = {"patient": {"resourceType": "Patient"}, "findings": findings}
        return json.dumps({"prefetch": prefetch, "time": ago(0), "answer": "flu"} | fields)

    fever = line(bundle_of({}))
    cases, unasked, *_ = cases_in([fever, line(None), "", fever])
    assert ([each.occurrence for each in cases], unasked) == ([1, 2], 1)
    for bad in (
        "{",
        line(None, time="soon"),
        line(None, prefetch={"findings": None}),
        line(bundle_of({}) | {"link": [{"relation": "next", "url": "more"}]}),
    ):
        with pytest.raises(ConcordanceError, match="line 2"):
            cases_in([fever, bad])


def test_a_card_escapes_markdown_and_never_hides_a_refusal():
    chart = worded({"findings": bundle_of({})})

    async def run():
        async with scripted() as (client, hubs):
            for hub in hubs:
                hub.reply.answers = [KeptCandidate("[a](b)", 0.5)]
            assert r"- \[a\]\(b\)" in (await card_for(client, chart, 30))["detail"]
            for hub in hubs:
                hub.reply = problem("too_many_missing")
            assert "could not answer" in (await card_for(client, chart, 30))["summary"]

    asyncio.run(run())


def with_service(test, **settings):
    async def run():
        async with (
            scripted() as (client, hubs),
            TestClient(TestServer(make_app(client, **{"wait_s": 30, **settings}))) as ehr,
        ):

            async def cards(findings, **hook):
                body = {"prefetch": {"findings": findings}, **hook}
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


def test_further_pages_are_fetched_from_the_callers_own_server_and_no_other():
    def page(name, link=None):
        links = [{"relation": "next", "url": link}] if link else []
        seen = ago({"rash": 2, "cough": 3}.get(name, 1))
        return bundle_of({"code": concept(text=name), "effectiveInstant": seen}) | {"link": links}

    def server(seen):
        async def serve(request):
            seen.append((request.raw_path, request.headers.get("Authorization")))
            wanted = request.query.get("page")
            if wanted == "moved":
                raise web.HTTPFound(request.query["to"])
            pages = {"2": page("rash", "Observation?page=3"), "3": page("cough")}
            pages["loop"] = page("rash", str(request.url))
            return web.json_response(pages.get(wanted, {}), status=200 if wanted in pages else 500)

        app = web.Application()
        app.router.add_get("/{path:.*}", serve)
        return TestServer(app)

    async def test(ehr, cards, hubs):
        async with server(at_own := []) as own, server(at_other := []) as other:
            base, elsewhere = str(own.make_url("/fhir")), str(other.make_url("/fhir?page=3"))
            hook = {"fhirServer": base, "fhirAuthorization": {"access_token": "t"}}
            for link in (elsewhere, f"{base}2?page=3", f"{base}/../other?page=3"):
                assert "not on the request's" in (await cards(page("a", link), **hook))[0]["detail"]
            assert "could not read" in (await cards(page("a", f"{base}?page=3")))[0]["summary"]
            assert not at_own
            for query in ("broken", "loop", f"moved&to={other.make_url('/')}"):
                [card] = await cards(page("fever", f"{base}?page={query}"), **hook)
                assert "could not read" in card["summary"]
            assert not at_other and not any(hub.calls for hub in hubs)
            [card] = await cards(page("fever", f"{base}?page=2"), **hook)
            assert card["extension"]["concordance.question"].endswith("\nfever. rash. cough.")
            assert at_own[-1] == ("/fhir/Observation?page=3", "Bearer t")
            await cards(page("fever", f"{base}?page=3&sig=a%2Fb%2Cc"), **hook)
            assert at_own[-1][0] == "/fhir?page=3&sig=a%2Fb%2Cc"

    with_service(test)


def fhir_server(seen):
    async def serve(request):
        seen.append(request.path_qs)
        if request.headers.get("Authorization") != "Bearer t":
            raise web.HTTPForbidden
        if "Patient" in request.path:
            return web.json_response({"resourceType": "Patient", "id": "p1", "gender": "male"})
        return web.json_response({"resourceType": "Bundle", **bundle_of({})})

    app = web.Application()
    app.router.add_get("/{path:.*}", serve)
    return TestServer(app)


def test_what_the_prefetch_lacks_is_fetched_and_412_means_that_it_could_not_be():
    async def test(ehr, cards, hubs):
        async def call(patient="p1", token="t", **more):
            hook = {"fhirServer": str(own.make_url("/fhir")), "context": {"patientId": patient}}
            hook |= {"fhirAuthorization": {"access_token": token}, **more}
            return await ehr.post("/cds-services/differential", json=hook)

        async with fhir_server(seen := []) as own:
            partial = {"findings": bundle_of({})}
            for more in (
                {},
                *({"prefetch": e} for e in (None, partial, partial | {"patient": None})),
            ):
                [card] = (await (await call(**more)).json())["cards"]
                assert card["extension"]["concordance.question"].endswith("man. fever.")
            assert (await call(token="other")).status == 412
            seen.clear()
            assert await (
                await call(prefetch={"patient": {"id": "p1"}, "findings": None})
            ).json() == {"cards": []}
            for patient in ("..", "p1,p2", "p1&patient=p2", "../Group/1"):
                assert (await call(patient)).status == 412
            assert not seen

    with_service(test)


@pytest.mark.parametrize("is_given", [True, False])
def test_a_fhir_server_is_trusted_by_the_authority_that_is_given(make_cluster, is_given, caplog):
    files = make_cluster(start=False).config("hub-0").tls

    async def test(ehr, cards, hubs):
        own = fhir_server([])
        await own.start_server(ssl=server_tls(files))
        hook = {"fhirServer": str(own.make_url("/")), "fhirAuthorization": {"access_token": "t"}}
        [card] = await cards({"link": [{"relation": "next", "url": "more"}]}, **hook)
        await own.close()
        assert ("could not read" not in card["summary"]) == is_given
        assert ("--authority" not in caplog.text) == is_given

    with_service(test, authority=files.authority.read_text() if is_given else None)


@pytest.mark.parametrize("server", ["https://ehr.test/fhir/", "https://EHR.test:443/fhir/"])
def test_a_default_port_makes_no_other_server(server):
    for link in ("https://ehr.test:443/fhir?page=2", "https://ehr.test/fhir?page=2"):
        assert _on_server(URL(server), link).query == {"page": "2"}
    for link in ("https://ehr.test:444/fhir", "http://ehr.test:443/fhir", "//ehr.test:80/fhir"):
        with pytest.raises(UnreadableChart):
            _on_server(URL(server), link)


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
        assert supported.strip().endswith("first:\n\n- b") and "- a" in rest

    with_service(test)


def test_a_card_has_the_pages_order_and_groups_with_the_gravest_first():
    async def test(ehr, cards, hubs):
        for hub in hubs:
            hub.reply.answers = [
                KeptCandidate("y", 0, precaution=True, group="g", must_not_miss=True),
                KeptCandidate("z", 0.5, group="g"),
                KeptCandidate("b", 0.4),
                KeptCandidate("x", 0.3, group="g"),
                KeptCandidate("a", 0),
            ]
            hub.reply.not_excluded = [NotExcluded("r", None, False, must_not_miss=True)]
        [card] = await cards(bundle_of({}))
        assert card["summary"] == "Diagnoses to consider: 5, of which 1 must not be missed"
        listed = re.findall(r"(?m)^- (.*)", card["detail"].replace("\\", ""))
        assert listed == ["y", "g, 2 kinds: z; x", "b", "a", "r"]

    with_service(test)


def test_an_unusual_question_is_said_to_be_so_above_its_set():
    async def test(ehr, cards, hubs):
        for hub in hubs:
            hub.reply.unusual = True
        [card] = await cards(bundle_of({}))
        assert card["detail"].startswith("These findings are unlike") and "- a" in card["detail"]

    with_service(test)


def test_an_unproven_chart_gets_no_set_but_can_be_confirmed():
    async def test(ehr, cards, hubs):
        for hub in hubs:
            hub.reply = problem("not_proven")
            hub.reply.answer_id = "refused"
        [card] = await cards(bundle_of({}, {"code": concept(text="rash"), "valueBoolean": False}))
        assert card["summary"].startswith("No checked set") and "%" not in card["detail"]
        assert card["extension"]["concordance.answer_id"] == "refused"
        asked = findings_given(card["extension"]["concordance.question"])
        assert asked == (Finding("fever"), Finding("rash", "absent"))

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


def test_nothing_is_asked_if_the_ehr_fails_to_give_the_patient():
    async def test(ehr, cards, hubs):
        async with fhir_server([]) as refusing:
            hook = {"fhirServer": str(refusing.make_url("/")), "context": {"patientId": "p1"}}
            [card] = await cards(bundle_of({"code": concept(text="Adaeze fell")}), **hook)
        assert "could not read" in card["summary"] and not any(hub.calls for hub in hubs)

    with_service(test)


def test_only_a_practitioners_id_reaches_the_hubs():
    named = ["Practitioner/7", "PractitionerRole/7", "https://ehr.test/Practitioner/7"]

    async def test(ehr, cards, hubs):
        for user in (*named, "Patient/p1", "RelatedPerson/r1", "p1", "Practitioner/7/Patient/p1"):
            await cards(bundle_of({}), context={"userId": user, "patientId": "p1"})
        sent = [call.get("on_behalf_of") for hub in hubs for call in hub.calls]
        assert set(sent) == {*named, None}

    with_service(test)


def test_a_card_never_claims_more_than_the_answer():
    claims = {0.95: "95", 1 - 0.07: "93", 0.975: "97.5", 0.995: "99.5", 0.9999999: "99.9999"}

    async def test(ehr, cards, hubs):
        for coverage, claim in claims.items():
            for hub in hubs:
                hub.reply.coverage = coverage
            assert f"at least {claim}% of" in (await cards(bundle_of({})))[0]["detail"]

    with_service(test)


@pytest.mark.parametrize(("shorter", "longer"), [(1, 300), (250, 600)])
def test_other_cards_come_while_long_charts_are_read(monkeypatch, shorter, longer):
    began, may_end = threading.Event(), threading.Event()

    def slowly(prefetch, *more, **settings):
        if len(prefetch["findings"]["entry"]) > shorter:
            began.set()
            assert may_end.wait(10), "the short chart was held up"
        return worded(prefetch, *more, **settings)

    async def test(ehr, cards, hubs):
        long = [asyncio.create_task(cards(bundle_of(*[{}] * longer))) for _ in range(3)]
        while not began.is_set():
            await asyncio.sleep(0.01)
        short = await cards(bundle_of(*[{}] * shorter))
        may_end.set()
        for [card] in (short, *await asyncio.gather(*long)):
            assert card["summary"] == "Diagnoses to consider: 1"

    monkeypatch.setattr(cards_module, "worded", slowly)
    with_service(test)
