"""With no SDK, the CDS service passes on a valid trace, as W3C Trace Context defines one."""

import asyncio
import subprocess
import sys

import pytest
from aiohttp import web
from aiohttp.test_utils import TestClient, TestServer

from concordance.cds.service import make_app
from tests.charts import bundle_of
from tests.client.scripted_hub import scripted

TRACE, PARENT = "1f" * 16, "2e" * 8
VALID = f"00-{TRACE}-{PARENT}-01"


def passed_on(*headers):
    """What the hub got of them. The FHIR server must get the same."""
    seen = []

    def note(request):
        names = "traceparent", "tracestate", "baggage"
        seen.append({each: request.headers[each] for each in names if each in request.headers})

    async def search(request):
        note(request)
        return web.json_response({"resourceType": "Bundle", **bundle_of({})})

    async def run():
        (records := web.Application()).router.add_get("/Observation", search)
        async with (
            scripted(count=1) as (client, [hub]),
            TestServer(records) as fhir,
            TestClient(TestServer(make_app(client, wait_s=30))) as ehr,
        ):
            hub.on_request = note
            hook = {"fhirServer": str(fhir.make_url("/")), "context": {"patientId": "p1"}}
            hook["prefetch"] = {"patient": {"id": "p1"}}
            reply = await ehr.post("/cds-services/differential", json=hook, headers=headers)
            assert reply.status == 200

    asyncio.run(run())
    at_fhir_server, at_hub = seen
    assert at_fhir_server == at_hub
    return at_hub


@pytest.mark.parametrize("flags", ["00", "01"])
def test_a_trace_and_its_state_go_on_but_no_baggage(flags):
    parent = f"00-{TRACE}-{PARENT}-{flags}"
    states = ("tracestate", "a=1"), ("tracestate", "b=2")
    got = passed_on(("TraceParent", parent), *states, ("baggage", "patient=p1"))
    assert got == {"traceparent": parent, "tracestate": "a=1,b=2"}


def test_a_later_version_goes_on_as_the_one_that_is_known():
    assert passed_on(("traceparent", f"cc-{TRACE}-{PARENT}-01-more")) == {"traceparent": VALID}


def test_a_malformed_state_is_dropped_and_the_trace_stays():
    assert passed_on(("traceparent", VALID), ("tracestate", "no pair")) == {"traceparent": VALID}


@pytest.mark.parametrize(
    "parents",
    [
        [],
        [""],
        [VALID.upper()],
        [VALID[:-1]],
        [f"{VALID}-more"],
        [f"ff-{TRACE}-{PARENT}-01"],
        [f"00-{'0' * 32}-{PARENT}-01"],
        [f"00-{TRACE}-{'0' * 16}-01"],
        [VALID, VALID],
        ["é" * 900],
    ],
)
def test_a_malformed_parent_is_ignored_with_its_state(parents):
    assert passed_on(*(("traceparent", each) for each in parents), ("tracestate", "a=1")) == {}


def test_a_page_may_send_a_trace():
    async def run():
        origin = "https://ehr.test"
        async with (
            scripted(count=1) as (client, _),
            TestClient(TestServer(make_app(client, [origin]))) as ehr,
        ):
            reply = await ehr.options("/cds-services/differential", headers={"Origin": origin})
            return reply.headers["Access-Control-Allow-Headers"].split(", ")

    assert {"traceparent", "tracestate"} <= set(asyncio.run(run()))


def test_a_caller_or_hub_that_does_not_trace_never_loads_the_library():
    code = """
import asyncio, sys
import concordance.cli.main, concordance.hub.app, concordance.node.process
from tests.client.scripted_hub import scripted

async def ask():
    async with scripted(count=1) as (client, _):
        await client.ask("fever")

asyncio.run(ask())
assert "opentelemetry" not in sys.modules
"""
    subprocess.run([sys.executable, "-c", code], check=True, cwd=__file__.rpartition("/tests/")[0])
