"""Spans from real processes, as OpenTelemetry's SDK sends them to a collector on loopback."""

import asyncio
import json
import subprocess
import sys
import threading
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.error import HTTPError
from urllib.request import Request, urlopen

import pytest
from opentelemetry.proto.collector.trace.v1.trace_service_pb2 import ExportTraceServiceRequest

from concordance import Client
from concordance.lab.cluster.cluster import Cluster
from concordance.lab.cluster.layout import Recipe
from concordance.lab.cluster.ports import claim_port
from tests.charts import bundle_of, concept
from tests.clusters import LONGEST_DEADLINE_MS, calibrate, concordance, eventually, labelled
from tests.conftest import SMALL
from tests.end_to_end.test_agent_tools import as_an_agent, fields_of

PARENT, SECRET = "2e" * 8, "zebrapox"
CALLER = """
import sys
from opentelemetry import trace
from concordance import Client
from concordance.wire.spans import start_tracing

profile, url, question, *candidates = sys.argv[1:]
start_tracing("caller", url)
with Client.from_profile(profile) as client:
    with trace.get_tracer("own").start_as_current_span("visit") as visit:
        answer = client.ask(question, candidates)
    client.ask(question, candidates)
print(f"{visit.get_span_context().trace_id:032x}", answer.answer_id)
"""


class Collector(ThreadingHTTPServer):
    def __init__(self):
        super().__init__(("127.0.0.1", 0), _Export)
        self.url, self.bodies = f"http://127.0.0.1:{self.server_port}/v1/traces", []

    def spans(self):
        return [
            {
                **_values(source.resource.attributes),
                **_values(span.attributes),
                "name": span.name,
                "trace": span.trace_id.hex(),
                "id": span.span_id.hex(),
                "parent": span.parent_span_id.hex(),
                "failed": span.status.code == span.status.STATUS_CODE_ERROR,
            }
            for body in list(self.bodies)
            for source in ExportTraceServiceRequest.FromString(body).resource_spans
            for scope in source.scope_spans
            for span in scope.spans
        ]

    def chain(self, length, **fields):
        """The span with these fields, after those that led to it."""

        def whole():
            spans = {each["id"]: each for each in self.spans()}
            found = [each for each in spans.values() if fields.items() <= each.items()][:1]
            while found and found[0]["parent"] in spans:
                found.insert(0, spans[found[0]["parent"]])
            return len(found) >= length and found

        eventually(whole, 60)
        return whole()

    def has_seen(self, text):
        return any(text.encode() in body for body in self.bodies)


class _Export(BaseHTTPRequestHandler):
    def do_POST(self):
        self.server.bodies.append(self.rfile.read(int(self.headers["Content-Length"])))
        self.send_response(200)
        self.end_headers()

    def log_message(self, *_):
        pass


def _values(pairs):
    return {each.key: getattr(each.value, each.value.WhichOneof("value")) for each in pairs}


def steps(chain):
    assert len({each["trace"] for each in chain}) == 1
    return [(each["service.name"], each["name"]) for each in chain]


@pytest.fixture(scope="module")
def collector():
    with Collector() as server, pytest.MonkeyPatch.context() as patch:
        patch.setenv("OTEL_BSP_SCHEDULE_DELAY", "50")
        threading.Thread(target=server.serve_forever, args=(0.02,), daemon=True).start()
        yield server
        server.shutdown()


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, small_workload, collector):
    recipe = Recipe(small_workload, **SMALL | {"deadline_ms": LONGEST_DEADLINE_MS}, hubs=1)
    with Cluster.create(tmp_path_factory.mktemp("traced"), recipe) as cluster:
        cluster.configure("hub-0", spans_to=collector.url)
        cluster.up()
        calibrate(cluster, default_candidates=labelled(cluster)[0].candidates)
        yield cluster


def send(url, body=None, **headers):
    request = Request(url, body and json.dumps(body).encode(), headers)
    try:
        with urlopen(request) as reply:
            return json.load(reply)
    except HTTPError as error:
        return json.load(error)


def to_hub(cluster, path, body=None, **headers):
    headers = {"Authorization": f"Bearer {cluster.token}", **headers}
    return send(cluster.urls["hub-0"] + path, body, **headers)


def test_a_programs_trace_reaches_the_hub_and_holds_nothing_of_the_patient(cluster, collector):
    case = labelled(cluster)[0]
    given = cluster.profile, collector.url, f"{case.question} {SECRET}.", *case.candidates
    printed = subprocess.check_output([sys.executable, "-c", CALLER, *given], text=True)
    trace, answer_id = printed.split()
    *_, at_hub = chain = collector.chain(3, **{"concordance.answer_id": answer_id})
    hub = "concordance-hub", "POST /v1/answers"
    assert steps(chain) == [("caller", "visit"), ("caller", "POST"), hub]
    assert (at_hub["trace"], at_hub["http.response.status_code"]) == (trace, 200)
    assert (at_hub["concordance.missing"], at_hub["concordance.service"]) == (0, "default")
    # Neither a probe nor the question outside the trace has one.
    assert {e["trace"] for e in collector.spans() if e["service.name"] == "caller"} == {trace}
    assert not any(map(collector.has_seen, [SECRET, cluster.token, *case.candidates]))


def test_a_hook_is_one_trace_from_the_ehr_to_the_hub(cluster, collector):
    with claim_port() as marker:
        port = marker.getsockname()[1]
        options = ["--behind-gateway", "--accept-unproven", "--wait=30", "--service=default"]
        options += ["--profile", cluster.profile]
        command = [sys.executable, "-m", "concordance", "cds", "serve", str(port), *options]
        with subprocess.Popen([*command, "--spans-to", collector.url]) as service:
            try:
                url, trace = f"http://127.0.0.1:{port}/cds-services", "c1" * 16

                def is_up():
                    with suppress(OSError):
                        return send(url)

                eventually(is_up, 120)
                hook = {"prefetch": {"findings": bundle_of({"code": concept(text=SECRET)})}}
                hook["prefetch"]["patient"] = {"resourceType": "Patient"}
                hook["context"] = {"userId": f"Practitioner/{SECRET}"}
                reply = send(f"{url}/differential", hook, traceparent=f"00-{trace}-{PARENT}-01")
                answer_id = reply["cards"][0]["extension"]["concordance.answer_id"]
                chain = collector.chain(3, **{"concordance.answer_id": answer_id})
            finally:
                service.terminate()
    assert steps(chain) == [
        ("concordance-cds", "POST /cds-services/differential"),
        ("concordance-cds", "POST"),
        ("concordance-hub", "POST /v1/services/{service}/answers"),
    ]
    assert (chain[0]["trace"], chain[0]["parent"]) == (trace, PARENT)
    assert not collector.has_seen(SECRET)


@pytest.mark.parametrize("records", [True, False])
def test_an_agents_trace_goes_on_with_or_without_spans_of_its_own(cluster, collector, records):
    trace, asked = f"a{records:d}" * 16, {"question": labelled(cluster)[0].question}

    async def act(agent):
        assert (await agent.call_tool("ask", {SECRET: 1})).is_error
        assert not (await agent.call_tool("ask", asked, meta={"traceparent": 7})).is_error
        meta = {"traceparent": f"00-{trace}-{PARENT}-01"}
        answer_id = fields_of(await agent.call_tool("ask", asked, meta=meta))["answer_id"]
        sought = {"concordance.answer_id": answer_id}
        return await asyncio.to_thread(collector.chain, len(own) + 1, **sought)

    own = [("concordance-mcp", "tools/call ask"), ("concordance-mcp", "POST")] * records
    chain = as_an_agent(cluster.profile, act, *["--spans-to", collector.url] * records)
    assert steps(chain) == [*own, ("concordance-hub", "POST /v1/answers")]
    assert (chain[0]["trace"], chain[0]["parent"]) == (trace, PARENT)
    assert not collector.has_seen(SECRET)


def test_a_refusal_shows_its_code_and_neither_its_words_nor_its_path(cluster, collector):
    for trace, path, body, route in [
        ("d1" * 16, "/v1/answers", {SECRET: 1}, "POST /v1/answers"),
        (
            "d2" * 16,
            f"/v1/services/{SECRET}/catalogue",
            None,
            "GET /v1/services/{service}/catalogue",
        ),
    ]:
        problem = to_hub(cluster, path, body, traceparent=f"00-{trace}-{PARENT}-01")
        assert SECRET in problem["detail"]
        [span] = collector.chain(1, trace=trace)
        assert (span["name"], span["concordance.refusal"]) == (route, problem["code"])
        assert span["failed"] == (problem["status"] >= 500)
    assert not collector.has_seen(SECRET)


def test_a_malformed_header_begins_a_new_trace_and_is_not_logged(cluster, collector):
    asked, trace = {"question": labelled(cluster)[0].question}, "e1" * 16
    for parent, kept in (f"00-{trace}-{PARENT}-01", True), (f"00-{trace}-{PARENT}-1", False):
        answer = to_hub(cluster, "/v1/answers", asked, traceparent=parent, tracestate=SECRET)
        [span] = collector.chain(1, **{"concordance.answer_id": answer["answer_id"]})
        assert (span["trace"] == trace, span["parent"]) == (kept, PARENT * kept)
    assert SECRET not in cluster.processes["hub-0"].log.read_text()


def test_strangers_and_unsampled_traces_get_no_span(cluster, collector):
    stranger, unsampled, last = "f1" * 16, "f2" * 16, "f3" * 16
    wrong = {"Authorization": "Bearer wrong", "traceparent": f"00-{stranger}-{PARENT}-01"}
    assert to_hub(cluster, "/v1/status", **wrong)["code"] == "unauthorized"
    to_hub(cluster, "/v1/status", traceparent=f"00-{unsampled}-{PARENT}-00")
    to_hub(cluster, "/v1/status", traceparent=f"00-{last}-{PARENT}-01")
    collector.chain(1, trace=last)  # a hub sends its spans in order
    assert not {stranger, unsampled} & {each["trace"] for each in collector.spans()}


def test_a_hub_answers_while_its_collector_hangs(make_cluster, monkeypatch):
    monkeypatch.setenv("OTEL_BSP_SCHEDULE_DELAY", "50")
    with Collector() as hung:  # it listens, and never serves
        cluster = make_cluster(start=False, hubs=1)
        cluster.configure("hub-0", spans_to=hung.url)
        cluster.up()
        calibrate(cluster)
        with Client.from_profile(cluster.profile) as client:
            for case in labelled(cluster)[:20]:
                assert client.ask(case.question, case.candidates).coverage == 0.95
        cluster.kill("hub-0")  # or it would wait to send its last spans


def test_a_collector_with_no_scheme_is_refused(cluster):
    options = "--spans-to", "localhost:4318", "--profile", cluster.profile
    assert "spans go to a URL such as" in concordance("mcp", *options, check=False).stderr
