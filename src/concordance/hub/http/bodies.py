"""Reading a request's body within a limit, and writing JSON and problem documents."""

from typing import TypeVar

import msgspec
from starlette.requests import Request
from starlette.responses import Response

from concordance.hub.refusal import HubRefusal
from concordance.wire.api import MAX_REQUEST_BYTES

Body = TypeVar("Body")

_encode = msgspec.json.Encoder().encode
_DISCARDED_BYTES = 32 << 20
_PROBLEM_HEADERS = {
    "unauthorized": {"WWW-Authenticate": "Bearer"},
    "overloaded": {"Retry-After": "1"},
    "rate_limited": {"Retry-After": "1"},
}


async def read_body(
    request: Request, kind: type[Body], limit_bytes: int = MAX_REQUEST_BYTES
) -> Body:
    size = int(request.headers.get("content-length", 0))
    # A caller that is still sending would see a broken pipe and not the refusal. So a body that
    # is too large is read to its end, within reason, unless the caller waits for leave to send it.
    waits = size > limit_bytes and "expect" in request.headers
    body, read, more = bytearray(), 0, not waits
    while more and size <= limit_bytes + _DISCARDED_BYTES:
        message = await request.receive()
        if message["type"] == "http.disconnect":
            raise HubRefusal("invalid_request", "the caller left before sending the body")
        piece = message.get("body", b"")
        read += len(piece)
        size, more = max(size, read), message.get("more_body", False)
        if size <= limit_bytes:
            body += piece
    if size > limit_bytes:
        raise HubRefusal("too_large", f"the body is over the limit of {limit_bytes:,} bytes")
    try:
        return msgspec.json.decode(body, type=kind)
    except msgspec.ValidationError as error:
        raise HubRefusal("invalid_request", str(error)) from None
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise HubRefusal("invalid_request", f"the body is not JSON in UTF-8: {error}") from None


def as_json(value: object) -> Response:
    return Response(_encode(value), media_type="application/json")


def as_problem(refusal: HubRefusal) -> Response:
    problem = refusal.problem
    headers = _PROBLEM_HEADERS.get(problem.code)
    return Response(_encode(problem), problem.status, headers, "application/problem+json")
