"""A hub that is short of processor time leaves no caller waiting, on a real process."""

import asyncio
import json
import os
import signal
import threading
import time
from contextlib import contextmanager
from pathlib import Path

import aiohttp
import pytest

from concordance.wire.service import raise_descriptor_limit
from tests.clusters import calibrate, labelled

RATE, SECONDS, PATIENCE_S = 500, 10, 5


@contextmanager
def starved(pid):
    """The process gets a twentieth of a core, which takes no core from other tests."""
    done = threading.Event()

    def excess_s():
        used_s = int(Path(f"/proc/{pid}/schedstat").read_text().split()[0]) / 1e9
        return 20 * used_s - time.monotonic()

    def ration():
        start_s = excess_s()
        while not done.wait(0.002):
            if (owed_s := excess_s() - start_s) > 0:
                os.kill(pid, signal.SIGSTOP)
                time.sleep(owed_s)
                os.kill(pid, signal.SIGCONT)

    (thread := threading.Thread(target=ration)).start()
    try:
        yield
    finally:
        done.set()
        thread.join()


async def replies_in_time(cluster, cases):
    """Open loop: a caller that finds no idle connection opens one."""
    url, start_s = f"{cluster.urls['hub-0']}/v1/answers", time.monotonic()

    async def ask(number):
        await asyncio.sleep(start_s + number / RATE - time.monotonic())
        case = cases[number % len(cases)]
        body = json.dumps({"question": case.question, "candidates": case.candidates})
        try:
            async with session.post(url, data=body) as reply:
                return bool(await reply.read())
        except (aiohttp.ClientError, TimeoutError):
            return False

    async with aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(limit=0),
        headers={"Authorization": f"Bearer {cluster.token}"},
        timeout=aiohttp.ClientTimeout(PATIENCE_S),
    ) as session:
        return await asyncio.gather(*map(ask, range(RATE * SECONDS)))


@pytest.mark.long
def test_a_hub_that_is_short_of_cpu_answers_or_refuses_promptly(make_cluster):
    raise_descriptor_limit()
    cluster = make_cluster(hubs=1, deadline_ms=400)
    calibrate(cluster, 300)
    with starved(cluster.processes["hub-0"].pid):
        in_time = asyncio.run(replies_in_time(cluster, labelled(cluster)))
    assert in_time.count(False) <= 0.005 * len(in_time)
