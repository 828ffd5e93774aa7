"""The OpenAPI document, made from the same types that the hub decodes and encodes."""

import re
import tomllib
from dataclasses import dataclass, replace
from functools import cache
from importlib.resources import files
from typing import Any

import msgspec

from concordance.version import __version__
from concordance.wire import api
from concordance.wire.addresses import Addresses
from concordance.wire.catalogue import CatalogueEdition, Condition

_JSON = "application/json"
_IN_SERVICE = "_in_service"  # ends the name of an operation under a service's path
_PROBLEM = "application/problem+json"
_PARAMETERS = {
    "name": {"type": "string", "pattern": api.NAME_PATTERN},
    "number": {"type": "integer", "minimum": 1},
    "serial": {"type": "string", "pattern": "^[0-9A-Fa-f]{1,40}$"},
    "answer_id": {"type": "string"},
    "service": {"type": "string", "pattern": api.SERVICE_PATTERN},
}
_FORCE = {"name": "force", "in": "query", "schema": {"type": "boolean"}}
_FOR = {
    "name": "for",
    "in": "query",
    "schema": {"type": "string", "enum": ["restriction", "emergency"]},
}
_ALSO = {"name": "also", "in": "query", "schema": {"type": "string", "examples": ["north,south"]}}
_MEMBER = {"name": "member", "in": "query", "schema": {"type": "string"}}
_MIN_EPOCH = {"name": "min_epoch", "in": "query", "schema": {"type": "integer"}}
_CURRENT = {"name": "current", "in": "query", "schema": {"type": "boolean"}}
_BEFORE = {"name": "before_s", "in": "query", "schema": {"type": "integer", "minimum": 0}}
_REVISION = {"name": "revision", "in": "query", "schema": {"type": "integer", "minimum": 1}}
_REQUEST = {"name": "request", "in": "query", "schema": {"type": "string", "minLength": 8}}
_SEEN = {"name": "seen_epoch", "in": "query", "schema": {"type": "integer", "minimum": 0}}
_AFTER = {
    "name": "after_s",
    "in": "query",
    "required": True,
    "schema": {
        "type": "integer",
        "minimum": api.SUSPEND_AFTER_S[0],
        "maximum": api.SUSPEND_AFTER_S[-1],
    },
}
_WITHOUT_REVISION = (
    "calibrate",
    "recompute",
    "erase_confirmation",
    "ask",
    "note_shown",
    "announce_stops",
    "remove_service",
    "reasons",
    "checks",
)
# These are also under each service's path.
_BY_SERVICE = (
    *("ask", "reasons", "status", "catalogue", "edition", "calibrate", "prune", "epoch"),
    *("record", "calibration", "calibration_questions", "cases", "checks"),
)
_PERSON = {"name": "person", "in": "query", "required": True, "schema": {"type": "string"}}
_AUDIT_QUERY = tuple(
    {"name": name, "in": "query", "schema": {"type": kind}}
    for name, kind in (("caller", "string"), ("since_ms", "integer"), ("until_ms", "integer"))
)
_EVERY_CALL = ("unauthorized", "rate_limited", "overloaded", "bad_request", "headers_too_large")
_NAMED = ("not_found", "invalid_request")
_UNANSWERED = ("too_many_missing", "epoch_not_ready", "not_calibrated")
_NEW_EPOCH = ("conflict", "not_calibrated", "epoch_not_ready", "not_saved")


@dataclass(frozen=True)
class _Operation:
    method: str
    path: str
    summary: str
    reply: object = api.Done  # None: MessagePack
    body: object = None
    codes: tuple[str, ...] = ()
    role: api.Need = "admin"
    query: tuple[object, ...] = ()
    other_reply: object = None  # which only a request that asks for it can get


# fmt: off
_OPERATIONS = {
    "ask": _Operation(
        "post", "/v1/answers", "Get the set for one question", api.Answer, api.AskRequest,
        (*_UNANSWERED, "not_proven"), role="ask", other_reply=api.Leads),
    "reasons": _Operation(
        "post", "/v1/reasons", "Say why each condition is in a set", api.Reasons, api.AskRequest,
        (*_UNANSWERED, "not_proven"), role="ask"),
    "checks": _Operation(
        "post", "/v1/checks", "Say what to check next, and reorder a set by what was learnt",
        api.Checks, api.ChecksRequest, ("epoch_not_ready", "not_calibrated"), role="ask"),
    "status": _Operation(
        "get", "/v1/status", "This hub's view", api.Status, codes=("invalid_request",), role="any",
        query=(_CURRENT,)),
    "announce_stops": _Operation(
        "post", "/v1/stops", "Keep places in the budget for nodes that will stop", api.Status,
        api.StopRequest, role="ask"),
    "catalogue": _Operation(
        "get", "/v1/catalogue", "The conditions of an open epoch, or none", list[Condition],
        codes=("epoch_not_ready", "not_calibrated"), role="ask"),
    "edition": _Operation(
        "get", "/v1/edition", "The catalogue, and what earlier editions' names mean in it",
        CatalogueEdition, codes=("invalid_request", "not_calibrated"), role="ask",
        query=(_MIN_EPOCH,)),
    "services": _Operation(
        "get", "/v1/services", "List the services", list[api.EpochSummary],
        codes=("not_calibrated",), role="any"),
    "remove_service": _Operation(
        "delete", "/v1/services/{service}", "End a service", codes=_NEW_EPOCH, query=(_SEEN,)),
    "confirm": _Operation(
        "post", "/v1/confirmations", "Confirm or correct an answer's diagnosis", api.Confirmed,
        api.ConfirmationRequest, ("not_found", "conflict", "not_saved", "not_calibrated"), "ask"),
    "confirmation": _Operation(
        "get", "/v1/confirmations/{answer_id}", "The diagnosis that the hubs hold", api.Held,
        codes=("forbidden", "conflict", "not_saved", "not_a_replica"), role="ask"),
    "erase_confirmation": _Operation(
        "delete", "/v1/confirmations/{answer_id}", "Erase a confirmation, for good",
        codes=("forbidden", "conflict", "not_saved"), role="ask"),
    "confirmation_revision": _Operation(
        "post", "/v1/confirmation-revisions", "The revision for a confirmation to name",
        api.Revision, codes=("not_found", "conflict", "not_saved", "not_a_replica"), role="ask"),
    "order_revision": _Operation(
        "post", "/v1/order-revisions", "The revision for an order to name", api.Revision,
        codes=("invalid_request",), query=(_FOR,)),
    "calibrate": _Operation(
        "post", "/v1/calibrations", "Calibrate, and return when that ends", api.CalibrationReport,
        api.CalibrationRequest, ("calibration_failed", *_NEW_EPOCH), query=(_SEEN,)),
    "epoch": _Operation(
        "get", "/v1/epochs/{number}", "An epoch's settings and support", api.EpochDetail),
    "note_shown": _Operation(
        "post", "/v1/shown-cases", "Record that nodes will see these cases", body=api.ShownRequest,
        codes=("not_saved", "not_a_replica"), role="ask"),
    "prune": _Operation(
        "post", "/v1/prunings", "Delete old calibrations", body=api.PruningRequest,
        codes=("conflict",), query=(_SEEN,)),
    "record": _Operation("get", "/v1/epochs/{number}/record", "An epoch's record", None),
    "calibration": _Operation(
        "get", "/v1/epochs/{number}/calibration", "An epoch's questions and replies", None),
    "calibration_questions": _Operation(
        "get", "/v1/epochs/{number}/questions", "The texts of an epoch's questions", list[str]),
    "cases": _Operation(
        "get", "/v1/epochs/{number}/cases", "An epoch's labelled cases", list[api.StoredCase]),
    "audit": _Operation(
        "get", "/v1/audit", "Who asked, when, and what came back", api.AuditPage,
        codes=_NAMED, role="read", query=_AUDIT_QUERY),
    "audit_entry": _Operation(
        "get", "/v1/answers/{answer_id}", "The record of an answer from this hub", api.AuditEntry,
        role="read"),
    "recompute": _Operation(
        "post", "/v1/explanations", "Recompute a recorded answer", api.Explanation, api.AuditEntry,
        ("not_found", "conflict", "epoch_not_ready"), "read"),
    "quarantine": _Operation(
        "put", "/v1/quarantines/{name}", "Cut a node off", codes=("conflict",), query=(_FORCE,)),
    "lift_quarantine": _Operation("delete", "/v1/quarantines/{name}", "Let a node back"),
    "mute": _Operation("put", "/v1/mutes/{name}", "Mute a node", codes=_NEW_EPOCH),
    "lift_mute": _Operation("delete", "/v1/mutes/{name}", "Unmute a node", codes=_NEW_EPOCH),
    "start_automatic_muting": _Operation("put", "/v1/automatic-muting", "Let hubs mute nodes"),
    "stop_automatic_muting": _Operation("delete", "/v1/automatic-muting", "Stop hubs muting"),
    "start_automatic_suspension": _Operation(
        "put", "/v1/automatic-suspension", "Let hubs suspend dark members", query=(_AFTER,)),
    "stop_automatic_suspension": _Operation(
        "delete", "/v1/automatic-suspension", "Stop hubs suspending"),
    "move_hubs": _Operation(
        "put", "/v1/addresses", "Say where the hubs now are", body=Addresses, codes=("conflict",)),
    "report_theft": _Operation(
        "post", "/v1/thefts", "Drop a stolen hub at once, on the authority's word", body=Addresses,
        codes=("conflict",)),
    "resume": _Operation(
        "post", "/v1/resumptions", "Go on without the nodes, on the authority's word",
        body=api.Resumption),
    "add_member": _Operation("put", "/v1/members/{name}", "Add a node at the next calibration"),
    "remove_member": _Operation(
        "delete", "/v1/members/{name}", "Drop one, and any in `also`, at the next calibration",
        query=(_ALSO,)),
    "revoke_certificate": _Operation(
        "put", "/v1/revocations/{serial}", "Revoke a node's certificate or key",
        query=(_MEMBER, _BEFORE),
    ),
    "tokens": _Operation("get", "/v1/tokens", "List the tokens", list[api.TokenInfo]),
    "issue_token": _Operation(
        "post", "/v1/tokens", "Issue a token", api.TokenInfo, api.TokenRequest, ("conflict",)),
    "revoke_token": _Operation(
        "delete", "/v1/tokens/{name}", "Revoke a token", codes=("conflict",)),
    "issuers": _Operation("get", "/v1/issuers", "List the sign-on issuers", list[api.IssuerInfo]),
    "add_issuer": _Operation(
        "put", "/v1/issuers/{name}", "Let a provider's tokens ask", body=api.Issuer,
        codes=("conflict",)),
    "remove_issuer": _Operation("delete", "/v1/issuers/{name}", "Refuse a provider's tokens"),
    "bar": _Operation("put", "/v1/issuers/{name}/bars", "Bar a clinician", query=(_PERSON,)),
    "lift_bar": _Operation("delete", "/v1/issuers/{name}/bars", "Lift a bar", query=(_PERSON,)),
}
# fmt: on


@cache
def document(only_asking: bool = False) -> dict[str, Any]:
    """The OpenAPI 3.1 document of every endpoint, or of those that an `ask` token can call."""
    words = tomllib.loads(files(__package__).joinpath("openapi.toml").read_text("utf-8"))
    left_out = ("read", "admin") if only_asking else ()
    operations = {name: each for name, each in _OPERATIONS.items() if each.role not in left_out}
    used = (kind for e in operations.values() for kind in (e.reply, e.other_reply, e.body) if kind)
    kinds = dict.fromkeys([api.Problem, *used])
    schemas, components = msgspec.json.schema_components(
        list(kinds), ref_template="#/components/schemas/{name}"
    )
    schema_of = dict(zip(kinds, schemas, strict=True))
    paths = _plain_paths(schema_of[api.Problem])
    for name, operation in operations.items():
        is_write = operation.method != "get" and not name.endswith("_revision")
        if is_write and name not in _WITHOUT_REVISION:
            codes, query = (*operation.codes, "conflict", "invalid_request"), operation.query
            operation = replace(operation, codes=codes, query=(*query, _REVISION, _REQUEST))
        described = {"operationId": name, **_describe(operation, schema_of)}
        paths.setdefault(operation.path, {})[operation.method] = described
        if name in _BY_SERVICE:
            path, codes = api.path_in("{service}", operation.path), (*operation.codes, "forbidden")
            described = _describe(replace(operation, path=path, codes=codes), schema_of)
            paths[path] = {operation.method: {"operationId": name + _IN_SERVICE, **described}}
    for described in (each for methods in paths.values() for each in methods.values()):
        described["description"] = words["operations"][
            described["operationId"].removesuffix(_IN_SERVICE)
        ]
        if (role := described.get("x-role", "any")) != "any":
            described["description"] += f"\n\nNeeds the {role} role."
    for kind, fields in words["fields"].items():
        for field, meaning in fields.items():
            components[kind]["properties"][field]["description"] = meaning
    return {
        "openapi": "3.1.0",
        "info": {
            "title": "Concordance hub",
            "version": __version__,
            "description": words["introduction"],
        },
        "security": [{"token": []}],
        "paths": paths,
        "components": {
            "schemas": components,
            "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}},
        },
    }


def _describe(operation: _Operation, schema_of: dict[Any, Any]) -> dict[str, Any]:
    names = re.findall(r"{(\w+)}", operation.path)
    is_write = operation.role == "admin" and operation.method != "get"
    codes = [*_EVERY_CALL, "epoch_not_ready", "provider_unavailable", *operation.codes]
    codes += _NAMED if names else ()
    codes += ["forbidden"] if operation.role != "any" else []
    codes += ["not_saved"] if is_write else []
    codes += ["not_a_replica"] if is_write and operation.path != "/v1/explanations" else []
    codes += ["too_large", "invalid_request", "request_timeout"] if operation.body else []
    media_type = _JSON if operation.reply else "application/vnd.msgpack"
    reply = schema_of.get(operation.reply, {})
    if operation.other_reply:
        reply = {"oneOf": [reply, schema_of[operation.other_reply]]}
    described: dict[str, Any] = {
        "summary": operation.summary,
        "x-role": operation.role,
        "parameters": [
            *({"name": n, "in": "path", "required": True, "schema": _PARAMETERS[n]} for n in names),
            *operation.query,
        ],
        "responses": {
            "200": _response("Done", media_type, reply),
            **_refusals(codes, schema_of[api.Problem]),
        },
    }
    if operation.body:
        content = {_JSON: {"schema": schema_of[operation.body]}}
        described["requestBody"] = {"required": True, "content": content}
    return described


def _refusals(codes: list[str], problem: object) -> dict[str, object]:
    by_status: dict[int, list[str]] = {}
    for code in dict.fromkeys(codes):
        by_status.setdefault(api.STATUSES[code], []).append(code)
    return {
        str(status): _response(
            ", ".join(names),
            _PROBLEM,
            {"allOf": [problem], "properties": {"code": {"enum": names}}},
        )
        for status, names in sorted(by_status.items())
    }


def _response(description: str, media_type: str, schema: object) -> dict[str, object]:
    return {"description": description, "content": {media_type: {"schema": schema}}}


def _plain_paths(problem: object) -> dict[str, dict[str, Any]]:
    live = {"200": {"description": "The process is running"}}
    ready = {"200": {"description": "A question would be answered now"}}
    ready_or_not = ready | _refusals(list(_UNANSWERED), problem)
    metrics = {"200": _response("Prometheus metrics", "text/plain", {"type": "string"})}
    return {
        "/health/live": {"get": {"operationId": "live", "security": [], "responses": live}},
        "/health/ready": {
            "get": {"operationId": "ready", "security": [], "responses": ready_or_not}
        },
        "/metrics": {
            "get": {
                "operationId": "metrics",
                "responses": metrics | _refusals([*_EVERY_CALL], problem),
            }
        },
    }
