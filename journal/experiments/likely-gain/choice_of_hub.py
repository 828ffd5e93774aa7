"""The real client's choice among six modelled hubs, at 500 a second. See ../../likely-gain.md.

Distances, waits and loops follow a run in three regions. A hub's wait rises by 0.2 ms for each
further question a second. Between regions, one call in fifty loses a packet, and waits 200 ms more.
"""

import asyncio
import random
from collections import Counter, deque
from unittest import mock

import msgspec
import numpy as np

from concordance.client import nearness
from concordance.client.hubs import Hubs
from concordance.client.profile import Profile
from concordance.client.transport import Request
from concordance.wire.api import Answer
from tests.client.scripted_hub import answer
from tests.epoch.clock import SimulatedLoop

REGIONS = {"near": (0.01, 0.135), "middle": (0.035, 0.102), "far": (0.065, 0.12)}


def run():
    loop, dice, waits_s, asked = SimulatedLoop(random.Random(0)), random.Random(1), [], Counter()
    urls = {f"http://127.0.0.1/{name}/{at}": deque() for name in REGIONS for at in range(2)}

    async def main():
        hubs, body = Hubs(Profile([*urls], "ask")), msgspec.json.encode(answer())

        async def exchange(url, request):
            trip_s, usual_s = REGIONS[region := url.split("/")[3]]
            if request.method == "POST":
                (recent := urls[url]).append(loop.time())
                while recent[0] < loop.time() - 1:
                    recent.popleft()
                asked[region] += 1
                trip_s += (region != "near" and dice.random() < 0.02) * (0.2 + trip_s)
                trip_s += (usual_s + 0.0002 * (len(recent) - 83)) * dice.lognormvariate(0, 0.2)
                hubs.transport.busy[url] = np.interp(len(recent), [8, 83, 250], [0.28, 0.55, 0.73])
            await asyncio.sleep(trip_s)
            return 200, body

        async def ask(began_s):
            await hubs.ask(Request("POST", "/v1/answers"), Answer, 5)
            waits_s.append(loop.time() - began_s)

        hubs.transport.exchange = exchange
        async with asyncio.TaskGroup() as tasks:
            for _ in range(10_000):
                await asyncio.sleep(0.002)
                tasks.create_task(ask(loop.time()))
        await hubs.close()

    with mock.patch("time.monotonic", loop.time), asyncio.Runner(loop_factory=lambda: loop) as r:
        r.run(main())
    return np.percentile(waits_s[1000:], [50, 90, 99]).round(3), dict(asked)


for room in (0.35, 0.6), (0.55, 0.8), (0.7, 0.9):
    nearness._ROOM_FOR_ALL, nearness._ROOM_FOR_NONE = room
    print(room, *run())
