"""A CDS Hooks service that shows Concordance's set when a clinician opens a patient's chart.

    python examples/cds_hooks.py client.toml 8090

It asks with the epoch's default candidates (`concordance calibrate --candidates FILE`). The
guarantee holds only if the calibration questions were worded as `question_for` words them. It
listens on loopback and checks no caller: put it behind a gateway that verifies the EHR's token.
"""

import re
import string
import sys

import uvicorn
from starlette.applications import Starlette
from starlette.responses import JSONResponse
from starlette.routing import Route

from concordance import AsyncClient, ConcordanceError

SERVICE = {
    "id": "differential",
    "hook": "patient-view",
    "title": "Concordance differential",
    "description": "Diagnoses to consider, from the records of the consortium's hospitals.",
    "prefetch": {"findings": "Observation?patient={{context.patientId}}&category=exam&_count=30"},
}


def question_for(bundle):
    """Uses only the findings' names, because every hospital sees the question."""
    resources = [entry.get("resource", {}) for entry in bundle.get("entry", [])]
    present = [each for each in resources if each.get("valueBoolean", True)]
    codes = [each["code"] for each in present if each.get("resourceType") == "Observation"]
    names = [code.get("text") or code.get("coding", [{}])[0].get("display") for code in codes]
    findings = ", ".join(dict.fromkeys(filter(None, names)))
    return findings and f"Patient with {findings}. What is the likely cause?"


def as_plain_markdown(text):
    return re.sub(f"[{re.escape(string.punctuation)}]", r"\\\g<0>", " ".join(text.split()))


def card(summary, detail):
    source = {"label": "Concordance"}
    return {"summary": summary, "detail": detail, "indicator": "info", "source": source}


async def card_for(client, question):
    try:
        answer = await client.ask(question)
    except ConcordanceError as error:
        # A card, and not silence, which would read as "nothing to consider".
        return card("Concordance could not answer", as_plain_markdown(str(error)))
    if not answer.answers:
        return card("No listed diagnosis has enough support", "This rules nothing out.")
    # In alphabetical order, since a card's reader would take the first for the answer.
    lines = sorted(f"- {as_plain_markdown(kept.text)}" for kept in answer.answers)
    note = (
        f"Such lists hold the diagnosis in at least {answer.coverage:.0%} of cases, if it is among "
        f"the consortium's candidates. Epoch {answer.epoch}."
    )
    return card(f"Diagnoses to consider: {len(lines)}", "\n".join([*lines, "", note]))


def make_app(client):
    async def discover(request):
        return JSONResponse({"services": [SERVICE]})

    async def call(request):
        try:
            prefetch = (await request.json()).get("prefetch", {})
            if "findings" not in prefetch:
                return JSONResponse({"error": "the prefetch `findings` is needed"}, 412)
            question = question_for(prefetch["findings"] or {})
        except (ValueError, AttributeError, LookupError, TypeError):
            return JSONResponse({"error": "not a CDS Hooks request with a FHIR bundle"}, 400)
        return JSONResponse({"cards": [await card_for(client, question)] if question else []})

    call_route = Route(f"/cds-services/{SERVICE['id']}", call, methods=["POST"])
    return Starlette(routes=[Route("/cds-services", discover), call_route])


if __name__ == "__main__":
    uvicorn.run(make_app(AsyncClient.from_profile(sys.argv[1])), port=int(sys.argv[2]))
