"""The routes, each with the role that it needs, and errors as problem documents.

A hub that is cut off may have missed a revocation or an epoch. So before it serves a token, it
shows that it is current, or else says 503, which sends the caller elsewhere. Two kinds of route
differ. An answer shows that by its nodes' replies, so only a question's refusal waits for it. And
the status and metrics are a hub's own view, which operators need most when it is cut off.
"""

import re
from collections.abc import Awaitable, Callable, Mapping
from dataclasses import dataclass
from urllib.parse import quote

from msgspec.structs import replace

from concordance.hub import disk
from concordance.hub.config import TokenEntry
from concordance.hub.faults import contained
from concordance.hub.http.access_log import AccessLog
from concordance.hub.http.actions import Endpoint, RepeatedActions
from concordance.hub.http.asking import Asking
from concordance.hub.http.bodies import (
    ORDINARY_BODY_BYTES,
    Caller,
    ReceivedRequest,
    Response,
    as_json,
    as_problem,
    service_in,
)
from concordance.hub.http.checking import Checking
from concordance.hub.http.confirming import Confirming
from concordance.hub.http.editions import Editions
from concordance.hub.http.issuers import Issuers
from concordance.hub.http.metrics import Metrics
from concordance.hub.http.openapi import document
from concordance.hub.http.operating import Operating
from concordance.hub.http.page.files import PAGE_PATHS, Page
from concordance.hub.http.parsing import Head
from concordance.hub.http.parts import Parts
from concordance.hub.http.reasoning import Reasoning
from concordance.hub.ledger.callers.tokens import require_service
from concordance.hub.nodes.callers import holder_of
from concordance.hub.refusal import HubRefusal, overloaded, too_costly
from concordance.wire.api import DEFAULT_SERVICE, SERVICE_PATTERN, Need, account_of, path_in

PublicEndpoint = Callable[[ReceivedRequest], Awaitable[Response]]

_CHALLENGE = 'Bearer realm="concordance"'
_ANSWERS = "/v1/answers"
_SERVICE = "/v1/services/{service}"
_SERVICES_ANSWERS = re.compile(rf"/v1/services/({SERVICE_PATTERN[1:-1]})/answers")
_CONFIRMATION = "/v1/confirmations/{id}"  # only a replica can vouch for what is saved
_SHEDDING = {each.problem.code: as_problem(each) for each in (overloaded(), too_costly())}
_TOKEN = "/v1/tokens/{name}"
_RESUMPTIONS, _THEFTS = "/v1/resumptions", "/v1/thefts"
_QUESTIONS = _ANSWERS, "/v1/reasons"
_STATUS = "/v1/status"
_OWN_VIEW = _STATUS, "/metrics", "/openapi.json"
_FINAL = "invalid_request", "not_found", "not_proven"  # for which no caller tries another hub
# POSTs that each hub takes for itself.
_SAVING_NOTHING = (
    _ANSWERS,
    "/v1/reasons",
    "/v1/checks",
    "/v1/explanations",
    "/v1/stops",
    _RESUMPTIONS,
    _THEFTS,
)


@dataclass(frozen=True)
class _Route:
    name: str
    methods: list[str]
    path: re.Pattern[str]
    endpoint: PublicEndpoint


class Routes:
    """Finds each request's endpoint, checks its token, and turns every failure into a reply."""

    def __init__(self, hub: Parts) -> None:
        self._hub = hub
        self._access = hub.access
        self._actions = RepeatedActions()
        self._access_log = AccessLog()
        self._metrics = Metrics(hub)
        self._page = Page(
            lambda: [each.url for each in hub.addresses.hubs.values()], hub.tokens.sign_on
        )
        asking, operating = Asking(hub, self._metrics), Operating(hub)
        self._asking = asking
        confirming, issuers, route = Confirming(hub), Issuers(hub), self._guarded
        both = self._also_by_service
        self._routes = [
            *both("POST", _ANSWERS, "ask", asking.answer),
            _route("GET", "/health/live", asking.live),
            _route("GET", "/health/ready", asking.ready),
            *both("POST", "/v1/reasons", "ask", Reasoning(hub).reasons),
            *both("POST", "/v1/checks", "ask", Checking(hub.epochs).checks),
            *both("GET", _STATUS, "any", asking.status),
            route("POST", "/v1/stops", "ask", asking.announce_stops),
            *both("GET", "/v1/catalogue", "ask", asking.catalogue),
            *both("GET", "/v1/edition", "ask", Editions(hub.epochs).current),
            route("GET", "/v1/services", "any", asking.services),
            route("DELETE", _SERVICE, "admin", operating.remove_service),
            route("POST", "/v1/confirmations", "ask", confirming.confirm),
            route("GET DELETE", _CONFIRMATION, "ask", confirming.read_or_erase),
            route("POST", "/v1/confirmation-revisions", "ask", confirming.revision),
            route("POST", "/v1/order-revisions", "admin", operating.revision),
            route("GET", "/metrics", "any", asking.metrics),
            route("GET", "/openapi.json", "any", _openapi),
            *(_route("GET", path, self._page.file) for path in PAGE_PATHS),
            *both("POST", "/v1/calibrations", "admin", operating.calibrate),
            route("POST", "/v1/shown-cases", "ask", operating.note_shown),
            *both("POST", "/v1/prunings", "admin", operating.prune),
            *both("GET", "/v1/epochs/{number}", "admin", operating.epoch),
            *both("GET", "/v1/epochs/{number}/record", "admin", operating.record),
            *both("GET", "/v1/epochs/{number}/calibration", "admin", operating.calibration),
            *both("GET", "/v1/epochs/{number}/questions", "admin", operating.questions),
            *both("GET", "/v1/epochs/{number}/cases", "admin", operating.cases),
            route("GET", "/v1/audit", "read", operating.audit),
            route("GET", "/v1/answers/{id}", "read", operating.audit_entry),
            route("POST", "/v1/explanations", "read", operating.explain),
            route("PUT DELETE", "/v1/quarantines/{name}", "admin", operating.quarantine),
            route("PUT DELETE", "/v1/mutes/{name}", "admin", operating.mute),
            route("PUT DELETE", "/v1/automatic-muting", "admin", operating.automatic_muting),
            route("PUT DELETE", "/v1/automatic-suspension", "admin", operating.suspension),
            route("PUT DELETE", "/v1/members/{name}", "admin", operating.member),
            route("PUT", "/v1/revocations/{serial}", "admin", operating.revoke_certificate),
            route("PUT", "/v1/addresses", "admin", operating.move_hubs),
            route("POST", _THEFTS, "admin", operating.hear_of_theft),
            route("POST", _RESUMPTIONS, "admin", operating.resume),
            route("GET POST", "/v1/tokens", "admin", operating.tokens),
            route("DELETE", _TOKEN, "admin", operating.revoke_token),
            route("GET", "/v1/issuers", "admin", issuers.listed),
            route("PUT DELETE", "/v1/issuers/{name}", "admin", issuers.issuer),
            route("PUT DELETE", "/v1/issuers/{name}/bars", "admin", issuers.bar),
        ]

    def payer(self, head: Head, address: str) -> str | None:
        """The token's line for the service, or the address for a token that has yet to be verified.

        An operator's action never waits. A request with no token has waited to be read.
        """
        if (shown := head.headers.get("authorization")) is None:
            return None
        if (token := self._hub.tokens.peek(shown)) is None:
            return address
        account = account_of(token.name)  # an issuer's people share one line
        if (service := _service_asked(head)) is None:
            return None if token.role == "admin" else account
        return holder_of(account, service) if service in self._hub.epochs.served else account

    def shed(self, head: Head, caller: Caller) -> Response:
        """An ordinary question is costly only to a hub that struggles, so it gets `overloaded`."""
        service = _service_asked(head)
        try:
            token = self._hub.tokens.check(head.headers["authorization"], "ask")
        except HubRefusal:
            caller.identified(None)
        else:
            caller.identified(account_of(token.name))
            if service:
                self._asking.note_unsent(head, token, service)
                self._asking.note_unread(head, token, service)
        is_short = head.length is not None and head.length <= ORDINARY_BODY_BYTES
        code = "overloaded" if service and is_short else "rate_limited"
        self._metrics.refusals[code] += 1
        if "origin" in head.headers:
            return _with_headers(_SHEDDING[code], self._page.cross_origin_headers(head))
        return _SHEDDING[code]

    def respond(self, head: Head, caller: Caller) -> Awaitable[Response]:
        """Replies to one request, with CORS headers if it came from another hub's page."""
        if "origin" in head.headers and (allowed := self._page.cross_origin_headers(head)):
            return self._respond_across(head, caller, allowed)
        return self._respond(head, caller)

    async def _respond_across(
        self, head: Head, caller: Caller, allowed: Mapping[str, str]
    ) -> Response:
        if head.method == "OPTIONS":
            return Response(b"", "text/plain", headers=allowed)
        return _with_headers(await self._respond(head, caller), allowed)

    async def _respond(self, head: Head, caller: Caller) -> Response:
        for route in self._routes:
            if match := route.path.fullmatch(head.path):
                break
        else:
            return as_problem(HubRefusal("not_found", "there is nothing at this path"))
        if head.method not in route.methods:
            allowed = {"Allow": ", ".join(route.methods)}
            return as_problem(HubRefusal("method_not_allowed", "see the Allow header"), allowed)
        with contained(route.name):
            try:
                return await route.endpoint(ReceivedRequest(head, caller, match.groupdict()))
            except HubRefusal as refusal:
                return as_problem(refusal, _challenge(refusal, head))
        self._metrics.refusals["internal_error"] += 1
        if (service := _service_asked(head)) and service in self._hub.services.names:
            self._hub.services[service].readiness.note_failure()
        return as_problem(HubRefusal("internal_error", "the hub failed; its log says why"))

    def _also_by_service(
        self, methods: str, path: str, role: Need, endpoint: Endpoint
    ) -> tuple[_Route, _Route]:
        """The route, and the same under each service's path."""

        async def if_allowed(request: ReceivedRequest, token: TokenEntry) -> Response:
            if "service" in request.path_params or role != "any":
                require_service(token, service_in(request))
            return await endpoint(request, token)

        plain = self._guarded(methods, path, role, if_allowed)
        return plain, _route(methods, path_in("{service}", path), plain.endpoint)

    def _guarded(self, methods: str, path: str, role: Need, endpoint: Endpoint) -> _Route:
        counting = "revisions" if path.endswith("-revisions") else "requests"
        is_question, is_gated = path in _QUESTIONS, path not in _QUESTIONS + _OWN_VIEW
        if self._hub.config.spans_to:
            from concordance.hub.http.tracing import traced

            endpoint = traced(endpoint, path, answers=path == _ANSWERS)

        async def saving(request: ReceivedRequest, token: TokenEntry) -> Response:
            return await disk.unless_hung(self._hub.config.name, endpoint(request, token))

        async def guarded(request: ReceivedRequest) -> Response:
            shown = request.head.headers.get("authorization", "")
            try:
                writes = request.method not in ("GET", "HEAD")
                confirms = _wants_current(request) if path == _STATUS else is_gated
                token = await self._access.authorize(
                    shown, role, writes=writes, counting=counting, confirms=confirms
                )
                request.caller.identified(account_of(token.name))
                needs_replica = writes or path == _CONFIRMATION
                if needs_replica and not self._takes(path, request):
                    return self._to_replica(request.head)
                if is_question:
                    return await self._asking_with(endpoint, request, token)
                saves = writes and path not in _SAVING_NOTHING
                response = await self._actions.run(saving if saves else endpoint, request, token)
                if role in ("read", "admin") and request.method == "GET":
                    self._access_log.downloaded(request, token.name)
                return response
            except HubRefusal as refusal:
                if refusal.problem.code in ("unauthorized", "forbidden") and _is_bearer(shown):
                    self._access_log.refused(request, path, refusal)
                # A token that is over its rate waits its turn like a caller with none.
                if refusal.problem.code in ("unauthorized", "rate_limited"):
                    request.caller.identified(None)
                self._metrics.refusals[refusal.problem.code] += 1
                raise

        return _route(methods, path, guarded)

    async def _asking_with(
        self, endpoint: Endpoint, request: ReceivedRequest, token: TokenEntry
    ) -> Response:
        """A refusal is final only if it is by the newest epoch."""
        known = self._hub.epochs.newest_known
        try:
            return await endpoint(request, token)
        except HubRefusal as refusal:
            if refusal.problem.code in _FINAL:
                await self._access.require_current(token)
                if self._hub.epochs.newest_known != known:
                    raise HubRefusal("epoch_not_ready", "the epoch has just changed") from None
            raise

    def _takes(self, path: str, request: ReceivedRequest) -> bool:
        """With no replica to send it to, an answering-only hub takes a token's revocation too."""
        peers = self._hub.peers
        is_urgent = path == _TOKEN or (
            path == "/v1/order-revisions" and request.query_params.get("for") == "emergency"
        )
        return peers.is_replica or path in _SAVING_NOTHING or (is_urgent and not peers.linked())

    def _to_replica(self, head: Head) -> Response:
        """Only a replica changes anything. One that votes is best, and then one that is linked."""
        hub = self._hub
        name = next(iter(hub.currency.voters() or hub.peers.linked() or hub.peers.names))
        url = hub.addresses.hubs[name].url.rstrip("/")
        refusal = HubRefusal("not_a_replica", f"{hub.config.name} only answers; send this to {url}")
        refusal.problem.replica = url
        query = quote(head.query, safe="/?=&%+")  # unlike the path, it is still escaped
        target = f"{quote(head.path)}?{query}".removesuffix("?")
        return as_problem(refusal, {"Location": url + target})


def _service_asked(head: Head) -> str | None:
    """None unless the request is a question."""
    if head.path == _ANSWERS:
        return DEFAULT_SERVICE
    return match[1] if (match := _SERVICES_ANSWERS.fullmatch(head.path)) else None


def _wants_current(request: ReceivedRequest) -> bool:
    if (wish := request.query_params.get("current", "false")) not in ("true", "false"):
        raise HubRefusal("invalid_request", "`current` is true or false")
    return wish == "true"


def _route(methods: str, path: str, endpoint: PublicEndpoint) -> _Route:
    """`{name}` in the path stands for any one segment."""
    pattern = re.sub(r"\\{(\w+)\\}", r"(?P<\1>[^/]+)", re.escape(path))
    allowed = methods.replace("GET", "GET HEAD").split()
    return _Route(f"a request for {path}", allowed, re.compile(pattern), endpoint)


def _with_headers(response: Response, headers: Mapping[str, str]) -> Response:
    return replace(response, headers={**(response.headers or {}), **headers})


def _challenge(refusal: HubRefusal, head: Head) -> Mapping[str, str]:
    """RFC 6750, section 3. A caller that sent no token is told of no error."""
    if refusal.problem.code == "forbidden":
        error = f'error="insufficient_scope", scope="{refusal.needed_role}"'
        return {"WWW-Authenticate": f"{_CHALLENGE}, {error}"}
    if refusal.problem.code != "unauthorized":
        return {}
    has_token = _is_bearer(head.headers.get("authorization", ""))
    return {"WWW-Authenticate": f'{_CHALLENGE}, error="invalid_token"' if has_token else _CHALLENGE}


def _is_bearer(authorization: str) -> bool:
    return authorization.lower().startswith("bearer ")


async def _openapi(request: ReceivedRequest, caller: TokenEntry) -> Response:
    return as_json(document(only_asking="role=ask" in request.head.query.split("&")))
