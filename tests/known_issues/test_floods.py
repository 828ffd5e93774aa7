"""Overload that still ends in long waits."""

import asyncio
import os
import subprocess
import sys
import time
from pathlib import Path

import aiohttp
import pytest

from concordance.wire.api import DEFAULT_DEADLINE_MS
from tests.clusters import calibrate, labelled

pytestmark = [pytest.mark.long, pytest.mark.xfail(reason="a known issue")]


async def offer(cluster, token, rate_per_s, seconds):
    """Asks open loop, round the hubs. Gives each question's wait, and whether it was answered."""
    cases, urls = labelled(cluster), list(cluster.urls.values())
    start_s = time.monotonic() + 0.2

    async def ask(number):
        await asyncio.sleep(start_s + number / rate_per_s - time.monotonic())
        case, url = cases[number % len(cases)], f"{urls[number % len(urls)]}/v1/answers"
        body = {"question": case.question, "candidates": case.candidates}
        sent_s = time.monotonic()
        try:
            async with session.post(url, json=body) as reply:
                await reply.read()
                return time.monotonic() - sent_s, reply.status == 200
        except (aiohttp.ClientError, TimeoutError):
            return time.monotonic() - sent_s, False

    async with aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(limit=0),
        headers={"Authorization": f"Bearer {token}"},
        timeout=aiohttp.ClientTimeout(30),
    ) as session:
        return await asyncio.gather(*map(ask, range(rate_per_s * seconds)))


def test_a_hub_with_an_eighth_of_a_core_replies_within_a_second(make_cluster):
    cluster = make_cluster(hubs=1, deadline_ms=DEFAULT_DEADLINE_MS)
    calibrate(cluster)
    busy = [sys.executable, "-c", "while True: pass"]
    loops = [subprocess.Popen(busy, start_new_session=True) for _ in range(7)]
    try:
        threads = Path(f"/proc/{cluster.processes['hub-0'].pid}/task").iterdir()
        for task in *(int(each.name) for each in threads), *(each.pid for each in loops):
            os.sched_setaffinity(task, [max(os.sched_getaffinity(0))])
        waits_s = sorted(
            wait_s for wait_s, _ in asyncio.run(offer(cluster, cluster.token, 900, 12))
        )
    finally:
        for each in loops:
            each.kill()
            each.wait()
    assert waits_s[len(waits_s) * 99 // 100] <= 1
