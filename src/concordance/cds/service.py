"""The service's endpoints, and who may call them.

The audit record names the request's `context.userId`, on this service's word, if it is a
practitioner's: any other may be the patient's own. With `sign_on` the service asks with the
request's own bearer token instead, and the hubs verify that.
"""

import asyncio
import logging
import re
import ssl
from collections.abc import AsyncIterator, Sequence
from typing import Any

from aiohttp import web
from aiohttp.typedefs import Handler

from concordance.cds.cards import WAIT_S, cards_for
from concordance.cds.charts import DAYS
from concordance.cds.fhir import MALFORMED
from concordance.cds.pages import MOST_BYTES, PREFETCH, NoFindings
from concordance.cds.trust import Ehr, Untrusted
from concordance.cds.used_tokens import CannotRemember
from concordance.client.asynchronous import AsyncClient
from concordance.hub.refusal import HubRefusal
from concordance.wire import spans

log = logging.getLogger(__name__)

SERVICE = {
    "id": "differential",
    "hook": "patient-view",
    "title": "Concordance differential",
    "description": "Diagnoses to consider, from the records of the consortium's hospitals.",
    "prefetch": PREFETCH,
}
_HOOK = f"/cds-services/{SERVICE['id']}"
_CLINICIAN = re.compile(r"(?:.*/)?Practitioner(?:Role)?/[^/]+")
_ALLOWED_HEADERS = ", ".join(("Authorization", "Content-Type", *spans.HEADERS))


def make_app(
    client: AsyncClient,
    origins: Sequence[str] = (),
    wait_s: float = WAIT_S,
    days: int = DAYS,
    sign_on: bool = False,
    ehr: Ehr | None = None,
    authority: str | None = None,
    accept_unproven: bool = False,
) -> web.Application:
    """With no `ehr` it checks no token. It refuses every web page but those at the `origins`.

    A FHIR server's certificate may come from the `authority`, in PEM, or from one of the system's.
    """
    tls = ssl.create_default_context()
    if authority:
        tls.load_verify_locations(cadata=authority)

    async def discover(request: web.Request) -> web.Response:
        return web.json_response({"services": [SERVICE]})

    async def call(request: web.Request) -> web.Response:
        # Repeated headers are one list, which a `tracestate` may be and a `traceparent` may not.
        given = {each: ",".join(request.headers.getall(each, ())) for each in spans.HEADERS}
        with spans.serving(f"POST {_HOOK}", given) as span:
            span.set_attributes({"http.request.method": "POST", "http.route": _HOOK})
            response = await reply_to(request)
            spans.note_status(span, response.status, fails_from=500)
            return response

    async def reply_to(request: web.Request) -> web.Response:
        try:
            body = await request.json()
            how: dict[str, Any] = {"accept_unproven": accept_unproven}
            if sign_on:  # with no token, the hubs refuse
                how["token"] = _token_of(request)
            elif _CLINICIAN.fullmatch(user := body.get("context", {}).get("userId") or ""):
                how["on_behalf_of"] = user
            cards = await cards_for(client, body, wait_s, days, tls, **how)
        except NoFindings as cause:
            return _error(412, str(cause))
        except MALFORMED:
            return _error(400, "not a CDS Hooks request with a FHIR bundle")
        return web.json_response({"cards": cards})

    app = web.Application(client_max_size=MOST_BYTES)
    app.router.add_get("/cds-services", discover)
    app.router.add_post(_HOOK, call)
    _allow_only(app, origins)
    if ehr:
        _trust_only(app, ehr)
    return app


def _allow_only(app: web.Application, origins: Sequence[str]) -> None:
    async def preflight(request: web.Request) -> web.Response:
        return web.Response(status=204)

    @web.middleware
    async def check_origin(request: web.Request, handler: Handler) -> web.StreamResponse:
        """A browser sends some POSTs with no preflight, so hiding the reply is not enough."""
        if request.headers.get("Origin") not in (None, *origins):
            return _error(403, "this origin is not allowed")
        return await handler(request)

    async def allow_origin(request: web.Request, response: web.StreamResponse) -> None:
        """For an EHR that runs in a browser. Its token is a header, so cookies are not allowed."""
        origin = request.headers.get("Origin", "")
        response.headers["Vary"] = "Origin"
        if origin in origins:
            response.headers["Access-Control-Allow-Origin"] = origin
            response.headers["Access-Control-Allow-Methods"] = "GET, POST"
            response.headers["Access-Control-Allow-Headers"] = _ALLOWED_HEADERS

    app.middlewares.append(check_origin)
    app.router.add_options("/cds-services{rest:.*}", preflight)
    app.on_response_prepare.append(allow_origin)


def _trust_only(app: web.Application, ehr: Ehr) -> None:
    @web.middleware
    async def check_token(request: web.Request, handler: Handler) -> web.StreamResponse:
        try:
            if request.method != "OPTIONS":
                await ehr.check(_token_of(request), request.path)
        except Untrusted as cause:
            return _error(401, str(cause), {"WWW-Authenticate": "Bearer"})
        except HubRefusal:
            return _error(503, "the EHR's keys can't be fetched just now")
        except CannotRemember as cause:
            log.error("%s", cause)
            return _error(503, "the service can't record the token as used just now")
        return await handler(request)

    async def keep_keys_fresh(app: web.Application) -> AsyncIterator[None]:
        fetching = asyncio.create_task(ehr.provider.run())
        yield
        fetching.cancel()

    app.middlewares.append(check_token)
    app.cleanup_ctx.append(keep_keys_fresh)


def _token_of(request: web.Request) -> str:
    return request.headers.get("Authorization", "").partition(" ")[2]


def _error(status: int, cause: str, headers: dict[str, str] | None = None) -> web.Response:
    return web.json_response({"error": cause}, status=status, headers=headers)
