"""W3C Trace Context and OpenTelemetry spans, for the programs between a caller and a hub.

Without an SDK in the process nothing is recorded, and a caller's trace is only passed on.

A collector is no place for a patient's data. So a span holds names that the code chose, numbers and
a refusal's code, and never an error's words, which may quote the question. Baggage is not passed
on. Nodes get no trace: it would let a hospital tie a question to the caller's own records.
"""

import logging
from collections.abc import Iterator, Mapping, MutableMapping
from contextlib import contextmanager
from urllib.parse import urlsplit

from opentelemetry import trace
from opentelemetry.context import Context
from opentelemetry.trace import Span, SpanKind, StatusCode
from opentelemetry.trace.propagation.tracecontext import TraceContextTextMapPropagator

from concordance.errors import ConcordanceError
from concordance.version import __version__

HEADERS = ("traceparent", "tracestate")

_W3C = TraceContextTextMapPropagator()
_tracer = trace.get_tracer("concordance", __version__)


def start_tracing(program: str, url: str | None) -> None:
    """For a program's own process. It sends its spans to the `url`, if any, by OTLP over HTTP."""
    logging.getLogger("opentelemetry.trace").setLevel(logging.ERROR)  # it quotes callers' headers
    if url is None:
        return
    if not url.startswith(("http://", "https://")):
        raise ConcordanceError("spans go to a URL such as http://localhost:4318/v1/traces")
    try:
        from opentelemetry.exporter.otlp.proto.http.trace_exporter import OTLPSpanExporter
        from opentelemetry.sdk.resources import OTELResourceDetector, Resource
        from opentelemetry.sdk.trace import TracerProvider
        from opentelemetry.sdk.trace.export import BatchSpanProcessor
    except ModuleNotFoundError as error:
        raise ConcordanceError(f"sending spans needs the `tracing` extra: {error}") from None
    own = Resource.create({"service.name": program, "service.version": __version__})
    provider = TracerProvider(resource=own.merge(OTELResourceDetector().detect()))
    provider.add_span_processor(BatchSpanProcessor(OTLPSpanExporter(url)))
    trace.set_tracer_provider(provider)


@contextmanager
def serving(name: str, headers: Mapping[str, object]) -> Iterator[Span]:
    """A span for one request. It begins a new trace unless the `headers` have a valid one."""
    given = {each: value for each in HEADERS if isinstance(value := headers.get(each), str)}
    with _span(name, SpanKind.SERVER, _W3C.extract(given)) as span:
        yield span


@contextmanager
def calling(method: str, server: str, headers: MutableMapping[str, str]) -> Iterator[Span]:
    """A span for one request of a trace that is under way, which it adds to the `headers`."""
    if not trace.get_current_span().get_span_context().is_valid:
        yield trace.INVALID_SPAN
        return
    with _span(method, SpanKind.CLIENT) as span:
        if span.is_recording():
            parts = urlsplit(server)
            span.set_attributes(
                {"http.request.method": method, "server.address": parts.hostname or ""}
            )
            span.set_attribute(
                "server.port", parts.port or (443 if parts.scheme == "https" else 80)
            )
        _W3C.inject(headers)
        yield span


def note_status(span: Span, status: int, *, fails_from: int) -> None:
    """OpenTelemetry counts a 4xx as the client's error, and not as the server's."""
    span.set_attribute("http.response.status_code", status)
    if status >= fails_from:
        note_failure(span, str(status))


def note_failure(span: Span, kind: str) -> None:
    """The `kind` is a code or a class's name."""
    span.set_attribute("error.type", kind)
    span.set_status(StatusCode.ERROR)


@contextmanager
def _span(name: str, kind: SpanKind, parent: Context | None = None) -> Iterator[Span]:
    with _tracer.start_as_current_span(
        name, parent, kind, record_exception=False, set_status_on_exception=False
    ) as span:
        try:
            yield span
        except Exception as error:
            note_failure(span, type(error).__name__)
            raise
