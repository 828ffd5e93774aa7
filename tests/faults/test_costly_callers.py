"""One caller floods a route, within any rate that it has, and another's questions go on."""

import asyncio
import base64
import json
import multiprocessing
import random
import time
from contextlib import contextmanager, suppress
from urllib.parse import urlsplit

import aiohttp
import pytest

from concordance import Client
from concordance.lab.cluster.cluster import Cluster
from concordance.lab.cluster.layout import Recipe
from concordance.wire.api import Issuer, TokenRequest
from tests.clusters import at_length, calibrate, labelled
from tests.providers import provider

pytestmark = [pytest.mark.long, pytest.mark.large]

SECONDS, RATE_PER_S = 5, 20


@pytest.fixture(scope="module")
def stage(tmp_path_factory, small_workload):
    recipe = Recipe(small_workload, hubs=1, budget=2)
    with Cluster.create(tmp_path_factory.mktemp("costly"), recipe) as cluster, provider() as url:
        cluster.up()
        calibrate(cluster)
        with Client.from_profile(cluster.profile) as client:
            client.add_issuer("north", Issuer(url, "hubs"))
            yield cluster, url, client.issue_token(TokenRequest("greedy")).token


def request(method, path, token, body=None):
    content = json.dumps(body, ensure_ascii=False).encode() if body else b""
    head = f"{method} {path} HTTP/1.1\r\nHost: h\r\nAuthorization: Bearer {token}\r\n"
    return f"{head}Content-Length: {len(content)}\r\n\r\n".encode() + content


def junk_token(issuer):
    nested = ",".join(["[" * 400 + "]" * 400] * 55)
    parts = '{"alg":"RS256"}', f'{{"iss":"{issuer}","a":[{nested}]}}', "junk"
    return ".".join(base64.urlsafe_b64encode(each.encode()).decode().strip("=") for each in parts)


def long_list(first, last):
    draw = random.Random(0)
    names = ("".join(chr(draw.randint(first, last)) for _ in range(250)) for _ in range(1000))
    return {"question": at_length("fever"), "candidates": [{"text": name} for name in names]}


# Each gives a request, and how many connections send it once a second.
FLOODS = {
    "junk token": lambda url, _: (request("GET", "/v1/status", junk_token("other")), 600),
    "forged token": lambda url, _: (request("GET", "/v1/status", junk_token(url)), 600),
    "metrics": lambda _, token: (request("GET", "/metrics", token), 900),
    "status": lambda _, token: (request("GET", "/v1/status", token), 900),
    "openapi": lambda _, token: (request("GET", "/openapi.json", token), 900),
    "rare letters": lambda _, token: (
        request("POST", "/v1/answers", token, long_list(0x20000, 0x2A000)),
        40,
    ),
    "ligatures": lambda _, token: (
        request("POST", "/v1/answers", token, long_list(0xFDF0, 0xFDFB)),
        40,
    ),
}


def flood(port, sent, connections, replies):
    async def one():
        while True:
            with suppress(OSError, asyncio.IncompleteReadError):
                reader, writer = await asyncio.open_connection("127.0.0.1", port)
                while True:
                    writer.write(sent)
                    head = await reader.readuntil(b"\r\n\r\n")
                    await reader.readexactly(int(head.split(b"content-length: ")[1].split()[0]))
                    replies.value += 1
                    await asyncio.sleep(1 - time.monotonic() % 1)
            await asyncio.sleep(0.1)

    async def every():
        await asyncio.gather(*(one() for _ in range(connections)))

    asyncio.run(every())


@contextmanager
def flooding(url, sent, connections):
    spawning = multiprocessing.get_context("spawn")
    replies = spawning.Value("i", 0)
    process = spawning.Process(target=flood, args=(urlsplit(url).port, sent, connections, replies))
    process.start()
    try:
        yield replies
    finally:
        process.kill()
        process.join()


@pytest.mark.parametrize("kind", FLOODS)
def test_a_flood_of_costly_requests_leaves_other_callers_their_answers(stage, kind):
    cluster, issuer, token = stage
    url, case = cluster.urls["hub-0"], labelled(cluster)[0]
    body = {"question": case.question, "candidates": case.candidates}

    async def is_prompt(session, after_s):
        await asyncio.sleep(after_s)
        with suppress(TimeoutError):
            async with asyncio.timeout(1), session.post(f"{url}/v1/answers", json=body) as reply:
                await reply.read()
                return reply.status == 200
        return False

    async def run():
        headers = {"Authorization": f"Bearer {cluster.token}"}
        async with aiohttp.ClientSession(headers=headers) as session:
            await asyncio.gather(*(is_prompt(session, 0) for _ in range(20)))  # opens connections
            with flooding(url, *FLOODS[kind](issuer, token)) as replies:
                async with asyncio.timeout(60):
                    while not replies.value:
                        await is_prompt(session, 0.1)
                times_s = (at / RATE_PER_S for at in range(SECONDS * RATE_PER_S))
                return await asyncio.gather(*(is_prompt(session, each) for each in times_s))

    cluster.wait_ready(*cluster.processes)
    assert sum(asyncio.run(run())) >= 0.9 * SECONDS * RATE_PER_S
