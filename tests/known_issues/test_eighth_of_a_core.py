"""A hub with an eighth of a core sometimes leaves callers waiting for seconds."""

import asyncio
import os
import subprocess
import sys
from pathlib import Path

import pytest

from concordance.wire.api import DEFAULT_DEADLINE_MS
from tests.clusters import calibrate
from tests.faults.offering import offer


@pytest.mark.xfail(raises=AssertionError, reason="it passes on some runs")
@pytest.mark.long
@pytest.mark.large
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
