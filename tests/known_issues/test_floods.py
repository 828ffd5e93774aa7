"""Overload that still ends in long waits, or in refusals for a token that caused none of it."""

import asyncio
import os
import subprocess
import sys
from pathlib import Path

import pytest
from msgspec.structs import replace

from concordance import Client
from concordance.lab.synth.workload import write_workload
from concordance.wire.api import DEFAULT_DEADLINE_MS, TokenRequest
from tests.clusters import calibrate
from tests.faults.offering import offer
from tests.faults.scorers import FACTORY

pytestmark = [pytest.mark.long, pytest.mark.large, pytest.mark.xfail(reason="a known issue")]


@pytest.mark.parametrize(("threads", "fewest"), [(1, 285), (32, 240)])
def test_a_flood_of_plug_ins_leaves_another_token_its_answers(
    make_cluster, tmp_path, threads, fewest
):
    write_workload(tmp_path, 4, 4_000, heldout=500, plain=True, indexed=True)
    terms = {"budget": 1, "min_patients": 5, "deadline_ms": DEFAULT_DEADLINE_MS}
    cluster = make_cluster(workload=tmp_path, scorer=FACTORY, start=False, **terms)
    for name in cluster.nodes:
        cluster.configure(name, scorer=replace(cluster.config(name).scorer, concurrency=threads))
    cluster.up()
    calibrate(cluster, 300, force=True, rate_per_s=100)
    with Client.from_profile(cluster.profile) as client:
        greedy, other = (client.issue_token(TokenRequest(name)).token for name in "ab")

    async def compete():
        await offer(cluster, other, 300, 2)
        both = offer(cluster, greedy, 80, 10, 50), offer(cluster, other, 30, 10, 3)
        return (await asyncio.gather(*both))[1]

    assert sum(is_answered for _, is_answered in asyncio.run(compete())) >= fewest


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
