"""Usage: client-retries.py RATE. What does AsyncClient cost its caller while no hub has the epoch?

Three mock hubs say `epoch_not_ready` after 0.5 s, as real ones do, for 15 s. Then they answer.
"""

import asyncio
import multiprocessing
import socket
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import uvloop
from aiohttp import web

from concordance import AsyncClient

OUTAGE_S, TOTAL_S = 15, 24
PROBLEM = {"type": "x", "title": "x", "status": 503, "code": "epoch_not_ready", "detail": "x"}
ANSWER = {"answer_id": "x", "epoch": 1, "coverage": 0.95, "exact": True}
ANSWER |= {"answers": [], "missing": [], "muted": []}


def mock_hub(listener, back_at, requests):
    async def answer(request):
        await request.read()
        with requests.get_lock():
            requests.value += 1
        if time.monotonic() > back_at:
            return web.json_response(ANSWER)
        await asyncio.sleep(0.5)
        return web.json_response(PROBLEM, status=503, content_type="application/problem+json")

    async def live(_):
        return web.json_response({})

    app = web.Application()
    app.add_routes([web.post("/v1/answers", answer), web.get("/health/live", live)])
    web.run_app(app, sock=listener, backlog=4096, print=None, loop=uvloop.new_event_loop())


async def offer(client, rate, requests):
    outcomes, waits, tasks = Counter(), [0], []

    async def ask(due):
        try:
            await client.ask("a question", [f"candidate {i}" for i in range(50)])
            outcomes["answered"] += 1
        except Exception as error:
            outcomes[type(error).__name__] += 1
        waits.append(time.monotonic() - due)

    began = time.monotonic()
    for step in range(0, TOTAL_S, 3):
        cpu_s, asked, lag_s, since = time.process_time(), requests.value, 0, time.monotonic()
        for i in range(step * rate, (step + 3) * rate):
            due = began + i / rate
            if due > time.monotonic():
                await asyncio.sleep(due - time.monotonic())
            lag_s = max(lag_s, time.monotonic() - due)
            tasks.append(asyncio.create_task(ask(due)))
        took_s = time.monotonic() - since
        print(
            f"{step:2} s: {(requests.value - asked) / took_s:5.0f} requests a second, "
            f"CPU {(time.process_time() - cpu_s) / took_s:4.0%}, loop {lag_s:.2f} s late"
        )
    await asyncio.gather(*tasks)
    print(dict(outcomes), f"longest wait {max(waits):.1f} s")


if __name__ == "__main__":
    counter, urls = multiprocessing.Value("l"), []
    for _ in range(3):
        server = socket.create_server(("127.0.0.1", 0), backlog=4096)
        urls.append(f"http://127.0.0.1:{server.getsockname()[1]}")
        arguments = (server, time.monotonic() + OUTAGE_S, counter)
        multiprocessing.Process(target=mock_hub, args=arguments, daemon=True).start()
    with tempfile.TemporaryDirectory() as scratch:
        profile = Path(scratch) / "client.toml"
        profile.write_text(f'hubs = {urls}\ntoken = "x"\n')
        uvloop.run(offer(AsyncClient.from_profile(profile), int(sys.argv[1]), counter))
