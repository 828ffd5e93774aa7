"""The caller's CPU time for one question, by HTTP library, against a server that does nothing.

Usage: python cost.py WORKLOAD      (needs `pip install httpx`)
"""

import asyncio
import multiprocessing
import socket
import sys
import time
from pathlib import Path

import aiohttp
import httpx
import msgspec
from aiohttp import web

from concordance import AsyncClient, Client
from concordance.client.profile import Profile
from concordance.files.questions import read_questions
from concordance.wire.api import Answer, KeptCandidate

CALLS = 3000
REPLY = msgspec.json.encode(Answer("id", 1, 0.95, True, [KeptCandidate("a", 0.5)] * 3, [], []))


def serve(listener):
    async def reply(request):
        await request.read()
        return web.Response(body=REPLY)

    app = web.Application()
    app.router.add_route("*", "/{path:.*}", reply)
    web.run_app(app, sock=listener, print=None, access_log=None)


def report(name, started_s):
    print(f"{name:28} {(time.process_time() - started_s) / CALLS * 1e6:6.0f} µs", flush=True)


async def measure(name, call):
    async def caller(count):
        for _ in range(count):
            await call()

    for in_flight in (1, 100):
        started_s = time.process_time()
        await asyncio.gather(*(caller(CALLS // in_flight) for _ in range(in_flight)))
        report(f"{name}, {in_flight} in flight", started_s)


async def compare(url, asked):
    body = msgspec.json.encode({"question": asked.question, "candidates": asked.candidates})

    async def with_aiohttp():
        async with session.post(url, data=body) as response:
            await response.read()

    async with aiohttp.ClientSession() as session, httpx.AsyncClient(timeout=60) as other:
        await measure("aiohttp", with_aiohttp)
        await measure("httpx", lambda: other.post(url, content=body))
    async with AsyncClient(Profile([url], "token")) as client:
        await measure("AsyncClient", lambda: client.ask(asked.question, asked.candidates))


def main(workload):
    asked = read_questions(workload / "heldout.jsonl").questions[0]
    listener = socket.create_server(("127.0.0.1", 0), backlog=1024)
    multiprocessing.Process(target=serve, args=[listener], daemon=True).start()
    url = f"http://127.0.0.1:{listener.getsockname()[1]}"
    asyncio.run(compare(url, asked))
    with Client(Profile([url], "token")) as client:
        started_s = time.process_time()
        for _ in range(CALLS):
            client.ask(asked.question, asked.candidates)
        report("Client", started_s)


if __name__ == "__main__":
    main(Path(sys.argv[1]))
