"""Overload that still ends in long waits, or in refusals for a token that caused none of it."""

import asyncio
import os
import random
import subprocess
import sys
import time
from pathlib import Path

import aiohttp
import pytest
from msgspec.structs import replace

from concordance import Client
from concordance.lab.synth.vocabulary import PEOPLE
from concordance.lab.synth.workload import write_workload
from concordance.lab.synth.world import FINDINGS
from concordance.wire.api import DEFAULT_DEADLINE_MS, TokenRequest
from tests.clusters import calibrate, labelled
from tests.faults.scorers import FACTORY

pytestmark = [pytest.mark.long, pytest.mark.large, pytest.mark.xfail(reason="a known issue")]


async def offer(cluster, token, rate_per_s, seconds, new_candidates=0):
    """Asks open loop, round the hubs. Gives each question's wait, and whether it was answered."""
    cases, urls, dice = labelled(cluster), list(cluster.urls.values()), random.Random(token)
    start_s = time.monotonic() + 0.2

    async def ask(number):
        await asyncio.sleep(start_s + number / rate_per_s - time.monotonic())
        case, url = cases[number % len(cases)], f"{urls[number % len(urls)]}/v1/answers"
        new = {f"{dice.choice(PEOPLE)} with {dice.choice(FINDINGS)}" for _ in range(new_candidates)}
        body = {"question": case.question, "candidates": [*case.candidates[new_candidates:], *new]}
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


def test_a_flood_of_plug_ins_with_many_threads_leaves_another_token_its_answers(
    make_cluster, tmp_path
):
    write_workload(tmp_path, 4, 4_000, heldout=500, plain=True, indexed=True)
    terms = {"budget": 1, "min_patients": 5, "deadline_ms": DEFAULT_DEADLINE_MS}
    cluster = make_cluster(workload=tmp_path, scorer=FACTORY, start=False, **terms)
    for name in cluster.nodes:
        cluster.configure(name, scorer=replace(cluster.config(name).scorer, concurrency=32))
    cluster.up()
    calibrate(cluster, 300, force=True, rate_per_s=100)
    with Client.from_profile(cluster.profile) as client:
        greedy, other = (client.issue_token(TokenRequest(name)).token for name in "ab")

    async def compete():
        await offer(cluster, other, 300, 2)
        both = offer(cluster, greedy, 80, 10, 50), offer(cluster, other, 30, 10, 3)
        return (await asyncio.gather(*both))[1]

    assert sum(is_answered for _, is_answered in asyncio.run(compete())) >= 240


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
