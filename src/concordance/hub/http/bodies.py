"""What an endpoint sees of a request, and its replies: JSON, or a problem document."""

import re
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Protocol, TypeVar
from urllib.parse import parse_qsl

import msgspec

from concordance.hub.http.parsing import Head
from concordance.hub.refusal import HubRefusal
from concordance.wire.api import DEFAULT_SERVICE, MAX_REQUEST_BYTES, SERVICE_NAMES, SERVICE_PATTERN

Body = TypeVar("Body")

ORDINARY_BODY_BYTES = 4 << 10  # enough for a question with a list of 50

_encode = msgspec.json.Encoder().encode


class Caller(Protocol):
    """The connection that a request came on."""

    address: str

    async def read_body(self, limit_bytes: int) -> bytearray:
        """Waits for the whole body. Refuses one that is over the limit or too slow."""

    def has_left(self) -> bool:
        """Whether the connection is ending, so that nobody waits for the reply."""

    def identified(self, token_name: str | None) -> None:
        """The request has a valid token or, with None, one that was refused."""


@dataclass(slots=True)
class ReceivedRequest:
    """A request whose body has not been read yet."""

    head: Head
    caller: Caller
    path_params: Mapping[str, str]

    @property
    def method(self) -> str:
        """The HTTP method, in capitals."""
        return self.head.method

    @property
    def query_params(self) -> dict[str, str]:
        """The query string's values. Of a repeated name, the last counts."""
        return dict(parse_qsl(self.head.query, keep_blank_values=True))


class Response(msgspec.Struct, frozen=True, weakref=True):
    """A whole reply. `headers` are the hub's own text, and never a caller's."""

    body: bytes
    media_type: str
    status: int = 200
    headers: Mapping[str, str] | None = None
    is_shared: bool = False  # all its readers get this one copy, so a slow one costs nothing


async def read_body(
    request: ReceivedRequest, kind: type[Body], limit_bytes: int = MAX_REQUEST_BYTES
) -> Body:
    """Reads the body as JSON of this type, or refuses with `invalid_request`."""
    return decode_body(await request.caller.read_body(limit_bytes), kind)


def decode_body(body: bytearray | memoryview, kind: type[Body]) -> Body:
    """The JSON as this type, or a refusal with `invalid_request`."""
    try:
        return msgspec.json.decode(body, type=kind)
    except msgspec.ValidationError as error:
        raise HubRefusal("invalid_request", str(error)) from None
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise HubRefusal("invalid_request", f"the body is not JSON in UTF-8: {error}") from None


def as_json(value: object) -> Response:
    """A 200 reply that holds the value."""
    return Response(_encode(value), "application/json")


def as_problem(refusal: HubRefusal, headers: Mapping[str, str] | None = None) -> Response:
    """The refusal as a problem document, with `Retry-After` if it has a time."""
    headers, problem = dict(headers or {}), refusal.problem
    if problem.retry_after_s:
        headers["Retry-After"] = str(problem.retry_after_s)
    return Response(_encode(problem), "application/problem+json", problem.status, headers)


def service_in(request: ReceivedRequest) -> str:
    """The service that the path names, or else the default one. It may not exist."""
    if (name := request.path_params.get("service")) is None:
        return DEFAULT_SERVICE
    if not re.fullmatch(SERVICE_PATTERN, name):
        raise HubRefusal("invalid_request", SERVICE_NAMES)
    return name
