"""A CDS Hooks service that shows Concordance's set when a clinician opens a patient's chart.

    python examples/cds_hooks.py client.toml 8090 [--origin https://ehr.example.org]

It sends no candidates, so the consortium needs an open epoch (`concordance calibrate --catalogue
FILE`) or a default list (`--candidates FILE`). The guarantee holds only if the calibration
questions were worded as `question_for` words them. It listens on loopback and checks no caller:
put it behind a gateway that verifies the EHR's token. It refuses every web page but those at an
`--origin`, since a page in a browser on this host would otherwise ask with the service's token.

The audit record names the request's `context.userId`, on this service's word. With `--sign-on` it
asks with the request's own bearer token instead, and the hubs verify that: see docs/sign-on.md.
"""

import argparse
import asyncio
import re
import string
from datetime import UTC, datetime, timedelta

from aiohttp import web

from concordance import AsyncClient, ConcordanceError

SERVICE = {
    "id": "differential",
    "hook": "patient-view",
    "title": "Concordance differential",
    "description": "Diagnoses to consider, from the records of the consortium's hospitals.",
    "prefetch": {
        "findings": "Observation?patient={{context.patientId}}&category=exam&_sort=-date&_count=30"
    },
}
WAIT_S = 1.5  # the chart is opening, and the client alone would try paused hubs for 10 s
DAYS = 30  # an older finding is taken to belong to another illness

# An Observation with any other status has no result yet, was withdrawn, or may have been.
WITH_RESULT = {"preliminary", "final", "amended", "corrected"}
# SNOMED CT's qualifiers and HL7's interpretations, by code, and then the words for them.
PRESENT = {"52101004", "10828004", "260373001", "373066001", "pos", "det", "a", "aa", "y"}
PRESENT |= {"present", "positive", "detected", "yes", "abnormal", "mild", "moderate", "severe"}
ABSENT = {"2667000", "260385009", "260415000", "373067005", "neg", "nd", "n", "nr"}
ABSENT |= {"absent", "negative", "not detected", "no", "none", "normal", "non-reactive"}
NORMAL, ABNORMAL = {"n", "normal"}, {"a", "aa", "abnormal"}
# With one of these as its code, an Observation's value is the finding.
ASSERTIONS = {"assertion", "75321-0", "75325-1", "404684003"}
# In free text, these may be a record number, a date or a person's name.
PERSONAL = re.compile(r"\d{3}|\d[-/.]\d+[-/.]\d|@|(?:[\w,:]|\b[DM]rs?\.|\bMs\.) [A-Z][a-z]")


class NoFindings(Exception):
    """The chart's findings could not be read, which is not the same as its having none."""


def name_of(concept):
    """A code's own name comes first, since `text` is whatever someone typed."""
    displays = (coding.get("display") for coding in concept.get("coding", []))
    return next(filter(None, displays), concept.get("text"))


def terms_of(*concepts):
    """The concepts' codes and words, in lower case."""
    codings = [coding for concept in concepts for coding in concept.get("coding", [])]
    terms = [coding.get(field, "") for coding in codings for field in ("code", "display")]
    return {term.lower().strip() for term in terms + [each.get("text", "") for each in concepts]}


def may_identify(name, observation):
    """Whether a finding's name is free text that could say who the patient is."""
    concepts = (observation["code"], observation.get("valueCodeableConcept", {}))
    if any(each.get("display") == name for one in concepts for each in one.get("coding", [])):
        return False
    patient = re.findall(r"\w\w+", observation.get("subject", {}).get("display", "").lower())
    return bool(PERSONAL.search(name) or set(patient) & set(re.findall(r"\w+", name.lower())))


def time_of(observation, now):
    """When it was last seen, or None. A bare year or month counts from its first day.

    A period with no end goes on until `now` or, without that, counts from its start.
    """
    period = observation.get("effectivePeriod", {})
    if period and "end" not in period and now:
        return now
    fields = ("effectiveDateTime", "effectiveInstant", "issued")
    times = (period.get("end"), period.get("start"), *map(observation.get, fields))
    if written := next(filter(None, times), None):
        time = datetime.fromisoformat(written + "-01-01"[len(written) - 4 :])
        return time if time.tzinfo else time.replace(tzinfo=UTC)
    return None


def subject_of(observation):
    """The concept that names its finding."""
    is_assertion = terms_of(observation["code"]) & ASSERTIONS
    return observation.get("valueCodeableConcept", {}) if is_assertion else observation["code"]


def codes_of(observation):
    codings = subject_of(observation).get("coding", [])
    return {(each.get("system"), each["code"]) for each in codings if each.get("code")}


def read_finding(observation):
    """Its name, and whether the patient has it: None if the Observation doesn't clearly say."""
    code, value = observation["code"], observation.get("valueCodeableConcept", {})
    name = name_of(subject_of(observation))
    if "dataAbsentReason" in observation or "modifierExtension" in observation:
        return name, None
    flags = terms_of(*observation.get("interpretation", [])) - {""}
    said = terms_of(value, {"text": observation.get("valueString", "")}) & (PRESENT | ABSENT)
    if "valueBoolean" in observation:
        said = {"yes" if observation["valueBoolean"] is True else "no"}
    if said:
        # Bowel sounds that are absent and abnormal are a finding, but their name doesn't say which.
        is_present = not said & ABSENT
        return name, None if flags & (NORMAL if is_present else ABNORMAL) else is_present
    # Interpretations speak for a value that can't, such as a measurement.
    if flags & (PRESENT | ABSENT):
        return name, not flags & ABSENT
    more = ("component", "hasMember", *(() if terms_of(code) & ASSERTIONS else ("value", "_value")))
    return name, None if flags or any(field.startswith(more) for field in observation) else True


def findings_in(bundle, days=DAYS):
    """Whether the patient has each recent finding, by name. The newest Observation decides.

    An EHR need not sort them. Those with no date come last, in the bundle's order.
    """
    resources = [bundle, *(entry.get("resource", {}) for entry in bundle.get("entry", []))]
    now, dated = datetime.now(UTC), []
    oldest = now - timedelta(days)
    for resource in resources:
        kind = resource.get("resourceType")
        if kind == "OperationOutcome":
            severities = {issue.get("severity") for issue in resource.get("issue", [])}
            if resource is bundle or severities & {"error", "fatal"}:
                raise NoFindings("The EHR reported an error when it looked for them.")
        elif kind == "Observation" and resource.get("status", "final") in WITH_RESULT:
            dated.append((time_of(resource, None) or oldest, resource))
    findings, names, ended = {}, set(), set()
    # Those with no date count as just recent enough, and an open period as old as its start.
    for _, observation in sorted(dated, key=lambda each: each[0], reverse=True):
        (name, is_present), codes = read_finding(observation), codes_of(observation)
        is_recent = (time_of(observation, now) or oldest) >= oldest
        if is_recent and (name or "").lower() not in names:
            # A later denial with one of its codes may be of this finding, under another name.
            is_unclear = not name or may_identify(name, observation) or codes & ended
            findings[name] = None if is_unclear else is_present
        names.add((name or "").lower())
        ended |= set() if is_present else codes
    return findings


def question_for(bundle, days=DAYS):
    """Only the findings' names: every hospital sees the question, and searches for each word.

    Each is a sentence, so that the "no" of "no appetite" doesn't reach the next.
    """
    return ". ".join(name for name, is_present in findings_in(bundle, days).items() if is_present)


def as_plain_markdown(text):
    return re.sub(f"[{re.escape(string.punctuation)}]", r"\\\g<0>", " ".join(text.split()))


def as_list(candidates):
    """In alphabetical order, since a card's reader would take the first for the answer."""
    return "\n".join(sorted(f"- {as_plain_markdown(each.text)}" for each in candidates))


def card(summary, *paragraphs):
    detail, source = "\n\n".join(filter(None, paragraphs)), {"label": "Concordance"}
    return {"summary": summary, "detail": detail, "indicator": "info", "source": source}


async def card_for(client, question, wait_s=WAIT_S, **who):
    """A failure gets a card too, as silence would read as "nothing to consider"."""
    try:
        answer = await asyncio.wait_for(client.ask(question, **who), wait_s)
    except TimeoutError:
        return card("Concordance could not answer", f"No hub replied within {wait_s:g} s.")
    except ConcordanceError as error:
        return card("Concordance could not answer", as_plain_markdown(str(error)))
    shown = card_of(answer)
    detail = f"{shown['detail']}\n\nThe answer's id: {as_plain_markdown(answer.answer_id)}"
    return {**shown, "detail": detail, "extension": {"concordance.answer_id": answer.answer_id}}


def card_of(answer):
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
    )
    summary = f"Diagnoses to consider: {len(answer.answers)}"
    supported = as_list(each for each in answer.answers if not each.precaution)
    if precautions := as_list(each for each in answer.answers if each.precaution):
        precautions = f"Kept as a precaution, since hospitals did not finish:\n\n{precautions}"
    unusual = (
        answer.unusual and "These findings are unlike the checked cases: this may mean little."
    )
    return card(summary, unusual, supported, precautions, note, *not_excluded)


async def cards_for(client, bundle, wait_s=WAIT_S, days=DAYS, **who):
    try:
        question = question_for(bundle, days)
        unclear = list(findings_in(bundle, days).values()).count(None)
        left_out = f"Findings left out, as personal or not clearly present or absent: {unclear}."
        if unclear and not question:
            raise NoFindings(left_out)
    except NoFindings as cause:
        return [card("Concordance could not read this patient's findings", str(cause))]
    if not question:
        return []
    shown = await card_for(client, question, wait_s, **who)
    return [{**shown, "detail": f"{shown['detail']}\n\n{left_out}"} if unclear else shown]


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
            cards = await cards_for(client, prefetch["findings"] or {}, wait_s, days, **who)
        except (ValueError, AttributeError, LookupError, TypeError, RecursionError):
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

    app = web.Application(middlewares=[check_origin])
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
    parser.add_argument("--wait", type=float, default=WAIT_S, help="seconds to wait for the hubs")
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
