"""A span for each request whose token was accepted. Only a hub with `spans_to` loads this file.

A stranger, or a request that is shed, must cost as little as it can, so neither gets one.
"""

import msgspec
from opentelemetry.trace import Span

from concordance.hub.config import TokenEntry
from concordance.hub.http.actions import Endpoint
from concordance.hub.http.bodies import ReceivedRequest, Response
from concordance.hub.refusal import HubRefusal
from concordance.wire import spans
from concordance.wire.api import DEFAULT_SERVICE, path_in


class _Harmless(msgspec.Struct):
    """All that a span may show of an answer. Even a set's size says something of the patient."""

    answer_id: str
    epoch: int
    missing: list[str]
    service: str = DEFAULT_SERVICE


def traced(endpoint: Endpoint, path: str, *, answers: bool) -> Endpoint:
    """The span names the route, since a caller may have put anything in the path."""

    async def in_a_span(request: ReceivedRequest, token: TokenEntry) -> Response:
        is_by_service = "service" in request.path_params and "{service}" not in path
        route = path_in("{service}" if is_by_service else None, path)
        with spans.serving(f"{request.method} {route}", request.head.headers) as span:
            span.set_attributes({"http.request.method": request.method, "http.route": route})
            try:
                response = await endpoint(request, token)
            except HubRefusal as error:
                refusal = error
                span.set_attribute("concordance.refusal", error.problem.code)
                spans.note_status(span, error.problem.status, fails_from=500)
            else:
                spans.note_status(span, response.status, fails_from=500)
                if answers and span.is_recording():
                    _note_answer(span, response.body)
                return response
        raise refusal  # outside the span, to which it is a reply like any other

    return in_a_span


def _note_answer(span: Span, body: bytes) -> None:
    answer = msgspec.json.decode(body, type=_Harmless)
    span.set_attributes(
        {
            "concordance.answer_id": answer.answer_id,
            "concordance.epoch": answer.epoch,
            "concordance.service": answer.service,
            "concordance.missing": len(answer.missing),
        }
    )
