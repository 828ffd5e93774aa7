"""Fetches what a hook's prefetch lacks, from the hook's own FHIR server and nowhere else."""

import asyncio
import json
import logging
import re
import ssl
import string
from datetime import UTC, datetime, timedelta
from typing import Any
from urllib.parse import quote, urlsplit

import aiohttp
from yarl import URL

from concordance.cds.bundles import joined, next_page
from concordance.cds.fhir import MALFORMED, Resource, UnreadableChart
from concordance.cds.observations import CATEGORIES
from concordance.errors import ConcordanceError
from concordance.wire import spans

log = logging.getLogger(__name__)

Json = dict[str, Any]

MOST_PAGES = 25
MOST_BYTES = 16 << 20  # of a request, and of each further page
_PATIENT = "{{context.patientId}}"
PREFETCH = {
    "patient": f"Patient/{_PATIENT}",
    "findings": f"Observation?patient={_PATIENT}"
    f"&category={','.join(CATEGORIES)}&_sort=-date&_count=200",
}
_ID = re.compile(r"(?a)(?!\.+$)[\w.-]+")  # any other could change what a URL asks for
_FAILURES = (aiohttp.ClientError, TimeoutError, *MALFORMED)


class NoFindings(ConcordanceError):
    """The hook has no findings, and they can't be fetched."""


def patient_of(hook: Json) -> str:
    """The id of the patient whose chart is open, if the hook gives it."""
    return str(hook.get("context", {}).get("patientId") or "").removeprefix("Patient/")


async def whole_prefetch(hook: Json, days: int, wait_s: float, tls: ssl.SSLContext | bool) -> Json:
    """The hook's prefetch, with any key that the EHR left out, and every page of the findings."""
    prefetch = dict(hook.get("prefetch") or {})
    if not prefetch.get("patient"):  # null stands for no data, but an open chart has a patient
        prefetch.pop("patient", None)
    oldest = datetime.now(UTC) - timedelta(days)
    token = (hook.get("fhirAuthorization") or {}).get("access_token")
    headers = {"Accept": "application/fhir+json"}
    headers |= {"Authorization": f"Bearer {token}"} if token else {}
    timeout_at = asyncio.get_running_loop().time() + wait_s
    server = URL((hook.get("fhirServer") or "").rstrip("/") + "/")

    async def fetch(link: str, kind: str) -> Json:
        try:
            async with asyncio.timeout_at(timeout_at):
                return await _fetch(session, _on_server(server, link), kind, tls)
        except _FAILURES as error:  # its words may name the patient
            log.warning("%s gave no %s: %s", server.host, kind, _cause(error))
            raise UnreadableChart("the EHR did not send the rest of the chart") from None

    async def supply(key: str, kind: str) -> None:
        if key not in prefetch and server.host and _ID.fullmatch(patient := patient_of(hook)):
            prefetch[key] = await fetch(PREFETCH[key].replace(_PATIENT, patient), kind)

    async with aiohttp.ClientSession(headers=headers) as session:
        fetches = supply("patient", "Patient"), supply("findings", "Bundle")
        failure, _ = await asyncio.gather(*fetches, return_exceptions=True)
        if "findings" not in prefetch:
            raise NoFindings("the prefetch has no `findings`, and no `fhirServer` gave them")
        if failure:  # without the Patient, their name can't be kept out of the question
            raise failure
        bundle: Resource = prefetch["findings"] or {}
        for _ in range(MOST_PAGES + 1):
            if not (link := next_page(bundle, oldest)):
                return {**prefetch, "findings": bundle}
            bundle = joined(bundle, await fetch(link, "Bundle"))
    raise UnreadableChart(f"the findings fill over {MOST_PAGES} further pages")


def _on_server(server: URL, link: str) -> URL:
    """The EHR's token goes with the request, so the link may not lead anywhere else."""
    url = server.join(URL(link))
    is_own = (url.scheme, url.host, url.port) == (server.scheme, server.host, server.port)
    is_below = f"{url.path}/".startswith(server.path) and ".." not in url.path
    if not (server.host and is_own and is_below):
        raise UnreadableChart("the rest of the findings is not on the request's `fhirServer`")
    query = quote(urlsplit(link).query, safe=string.punctuation)  # as it is, since it may be signed
    return (
        URL(f"{url.with_query(None).with_fragment(None)}?{query}", encoded=True) if query else url
    )


async def _fetch(
    session: aiohttp.ClientSession, url: URL, kind: str, tls: ssl.SSLContext | bool
) -> Json:
    headers, body = dict[str, str](), bytearray()
    with spans.calling("GET", str(url.origin()), headers) as span:
        async with session.get(url, headers=headers, allow_redirects=False, ssl=tls) as response:
            spans.note_status(span, response.status, fails_from=400)
            response.raise_for_status()
            async for piece in response.content.iter_any():
                body += piece
                if len(body) > MOST_BYTES:
                    raise ValueError("too large")
    resource: Json = json.loads(body)
    if resource["resourceType"] != kind:
        raise ValueError("another resource")
    return resource


def _cause(error: Exception) -> str:
    if isinstance(error, aiohttp.ClientConnectorCertificateError):
        return "its certificate is not trusted; give its authority as --authority"
    return (
        f"status {error.status}"
        if isinstance(error, aiohttp.ClientResponseError)
        else type(error).__name__
    )
