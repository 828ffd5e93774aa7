"""A CDS Hooks service that shows Concordance's set when a clinician opens a patient's chart.

    python examples/cds_hooks.py client.toml 8090 [--origin https://ehr.example.org]

It sends no candidates, so the consortium needs an open epoch (`concordance calibrate --catalogue
FILE`) or a default list (`--candidates FILE`). A card claims the guarantee only if the epoch's
cases were all made by cds_cases.py. It listens on loopback and checks no caller: put it behind a
gateway that verifies the EHR's token.

It refuses every web page but those at an `--origin`, since a page in a browser on this host would
otherwise ask with the service's token.

The audit record names the request's `context.userId`, on this service's word. With `--sign-on` it
asks with the request's own bearer token instead, and the hubs verify that: see docs/sign-on.md.
"""

import argparse
import asyncio
import json
import re
import string
from datetime import UTC, datetime

import aiohttp
from aiohttp import web
from yarl import URL

from concordance import AsyncClient, ConcordanceError
from concordance.files.charts import DAYS, MALFORMED, UnreadableChart, next_page, worded

SERVICE = {
    "id": "differential",
    "hook": "patient-view",
    "title": "Concordance differential",
    "description": "Diagnoses to consider, from the records of the consortium's hospitals.",
    "prefetch": {
        "patient": "Patient/{{context.patientId}}",
        "findings": "Observation?patient={{context.patientId}}"
        "&category=exam,vital-signs,laboratory,imaging&_sort=-date&_count=200",
    },
}
WAIT_S = 1.5  # the chart is opening, and the client alone would try paused hubs for 10 s
UNREAD = "Concordance could not read this patient's findings"
MOST_PAGES = 25
MOST_BYTES = 16 << 20  # of a request, and of each further page


async def with_every_page(bundle, hook, days, wait_s):
    """Fetches the rest of the findings, from the hook's own FHIR server and nowhere else."""
    if not next_page(bundle, days, now := datetime.now(UTC)):
        return bundle
    server = URL((hook.get("fhirServer") or "").rstrip("/") + "/")
    token = (hook.get("fhirAuthorization") or {}).get("access_token")
    headers = {"Accept": "application/fhir+json"}
    headers |= {"Authorization": f"Bearer {token}"} if token else {}
    try:
        async with asyncio.timeout(wait_s), aiohttp.ClientSession(headers=headers) as session:
            for _ in range(MOST_PAGES):
                page = await fetch(session, on_server(server, next_page(bundle, days, now)))
                bundle = {**page, "entry": [*bundle.get("entry", []), *page.get("entry", [])]}
                if not next_page(bundle, days, now):
                    return bundle
    except (aiohttp.ClientError, TimeoutError, *MALFORMED):
        raise UnreadableChart("the EHR did not send the rest of the findings") from None
    raise UnreadableChart(f"the findings fill over {MOST_PAGES} further pages")


def on_server(server, link):
    """The EHR's token goes with the request, so the link may not lead anywhere else."""
    url = server.join(URL(link))
    is_own = server.host and url.host and url.origin() == server.origin()
    if not is_own or not f"{url.path}/".startswith(server.path) or ".." in url.path:
        raise UnreadableChart("the rest of the findings is not on the request's `fhirServer`")
    return url


async def fetch(session, url):
    async with session.get(url, allow_redirects=False, raise_for_status=True) as response:
        body = bytearray()
        async for piece in response.content.iter_any():
            body += piece
            if len(body) > MOST_BYTES:
                raise ValueError("too large")
    if (page := json.loads(body))["resourceType"] != "Bundle":
        raise ValueError("no bundle")
    return page


def as_plain_markdown(text):
    return re.sub(f"[{re.escape(string.punctuation)}]", r"\\\g<0>", " ".join(text.split()))


def as_list(candidates):
    """In alphabetical order, since a card's reader would take the first for the answer."""
    return "\n".join(sorted(f"- {as_plain_markdown(each.text)}" for each in candidates))


def card(summary, *paragraphs):
    detail, source = "\n\n".join(filter(None, paragraphs)), {"label": "Concordance"}
    return {"summary": summary, "detail": detail, "indicator": "info", "source": source}


async def card_for(client, chart, wait_s=WAIT_S, **who):
    """A failure gets a card too, as silence would read as "nothing to consider"."""
    try:
        answer = await asyncio.wait_for(client.ask(chart.question, **who), wait_s)
    except TimeoutError:
        return card("Concordance could not answer", f"No hub replied within {wait_s:g} s.")
    except ConcordanceError as error:
        return card("Concordance could not answer", as_plain_markdown(str(error)))
    shown = card_of(answer, chart.tag)
    detail = f"{shown['detail']}\n\nThe answer's id: {as_plain_markdown(answer.answer_id)}"
    # Confirming the diagnosis takes both.
    extension = {"concordance.answer_id": answer.answer_id, "concordance.question": chart.question}
    return {**shown, "detail": detail, "extension": extension}


def card_of(answer, tag):
    backed = [each for each in answer.not_excluded if each.backed]
    unbacked = len(answer.not_excluded) - len(backed)
    not_excluded = (
        backed and f"Not ruled out, with some support:\n\n{as_list(backed)}",
        unbacked and f"Conditions that the records can neither support nor rule out: {unbacked}.",
    )
    if not answer.answers:
        return card(
            "No listed diagnosis has enough support", "This rules nothing out.", *not_excluded
        )
    note = (
        f"Such lists hold the diagnosis in at least {answer.coverage:.0%} of cases, if it is among "
        f"the conditions that the consortium lists. Epoch {answer.epoch}."
        if answer.wording == tag
        else "Such lists have no guarantee, and may often miss the diagnosis: the consortium has "
        f"not checked them on charts like this. Epoch {answer.epoch}."
    )
    summary = f"Diagnoses to consider: {len(answer.answers)}"
    summary += "" if answer.wording == tag else ", with no guarantee"
    supported = as_list(each for each in answer.answers if not each.precaution)
    if precautions := as_list(each for each in answer.answers if each.precaution):
        cause = "only the guide suggests them" if answer.guided else "some hospitals did not reply"
        precautions = f"Kept as a precaution, since {cause}:\n\n{precautions}"
    unusual = (
        answer.unusual and "These findings are unlike the checked cases: this may mean little."
    )
    return card(summary, unusual, supported, precautions, note, *not_excluded)


async def cards_for(client, hook, wait_s=WAIT_S, days=DAYS, **who):
    prefetch = hook["prefetch"]
    try:
        findings = await with_every_page(prefetch["findings"] or {}, hook, days, wait_s)
        chart = worded({**prefetch, "findings": findings}, days)
    except UnreadableChart as cause:
        return [card(UNREAD, f"No question was asked, since {cause}.")]
    left_out = f"Findings left out, as personal or not clearly present or absent: {chart.left_out}."
    if not chart.question:
        return [card(UNREAD, left_out)] if chart.left_out else []
    shown = await card_for(client, chart, wait_s, **who)
    return [{**shown, "detail": f"{shown['detail']}\n\n{left_out}"} if chart.left_out else shown]


def make_app(client, origins=(), wait_s=WAIT_S, days=DAYS, sign_on=False):
    async def discover(request):
        return web.json_response({"services": [SERVICE]})

    async def call(request):
        try:
            body = await request.json()
            prefetch, who = body.get("prefetch", {}), {}
            if sign_on:  # with no token, the hubs refuse
                who["token"] = request.headers.get("Authorization", "").partition(" ")[2]
            elif user := body.get("context", {}).get("userId"):
                who["on_behalf_of"] = user
            if "findings" not in prefetch:
                return web.json_response({"error": "the prefetch `findings` is needed"}, status=412)
            cards = await cards_for(client, body, wait_s, days, **who)
        except MALFORMED:
            error = "not a CDS Hooks request with a FHIR bundle"
            return web.json_response({"error": error}, status=400)
        return web.json_response({"cards": cards})

    async def preflight(request):
        return web.Response(status=204)

    @web.middleware
    async def check_origin(request, handler):
        """A browser sends some POSTs with no preflight, so hiding the reply is not enough."""
        if request.headers.get("Origin") not in (None, *origins):
            return web.json_response({"error": "this origin is not allowed"}, status=403)
        return await handler(request)

    async def allow_origin(request, response):
        """For an EHR that runs in a browser. Its token is a header, so cookies are not allowed."""
        origin = request.headers.get("Origin")
        response.headers["Vary"] = "Origin"
        if origin in origins:
            response.headers["Access-Control-Allow-Origin"] = origin
            response.headers["Access-Control-Allow-Methods"] = "GET, POST"
            response.headers["Access-Control-Allow-Headers"] = "Authorization, Content-Type"

    app = web.Application(middlewares=[check_origin], client_max_size=MOST_BYTES)
    app.router.add_get("/cds-services", discover)
    app.router.add_post(f"/cds-services/{SERVICE['id']}", call)
    app.router.add_options("/cds-services{rest:.*}", preflight)
    app.on_response_prepare.append(allow_origin)
    return app


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("profile")
    parser.add_argument("port", type=int)
    # --origin lets a web page call the service; the gain was not measured. Off because that page
    # then asks with the service's token. Give it only for an EHR that calls from the browser. No
    # journal entry discusses it.
    parser.add_argument(
        "--origin", action="append", default=[], help="a web origin to allow; by default, none"
    )
    parser.add_argument("--wait", type=float, default=WAIT_S, help="seconds, for the EHR or hubs")
    parser.add_argument("--days", type=int, default=DAYS, help="how old a finding may be")
    # With --sign-on the hubs verify who asked, and don't take this service's word; the gain was not
    # measured. Off because a hook's token usually stands for the EHR, not the clinician. Turn it on
    # behind a gateway that puts the clinician's token there. See journal/sign-on.md.
    parser.add_argument("--sign-on", action="store_true", help="pass on each caller's own token")
    given = parser.parse_args()
    service = make_app(
        AsyncClient.from_profile(given.profile), given.origin, given.wait, given.days, given.sign_on
    )
    web.run_app(service, host="127.0.0.1", port=given.port)
