# Tracing that shows nothing of a patient

An engineer who puts the CDS service behind an EHR could not tell whether a slow card came from the FHIR server, from
failing over or from a hub. The EHR's trace ended at our first process.

## The design

`wire/spans.py` has all of it: `serving` for a request that comes in, and `calling` for one that goes out.

| Choice | Why | What lost |
|---|---|---|
| `opentelemetry-api` is a plain dependency, and only the SDK is an extra | With no SDK its tracer passes the caller's context on unchanged, so there is one mechanism. It is pure Python. | A parser and a context variable of our own. They would not see a program's own spans. |
| The client loads it only if the program already has | It takes 7.6 ms to import, which each `concordance ask` would pay. | Importing it always |
| A setting turns spans on | A cluster may put `OTEL_EXPORTER_OTLP_ENDPOINT` into every pod, and a hub without the extra would then not start. | Going by that variable |
| A hub wraps its endpoints once, at its start, behind the check of the token | With no `spans_to`, no tracing code is on a question's path. A stranger can't fill the collector. | A span around the whole server |
| A client's span is one try at one hub | Failing over and hedging show as siblings. Probes have none, since one serves many calls. | One span for `ask` |
| The trace stops at the hub | Nodes are not trusted, and a trace's id would tie a question to the EHR's own logs. A batch also mixes many callers' questions. | Passing it to nodes |

## What could have leaked

- By default a span records an exception's message and traceback. A refusal's words may quote what was sent, as in
  ``unknown field `...` ``. Spans get only a code or a class's name.
- The MCP SDK has spans of its own, on by default, which record the words of an unexpected error. We take them out.
- A path may hold anything, and a FHIR search names the patient. Spans have the route, or only the host.
- The propagator logs a malformed `tracestate` as it came. Our programs turn that warning off.

`tests/end_to_end/test_tracing.py` searches the bytes that a collector gets for a word that was in each of those requests.

## Cost

One hub with no child processes, 7 nodes and a client shared two cores of a busy machine. The client kept 32 questions out, from the
small synthetic workload. Each figure is processor time per question in µs, over 6,000 after 1,000 to warm up. The five settings took
turns five times, and the table gives the median and the range.

| Setting | Hub | Client |
|---|---|---|
| Before this change | 667 (582 to 843) | 318 (277 to 384) |
| No tracing | 687 (622 to 832) | 324 (306 to 375) |
| A new `traceparent` with each question, and no SDK | 665 (633 to 740) | 434 (418 to 477) |
| `spans_to`, with a sampler that takes none | 733 (680 to 762) | 327 (307 to 341) |
| `spans_to`, with every question recorded | 962 (883 to 995) | 449 (413 to 479) |

The first two rows differ by far less than one row's runs do. The client's figures with a trace include reading the header, as the CDS service does.

A hub remembers parsed heads, less the ids that are new in each. A `traceparent` is new in each too, and would have pushed other
callers' heads out of that cache. So it is cut out with the ids. The gain was not measured by itself.

## Found on the way

A browser test that signs on, kills the page's own hub and asks again failed in any consortium with two services. The page then
calls `/v1/services/NAME/answers`, and hubs allowed each other's pages only the paths with no service. The earlier test of failing over
had one service, and the test of services had one hub. `tests/page/test_failover.py` has both.
