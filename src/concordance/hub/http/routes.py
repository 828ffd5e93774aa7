"""The routes, each with the role that it needs, and errors as problem documents."""

from collections.abc import Awaitable, Callable

from starlette.applications import Starlette
from starlette.exceptions import HTTPException
from starlette.requests import Request
from starlette.responses import Response
from starlette.routing import Route
from starlette.types import ASGIApp, Receive, Scope, Send

from concordance.hub.config import TokenEntry
from concordance.hub.http.asking import Asking
from concordance.hub.http.bodies import as_json, as_problem
from concordance.hub.http.metrics import Metrics
from concordance.hub.http.openapi import document
from concordance.hub.http.operating import Operating
from concordance.hub.http.page.routes import routes as web_routes
from concordance.hub.http.services import Services
from concordance.hub.refusal import HubRefusal
from concordance.wire.api import Role

Endpoint = Callable[[Request, TokenEntry], Awaitable[Response]]


def make_app(hub: Services) -> ASGIApp:
    metrics = Metrics(hub)
    asking, operating = Asking(hub, metrics), Operating(hub)

    def route(methods: str, path: str, role: Role, endpoint: Endpoint) -> Route:
        async def guarded(request: Request) -> Response:
            try:
                caller = hub.tokens.check(request.headers.get("authorization", ""), role)
                return await endpoint(request, caller)
            except HubRefusal as refusal:
                metrics.refusals.labels(refusal.problem.code).inc()
                return as_problem(refusal)

        return Route(path, guarded, methods=methods.split())

    answers = route("POST", "/v1/answers", "ask", asking.answer)
    app = Starlette(
        routes=[
            answers,
            route("GET", "/v1/status", "ask", asking.status),
            route("GET", "/metrics", "ask", asking.metrics),
            route("GET", "/openapi.json", "ask", _openapi),
            *web_routes,
            Route("/health/live", asking.live),
            Route("/health/ready", asking.ready),
            route("POST", "/v1/calibrations", "admin", operating.calibrate),
            route("GET", "/v1/epochs/{number:int}", "admin", operating.epoch),
            route("GET", "/v1/epochs/{number:int}/record", "admin", operating.record),
            route("GET", "/v1/epochs/{number:int}/calibration", "admin", operating.calibration),
            route("GET", "/v1/answers/{id}", "admin", operating.audit_entry),
            route("POST", "/v1/explanations", "admin", operating.explain),
            route("PUT DELETE", "/v1/quarantines/{name}", "admin", operating.quarantine),
            route("PUT DELETE", "/v1/mutes/{name}", "admin", operating.mute),
            route("PUT DELETE", "/v1/automatic-muting", "admin", operating.automatic_muting),
            route("PUT DELETE", "/v1/members/{name}", "admin", operating.member),
            route("PUT", "/v1/revocations/{serial}", "admin", operating.revoke_certificate),
            route("GET POST", "/v1/tokens", "admin", operating.tokens),
            route("DELETE", "/v1/tokens/{name}", "admin", operating.revoke_token),
        ],
        exception_handlers=dict.fromkeys((HubRefusal, HTTPException), _explain),
    )
    app.router.redirect_slashes = False

    async def with_shortcut(scope: Scope, receive: Receive, send: Send) -> None:
        """Questions skip Starlette's middleware and router, which cost a tenth of an answer."""
        if scope["path"] == answers.path and scope["method"] == "POST":
            response = await answers.endpoint(Request(scope, receive))
            await response(scope, receive, send)
        else:
            await app(scope, receive, send)

    return with_shortcut


async def _openapi(request: Request, caller: TokenEntry) -> Response:
    return as_json(document())


async def _explain(request: Request, error: Exception) -> Response:
    if isinstance(error, HubRefusal):
        return as_problem(error)
    if isinstance(error, HTTPException) and error.status_code == 405:
        response = as_problem(HubRefusal("method_not_allowed", "see the Allow header"))
        response.headers.update(error.headers or {})
        return response
    return as_problem(HubRefusal("not_found", "there is nothing at this path"))
