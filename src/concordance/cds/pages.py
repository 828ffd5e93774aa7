"""Fetches a prefetch's further pages of findings."""

import asyncio
import json
import string
from datetime import UTC, datetime, timedelta
from typing import Any
from urllib.parse import quote, urlsplit

import aiohttp
from yarl import URL

from concordance.cds.bundles import joined, next_page
from concordance.cds.fhir import MALFORMED, Resource, UnreadableChart

Json = dict[str, Any]

MOST_PAGES = 25
MOST_BYTES = 16 << 20  # of a request, and of each further page


async def with_every_page(bundle: Resource, hook: Json, days: int, wait_s: float) -> Resource:
    """Fetches the rest of the findings, from the hook's own FHIR server and nowhere else."""
    if not (link := next_page(bundle, oldest := datetime.now(UTC) - timedelta(days))):
        return bundle
    server = URL((hook.get("fhirServer") or "").rstrip("/") + "/")
    token = (hook.get("fhirAuthorization") or {}).get("access_token")
    headers = {"Accept": "application/fhir+json"}
    headers |= {"Authorization": f"Bearer {token}"} if token else {}
    try:
        async with asyncio.timeout(wait_s), aiohttp.ClientSession(headers=headers) as session:
            for _ in range(MOST_PAGES):
                bundle = joined(bundle, await _fetch(session, _on_server(server, link)))
                if not (link := next_page(bundle, oldest)):
                    return bundle
    except (aiohttp.ClientError, TimeoutError, *MALFORMED):
        raise UnreadableChart("the EHR did not send the rest of the findings") from None
    raise UnreadableChart(f"the findings fill over {MOST_PAGES} further pages")


def _on_server(server: URL, link: str) -> URL:
    """The EHR's token goes with the request, so the link may not lead anywhere else."""
    url = server.join(URL(link))
    is_own = server.host and url.host and url.origin() == server.origin()
    if not is_own or not f"{url.path}/".startswith(server.path) or ".." in url.path:
        raise UnreadableChart("the rest of the findings is not on the request's `fhirServer`")
    query = quote(urlsplit(link).query, safe=string.punctuation)  # as it is, since it may be signed
    return (
        URL(f"{url.with_query(None).with_fragment(None)}?{query}", encoded=True) if query else url
    )


async def _fetch(session: aiohttp.ClientSession, url: URL) -> Json:
    async with session.get(url, allow_redirects=False, raise_for_status=True) as response:
        body = bytearray()
        async for piece in response.content.iter_any():
            body += piece
            if len(body) > MOST_BYTES:
                raise ValueError("too large")
    page: Json = json.loads(body)
    if page["resourceType"] != "Bundle":
        raise ValueError("no bundle")
    return page
